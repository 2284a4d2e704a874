package io.intervalkv.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.raft.RaftMessage.AppendResponse;
import io.intervalkv.raft.RaftMessage.Heartbeat;
import org.junit.jupiter.api.Test;

class RecoveryModeTest {
  private final SimulatedCluster cluster = new SimulatedCluster(3);
  private final SimulatedMember leader = cluster.waitForLeader();
  private final SimulatedMember follower = cluster.listOtherMembers(leader).getFirst();
  private final SimulatedMember thirdMember = cluster.listOtherMembers(leader).getLast();

  @Test
  void keepsCommitWhoseOnlyOtherHolderIsIsolated() {
    SimulatedDisk oldDisk = follower.disk.createCopy();
    cluster.isolateMember(thirdMember.id);
    long index = cluster.proposeCommands(leader, 1, 4);
    cluster.waitUntilApplied(leader, index);
    cluster.unblockLinks();
    cluster.isolateMember(leader.id);
    SimulatedMember restarted = cluster.restartInRecoveryMode(follower, oldDisk);
    cluster.runFor(2_000);
    assertThat(cluster.findLeader()).isEmpty();

    cluster.unblockLinks();
    cluster.waitUntil(() -> restarted.notifications.contains("recovered"));
    cluster.waitUntilApplied(thirdMember, index);
    assertThat(oldDisk.hardState).isEqualTo(new HardState(leader.replica.getTerm(), leader.id));
    assertThat(oldDisk.lastIndex).isGreaterThan(index);
  }

  @Test
  void formsNoQuorumWithDeposedLeader() {
    cluster.isolateMember(thirdMember.id);
    SimulatedMember restarted = wipeFollower();
    long index = cluster.proposeCommands(leader, 1, 4);
    cluster.runFor(2_000);
    assertThat(restarted.replica.getDurableIndex()).isGreaterThanOrEqualTo(index);
    assertThat(restarted.replica.isRecovering()).isTrue();
    assertThat(leader.replica.getCommitIndex()).isLessThan(index);
    assertThat(leader.notifications).contains("lost");
  }

  @Test
  void ignoresMessagesOfEarlierProcess() {
    long term = leader.replica.getTerm();
    thirdMember.store.isStalled = true;
    SimulatedMember restarted = wipeFollower();
    cluster.waitUntil(() -> restarted.replica.getDurableIndex() == 2);
    leader.replica.handleMessage(follower.id, new AppendResponse(term, 0, 1));
    restarted.replica.handleMessage(leader.id, new Heartbeat(term, 1, 12_345, 1));
    cluster.runFor(500);
    assertThat(restarted.replica.isRecovering()).isTrue();
    assertThat(leader.replica.getFollowerStatuses())
        .contains(new FollowerStatus(follower.id, 2, true, true, false));
    thirdMember.store.isStalled = false;
    cluster.waitUntil(() -> !restarted.replica.isRecovering());
  }

  @Test
  void recoversWithHigherTermThanTheLeader() {
    SimulatedDisk disk = cluster.createEmptyDisk(follower.id);
    disk.hardState = new HardState(50, follower.id);
    SimulatedMember restarted = cluster.restartInRecoveryMode(follower, disk);
    cluster.waitUntil(() -> !restarted.replica.isRecovering());
    assertThat(cluster.waitForLeader().replica.getTerm()).isGreaterThan(50);
  }

  @Test
  void votesAfterTheHostFinishesRecovery() {
    cluster.crashMember(leader, 0);
    SimulatedMember restarted = cluster.restartInRecoveryMode(follower, follower.disk);
    cluster.runFor(1_000);
    assertThat(cluster.findLeader()).isEmpty();
    restarted.replica.finishRecovery();
    cluster.waitUntilApplied(restarted, cluster.proposeCommands(cluster.waitForLeader(), 1, 4));
  }

  @Test
  void castsNoVoteInForfeitedTerm() {
    long term = follower.replica.getTerm() + 3;
    follower.replica.forfeitVote(term);
    for (long requestTerm : new long[] {term, term + 1}) {
      follower.replica.handleMessage(8, new RaftMessage.VoteRequest(requestTerm, 100, term, false));
      follower.store.completeOperations(follower.store.getPendingCount());
    }
    assertThat(cluster.listSentMessages(8, RaftMessage.VoteResponse.class))
        .containsExactly(
            new RaftMessage.VoteResponse(term, false, false),
            new RaftMessage.VoteResponse(term + 1, false, true));
  }

  private SimulatedMember wipeFollower() {
    return cluster.restartInRecoveryMode(follower, cluster.createEmptyDisk(follower.id));
  }
}
