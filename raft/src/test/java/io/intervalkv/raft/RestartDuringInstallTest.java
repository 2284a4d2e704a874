package io.intervalkv.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One voter is admitted, and repairs its state after a snapshot throughout each test. */
class RestartDuringInstallTest {
  private final SimulatedCluster cluster = new SimulatedCluster(3);
  private final SimulatedMember leader = cluster.waitForLeader();
  private final SimulatedMember receiver = cluster.listOtherMembers(leader).getFirst();
  private final SimulatedMember follower = cluster.listOtherMembers(leader).getLast();

  @BeforeEach
  void setUp() {
    startInstall(cluster, leader, receiver);
  }

  private static void startInstall(
      SimulatedCluster cluster, SimulatedMember leader, SimulatedMember receiver) {
    cluster.isConfirmingDisks = false;
    cluster.waitUntilApplied(receiver, cluster.proposeCommands(leader, 2, 4));
    cluster.isolateMember(receiver.id);
    cluster.waitUntilApplied(leader, cluster.proposeCommands(leader, 12, 36));
    leader.compactLogAfterHeartbeats();
    cluster.repairDurationMillis = 3_600_000;
    cluster.unblockLinks();
    cluster.waitUntil(() -> receiver.disk.isIncomplete);
    assertThat(receiver.replica.isRecovering()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsAfterARestart(boolean isLeaderRestarted) {
    SimulatedMember restarted = cluster.restartMember(isLeaderRestarted ? leader : follower);

    commitAfterAdmission(restarted);

    assertThat(receiver.disk.isIncomplete).isTrue();
  }

  @Test
  void commitsWithTheLeaderAndTheReceiver() {
    cluster.crashMember(follower, 0);
    cluster.runFor(5_000);

    assertThat(leader.replica.hasAppendQuorum()).isTrue();
    cluster.waitUntilApplied(receiver, cluster.proposeCommands(leader, 1, 4));
  }

  /** Such commits are not secured, so both members would have to retain them. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hasNoAppendQuorumWithTheReceiverOnAFullDisk(boolean isLeaderFull) {
    (isLeaderFull ? leader : receiver).canRetainEntries = false;
    cluster.waitUntilApplied(receiver, cluster.proposeCommands(leader, 1, 4));
    cluster.runFor(100);
    assertThat(leader.replica.isUnsecuredLogFull()).isFalse();
    cluster.crashMember(follower, 0);
    cluster.runFor(1_000);
    long index = cluster.proposeCommands(leader, 1, 4);
    cluster.runFor(4_000);

    assertThat(leader.replica.isAcceptingProposals()).isTrue();
    assertThat(leader.replica.hasAppendQuorum()).isFalse();
    assertThat(leader.replica.isUnsecuredLogFull()).isTrue();
    assertThat(receiver.replica.getAppliedIndex()).isEqualTo(index);
    cluster.repairDurationMillis = 0;
    cluster.waitUntil(() -> !leader.replica.isUnsecuredLogFull());
    assertThat(leader.replica.hasAppendQuorum()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsAfterARestartBesideAReceiverOnAFullDisk(boolean isLeaderRestarted) {
    receiver.canRetainEntries = false;

    commitAfterAdmission(cluster.restartMember(isLeaderRestarted ? leader : follower));

    assertThat(cluster.waitForLeader().replica.isUnsecuredLogFull()).isFalse();
  }

  /** The second restart occurs in a later term than the start of the snapshot. */
  @Test
  void commitsAfterASecondRestart() {
    commitAfterAdmission(cluster.restartMember(follower));

    commitAfterAdmission(cluster.restartMember(cluster.getMember(follower.id)));

    assertThat(receiver.disk.isIncomplete).isTrue();
  }

  @Test
  void keepsCommitsThatARolledBackDiskLacks() {
    SimulatedDisk oldDisk = follower.disk.createCopy();
    long index = cluster.proposeCommands(leader, 1, 4);
    cluster.waitUntilApplied(leader, index);

    SimulatedMember restarted = cluster.restartInRecoveryMode(follower, oldDisk);

    assertThat(commitAfterAdmission(restarted)).isGreaterThan(index);
  }

  @Test
  void formsNoQuorumOfAClonedProcessAndTheReceiver() {
    commitAfterAdmission(cluster.duplicateMember(follower, follower.disk.createCopy()));
    int electionCount = cluster.checker.getElectionCount();

    cluster.isolateMember(leader.id);
    cluster.routeToDuplicate(follower.id, List.of(receiver.id));
    cluster.runFor(2_000);

    assertThat(cluster.checker.getElectionCount()).isEqualTo(electionCount);
  }

  @Test
  void startsNoElectionIfTheRestartedMemberNeedsASnapshotToo() {
    long term = leader.replica.getTerm();

    cluster.restartInRecoveryMode(follower, cluster.createLostDisk(follower.id));
    cluster.runFor(5_000);

    assertThat(leader.replica.getTerm()).isEqualTo(term);
  }

  @Test
  void commitsSoonAfterARestart() {
    assertCommitAfterRestart(cluster, follower);
  }

  @Test
  void commitsSoonAfterARestartBesideASlowReceiver() {
    receiver.store.extraSyncDelayMillis = 300;

    assertCommitAfterRestart(cluster, follower);
  }

  @Test
  void commitsAfterARestartOfOneOfFiveVoters() {
    assertFiveVotersCommitAfterRestart(/* isOneVoterDead= */ false);
  }

  @Test
  void commitsAfterARestartOfOneOfFiveVotersBesideADeadOne() {
    assertFiveVotersCommitAfterRestart(/* isOneVoterDead= */ true);
  }

  private static void assertFiveVotersCommitAfterRestart(boolean isOneVoterDead) {
    SimulatedCluster cluster = new SimulatedCluster(5);
    SimulatedMember leader = cluster.waitForLeader();
    List<SimulatedMember> followers = cluster.listOtherMembers(leader);
    startInstall(cluster, leader, followers.getFirst());
    if (isOneVoterDead) {
      cluster.crashMember(followers.get(1), 0);
    }

    assertCommitAfterRestart(cluster, followers.getLast());
  }

  private static void assertCommitAfterRestart(SimulatedCluster cluster, SimulatedMember member) {
    SimulatedMember restarted = cluster.restartMember(member);
    cluster.runFor(5_000);

    long index =
        cluster
            .findLeader()
            .map(leader -> cluster.proposeCommands(leader, 1, 4))
            .orElse(RaftReplica.REFUSED);
    cluster.runFor(1_000);

    assertThat(index)
        .as("index of a proposal 5 s after the restart")
        .isPositive()
        .isLessThanOrEqualTo(restarted.replica.getAppliedIndex());
  }

  private long commitAfterAdmission(SimulatedMember member) {
    cluster.waitUntil(() -> !member.replica.isRecovering());
    long index = cluster.proposeCommands(cluster.waitForLeader(), 1, 4);
    cluster.waitUntilApplied(member, index);
    return index;
  }
}
