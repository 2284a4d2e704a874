package io.intervalkv.raft;

import io.intervalkv.raft.RaftMessage.AppendRejection;
import io.intervalkv.raft.RaftMessage.AppendRequest;
import io.intervalkv.raft.RaftMessage.AppendResponse;
import io.intervalkv.raft.RaftMessage.Heartbeat;
import io.intervalkv.raft.RaftMessage.HeartbeatResponse;
import io.intervalkv.raft.ReplicaContext.StateMachineStatus;

/** Receives the log of the leader of one term. */
final class Follower {
  private final ReplicaContext context;
  private final RaftLog log;
  private final int leaderId;

  /**
   * The log equals this leader's up to here. Only the follower can know this: the leader's record
   * may stem from a disk that has since been replaced.
   */
  private long verifiedIndex;

  /** The highest index that the leader has reported as no longer stored. */
  private long missingIndex;

  private long leaderCommitIndex;
  private long acknowledgedIndex;
  private boolean isResponseRequired;
  private boolean hasAcknowledgedAsRecovering;

  /** Whether this member has committed entries that the leader's history has discarded. */
  private boolean hasDiverged;

  Follower(ReplicaContext context, int leaderId) {
    this.context = context;
    this.log = context.log;
    this.leaderId = leaderId;
  }

  int getLeaderId() {
    return leaderId;
  }

  long getLeaderCommitIndex() {
    return leaderCommitIndex;
  }

  void handleAppend(AppendRequest request) {
    leaderCommitIndex = Math.max(leaderCommitIndex, request.commitIndex());
    advanceCommitIndex();
    // A rejection would make the leader resend at once. It retries a dropped append after a delay.
    if (context.stateMachineStatus == StateMachineStatus.INSTALLING_SNAPSHOT || isBacklogged()) {
      return;
    }
    if (verifiedIndex < log.getCommitIndex()) {
      detectDivergence(new LogPosition(request.previousIndex(), request.previousTerm()));
      request.entries().forEach(entry -> detectDivergence(entry.getPosition()));
    }
    if (hasDiverged) {
      return;
    }
    EntryBuffer entries = log.getEntries();
    if (request.previousIndex() > verifiedIndex || verifiedIndex < entries.getBaseIndex()) {
      if (!entries.containsPosition(request.previousIndex(), request.previousTerm())) {
        rejectAppend(request);
        return;
      }
    }
    for (LogEntry entry : request.entries()) {
      if (entry.index() > verifiedIndex && !entries.containsPosition(entry.index(), entry.term())) {
        context.reportDiscardedEntries(entry.index());
        log.appendEntry(entry);
      }
    }
    recordMatch(request.previousIndex() + request.entries().size());
  }

  /**
   * Demands a snapshot if {@code position}, which is in the leader's log, contradicts a committed
   * entry of an earlier history. The state machine is unusable from then on.
   */
  void detectDivergence(LogPosition position) {
    EntryBuffer entries = log.getEntries();
    long commitIndex = log.getCommitIndex();
    if (position.index() <= commitIndex
        && !HistoryNumbers.isSameHistory(entries.getTerm(commitIndex), context.getTerm())
        && (position.index() >= entries.getBaseIndex()
            ? position.term() != entries.getTerm(position.index())
            : position.term() > entries.getTerm(entries.getBaseIndex()))) {
      if (!hasDiverged) {
        context.host.reportDivergence(position.index(), commitIndex);
      }
      hasDiverged = true;
      context.stateMachineStatus = StateMachineStatus.SNAPSHOT_REQUIRED;
    }
  }

  boolean hasDiverged() {
    return hasDiverged;
  }

  /** Records that a snapshot has replaced the whole log. */
  void recordLogReset() {
    hasDiverged = false;
    verifiedIndex = 0;
    acknowledgedIndex = 0;
  }

  void handleOffer(RaftMessage.SnapshotOffer offer) {
    missingIndex = Math.max(missingIndex, offer.missingIndex());
  }

  /**
   * A snapshot makes an intact state incomplete, which is safe only if the log lacks a secured
   * entry. A delayed offer names an entry that has been verified since.
   */
  boolean needsSnapshot() {
    return switch (context.stateMachineStatus) {
      case APPLYING ->
          hasDiverged
              || Math.max(verifiedIndex, log.getCommitIndex()) < missingIndex
              || (log.getLastIndex() < context.securedIndex && context.host.prefersSnapshot());
      case SNAPSHOT_REQUIRED -> true;
      case INSTALLING_SNAPSHOT -> false;
    };
  }

  /** Records that the log equals the leader's up to {@code index}. */
  void recordMatch(long index) {
    verifiedIndex = Math.max(verifiedIndex, index);
    // If a write is outstanding, its completion sends the response.
    isResponseRequired |= index <= getMatchIndex();
    advanceCommitIndex();
    context.flushScheduler.run();
  }

  void handleHeartbeat(Heartbeat heartbeat) {
    leaderCommitIndex = Math.max(leaderCommitIndex, heartbeat.commitIndex());
    advanceCommitIndex();
    context.securedIndex = Math.max(context.securedIndex, heartbeat.securedIndex());
    context.retainedIndex = heartbeat.retainedIndex();
    if (heartbeat.isVoteFloorRequired()) {
      context.termState.raiseVoteFloor();
    }
    context.host.sendMessage(
        leaderId,
        new HeartbeatResponse(
            context.getTerm(),
            context.admission.getCredential(),
            getMatchIndex(),
            context.isStateMachineUsable(),
            context.host.canRetainEntries(),
            context.termState.isVoteFloorRaised(),
            context.applyLag.isLagging()));
  }

  /** Gives no answer about an unverified entry, since the leader takes a refusal as final. */
  void handleEntryRequest(RaftMessage.EntryRequest request) {
    if (request.firstIndex() > getMatchIndex()) {
      return;
    }
    context.store.readEntries(
        request.firstIndex(),
        getMatchIndex(),
        context.settings.maxAppendBytes(),
        stored -> {
          if (!context.isClosed
              && context.getTerm() == request.term()
              && context.host.canSendEntries(leaderId)) {
            context.host.sendMessage(
                leaderId,
                new RaftMessage.EntryResponse(
                    request.term(),
                    request.firstIndex(),
                    context.findSecuredIndex(),
                    context.store.getBasePosition(),
                    stored));
          }
        });
  }

  /** Sends one acknowledgement for everything that has become durable since the last. */
  void flushAcknowledgement() {
    long matchIndex = getMatchIndex();
    boolean isRecovering = context.admission.isRecovering();
    if (isResponseRequired
        || matchIndex > acknowledgedIndex
        || (hasAcknowledgedAsRecovering && !isRecovering)) {
      hasAcknowledgedAsRecovering = isRecovering;
      isResponseRequired = false;
      acknowledgedIndex = matchIndex;
      context.host.sendMessage(
          leaderId,
          new AppendResponse(context.getTerm(), context.admission.getCredential(), matchIndex));
    }
  }

  /**
   * Returns the index that may be acknowledged. The term must be durable too: after a restart with
   * an older term, a deposed leader could overwrite the acknowledged entries.
   */
  private long getMatchIndex() {
    return context.termState.isDurable() ? Math.min(verifiedIndex, log.getDurableIndex()) : 0;
  }

  private void advanceCommitIndex() {
    log.advanceCommitIndex(Math.min(leaderCommitIndex, verifiedIndex));
  }

  /**
   * Counts only entries that drain without this follower's help. Uncommitted entries do not, and
   * neither does a backlog that waits for a snapshot from a leader that has yet to commit it.
   */
  private boolean isBacklogged() {
    int maxBytes = context.settings.maxBacklogBytes();
    long drainableIndex = Math.min(leaderCommitIndex, log.getCommitIndex());
    return log.countBytesAfter(log.getDurableIndex()) > maxBytes
        || log.getEntries().countBytes(log.getAppliedIndex(), drainableIndex) > maxBytes;
  }

  /**
   * Also rejects an append that starts before the entries in memory, although those are committed.
   * After a restart that lost a term, the sender can be a deposed leader whose log differs there.
   */
  private void rejectAppend(AppendRequest request) {
    EntryBuffer entries = log.getEntries();
    long hintIndex =
        Math.max(
            entries.getBaseIndex(),
            entries.findLastIndex(request.previousIndex(), request.previousTerm()));
    sendRejection(request, hintIndex);
  }

  private void sendRejection(AppendRequest request, long hintIndex) {
    context.host.sendMessage(
        leaderId,
        new AppendRejection(
            context.getTerm(),
            context.admission.getCredential(),
            request.epoch(),
            request.previousIndex(),
            hintIndex,
            log.getEntries().getTerm(hintIndex),
            log.getCommitIndex()));
  }
}
