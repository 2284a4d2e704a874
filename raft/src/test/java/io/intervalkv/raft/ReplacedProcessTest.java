package io.intervalkv.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.raft.RaftMessage.AppendResponse;
import io.intervalkv.raft.RaftMessage.HeartbeatResponse;
import io.intervalkv.raft.RaftMessage.VoteResponse;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An admitted process keeps running after a log has named its successor. */
class ReplacedProcessTest {
  private final SimulatedCluster cluster = new SimulatedCluster(3);
  private final SimulatedMember leader = cluster.waitForLeader();
  private final SimulatedMember original = cluster.listOtherMembers(leader).getFirst();
  private final SimulatedMember thirdMember = cluster.listOtherMembers(leader).getLast();

  @BeforeEach
  void disableConfirmations() {
    cluster.isConfirmingDisks = false;
  }

  /** After its restart, the third member does not know that the replacement was committed. */
  @Test
  void completesNoUnanimousQuorum() {
    SimulatedMember replacement =
        cluster.duplicateMember(original, cluster.createLostDisk(original.id));
    cluster.waitUntil(() -> !replacement.replica.isRecovering());
    cluster.isolateMember(thirdMember.id);
    long index = cluster.proposeCommands(leader, 1, 4);
    cluster.waitUntilApplied(leader, index);

    cluster.routeToDuplicate(original.id, List.of(leader.id, thirdMember.id));
    cluster.restartInRecoveryMode(leader, cluster.createLostDisk(leader.id));
    SimulatedMember restarted = cluster.restartMember(thirdMember);
    cluster.runFor(10);
    cluster.unblockLinks();
    cluster.runFor(2_000);
    assertThat(cluster.findLeader()).isEmpty();

    cluster.routeToDuplicate(original.id, List.of());
    cluster.waitUntilApplied(restarted, index);
  }

  @Test
  void raisesNoVoteFloorForItsSuccessor() {
    Credential originalCredential = original.getAdmittedCredential();
    SimulatedMember replacement =
        cluster.duplicateMember(original, cluster.createLostDisk(original.id));
    cluster.waitUntil(() -> !replacement.replica.isRecovering());
    Credential replacementCredential = replacement.getAdmittedCredential();
    cluster.dropFilter =
        envelope ->
            envelope.senderId() == original.id
                && !(envelope.receiverId() == leader.id
                    && envelope.message() instanceof VoteResponse);
    cluster.restartMember(thirdMember);
    RaftReplica newLeader = cluster.restartMember(leader).replica;
    cluster.waitUntil(() -> newLeader.getRole() == RaftRole.LEADER);
    long term = newLeader.getTerm();

    for (RaftMessage response :
        List.of(
            new HeartbeatResponse(term, originalCredential, 0, true, true, true, false),
            new AppendResponse(term, replacementCredential, 0))) {
      newLeader.handleMessage(original.id, response);
      cluster.runFor(20);
      assertThat(newLeader.getCommitIndex())
          .as("after %s", response)
          .isLessThan(newLeader.getLastIndex());
    }

    newLeader.handleMessage(
        original.id,
        new HeartbeatResponse(term, replacementCredential, 0, true, true, true, false));
    cluster.runFor(20);
    assertThat(newLeader.getCommitIndex()).isEqualTo(newLeader.getLastIndex());
  }

  /** The process counts in no quorum, so the group would wait for it without a visible cause. */
  @Test
  void learnsOfUncommittedSuccessorButIgnoresLogWithoutItsOwnAdmission() {
    cluster.isolateMember(thirdMember.id);
    cluster.duplicateMember(original, cluster.createLostDisk(original.id));
    cluster.runFor(1_000);
    assertThat(leader.replica.isMembershipCommitted()).isFalse();
    assertThat(original.isReplacedAccordingTo(leader)).isTrue();
    assertThat(original.isReplacedAccordingTo(thirdMember)).isFalse();

    cluster.unblockLinks();
    cluster.waitUntil(() -> !cluster.getMember(original.id).replica.isRecovering());
    assertThat(cluster.getMember(original.id).isReplacedAccordingTo(original)).isFalse();
  }
}
