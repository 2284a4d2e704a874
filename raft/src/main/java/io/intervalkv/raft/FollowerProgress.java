package io.intervalkv.raft;

/** What a leader knows about one other member: its liveness, recovery and share in the quorum. */
final class FollowerProgress {
  /** A leader outlasts its followers' timeouts, since stepping down helps only once they vote. */
  private static final int RESPONSE_TIMEOUT_FACTOR = 2;

  final int memberId;
  final AppendStream stream;
  boolean isVoter;
  boolean isSnapshotRequired;

  private final ReplicaContext context;

  /** The acknowledged index that counts toward a commit. Responses with a token never raise it. */
  private long quorumIndex;

  private long lastResponseNanos;
  private long lastQuorumResponseNanos;
  private boolean isRecovering;
  private long recoveryToken;
  private long recoveryIndex;

  FollowerProgress(ReplicaContext context, int memberId, long previousIndex) {
    this.context = context;
    this.memberId = memberId;
    stream = new AppendStream(context, memberId, previousIndex);
    lastResponseNanos = context.clockNanos;
    lastQuorumResponseNanos = context.clockNanos;
  }

  long getQuorumIndex() {
    return quorumIndex;
  }

  boolean isNewRecoveryToken(long token) {
    return token != 0 && token != recoveryToken;
  }

  /**
   * Starts to track a restart in recovery mode.
   *
   * @param index an entry appended after the restart, which no earlier process can have
   *     acknowledged
   */
  void startRecovery(long token, long index) {
    recoveryToken = token;
    recoveryIndex = index;
    quorumIndex = 0;
    stream.resetMatchIndex();
  }

  void recordResponse(long token, long matchIndex) {
    lastResponseNanos = context.clockNanos;
    isRecovering = token != 0;
    if (!isRecovering) {
      lastQuorumResponseNanos = context.clockNanos;
      quorumIndex = Math.max(quorumIndex, matchIndex);
    }
  }

  boolean isInActiveQuorum() {
    return isVoter && isWithinTimeout(lastQuorumResponseNanos);
  }

  void sendHeartbeat() {
    long commitIndex = context.log.getCommitIndex();
    boolean mayLeaveRecovery = isRecovering && commitIndex >= recoveryIndex;
    context.host.sendMessage(
        memberId,
        new RaftMessage.Heartbeat(
            context.getTerm(),
            commitIndex,
            mayLeaveRecovery ? recoveryToken : 0,
            mayLeaveRecovery ? recoveryIndex : 0));
  }

  FollowerStatus getStatus() {
    return new FollowerStatus(
        memberId,
        stream.getMatchIndex(),
        isRecovering,
        isWithinTimeout(lastResponseNanos),
        isSnapshotRequired || stream.isSendingSnapshot());
  }

  private boolean isWithinTimeout(long eventNanos) {
    return context.clockNanos - eventNanos
        <= RESPONSE_TIMEOUT_FACTOR * context.host.getElectionTimeoutNanos(memberId);
  }
}
