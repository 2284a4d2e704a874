package io.intervalkv.raft;

/**
 * The environment of one {@link RaftReplica}. All calls occur on the replica's thread, and none
 * during its constructor.
 *
 * <p>{@link #applyEntry} and the {@code on...} notifications may call any method of the replica.
 * They are never nested, and run only during {@link RaftReplica#tick}, {@link
 * RaftReplica#handleMessage}, {@link RaftReplica#startSnapshotInstall} or a deferred task. The
 * other methods may call only the replica's accessors, unless they state otherwise.
 */
public interface RaftHost {
  /** Sends {@code message} asynchronously, or drops it. */
  void sendMessage(int memberId, RaftMessage message);

  /** Returns whether the connection to {@code memberId} can take more entries. */
  boolean canSendEntries(int memberId);

  /**
   * Reserves a read of about {@code sizeBytes} of stored entries for {@code memberId}, whom no
   * quorum needs, and returns the delay before that read.
   */
  default long paceCatchUp(int memberId, long sizeBytes) {
    return 0;
  }

  /** Returns the duration without a message after which {@code memberId} is suspected. */
  long getElectionTimeoutNanos(int memberId);

  /**
   * Returns whether there is evidence that {@code leaderId} has failed, so no timeout is needed.
   */
  default boolean isSuspected(int leaderId) {
    return false;
  }

  /**
   * Returns whether the leader's latest messages were slow. This is too little evidence for a
   * campaign, but enough to grant the pre-vote of a member that has more.
   */
  default boolean isDelayed(int leaderId) {
    return false;
  }

  /**
   * Returns by how much the order in which followers campaign is rotated. It must be equal on all
   * members. Different values spread the groups of a failed node over the survivors.
   */
  default int getSuccessionOffset() {
    return 0;
  }

  /** Returns whether this member campaigns only after all other followers of a failed leader. */
  default boolean avoidsLeadership() {
    return false;
  }

  /**
   * Runs {@code task} after the current batch of events, never during this call. The replica sends
   * one append per follower, and one acknowledgement, for all events that precede the task.
   */
  void deferTask(Runnable task);

  /**
   * Applies the next committed entry, of any type.
   *
   * @return false if {@code entry} was not applied; it is offered again after {@link
   *     RaftReplica#resumeApplying} or any later event
   */
  boolean applyEntry(LogEntry entry);

  /** Reports a change of role, term or leader. {@code leaderId} is 0 if no leader is known. */
  void onRoleChanged(RaftRole role, long term, int leaderId);

  /** Reports that this replica leads, has applied its whole inherited log and accepts proposals. */
  void onLeaderReady();

  /**
   * Ends the period that {@link #onLeaderReady} began, before any entry of a later term is applied.
   * An aborted leadership transfer also reports this, followed by {@link #onLeaderReady} once all
   * earlier proposals are applied. Thus a period accepts no proposal after it has refused one.
   */
  void onLeadershipLost();

  /** Reports that this process durably holds its committed {@link Admission}. */
  void onRecoveryFinished();

  /** Reports that another process was admitted after this one. The replica has closed itself. */
  void onReplaced();

  /**
   * Precedes the removal of the entries from {@code firstIndex}, which the leader's log or snapshot
   * replaces.
   */
  default void reportDiscardedEntries(long firstIndex, LogPosition lastPosition) {}

  /**
   * Reports that the leader's history has discarded the committed entries from at most {@code
   * firstIndex} through {@code commitIndex}. The replica needs a snapshot, which may be an earlier
   * one than its state.
   */
  default void reportDivergence(long firstIndex, long commitIndex) {}

  /**
   * Precedes the removal of a log that ends before an installed snapshot. That is normal, and
   * nothing shows whether the snapshot includes the entries from {@code firstIndex}.
   */
  default void reportSupersededEntries(long firstIndex, LogPosition lastPosition) {}

  /**
   * Returns whether the disk has space for the entries after {@link RaftReplica#getSecuredIndex}.
   * If not, those entries must stop growing: see {@link RaftReplica#isUnsecuredLogFull}.
   */
  default boolean canRetainEntries() {
    return true;
  }

  /**
   * Returns whether this follower asks for a snapshot as soon as it lacks a secured entry, even if
   * the leader could send that entry.
   */
  default boolean prefersSnapshot() {
    return false;
  }

  /** Returns whether all members understand a {@link RaftMessage.EntryRequest}. */
  default boolean canFetchEntries() {
    return true;
  }

  /** Returns whether all members understand a {@link RaftMessage.HistoryNotice}. */
  default boolean canSendHistoryNotices() {
    return true;
  }
}
