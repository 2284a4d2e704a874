package io.intervalkv.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One of three voters is admitted, and installs a snapshot throughout each test. */
class RestartDuringInstallTest {
  private final SimulatedCluster cluster = new SimulatedCluster(3);
  private final SimulatedMember leader = cluster.waitForLeader();
  private final SimulatedMember receiver = cluster.listOtherMembers(leader).getFirst();
  private final SimulatedMember follower = cluster.listOtherMembers(leader).getLast();

  @BeforeEach
  void startInstall() {
    cluster.isConfirmingDisks = false;
    cluster.waitUntilApplied(receiver, cluster.proposeCommands(leader, 2, 4));
    cluster.isolateMember(receiver.id);
    cluster.waitUntilApplied(leader, cluster.proposeCommands(leader, 12, 36));
    leader.saveCheckpoint();
    leader.disk.compactLog();
    cluster.installDurationMillis = 3_600_000;
    cluster.unblockLinks();
    cluster.waitUntil(() -> receiver.disk.isInstalling);
    assertThat(receiver.replica.isRecovering()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsAfterARestart(boolean isLeaderRestarted) {
    SimulatedMember restarted = cluster.restartMember(isLeaderRestarted ? leader : follower);

    commitAfterAdmission(restarted);

    assertThat(receiver.disk.isInstalling).isTrue();
  }

  /** The second restart occurs in a later term than the start of the snapshot. */
  @Test
  void commitsAfterASecondRestart() {
    commitAfterAdmission(cluster.restartMember(follower));

    commitAfterAdmission(cluster.restartMember(cluster.getMember(follower.id)));

    assertThat(receiver.disk.isInstalling).isTrue();
  }

  @Test
  void keepsCommitsThatARolledBackDiskLacks() {
    SimulatedDisk oldDisk = follower.disk.createCopy();
    long index = cluster.proposeCommands(leader, 1, 4);
    cluster.waitUntilApplied(leader, index);

    SimulatedMember restarted = cluster.restartInRecoveryMode(follower, oldDisk);

    assertThat(commitAfterAdmission(restarted)).isGreaterThan(index);
  }

  /** The receiver lacks the clone's admission, so only its vote floor fences the original. */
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

  private long commitAfterAdmission(SimulatedMember member) {
    cluster.waitUntil(() -> !member.replica.isRecovering());
    long index = cluster.proposeCommands(cluster.waitForLeader(), 1, 4);
    cluster.waitUntilApplied(member, index);
    return index;
  }
}
