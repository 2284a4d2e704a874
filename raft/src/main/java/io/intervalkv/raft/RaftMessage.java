package io.intervalkv.raft;

import java.util.List;

/**
 * A message between two members of one group. The transport supplies the group and the sender, and
 * may lose, duplicate or reorder messages.
 *
 * <p>The {@link Credential} of a response determines in which quorums it counts.
 */
public sealed interface RaftMessage {
  long term();

  /** Returns whether the message must not queue behind entries. Those of a transfer must. */
  default boolean isControl() {
    return !(this instanceof AppendRequest
        || this instanceof AppendResponse
        || this instanceof AppendRejection
        || this instanceof SnapshotOffer
        || this instanceof EntryRequest
        || this instanceof EntryResponse
        || this instanceof TimeoutNow
        || this instanceof AdvanceVote);
  }

  /**
   * Replicates consecutive {@code entries}, which may be empty, from {@code previousIndex + 1}.
   *
   * @param epoch changes when the leader rewinds, so that it can ignore obsolete rejections
   */
  record AppendRequest(
      long term,
      long epoch,
      long previousIndex,
      long previousTerm,
      long commitIndex,
      List<LogEntry> entries)
      implements RaftMessage {}

  /** Reports that the sender's log is durable and equals the leader's up to {@code matchIndex}. */
  record AppendResponse(long term, Credential credential, long matchIndex) implements RaftMessage {}

  /**
   * Reports that the sender could not verify an {@link AppendRequest} against its log.
   *
   * @param rejectedIndex the request's {@code previousIndex}
   * @param hintIndex the entry of the sender, with {@code hintTerm}, that is most likely to match
   * @param commitIndex the sender's commit index
   */
  record AppendRejection(
      long term,
      Credential credential,
      long epoch,
      long rejectedIndex,
      long hintIndex,
      long hintTerm,
      long commitIndex)
      implements RaftMessage {}

  /**
   * Reports that the leader no longer stores the entry at {@code missingIndex}. A receiver that
   * lacks it fetches a snapshot.
   */
  record SnapshotOffer(long term, long missingIndex) implements RaftMessage {}

  /** Asks a follower for the entries from {@code firstIndex}, which the leader's store lacks. */
  record EntryRequest(long term, long firstIndex) implements RaftMessage {}

  /**
   * Answers an {@link EntryRequest}.
   *
   * @param securedIndex as far as the sender knows it
   * @param basePosition precedes the first entry of the sender's store
   * @param entries consecutive entries of the leader's log from {@code firstIndex}; empty if the
   *     sender's store lacks that entry too
   */
  record EntryResponse(
      long term,
      long firstIndex,
      long securedIndex,
      LogPosition basePosition,
      List<LogEntry> entries)
      implements RaftMessage {}

  /**
   * Asserts leadership.
   *
   * @param securedIndex see {@link RaftReplica#getSecuredIndex}
   * @param retainedIndex see {@link RaftReplica#getRetainedIndex}
   * @param isVoteFloorRequired whether the receiver must raise its {@link HardState#voteFloorTerm}
   *     to {@code term}
   */
  record Heartbeat(
      long term,
      long commitIndex,
      long securedIndex,
      long retainedIndex,
      boolean isVoteFloorRequired)
      implements RaftMessage {}

  /**
   * Answers a {@link Heartbeat} without waiting for the disk.
   *
   * @param matchIndex as in {@link AppendResponse}
   * @param isStateComplete the sender's {@link RaftReplica#isStateMachineUsable}
   * @param canRetainEntries the sender's {@link RaftHost#canRetainEntries}
   * @param isVoteFloorRaised whether the sender's durable vote floor is {@code term}
   * @param isApplyLagging whether the sender would serve late as a leader, because it has a backlog
   *     of committed entries
   */
  record HeartbeatResponse(
      long term,
      Credential credential,
      long matchIndex,
      boolean isStateComplete,
      boolean canRetainEntries,
      boolean isVoteFloorRaised,
      boolean isApplyLagging)
      implements RaftMessage {}

  /**
   * Requests a vote in {@code term}. A pre-vote changes no state on the receiver.
   *
   * @param candidateToken the sender's {@link Credential.Recovering#token}
   * @param generation that of the sender's membership, for the receiver's host
   */
  record VoteRequest(
      long term,
      long candidateToken,
      long generation,
      long lastIndex,
      long lastTerm,
      boolean isPreVote)
      implements RaftMessage {}

  /**
   * Carries the request's term if {@code isGranted}, and otherwise the sender's term.
   *
   * @param candidateToken that of a granted request, since another process of the candidate's
   *     member may receive the response
   */
  record VoteResponse(
      long term, Credential credential, long candidateToken, boolean isPreVote, boolean isGranted)
      implements RaftMessage {}

  /**
   * The only message that takes its receiver to a later {@linkplain HistoryNumbers history}, so
   * that no member has the term of a history without the sender's knowledge of its commits. A
   * receiver in a later history answers with its own notice.
   *
   * @param committedHistoryNumber the sender's {@link RaftReplica#getCommittedHistoryNumber}
   */
  record HistoryNotice(long term, long committedHistoryNumber) implements RaftMessage {}

  /** Tells the target of a leadership transfer to start an election without a pre-vote. */
  record TimeoutNow(long term) implements RaftMessage {}

  /**
   * The vote of the previous term's leader for the target of its transfer, which saves the round
   * trip of a {@link VoteRequest}. The candidate compares the logs in place of the voter.
   *
   * @param candidateToken that of the target's admitted process
   * @param lastPosition the end of the voter's log
   */
  record AdvanceVote(
      long term, Credential credential, long candidateToken, LogPosition lastPosition)
      implements RaftMessage {}
}
