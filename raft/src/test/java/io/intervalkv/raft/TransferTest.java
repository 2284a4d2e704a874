package io.intervalkv.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.raft.RaftMessage.AdvanceVote;
import io.intervalkv.raft.RaftMessage.AppendRequest;
import io.intervalkv.raft.RaftMessage.TimeoutNow;
import io.intervalkv.raft.RaftMessage.VoteRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransferTest {
  private final SimulatedCluster cluster = new SimulatedCluster(3);
  private final SimulatedMember leader = cluster.waitForLeader();
  private final SimulatedMember target = cluster.listOtherMembers(leader).getFirst();

  @BeforeEach
  void waitForAcknowledgements() {
    cluster.runFor(100);
  }

  @Test
  void electsConfirmedTargetWithoutVoteRequest() {
    cluster.dropFilter = envelope -> envelope.message() instanceof VoteRequest;
    LogPosition position = leader.replica.getLastPosition();

    assertThat(leader.replica.transferLeadership(target.id, true, () -> {})).isTrue();
    cluster.waitUntil(target.replica::isAcceptingProposals);

    assertThat(target.replica.isDirectSuccessor(position)).isTrue();
    assertThat(
            target.replica.isDirectSuccessor(
                new LogPosition(position.index() - 1, position.term())))
        .isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void campaignsAfterOneTimeoutIfConfirmedTargetFails(int targetIndex) {
    SimulatedMember failingTarget = cluster.listOtherMembers(leader).get(targetIndex);
    long term = leader.replica.getTerm();
    cluster.dropFilter = envelope -> envelope.message() instanceof VoteRequest;
    cluster.crashMember(failingTarget, 0);
    leader.replica.transferLeadership(failingTarget.id, true, () -> {});

    cluster.runFor(SimulatedCluster.ELECTION_TIMEOUT_MILLIS + SimulatedCluster.TICK_MILLIS);

    assertThat(leader.replica.getTerm()).isEqualTo(term + 1);
    assertThat(leader.replica.getRole()).isEqualTo(RaftRole.PRE_CANDIDATE);
  }

  @Test
  void ignoresAdvanceVoteOfLongerLog() {
    cluster.dropFilter =
        envelope ->
            envelope.message() instanceof VoteRequest
                || envelope.message() instanceof AppendRequest;
    cluster.proposeCommands(leader, 1, 4);

    leader.replica.transferLeadership(target.id, true, () -> {});
    cluster.runFor(SimulatedCluster.ELECTION_TIMEOUT_MILLIS / 2);

    assertThat(cluster.listSentMessages(target.id, AdvanceVote.class)).hasSize(1);
    assertThat(target.replica.getRole()).isEqualTo(RaftRole.CANDIDATE);
  }

  @Test
  void ignoresAdvanceVoteForAnotherProcess() {
    cluster.isolateMember(target.id);
    long term = leader.replica.getTerm();
    long token = leader.replica.getMembership().findAdmission(target.id).token();

    target.replica.handleMessage(leader.id, new TimeoutNow(term));
    target.replica.handleMessage(
        leader.id,
        new AdvanceVote(
            term + 1, leader.getAdmittedCredential(), token + 1, leader.replica.getLastPosition()));
    cluster.runFor(SimulatedCluster.ELECTION_TIMEOUT_MILLIS / 2);

    assertThat(target.replica.getRole()).isEqualTo(RaftRole.CANDIDATE);
  }

  @Test
  void endsDirectSuccessionWithAbortedTransfer() {
    LogPosition position = leader.replica.getLastPosition();
    leader.replica.transferLeadership(target.id, true, () -> {});
    cluster.runFor(100);
    assertThat(target.replica.isDirectSuccessor(position)).isTrue();
    cluster.dropFilter = envelope -> envelope.message() instanceof TimeoutNow;
    LogPosition ownPosition = target.replica.getLastPosition();

    assertThat(target.replica.transferLeadership(leader.id)).isTrue();
    cluster.waitUntil(target.replica::isAcceptingProposals);

    assertThat(target.replica.isDirectSuccessor(position)).isFalse();
    assertThat(target.replica.isDirectSuccessor(ownPosition)).isFalse();
  }

  @Test
  void transfersAfterLastProposalsThatExceedTheWindow() {
    int sizeBytes = cluster.settings.maxInFlightBytes();
    long lastIndex = leader.replica.getLastIndex() + 2;
    LogPosition position = new LogPosition(lastIndex, leader.replica.getTerm());

    assertThat(
            leader.replica.transferLeadership(
                target.id, true, () -> cluster.proposeCommands(leader, 2, sizeBytes)))
        .isTrue();
    cluster.waitUntil(target.replica::isAcceptingProposals);

    assertThat(target.replica.isDirectSuccessor(position)).isTrue();
  }
}
