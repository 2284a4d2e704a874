package io.intervalkv.raft;

/** The collaborators and the state that outlive the roles of a replica. */
final class ReplicaContext {
  final int memberId;
  final RaftSettings settings;
  final RaftHost host;
  final RaftLogStore store;
  final RaftLog log;
  final TermState termState;
  final Runnable flushScheduler;

  /** The time for timeouts. It starts at 0 and omits pauses of this replica. */
  long clockNanos;

  /** Random and nonzero in recovery mode, otherwise 0. */
  long recoveryToken;

  /** See {@link RaftReplica#setVoteFloor}. */
  LogPosition voteFloor = LogPosition.START;

  StateMachineStatus stateMachineStatus;
  boolean isRecoveryNotificationPending;
  boolean isClosed;

  enum StateMachineStatus {
    USABLE,
    INSTALLING_SNAPSHOT,
    SNAPSHOT_REQUIRED
  }

  ReplicaContext(
      int memberId,
      RaftSettings settings,
      RaftHost host,
      RaftLogStore store,
      StartupState startup,
      Runnable flushScheduler) {
    this.memberId = memberId;
    this.settings = settings;
    this.host = host;
    this.store = store;
    this.flushScheduler = flushScheduler;
    log = new RaftLog(store, startup, flushScheduler);
    termState = new TermState(store, startup.log().hardState(), flushScheduler);
    stateMachineStatus =
        startup.isSnapshotRequired()
            ? StateMachineStatus.SNAPSHOT_REQUIRED
            : StateMachineStatus.USABLE;
  }

  long getTerm() {
    return termState.getTerm();
  }

  boolean isRecovering() {
    return recoveryToken != 0;
  }

  boolean isStateMachineUsable() {
    return stateMachineStatus == StateMachineStatus.USABLE;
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
