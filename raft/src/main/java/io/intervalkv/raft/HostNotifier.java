package io.intervalkv.raft;

/**
 * Delivers role changes and committed entries to the host, in order. It runs only when the
 * replica's state is consistent, and reads that state again after each callback, so that the host
 * can call back into the replica.
 */
final class HostNotifier {
  private final ReplicaContext context;
  private final RoleMachine roles;
  private final ReplayReader replayReader;
  private RaftRole reportedRole = RaftRole.FOLLOWER;
  private long reportedTerm;
  private int reportedLeaderId;
  private boolean isReadinessReported;
  private boolean isRunning;

  HostNotifier(ReplicaContext context, RoleMachine roles) {
    this.context = context;
    this.roles = roles;
    replayReader = new ReplayReader(context);
    reportedTerm = context.getTerm();
  }

  void notifyHost() {
    notifyHost(/* mayApply= */ true);
  }

  void notifyHost(boolean mayApply) {
    if (isRunning) {
      return;
    }
    isRunning = true;
    try {
      boolean hasProgressed = true;
      while (hasProgressed && !context.isClosed) {
        hasProgressed = reportNextChange() || (mayApply && applyNextEntry());
      }
    } finally {
      isRunning = false;
    }
    replayReader.releaseUnusedEntries();
    Leader leader = roles.getLeader();
    context.log.evictEntries(
        leader == null ? Long.MAX_VALUE : leader.findLowestMatchIndex(),
        context.settings.maxRetainedBytes());
  }

  /** Follows the closing of the replica. */
  void close() {
    replayReader.releaseUnusedEntries();
  }

  private boolean reportNextChange() {
    Leader leader = roles.getLeader();
    if (isReadinessReported && (leader == null || !leader.isReady())) {
      isReadinessReported = false;
      context.host.onLeadershipLost();
    } else if (reportedRole != roles.getRole()
        || reportedTerm != context.getTerm()
        || reportedLeaderId != roles.getLeaderId()) {
      reportedRole = roles.getRole();
      reportedTerm = context.getTerm();
      reportedLeaderId = roles.getLeaderId();
      context.host.onRoleChanged(reportedRole, reportedTerm, reportedLeaderId);
    } else if (!isReadinessReported
        && leader != null
        && !HistoryNumbers.isProvisional(context.getTerm())
        && leader.updateReadiness()) {
      isReadinessReported = true;
      context.host.onLeaderReady();
    } else {
      return reportAdmissionChange();
    }
    return true;
  }

  private boolean reportAdmissionChange() {
    LocalAdmission.Change change = context.admission.updateCredential();
    switch (change) {
      case ADMITTED -> {
        context.flushScheduler.run();
        context.host.onRecoveryFinished();
      }
      case REPLACED -> {
        context.isClosed = true;
        roles.abandonRole();
        context.host.onReplaced();
      }
      case NONE -> {}
    }
    return change != LocalAdmission.Change.NONE;
  }

  private boolean applyNextEntry() {
    RaftLog log = context.log;
    long index = log.getAppliedIndex() + 1;
    if (index > log.getCommitIndex() || !context.canApplyEntries()) {
      return false;
    }
    LogEntry entry = replayReader.findNextEntry();
    if (entry == null || !context.host.applyEntry(entry)) {
      return false;
    }
    log.advanceAppliedIndex(index);
    return true;
  }
}
