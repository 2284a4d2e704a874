package io.intervalkv.raft;

/** The collaborators and the state that outlive the roles of a replica. */
final class ReplicaContext {
  final int memberId;
  final RaftSettings settings;
  final RaftHost host;
  final RaftLogStore store;
  final RaftLog log;
  final TermState termState;
  final LocalAdmission admission;
  final QuorumRules quorumRules;
  final Runnable flushScheduler;
  final ApplyLagDetector applyLag;

  /** The time for timeouts. It starts at 0 and omits pauses of this replica. */
  long clockNanos;

  StateMachineStatus stateMachineStatus;

  /** Whether the state machine lacks data from before its snapshot. It still applies entries. */
  boolean isStateIncomplete;

  /** See {@link RaftReplica#getSecuredIndex}. */
  long securedIndex;

  /** See {@link RaftReplica#getRetainedIndex}. */
  long retainedIndex;

  boolean isClosed;

  enum StateMachineStatus {
    APPLYING,
    INSTALLING_SNAPSHOT,
    SNAPSHOT_REQUIRED
  }

  ReplicaContext(
      int memberId,
      RaftSettings settings,
      RaftHost host,
      RaftLogStore store,
      StartupState startup,
      long token,
      Runnable flushScheduler) {
    this.memberId = memberId;
    this.settings = settings;
    this.host = host;
    this.store = store;
    this.flushScheduler = flushScheduler;
    log = new RaftLog(store, startup, flushScheduler);
    termState = new TermState(store, startup.log().hardState(), flushScheduler);
    admission = new LocalAdmission(memberId, log, termState, token);
    quorumRules = new QuorumRules(log);
    applyLag = new ApplyLagDetector(settings);
    isStateIncomplete = startup.isStateIncomplete();
    stateMachineStatus =
        startup.isSnapshotRequired()
            ? StateMachineStatus.SNAPSHOT_REQUIRED
            : StateMachineStatus.APPLYING;
  }

  long getTerm() {
    return termState.getTerm();
  }

  /** Returns whether this process holds the vote of its member, by its own log. */
  boolean isTrusted() {
    return quorumRules.isTrusted(memberId, admission.getCredential());
  }

  /**
   * Tells the host that the entries from {@code firstIndex} on, if any, are about to be removed.
   */
  void reportDiscardedEntries(long firstIndex) {
    if (firstIndex <= log.getLastIndex()) {
      host.reportDiscardedEntries(firstIndex, log.getLastPosition());
    }
  }

  boolean canApplyEntries() {
    return stateMachineStatus == StateMachineStatus.APPLYING;
  }

  boolean isStateMachineUsable() {
    return canApplyEntries() && !isStateIncomplete;
  }

  /**
   * Returns the secured index. A restart forgets it, but the start of a complete voter's store
   * still shows it. The snapshot of a joining voter is secured only among the new voters.
   */
  long findSecuredIndex() {
    return isStateMachineUsable()
            && isVoter(memberId)
            && log.getMembership().joiningId() != memberId
        ? Math.max(securedIndex, store.getTruncatedIndex())
        : securedIndex;
  }

  boolean isVoter(int id) {
    return log.getMembership().voters().contains(id);
  }

  /** Sends {@code message} once all earlier writes are durable, unless its term has ended. */
  void sendAfterDurable(int receiverId, RaftMessage message) {
    store.runAfterDurable(
        () -> {
          if (!isClosed && getTerm() == message.term()) {
            host.sendMessage(receiverId, message);
          }
        });
  }
}
