package io.intervalkv.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.raft.RaftMessage.AppendRequest;
import io.intervalkv.raft.RaftMessage.HistoryNotice;
import io.intervalkv.raft.RaftMessage.VoteRequest;
import io.intervalkv.raft.RaftMessage.VoteResponse;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The two elections that follow a confirmation. */
class ProvisionalHistoryTest {
  /** A member of a discarded history, which the confirmed membership lacks. */
  private static final int OUTSIDER_ID = 9;

  private final SimulatedCluster cluster = new SimulatedCluster(3);
  private final SimulatedMember absentMember = cluster.waitForLeader();
  private final long firstTerm = absentMember.replica.getTerm();

  @Test
  void acceptsProposalsOnlyInTheEstablishedHistory() {
    confirmOtherMembers();
    long provisionalTerm = waitForProvisionalLeader().replica.getTerm();

    cluster.waitUntil(() -> cluster.findLeader().isPresent());

    assertThat(cluster.findLeader().orElseThrow().replica.getTerm())
        .isEqualTo(HistoryNumbers.getEstablishedTerm(provisionalTerm));
  }

  @Test
  void repeatsAVoteRequestThatArrivesWithoutItsNotice() {
    confirmOtherMembers();
    Set<Long> droppedTerms = new HashSet<>();
    cluster.dropFilter =
        envelope ->
            envelope.receiverId() != absentMember.id
                && envelope.message() instanceof HistoryNotice notice
                && HistoryNumbers.isProvisional(notice.term())
                && droppedTerms.add(notice.term());

    cluster.waitUntil(() -> cluster.findLeader().isPresent());

    assertThat(droppedTerms).hasSize(1);
  }

  /** The discarded history has committed in a number between those of the two elections. */
  @Test
  void prefersTheProvisionalLogToAHigherOneInAnEstablishedTerm() {
    confirmOtherMembers();
    SimulatedMember leader = waitForProvisionalLeader();
    LogPosition provisionalPosition = leader.replica.getLastPosition();
    long otherTerm = HistoryNumbers.drawOrdinaryTerm(provisionalPosition.term(), cluster.random);
    long term = HistoryNumbers.getEstablishedTerm(provisionalPosition.term());
    RaftReplica voter = absentMember.replica;
    long lastIndex = voter.getLastIndex();
    LogEntry entry = new LogEntry(lastIndex + 1, otherTerm, LogEntry.Type.NO_OP, new byte[0]);
    voter.handleMessage(
        OUTSIDER_ID, new HistoryNotice(otherTerm, HistoryNumbers.getHistoryNumber(otherTerm)));
    voter.handleMessage(
        OUTSIDER_ID, new AppendRequest(otherTerm, 0, lastIndex, firstTerm, 0, List.of(entry)));
    assertThat(voter.getLastPosition()).isEqualTo(entry.getPosition());
    voter.handleMessage(leader.id, new HistoryNotice(term, 0));

    assertThat(isPreVoteGranted(term + 1, entry.getPosition())).isFalse();
    assertThat(isPreVoteGranted(term + 1, provisionalPosition)).isTrue();
  }

  private boolean isPreVoteGranted(long term, LogPosition lastPosition) {
    absentMember.replica.handleMessage(
        OUTSIDER_ID, new VoteRequest(term, 7, 0, lastPosition.index(), lastPosition.term(), true));
    return cluster.listSentMessages(OUTSIDER_ID, VoteResponse.class).getLast().isGranted();
  }

  private void confirmOtherMembers() {
    cluster.listMembers().forEach(member -> cluster.isolateMember(member.id));
    cluster.waitUntil(() -> cluster.findLeader().isEmpty());
    cluster.unblockLinks();
    cluster.isolateMember(absentMember.id);
    cluster.listOtherMembers(absentMember).forEach(cluster::restartMember);
  }

  private SimulatedMember waitForProvisionalLeader() {
    cluster.waitUntil(() -> !listProvisionalLeaders().isEmpty());
    return listProvisionalLeaders().getFirst();
  }

  private List<SimulatedMember> listProvisionalLeaders() {
    return cluster.listMembers().stream()
        .filter(member -> member.replica.getRole() == RaftRole.LEADER)
        .filter(member -> HistoryNumbers.isProvisional(member.replica.getTerm()))
        .toList();
  }
}
