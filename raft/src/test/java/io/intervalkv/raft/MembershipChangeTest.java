package io.intervalkv.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MembershipChangeTest {
  private static final Membership WITH_LEARNER = new Membership(List.of(1, 2, 3), List.of(4));

  private final SimulatedCluster cluster = new SimulatedCluster(3);
  private final SimulatedMember leader = cluster.waitForLeader();

  @Test
  void countsLearnerOnlyAfterPromotion() {
    List<SimulatedMember> followers = cluster.listOtherMembers(leader);
    SimulatedMember learner = cluster.startMember(4, cluster.createEmptyDisk(4));
    cluster.waitUntilApplied(learner, leader.replica.changeMembership(WITH_LEARNER));
    followers.forEach(follower -> follower.store.isStalled = true);
    long index = cluster.proposeCommands(leader, 1, 4);
    cluster.runFor(200);
    assertThat(learner.replica.getDurableIndex()).isEqualTo(index);
    assertThat(leader.replica.getCommitIndex()).isLessThan(index);

    followers.getFirst().store.isStalled = false;
    cluster.waitUntilApplied(
        learner, leader.replica.changeMembership(new Membership(List.of(1, 2, 3, 4), List.of())));
  }

  @Test
  void commitsInJointMembershipWithoutBothSwappedVoters() {
    SimulatedMember leaving = cluster.listOtherMembers(leader).getFirst();
    SimulatedMember joining = cluster.startMember(4, cluster.createEmptyDisk(4));
    cluster.waitUntilApplied(joining, leader.replica.changeMembership(WITH_LEARNER));
    cluster.waitUntilApplied(
        joining, leader.replica.changeMembership(WITH_LEARNER.startReplacement(leaving.id, 4)));

    cluster.crashMember(leaving, 0);
    cluster.crashMember(joining, 0);
    cluster.runFor(500);

    cluster.waitUntilApplied(leader, cluster.proposeCommands(leader, 1, 4));
    assertThatThrownBy(() -> leader.replica.changeMembership(WITH_LEARNER))
        .hasMessageContaining("does not finish");
  }

  @Test
  void requiresOldAndNewMajorityInJointMembership() {
    Membership joint = WITH_LEARNER.startReplacement(3, 4);
    for (int subset = 0; subset < 1 << 5; subset++) {
      int bits = subset;
      IntPredicate isIncluded = id -> (bits >> id & 1) != 0;
      assertThat(joint.isQuorum(isIncluded))
          .isEqualTo(
              IntStream.of(1, 2, 3).filter(isIncluded).count() >= 2
                  && IntStream.of(1, 2, 4).filter(isIncluded).count() >= 2);
    }
    assertThat(Membership.decode(joint.encodeToBytes())).isEqualTo(joint);
  }

  @Test
  void refusesChangeWhilePreviousIsUncommitted() {
    assertThat(leader.replica.changeMembership(WITH_LEARNER)).isPositive();
    assertThat(leader.replica.changeMembership(WITH_LEARNER)).isEqualTo(RaftReplica.REFUSED);
  }

  @Test
  void refusesChangeBeforeEntryOfOwnTermIsCommitted() {
    SimulatedMember successor = cluster.listOtherMembers(leader).getFirst();
    cluster.dropFilter = envelope -> envelope.message() instanceof RaftMessage.AppendRequest;
    leader.replica.transferLeadership(successor.id);
    cluster.waitUntil(() -> successor.replica.getRole() == RaftRole.LEADER);
    assertThat(successor.replica.changeMembership(WITH_LEARNER)).isEqualTo(RaftReplica.REFUSED);
  }

  @Test
  void rejectsInvalidMemberships() {
    assertThatThrownBy(
            () -> leader.replica.changeMembership(new Membership(List.of(1, 2, 4), List.of())))
        .hasMessageContaining("more than one voter");
    assertThatThrownBy(
            () -> leader.replica.changeMembership(new Membership(List.of(1, 2, 3), List.of(3))))
        .hasMessageContaining("distinct positive ids");
  }

  /** Member 2 refuses member 1, and needs the vote of member 4, whose log is the newest. */
  @Test
  void electsLearnerThatAnObsoleteMembershipRegardsAsVoter() {
    SimulatedCluster group = new SimulatedCluster(3);
    group.listMembers().forEach(member -> group.crashMember(member, 0));
    byte[] promotion = new Membership(List.of(1, 2, 3, 4), List.of()).encodeToBytes();
    group.startMember(1, new SimulatedDisk(WITH_LEARNER));
    group.startMember(2, createDisk(new LogEntry(1, 1, LogEntry.Type.MEMBERSHIP, promotion)));
    group.startMember(4, createDisk(new LogEntry(1, 2, LogEntry.Type.NO_OP, new byte[0])));
    group.runFor(2_000);
    assertThat(group.getMember(4).notifications).contains("LEADER");
    assertThat(group.waitForLeader().id).isIn(1, 2);
  }

  private static SimulatedDisk createDisk(LogEntry entry) {
    SimulatedDisk disk = new SimulatedDisk(WITH_LEARNER);
    disk.entries.put(entry.index(), entry);
    disk.lastIndex = entry.index();
    disk.hardState = new HardState(entry.term(), 0);
    return disk;
  }

  @Test
  void stepsDownAfterCommittingOwnRemoval() {
    List<Integer> voters =
        cluster.listOtherMembers(leader).stream().map(other -> other.id).toList();
    cluster.waitUntilApplied(
        leader, leader.replica.changeMembership(new Membership(voters, List.of())));
    cluster.runFor(500);
    assertThat(cluster.waitForLeader().id).isIn(voters);
    assertThat(leader.replica.getRole()).isEqualTo(RaftRole.FOLLOWER);
  }
}
