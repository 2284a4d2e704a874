package io.intervalkv.raft;

import org.jspecify.annotations.Nullable;

/** What a leader knows about one other member: its liveness, recovery and share in the quorum. */
final class FollowerProgress {
  /** A leader outlasts its followers' timeouts, since stepping down helps only once they vote. */
  private static final int RESPONSE_TIMEOUT_FACTOR = 2;

  final int memberId;
  final AppendStream stream;
  boolean isVoter;

  boolean isVoteFloorRaised;
  boolean isApplyLagging;

  private final ReplicaContext context;

  /**
   * The acknowledged index that counts toward any commit. Only a trusted process without a witness
   * raises it.
   */
  private long quorumIndex;

  /** The index of the member's latest admission after the first entry of the term, or 0. */
  private long admissionIndex;

  // From the latest heartbeat response. The index is -1 before the first one.
  private long heartbeatIndex = -1;
  private boolean isStateComplete = true;
  private boolean canRetainEntries = true;

  private long lastResponseNanos;
  private long lastQuorumResponseNanos;
  private boolean isRecovering;

  // From the latest response, which may be that of any process of the member.
  private @Nullable Credential credential;
  private long reportedIndex;

  /** The highest index that was acknowledged with {@link #credential}. */
  private long credentialIndex;

  FollowerProgress(
      ReplicaContext context, CompletenessRules completeness, int memberId, long previousIndex) {
    this.context = context;
    this.memberId = memberId;
    stream = new AppendStream(context, completeness, memberId, previousIndex);
    lastResponseNanos = context.clockNanos;
    lastQuorumResponseNanos = context.clockNanos;
  }

  long getQuorumIndex() {
    return quorumIndex;
  }

  @Nullable Credential getCredential() {
    return credential;
  }

  /** Returns the latest credential if it has acknowledged {@code index}. */
  @Nullable Credential findHolder(long index) {
    return credentialIndex >= index ? credential : null;
  }

  /** Is like {@link #getQuorumIndex}, but includes what counts only beside another member. */
  long getAcknowledgedIndex() {
    return Math.max(quorumIndex, credentialIndex);
  }

  long getReportedIndex() {
    return reportedIndex;
  }

  long getAdmissionIndex() {
    return admissionIndex;
  }

  /** Forgets the acknowledgements of the process that the entry at {@code index} replaces. */
  void recordAdmission(long index) {
    admissionIndex = index;
    quorumIndex = 0;
    stream.resetMatchIndex();
  }

  void recordResponse(Credential senderCredential, long matchIndex) {
    if (!senderCredential.equals(credential)) {
      // The vote floor of one process does not bind another.
      isVoteFloorRaised = false;
      credentialIndex = 0;
    }
    credentialIndex = Math.max(credentialIndex, matchIndex);
    credential = senderCredential;
    reportedIndex = matchIndex;
    lastResponseNanos = context.clockNanos;
    boolean isTrusted = context.quorumRules.isTrusted(memberId, senderCredential);
    isRecovering = !isTrusted || senderCredential instanceof Credential.Recovering;
    if (isTrusted && senderCredential.witnessId() == 0) {
      restartQuorumTimeout();
      quorumIndex = Math.max(quorumIndex, matchIndex);
    }
  }

  void recordState(RaftMessage.HeartbeatResponse response) {
    heartbeatIndex = response.matchIndex();
    isStateComplete = response.isStateComplete();
    canRetainEntries = response.canRetainEntries();
    isVoteFloorRaised = response.isVoteFloorRaised();
    isApplyLagging = response.isApplyLagging();
  }

  /** Returns the index through which the member has reported a log beside a complete state. */
  long getCompleteIndex() {
    return isStateComplete ? heartbeatIndex : -1;
  }

  /**
   * Is like {@link #getCompleteIndex}, but includes later acknowledgements. An intact member that
   * has passed the last offer needs a new one to become incomplete.
   */
  long findLatestCompleteIndex() {
    return getCompleteIndex() >= stream.getMissingIndex()
        ? stream.getMatchIndex()
        : getCompleteIndex();
  }

  /** Returns whether the member is complete, but needs entries that this leader does not store. */
  boolean isCompleteBeforeGap() {
    return isVoter && isResponsive() && getCompleteIndex() >= 0 && stream.isAwaitingSnapshot();
  }

  /** Returns whether the member is a voter that may be complete, and can get the whole log. */
  boolean maySucceed() {
    return isVoter && isResponsive() && isStateComplete && !stream.isAwaitingSnapshot();
  }

  /** Returns whether a commit with this member could fill a disk with unsecured entries. */
  boolean isBlockedBySpace() {
    return !isStateComplete && !(canRetainEntries && context.host.canRetainEntries());
  }

  boolean canRetainEntries() {
    return canRetainEntries;
  }

  void restartQuorumTimeout() {
    lastQuorumResponseNanos = context.clockNanos;
  }

  boolean isResponsive() {
    return isWithinTimeout(lastResponseNanos);
  }

  /** Returns whether the latest response counts toward a majority without any other member. */
  boolean isCountedAlone() {
    return !isRecovering && credential != null && credential.witnessId() == 0;
  }

  boolean isInActiveQuorum() {
    return isVoter && isWithinTimeout(lastQuorumResponseNanos);
  }

  /** Returns whether the member's log can follow the leader's, and has the space to grow. */
  boolean canStoreEntries() {
    return !stream.isAwaitingSnapshot() && !isBlockedBySpace();
  }

  /**
   * A response from before the member's snapshot has an index below the missing one. A learner must
   * have responded, since an incomplete one must not be promoted.
   */
  private boolean isSnapshotPending() {
    return heartbeatIndex < 0
        ? !isVoter || stream.getMissingIndex() > 0
        : getCompleteIndex() < stream.getMissingIndex();
  }

  FollowerStatus getStatus() {
    return new FollowerStatus(
        memberId, stream.getMatchIndex(), isRecovering, isResponsive(), isSnapshotPending());
  }

  private boolean isWithinTimeout(long eventNanos) {
    return context.clockNanos - eventNanos
        <= RESPONSE_TIMEOUT_FACTOR * context.host.getElectionTimeoutNanos(memberId);
  }
}
