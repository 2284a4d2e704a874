package io.intervalkv.raft;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Runs one seed of long absences, slow repairs, replacements of voters and damaged disks. After
 * each millisecond, the loss of any tolerated set of disks must leave the group recoverable.
 */
final class RepairFaultRun {
  private static final int FAULT_DURATION_MILLIS = 8_000;
  private static final int MAX_MEMBER_ID = 12;

  /**
   * The committed entries of one disk.
   *
   * @param baseIndex the index that they follow, or -1 if a complete state precedes them
   */
  private record Contents(int memberId, long baseIndex, long lastIndex) {}

  final SimulatedCluster cluster;
  int replacementCount;
  int damageCount;

  private final SplittableRandom random;
  private final int toleratedFaultCount;
  private final List<Integer> memberIds = new ArrayList<>();
  private Membership committedMembership;
  private long scannedIndex;
  private int nextMemberId;
  private int sourceId;

  RepairFaultRun(long seed) {
    int voterCount = seed % 2 == 0 ? 3 : 5;
    cluster = new SimulatedCluster(seed, voterCount, SimulatedCluster.SMALL_SETTINGS);
    random = cluster.random.split();
    toleratedFaultCount = voterCount / 2;
    committedMembership = cluster.getMember(1).replica.getMembership();
    memberIds.addAll(committedMembership.voters());
    nextMemberId = voterCount + 1;
    cluster.canFetchEntries = random.nextInt(4) > 0;
    cluster.lossRate = random.nextBoolean() ? 0 : random.nextDouble(0.1);
    cluster.duplicationRate = random.nextBoolean() ? 0 : random.nextDouble(0.1);
    cluster.longDelayRate = random.nextBoolean() ? 0 : random.nextDouble(0.05);
    cluster.repairDurationMillis = random.nextInt(100, 3_000);
    cluster.maxNetworkDelayMillis = random.nextInt(1, 6);
    cluster.maxDiskDelayMillis = random.nextInt(1, 10);
  }

  void runAndVerify() {
    cluster.waitForLeader();
    cluster.isConfirmingDisks = random.nextBoolean();
    int faultIntervalMillis = random.nextInt(20, 120);
    while (cluster.nowMillis < FAULT_DURATION_MILLIS) {
      cluster.runFor(1);
      followMembership();
      verifyRecoverability();
      if (random.nextInt(10) == 0) {
        cluster.findLeader().ifPresent(this::useLeader);
        SimulatedMember member = drawMember();
        if (member.isAlive) {
          member.compactLog();
        }
      }
      if (random.nextInt(faultIntervalMillis) == 0) {
        injectFault();
      }
    }
    cluster.unblockLinks();
    cluster.lossRate = 0;
    cluster.longDelayRate = 0;
    cluster.waitUntil(
        () -> {
          followMembership();
          verifyRecoverability();
          cluster.findLeader().ifPresent(this::finishReplacement);
          return cluster.nowMillis > FAULT_DURATION_MILLIS + 2_000 && isHealthy();
        });
  }

  private boolean isHealthy() {
    return !committedMembership.isJoint()
        && cluster.findLeader().isPresent()
        && committedMembership.voters().stream()
            .map(cluster::getMember)
            .allMatch(
                member ->
                    member.replica.isStateMachineUsable()
                        && !member.replica.isRecovering()
                        && member.replica.getAppliedIndex() == cluster.checker.getCommittedCount());
  }

  private SimulatedMember drawMember() {
    return cluster.getMember(memberIds.get(random.nextInt(memberIds.size())));
  }

  private void useLeader(SimulatedMember leader) {
    if (!leader.replica.isBacklogged()) {
      cluster.proposeCommands(leader, random.nextInt(1, 4), random.nextInt(4, 40));
    }
    Membership membership = leader.replica.getMembership();
    if (membership.isJoint()) {
      finishReplacement(leader);
    } else if (!membership.learners().isEmpty()) {
      int targetId = membership.learners().getFirst();
      if (membership.voters().contains(sourceId) && isCaughtUp(leader, targetId)) {
        var _ = leader.replica.changeMembership(membership.startReplacement(sourceId, targetId));
      }
    } else if (nextMemberId <= MAX_MEMBER_ID && random.nextInt(30) == 0) {
      Membership next = membership.withLearners(List.of(nextMemberId), 0);
      if (leader.replica.changeMembership(next) != RaftReplica.REFUSED) {
        sourceId = membership.voters().get(random.nextInt(membership.voters().size()));
        memberIds.add(nextMemberId);
        cluster.startMember(nextMemberId, cluster.createEmptyDisk(nextMemberId));
        nextMemberId++;
      }
    }
  }

  private static boolean isCaughtUp(SimulatedMember leader, int targetId) {
    return leader.replica.getFollowerStatuses().stream()
        .anyMatch(
            status ->
                status.memberId() == targetId
                    && status.matchIndex() > 0
                    && status.isResponsive()
                    && !status.isRecovering()
                    && !status.isSnapshotPending());
  }

  private void finishReplacement(SimulatedMember leader) {
    Membership membership = leader.replica.getMembership();
    if (membership.leavingId() == leader.id) {
      var _ = leader.replica.transferLeadership(drawMember().id);
    } else if (membership.isJoint()) {
      var _ = leader.replica.changeMembership(membership.finishReplacement());
    }
  }

  /** A replaced voter deletes its data as soon as its removal is committed. */
  private void followMembership() {
    while (scannedIndex < cluster.checker.getCommittedCount()) {
      LogEntry entry = cluster.checker.getCommittedEntry(++scannedIndex);
      if (entry.type() == LogEntry.Type.MEMBERSHIP) {
        Integer leavingId = committedMembership.leavingId();
        committedMembership = Membership.decode(entry.payload());
        if (leavingId != 0 && !committedMembership.isJoint()) {
          replacementCount++;
          memberIds.remove(/* element */ leavingId);
          cluster.crashMember(cluster.getMember(leavingId), 0);
        }
      }
    }
  }

  private void injectFault() {
    SimulatedMember member =
        random.nextInt(3) == 0 ? cluster.findLeader().orElseGet(this::drawMember) : drawMember();
    if (!member.isAlive) {
      return;
    }
    switch (random.nextInt(12)) {
      case 0, 1, 2 -> {
        cluster.unblockLinks();
        for (int count = random.nextInt(toleratedFaultCount + 1); count > 0; count--) {
          cluster.isolateMember(drawMember().id);
        }
      }
      case 3 -> crashTemporarily(member, random.nextInt(1, 600));
      case 4 -> crashTemporarily(member, 1);
      case 5, 6 -> {
        var _ = member.replica.transferLeadership(drawMember().id);
      }
      case 7, 8 -> damageEntry(member);
      case 9 -> {
        if (canDamage(member) && random.nextInt(3) == 0) {
          cluster.restartInRecoveryMode(member, cluster.createLostDisk(member.id));
        }
      }
      case 10 -> {
        if (canDamage(member) && random.nextInt(3) == 0) {
          member.saveCheckpoint();
          member.disk.isStateLost = true;
          member.disk.isRepairingLoss = true;
          crashTemporarily(member, 1);
        }
      }
      default -> {
        for (int memberId : memberIds) {
          if (cluster.getMember(memberId).isAlive && random.nextInt(3) > 0) {
            crashTemporarily(cluster.getMember(memberId), random.nextInt(1, 50));
          }
        }
      }
    }
  }

  private void crashTemporarily(SimulatedMember member, int durationMillis) {
    cluster.crashMember(member, random.nextInt(member.store.getPendingCount() + 1));
    cluster.scheduleTask(
        durationMillis,
        () -> {
          if (memberIds.contains(member.id)) {
            member.disk.skipDamagedEntries();
            cluster.startMember(member.id, member.disk);
          }
        });
  }

  /** The damage of an entry that the durable state lacks would be the loss of the log. */
  private void damageEntry(SimulatedMember member) {
    SimulatedDisk disk = member.disk;
    long baseIndex = disk.getBasePosition().index();
    long maxIndex = Math.min(disk.applied.position().index(), disk.lastIndex) - 1;
    if (canDamage(member) && baseIndex < maxIndex) {
      damageCount++;
      disk.damagedIndexes.add(random.nextLong(baseIndex, maxIndex) + 1);
    }
  }

  private boolean isDamaged(SimulatedMember member) {
    return cluster.isFaulty(member) || member.disk.isLogDamaged();
  }

  private boolean canDamage(SimulatedMember member) {
    return memberIds.stream()
            .filter(id -> id != member.id && isDamaged(cluster.getMember(id)))
            .count()
        < toleratedFaultCount;
  }

  private void verifyRecoverability() {
    List<Contents> intactVoters = new ArrayList<>();
    int lossCount = toleratedFaultCount;
    for (int voterId : committedMembership.voters()) {
      SimulatedMember voter = cluster.getMember(voterId);
      SimulatedDisk disk = voter.disk;
      if (isDamaged(voter)) {
        lossCount--;
      } else {
        long lastIndex = findLastCommit(disk);
        intactVoters.add(
            disk.isIncomplete
                ? new Contents(voterId, disk.getBasePosition().index(), lastIndex)
                : new Contents(voterId, -1, Math.max(disk.applied.position().index(), lastIndex)));
      }
    }
    intactVoters.sort(Comparator.comparingLong(Contents::baseIndex));
    for (int lostSet = 0; lostSet < 1 << intactVoters.size(); lostSet++) {
      if (Integer.bitCount(lostSet) == lossCount) {
        verifyLoss(intactVoters, lostSet);
      }
    }
  }

  private void verifyLoss(List<Contents> intactVoters, int lostSet) {
    long index = -1;
    for (int rank = 0; rank < intactVoters.size(); rank++) {
      if ((lostSet >> rank & 1) == 0 && intactVoters.get(rank).baseIndex() <= index) {
        index = Math.max(index, intactVoters.get(rank).lastIndex());
      }
    }
    if (index < cluster.checker.getCommittedCount()) {
      throw new AssertionError(
          "at %d ms, %s without the bit set %d recover index=%d of %d"
              .formatted(
                  cluster.nowMillis,
                  intactVoters,
                  lostSet,
                  index,
                  cluster.checker.getCommittedCount()));
    }
  }

  private long findLastCommit(SimulatedDisk disk) {
    LogEntry entry =
        disk.entries.get(Math.min(disk.lastIndex, cluster.checker.getCommittedCount()));
    while (entry != null
        && entry.term() != cluster.checker.getCommittedEntry(entry.index()).term()) {
      entry = disk.entries.get(entry.index() - 1);
    }
    return entry == null ? disk.getBasePosition().index() : entry.index();
  }
}
