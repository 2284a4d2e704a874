package io.intervalkv.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Runs one seed: load under random faults, then a check of progress without faults. */
final class RandomFaultRun {
  private static final int FAULT_DURATION_MILLIS = 4_000;
  private static final int MIN_VOTER_COUNT = 3;

  final SimulatedCluster cluster;
  final PromiseFaults promiseFaults;
  boolean hasPromises;
  boolean hasProgressed;
  int membershipChangeCount;
  int transferCount;

  private final SplittableRandom random;
  private final Map<Integer, SimulatedDisk> backupsById = new HashMap<>();
  private final boolean isMembershipFixed;
  private final int toleratedFaultCount;

  RandomFaultRun(long seed) {
    int voterCount = seed % 2 == 0 ? 3 : 5;
    cluster = new SimulatedCluster(seed, voterCount, SimulatedCluster.SMALL_SETTINGS);
    random = cluster.random.split();
    promiseFaults = new PromiseFaults(cluster, random);
    isMembershipFixed = random.nextBoolean();
    toleratedFaultCount = isMembershipFixed ? voterCount / 2 : MIN_VOTER_COUNT / 2;
    if (!isMembershipFixed) {
      cluster.startMember(voterCount + 1, cluster.createEmptyDisk(voterCount + 1));
    }
    cluster.isConfirmingDisks = random.nextBoolean();
    cluster.lossRate = drawRate(0.2);
    cluster.duplicationRate = drawRate(0.2);
    cluster.longDelayRate = drawRate(0.1);
    cluster.installAbortRate = drawRate(0.5);
    cluster.repairDurationMillis = random.nextInt(1, 400);
    cluster.maxNetworkDelayMillis = random.nextInt(1, 15);
    cluster.maxDiskDelayMillis = random.nextInt(1, 25);
    cluster.extraDataDelayMillis = random.nextInt(8);
  }

  void runAndVerify() {
    int faultIntervalMillis = random.nextInt(6, 48);
    int proposalIntervalMillis = random.nextInt(2, 60);
    while (cluster.nowMillis < FAULT_DURATION_MILLIS) {
      cluster.runFor(1);
      if (random.nextInt(proposalIntervalMillis) == 0) {
        int sizeBytes = random.nextInt(20) == 0 ? 1_500 : random.nextInt(4, 40);
        for (SimulatedMember member : cluster.listMembers()) {
          if (member.isAlive && !member.replica.isBacklogged()) {
            cluster.proposeCommands(member, random.nextInt(1, 4), sizeBytes);
          }
        }
      }
      if (random.nextInt(faultIntervalMillis) == 0) {
        injectFault();
      }
      if (hasPromises) {
        promiseFaults.advancePromises();
      }
    }
    clearFaults();
    verifyProgress();
  }

  private double drawRate(double maxRate) {
    return random.nextBoolean() ? 0 : random.nextDouble(maxRate);
  }

  private SimulatedMember drawMember() {
    List<SimulatedMember> members = cluster.listMembers();
    return members.get(random.nextInt(members.size()));
  }

  private List<Integer> drawMemberIds() {
    return cluster.listMembers().stream()
        .filter(_ -> random.nextBoolean())
        .map(member -> member.id)
        .toList();
  }

  private void restoreLinks() {
    cluster.unblockLinks();
    cluster.dropFilter = _ -> false;
  }

  private void injectFault() {
    SimulatedMember member =
        random.nextInt(4) == 0 ? cluster.findLeader().orElseGet(this::drawMember) : drawMember();
    if (!member.isAlive) {
      return;
    }
    int durationMillis = random.nextInt(1, 300);
    switch (random.nextInt(30)) {
      case 0 -> cluster.isolateMember(member.id);
      case 1 -> cluster.blockLink(member.id, drawMember().id);
      case 2, 3, 20, 21 -> restoreLinks();
      case 4 -> crashTemporarily(member, durationMillis);
      case 5 -> {
        for (SimulatedMember other : cluster.listMembers()) {
          if (other.isAlive && random.nextBoolean()) {
            crashTemporarily(other, random.nextInt(1, 20));
          }
        }
      }
      case 6, 25 -> replaceDisk(member);
      case 7, 26 -> backupsById.put(member.id, member.disk.createCopy());
      case 8 -> member.saveCheckpoint();
      case 9 -> member.compactLog();
      case 10 -> {
        member.store.isStalled = true;
        cluster.scheduleTask(durationMillis, () -> member.store.isStalled = false);
      }
      case 11 -> {
        member.isApplyBlocked = true;
        cluster.scheduleTask(durationMillis, () -> member.isApplyBlocked = false);
      }
      case 12 -> {
        member.isConnectionFull = true;
        cluster.scheduleTask(durationMillis, () -> member.isConnectionFull = false);
      }
      case 15 ->
          transferCount +=
              member.replica.transferLeadership(drawMember().id, true, () -> {}) ? 1 : 0;
      case 13 -> transferCount += member.replica.transferLeadership(drawMember().id) ? 1 : 0;
      case 18, 19 ->
          cluster.dropFilter =
              envelope ->
                  envelope.receiverId() == member.id
                      && envelope.message() instanceof RaftMessage.AppendRequest;
      case 22, 23, 24 -> cluster.routeToDuplicate(member.id, drawMemberIds());
      case 27 -> {
        if (cluster.isConfirmingDisks) {
          cluster.confirmDiskIfIntact(member);
        }
      }
      case 14, 28, 29 -> duplicateMember(member, 5 * durationMillis);
      default -> cluster.findLeader().ifPresent(this::changeMembership);
    }
  }

  private void crashTemporarily(SimulatedMember member, int durationMillis) {
    int pendingCount = member.store.getPendingCount();
    cluster.crashMember(member, random.nextBoolean() ? 0 : random.nextInt(pendingCount + 1));
    cluster.scheduleTask(durationMillis, () -> cluster.startMember(member.id, member.disk));
  }

  private boolean canDamage(SimulatedMember member) {
    return cluster.listOtherMembers(member).stream().filter(cluster::isFaulty).count()
        < toleratedFaultCount;
  }

  /** The first process is unreachable at first, and later shares the links with the second. */
  private void duplicateMember(SimulatedMember member, int durationMillis) {
    if (!canDamage(member) || cluster.isFaulty(member) || cluster.hasDuplicate(member.id)) {
      return;
    }
    cluster.duplicateMember(
        member,
        random.nextBoolean() ? member.disk.createCopy() : cluster.createLostDisk(member.id));
    cluster.scheduleTask(
        durationMillis / 3, () -> cluster.routeToDuplicate(member.id, drawMemberIds()));
    cluster.scheduleTask(
        durationMillis, () -> cluster.removeDuplicate(member.id, canDamage(member)));
  }

  private void replaceDisk(SimulatedMember member) {
    if (canDamage(member)) {
      SimulatedDisk backup = backupsById.get(member.id);
      boolean isWiped = backup == null || random.nextBoolean();
      cluster.restartInRecoveryMode(
          member, isWiped ? cluster.createLostDisk(member.id) : backup.createCopy());
    }
  }

  private void changeMembership(SimulatedMember leader) {
    if (isMembershipFixed) {
      return;
    }
    Membership next = drawMembership(leader.replica.getMembership());
    if (leader.replica.changeMembership(next) != RaftReplica.REFUSED) {
      membershipChangeCount++;
    }
  }

  private Membership drawMembership(Membership current) {
    if (current.isJoint()) {
      return current.finishReplacement();
    }
    List<Integer> voters = new ArrayList<>(current.voters());
    List<Integer> learners = new ArrayList<>(current.learners());
    Integer id = drawMember().id;
    if (!learners.isEmpty() && voters.contains(id) && random.nextBoolean()) {
      return current.startReplacement(id, learners.getFirst());
    }
    if (learners.remove(/* element */ id)) {
      voters.add(id);
    } else if (!voters.contains(id)) {
      learners.add(id);
    } else if (voters.size() > MIN_VOTER_COUNT) {
      voters.remove(/* element */ id);
      if (random.nextBoolean()) {
        learners.add(id);
      }
    }
    return new Membership(voters, learners);
  }

  private void clearFaults() {
    restoreLinks();
    promiseFaults.endPromises();
    cluster.lossRate = 0;
    cluster.duplicationRate = 0;
    cluster.longDelayRate = 0;
    cluster.installAbortRate = 0;
    // Outlasts the temporary faults and the delayed messages.
    cluster.runFor(2_000);
    cluster.restartReplacedMembers();
  }

  /** A leader that is no voter steps down once it has committed its log. */
  private boolean hasVoterAsLeader() {
    return cluster
        .findLeader()
        .filter(leader -> leader.replica.getMembership().voters().contains(leader.id))
        .isPresent();
  }

  /** Requires that every member recovers and applies a new command, and thus all commits. */
  private void verifyProgress() {
    if (!cluster.runUntil(this::hasVoterAsLeader)) {
      // A member with a lost state machine cannot lead, and one with a lost log cannot vote.
      assertThat(cluster.listMembers())
          .as("members with a damaged disk, in a group without a leader")
          .filteredOn(member -> member.disk.isRecovering || member.disk.isStateLost)
          .hasSizeGreaterThan(toleratedFaultCount);
      return;
    }
    SimulatedMember leader = cluster.waitForLeader();
    long index = cluster.proposeCommands(leader, 1, 4);
    assertThat(index).isPositive();
    for (int id : leader.replica.getMembership().listMembers()) {
      cluster.waitUntil(() -> cluster.getMember(id).replica.getAppliedIndex() >= index);
      cluster.waitUntil(() -> !cluster.getMember(id).replica.isRecovering());
      cluster.waitUntil(() -> cluster.getMember(id).replica.isStateMachineUsable());
    }
    hasProgressed = true;
  }
}
