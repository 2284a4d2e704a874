package io.intervalkv.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.raft.RaftMessage.AppendRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

class SnapshotTest {
  private final SimulatedCluster cluster = new SimulatedCluster(3);
  private final SimulatedMember leader = cluster.waitForLeader();
  private final SimulatedMember follower = cluster.listOtherMembers(leader).getFirst();

  @Test
  void sendsSnapshotAfterCompaction() {
    cluster.waitUntilApplied(follower, compactBeyondFollower());
    assertThat(cluster.installCount).isEqualTo(1);
    cluster.waitUntilApplied(follower, cluster.proposeCommands(leader, 1, 4));
  }

  @Test
  void reportsNoConflictForALogThatEndsBeforeTheSnapshot() {
    cluster.waitUntilApplied(follower, cluster.proposeCommands(leader, 3, 4));
    cluster.runFor(20);
    long index = compactBeyondFollower();
    SimulatedMember restarted = cluster.restartMember(follower);
    assertThat(restarted.replica.getCommitIndex()).isLessThan(restarted.replica.getLastIndex());

    cluster.waitUntilApplied(restarted, index);
    assertThat(cluster.installCount).isOne();
    assertThat(restarted.discardCount).isZero();
  }

  @Test
  void sendsSecondSnapshotThatIsNeededDuringTheRetryDelay() {
    cluster.waitUntilApplied(follower, compactBeyondFollower());
    cluster.runFor(2);
    cluster.waitUntilApplied(follower, compactBeyondFollower());
    assertThat(cluster.installCount).isEqualTo(2);
  }

  @Test
  void declinesObsoleteAndUnneededSnapshots() {
    long term = leader.replica.getTerm();
    AppliedPosition ahead =
        new AppliedPosition(new LogPosition(50, term), leader.replica.getMembership());
    cluster.waitUntilApplied(follower, cluster.proposeCommands(leader, 1, 4));
    long lastIndex = follower.replica.getLastIndex();
    follower.replica.handleMessage(leader.id, new RaftMessage.SnapshotOffer(term, lastIndex));
    assertThat(follower.replica.startSnapshotInstall(term, ahead)).isFalse();

    follower.replica.handleMessage(leader.id, new RaftMessage.SnapshotOffer(term, lastIndex + 1));
    assertThat(follower.replica.startSnapshotInstall(term - 1, ahead)).isFalse();
    assertThat(follower.replica.startSnapshotInstall(term, leader.replica.getAppliedPosition()))
        .isFalse();
    assertThat(follower.replica.startSnapshotInstall(term, ahead)).isTrue();
    assertThat(follower.replica.startSnapshotInstall(term, ahead)).isFalse();
  }

  @Test
  void votesButDoesNotCampaignAfterRestartInMidRepair() {
    long index = compactBeyondFollower();
    cluster.repairDurationMillis = 1_000;
    cluster.waitUntil(() -> follower.disk.isIncomplete);
    cluster.crashMember(leader, 0);
    SimulatedMember restarted = cluster.restartMember(follower);
    assertThat(cluster.waitForLeader().id).isNotEqualTo(follower.id);
    cluster.waitUntilApplied(restarted, index);
    cluster.waitUntil(restarted.replica::isStateMachineUsable);
    assertThat(restarted.notifications).containsOnly("FOLLOWER", "recovered");
  }

  @Test
  void demandsSnapshotAfterAbortAlthoughItsLogIsCurrent() {
    follower.disk.isStateLost = true;
    SimulatedMember restarted = cluster.restartMember(follower);
    cluster.installAbortRate = 1;
    long index = cluster.proposeCommands(leader, 1, 4);
    cluster.waitUntil(() -> restarted.replica.getDurableIndex() == index);
    cluster.runFor(200);
    assertThat(restarted.replica.getAppliedIndex()).isZero();
    cluster.installAbortRate = 0;
    cluster.waitUntilApplied(restarted, index);
    assertThat(restarted.disk.entries).containsKey(index);
  }

  @Test
  void startsWithStateMachineAheadOfLogAndTerm() {
    follower.store.isStalled = true;
    cluster.restartMember(leader);
    SimulatedMember successor = cluster.waitForLeader();
    cluster.waitUntilApplied(follower, successor.replica.getCommitIndex());
    follower.saveCheckpoint();
    assertThat(follower.disk.hardState.term()).isLessThan(successor.replica.getTerm());

    SimulatedMember restarted = cluster.restartMember(follower);
    assertThat(restarted.replica.getTerm()).isEqualTo(successor.replica.getTerm());
    cluster.waitUntil(() -> !restarted.replica.isRecovering());
    long index = cluster.proposeCommands(successor, 1, 4);
    cluster.waitUntil(() -> restarted.replica.getDurableIndex() == index);
    assertThat(cluster.restartMember(restarted).replica.getLastIndex()).isEqualTo(index);
  }

  @Test
  void keepsStoreThatEndsAtTheAppliedPosition() {
    follower.saveCheckpoint();
    cluster.restartMember(follower);
    cluster.runFor(100);
    assertThat(follower.disk.entries).containsKey(1L);
  }

  /** The entry of term 2 was committed in a later term, which the crash has erased. */
  @Test
  void rejectsDeposedLeaderThatConflictsWithTheAppliedPosition() {
    SimulatedDisk disk = cluster.createEmptyDisk(1);
    disk.applied = new AppliedPosition(new LogPosition(1, 2), disk.applied.membership());
    SimulatedMember member = cluster.startMember(5, disk);
    cluster.runFor(10);
    List<LogEntry> entries =
        List.of(
            new LogEntry(1, 3, LogEntry.Type.NO_OP, new byte[0]),
            new LogEntry(2, 3, LogEntry.Type.COMMAND, new byte[1]));
    member.replica.handleMessage(2, new AppendRequest(3, 1, 0, 0, 0, entries));
    assertThat(member.replica.getLastIndex()).isEqualTo(1);
  }

  private long compactBeyondFollower() {
    cluster.isolateMember(follower.id);
    long index = cluster.proposeCommands(leader, 50, 36);
    cluster.waitUntilApplied(leader, index);
    leader.compactLogAfterHeartbeats();
    cluster.unblockLinks();
    return index;
  }
}
