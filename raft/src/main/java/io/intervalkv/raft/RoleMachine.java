package io.intervalkv.raft;

import io.intervalkv.raft.RaftMessage.AppendRejection;
import io.intervalkv.raft.RaftMessage.AppendRequest;
import io.intervalkv.raft.RaftMessage.AppendResponse;
import io.intervalkv.raft.RaftMessage.Heartbeat;
import io.intervalkv.raft.RaftMessage.HeartbeatResponse;
import io.intervalkv.raft.RaftMessage.HistoryNotice;
import io.intervalkv.raft.RaftMessage.TimeoutNow;
import io.intervalkv.raft.RaftMessage.VoteRequest;
import io.intervalkv.raft.RaftMessage.VoteResponse;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Handles terms and votes, and routes other messages to the current role. The transitions are:
 *
 * <ul>
 *   <li>follower or candidate to pre-candidate, when the election timer expires;
 *   <li>pre-candidate to candidate to leader, each with a quorum;
 *   <li>follower to candidate, on {@link TimeoutNow};
 *   <li>leader to candidate, after a commit in a {@linkplain HistoryNumbers provisional} history;
 *   <li>any role to follower, on a higher term or on contact with the leader;
 *   <li>leader to follower, without a quorum, after its own removal or in a transfer.
 * </ul>
 */
final class RoleMachine {

  private final ReplicaContext context;
  private final ElectionTimer electionTimer;
  private final RandomGenerator random;
  private @Nullable Leader leader;
  private @Nullable Election election;
  private boolean hasRefusedCandidate;
  private boolean isLastKnownLeader;

  /** Whether the latest pre-vote started while this member followed a leader. */
  private boolean isFirstPreVote;

  /** Lasts for the term, also through pre-votes, so that the verified index is not lost. */
  private @Nullable Follower follower;

  RoleMachine(ReplicaContext context, RandomGenerator random) {
    this.context = context;
    this.random = random;
    electionTimer = new ElectionTimer(context, random);
  }

  @Nullable Leader getLeader() {
    return leader;
  }

  RaftRole getRole() {
    if (election != null) {
      return election.isPreVote() ? RaftRole.PRE_CANDIDATE : RaftRole.CANDIDATE;
    }
    return leader != null ? RaftRole.LEADER : RaftRole.FOLLOWER;
  }

  int getLeaderId() {
    if (leader != null) {
      return context.memberId;
    }
    return follower != null && electionTimer.isLeaderKnown() ? follower.getLeaderId() : 0;
  }

  boolean isAwaitingSuccessor(int memberId) {
    return electionTimer.isAwaitingSuccessor(memberId);
  }

  long getLeaderCommitIndex() {
    return follower != null && electionTimer.hasLeaderContact()
        ? follower.getLeaderCommitIndex()
        : 0;
  }

  void expireTimers(boolean isHeartbeatDue) {
    context.applyLag.recordProgress(
        context.log.getAppliedIndex(), findKnownCommitIndex(), context.clockNanos);
    if (leader == null) {
      // A replica whose disk has not even stored the term would only delay the election.
      if (electionTimer.isExpired() && canCampaign() && context.termState.isDurable()) {
        startPreVote();
      } else if (isHeartbeatDue && isFirstPreVote && election != null && election.isPreVote()) {
        // Followers detect a failure at different times, so an early refusal is not final.
        election.requestVotes();
      }
    } else if (leader.isStepDownRequired()) {
      abandonRole();
    } else {
      leader.expireTransfer();
      if (isHeartbeatDue) {
        leader.sendHeartbeats();
      }
    }
  }

  /** Returns the commit index of this term's leader, or 0 if there is none. */
  private long findKnownCommitIndex() {
    if (leader != null) {
      return context.log.getCommitIndex();
    }
    return follower != null ? follower.getLeaderCommitIndex() : 0;
  }

  void flushMessages() {
    recordOwnCommit();
    if (leader != null) {
      leader.flushReplication();
      Admission successor = leader.findConfirmedSuccessor();
      if (successor != null) {
        voteInAdvance(successor);
      } else if (hasProvisionalCommit(context.getTerm()) && canCampaign()) {
        // The supporters may count in the next election only once they know of their admission.
        leader.sendHeartbeats();
        startElection(HistoryNumbers.getEstablishedTerm(context.getTerm()));
      }
    } else if (follower != null) {
      follower.flushAcknowledgement();
    }
  }

  /** Returns whether {@code term} is provisional, and this member knows of a commit in it. */
  private boolean hasProvisionalCommit(long term) {
    return HistoryNumbers.isProvisional(term)
        && context.log.getEntries().getTerm(context.log.getCommitIndex()) == term;
  }

  /** Precedes each acknowledgement, so a majority has the floor before any client's commit. */
  private void recordOwnCommit() {
    TermState termState = context.termState;
    if (HistoryNumbers.getHistoryNumber(context.getTerm()) > termState.getCommittedHistoryNumber()
        && context.host.canSendHistoryNotices()) {
      long commitTerm = context.log.getEntries().getTerm(context.log.getCommitIndex());
      termState.recordCommittedHistory(HistoryNumbers.getHistoryNumber(commitTerm));
    }
  }

  private void sendHistoryNotice(int memberId) {
    if (context.host.canSendHistoryNotices()) {
      recordOwnCommit();
      context.host.sendMessage(
          memberId,
          new HistoryNotice(context.getTerm(), context.termState.getCommittedHistoryNumber()));
    }
  }

  void handleMessage(int senderId, RaftMessage message) {
    if (message.term() > context.getTerm() && !isProspectiveTerm(message)) {
      if (!(message instanceof HistoryNotice)
          && !HistoryNumbers.isSameHistory(message.term(), context.getTerm())
          && context.host.canSendHistoryNotices()) {
        // The sender answers this earlier term with its notice.
        sendHistoryNotice(senderId);
        return;
      }
      enterTerm(message.term(), 0);
    }
    if (message instanceof HistoryNotice notice) {
      context.termState.recordCommittedHistory(notice.committedHistoryNumber());
    }
    if (message.term() < context.getTerm()) {
      answerObsoleteMessage(senderId, message);
      return;
    }
    switch (message) {
      case AppendRequest request -> followLeader(senderId).handleAppend(request);
      case Heartbeat heartbeat -> followLeader(senderId).handleHeartbeat(heartbeat);
      case RaftMessage.SnapshotOffer offer -> followLeader(senderId).handleOffer(offer);
      case RaftMessage.EntryRequest request -> followLeader(senderId).handleEntryRequest(request);
      case HistoryNotice _ -> {}
      case VoteRequest request -> handleVoteRequest(senderId, request);
      case VoteResponse response -> {
        if (election != null) {
          election.recordResponse(senderId, response);
          concludeElection();
        }
      }
      case RaftMessage.AdvanceVote vote -> {
        if (election != null) {
          election.recordAdvanceVote(senderId, vote);
          concludeElection();
        }
      }
      case TimeoutNow _ -> {
        if (leader == null && canCampaign() && isLogAboveVoteFloor()) {
          startElection(selectNextTerm(/* hasConfirmedSupporter= */ false));
        }
      }
      case AppendResponse response -> {
        if (leader != null) {
          leader.handleAppendResponse(senderId, response);
        }
      }
      case AppendRejection rejection -> {
        if (leader != null) {
          leader.handleRejection(senderId, rejection);
        }
      }
      case HeartbeatResponse response -> {
        if (leader != null) {
          // This follower may have entered the history before its first commit.
          if (context.termState.getCommittedHistoryNumber() > 0
              && response.matchIndex() <= leader.getInheritedPosition().index()) {
            sendHistoryNotice(senderId);
          }
          leader.handleHeartbeatResponse(senderId, response);
        }
      }
      case RaftMessage.EntryResponse response -> {
        if (leader != null) {
          leader.handleEntryResponse(senderId, response);
        }
      }
    }
  }

  /** Returns the follower role of this term if its leader's snapshot is needed. */
  @Nullable Follower findSnapshotReceiver() {
    return follower != null && getLeaderId() != 0 && follower.needsSnapshot() ? follower : null;
  }

  /** Records that the log equals that of this term's leader up to {@code committedIndex}. */
  void recordSnapshot(long committedIndex) {
    if (follower != null) {
      follower.recordMatch(committedIndex);
    }
  }

  /** Records that a snapshot has replaced the whole log. */
  void recordLogReset() {
    if (follower != null) {
      follower.recordLogReset();
    }
  }

  void startHistory(long wallClockSeconds) {
    enterTerm(HistoryNumbers.drawFirstTerm(context.getTerm(), wallClockSeconds, random), 0);
  }

  /** Ends a campaign or leadership without changing the term. */
  void abandonRole() {
    if (leader != null) {
      leader.close();
    }
    if (leader != null || election != null) {
      electionTimer.restartTimeout();
    }
    leader = null;
    election = null;
  }

  private void voteInAdvance(Admission successor) {
    enterTerm(context.getTerm() + 1, successor.memberId());
    electionTimer.recordSuccessor(successor.memberId());
    context.sendAfterDurable(
        successor.memberId(),
        new RaftMessage.AdvanceVote(
            context.getTerm(),
            context.admission.getCredential(),
            successor.token(),
            context.log.getLastPosition()));
  }

  private static boolean isProspectiveTerm(RaftMessage message) {
    return (message instanceof VoteRequest request && request.isPreVote())
        || (message instanceof VoteResponse response
            && response.isPreVote()
            && response.isGranted());
  }

  /**
   * Tells the sender the current term. A member with a higher term, also a recovering one, would
   * otherwise ignore the leader forever.
   */
  private void answerObsoleteMessage(int senderId, RaftMessage message) {
    if (!HistoryNumbers.isSameHistory(message.term(), context.getTerm())) {
      if (context.host.canSendHistoryNotices()) {
        sendHistoryNotice(senderId);
        // The sender has dropped a request that arrived without the notice.
        if (message instanceof HistoryNotice
            && election != null
            && !election.isPreVote()
            && context.termState.isDurable()) {
          election.repeatRequest(senderId);
        }
        return;
      }
      // Without a notice, the targets of discarded moves could use the term to win as a majority.
      // A leader informs all of its members itself.
      if (leader != null || electionTimer.hasLeaderContact()) {
        return;
      }
    }
    if (message instanceof Heartbeat || message instanceof VoteRequest) {
      refuseVote(senderId, false);
    }
  }

  private void refuseVote(int candidateId, boolean isPreVote) {
    context.host.sendMessage(
        candidateId,
        new VoteResponse(
            context.getTerm(), context.admission.getCredential(), 0, isPreVote, false));
  }

  private VoteResponse createGrant(VoteRequest request) {
    return new VoteResponse(
        request.term(),
        context.admission.getCredential(),
        request.candidateToken(),
        request.isPreVote(),
        true);
  }

  private void enterTerm(long term, int votedFor) {
    abandonRole();
    follower = null;
    electionTimer.recordNewTerm();
    if (!HistoryNumbers.isSameHistory(term, context.getTerm())) {
      // The new history may have other entries at these indexes.
      context.securedIndex = 0;
      context.retainedIndex = 0;
    }
    context.termState.saveState(term, votedFor);
  }

  private Follower followLeader(int leaderId) {
    if (follower == null) {
      follower = new Follower(context, leaderId);
    }
    if (leader != null || follower.getLeaderId() != leaderId) {
      throw new RaftInvariantError(
          "term=%d has the leaders %d and %d"
              .formatted(context.getTerm(), getLeaderId(), leaderId));
    }
    election = null;
    hasRefusedCandidate = false;
    isLastKnownLeader = false;
    electionTimer.recordLeaderContact(leaderId);
    return follower;
  }

  /**
   * Votes regardless of the membership, since this log may lack the entry that promoted it. A vote
   * is never repeated, since the second request may come from another process of the candidate.
   */
  private void handleVoteRequest(int candidateId, VoteRequest request) {
    LogPosition candidatePosition = new LogPosition(request.lastIndex(), request.lastTerm());
    boolean isLogCurrent =
        !getEffectivePosition(candidatePosition, request.term())
            .isBehind(getEffectivePosition(context.log.getLastPosition(), request.term()));
    hasRefusedCandidate |= !isLogCurrent;
    boolean isVoteAvailable =
        request.isPreVote()
            ? request.term() > context.getTerm()
                && leader == null
                && !electionTimer.isOtherLeaderAlive(candidateId)
            : follower == null && !context.termState.hasVoted();
    if (!isAboveVoteFloor(request.lastTerm(), request.term())
        || !isLogCurrent
        || !isVoteAvailable) {
      refuseVote(candidateId, request.isPreVote());
      if (isVoteAvailable) {
        campaignAfterRefusal(request, isLogCurrent);
      } else if (!request.isPreVote() && getRole() == RaftRole.CANDIDATE) {
        // The vote is split, and the member that could decide it may be the failed leader.
        electionTimer.startShortTimeout();
      }
    } else if (request.isPreVote()) {
      grantPreVote(candidateId, request, candidatePosition);
    } else {
      abandonRole();
      electionTimer.restartTimeout();
      context.termState.saveState(request.term(), candidateId);
      context.sendAfterDurable(candidateId, createGrant(request));
    }
  }

  /** A log that {@code term} excludes counts as empty, although its last term may be higher. */
  private static LogPosition getEffectivePosition(LogPosition position, long term) {
    return HistoryNumbers.isLogExcluded(position.term(), term) ? LogPosition.START : position;
  }

  private void grantPreVote(int candidateId, VoteRequest request, LogPosition candidatePosition) {
    context.host.sendMessage(candidateId, createGrant(request));
    // Of two simultaneous pre-candidates only one may continue, or they would split the vote.
    boolean isLogEqual = candidatePosition.equals(context.log.getLastPosition());
    if (getRole() == RaftRole.PRE_CANDIDATE && (!isLogEqual || candidateId < context.memberId)) {
      abandonRole();
      // A message of a slow leader can still cancel the other pre-vote.
      electionTimer.startShortTimeout();
    }
  }

  /** May start a pre-vote before the election timer expires. */
  private void campaignAfterRefusal(VoteRequest request, boolean isCandidateLogCurrent) {
    if (request.isPreVote()) {
      // Both have lost the leader and only this log can win, so waiting for the rank gains nothing.
      // A candidate that returns from a stall is no evidence, so this member's own must suffice.
      if (getLeaderId() != 0
          && electionTimer.hasLeaderFailed()
          && canCampaign()
          && context.termState.isDurable()) {
        startPreVote();
      }
    } else if (!isCandidateLogCurrent && !isLastKnownLeader) {
      // An append arrived after the pre-vote. The new term has deposed the leader, and the
      // candidate may be unable to win, so the shard would have no leader for a whole timeout.
      // The deposed leader waits: its log is often the longest, but a majority has found it slow.
      context.store.runAfterDurable(() -> startPreVoteIfLeaderless(request.term()));
    }
  }

  /**
   * A member that is no voter by its own log, or whose state is unusable, campaigns once its log
   * has made it refuse a candidate, which may be unable to win without it. It then leads only until
   * that log is committed or, without a usable state machine, until another voter holds it.
   */
  private boolean canCampaign() {
    return switch (context.stateMachineStatus) {
      case APPLYING ->
          hasRefusedCandidate || (context.isVoter(context.memberId) && !context.isStateIncomplete);
      case SNAPSHOT_REQUIRED -> hasRefusedCandidate;
      case INSTALLING_SNAPSHOT -> false;
    };
  }

  /**
   * Any other log must not win. It still sends pre-votes, since the members with longer logs may
   * campaign only after they have refused one.
   */
  private boolean isLogAboveVoteFloor() {
    return isAboveVoteFloor(context.log.getEntries().getLastTerm(), context.getTerm());
  }

  /** An established {@code term} is a floor of its own, and voids that of an excluded history. */
  private boolean isAboveVoteFloor(long logTerm, long term) {
    long floorTerm = context.termState.getVoteFloorTerm();
    return !HistoryNumbers.isLogExcluded(logTerm, term)
        && (logTerm >= floorTerm || HistoryNumbers.isLogExcluded(floorTerm, term));
  }

  private void startPreVoteIfLeaderless(long term) {
    if (!context.isClosed
        && context.getTerm() == term
        && getRole() == RaftRole.FOLLOWER
        && follower == null
        && !context.termState.hasVoted()
        && canCampaign()) {
      startPreVote();
      context.flushScheduler.run();
    }
  }

  private void startPreVote() {
    hasRefusedCandidate = false;
    isFirstPreVote = getLeaderId() != 0;
    electionTimer.restartTimeout();
    election = new Election(context, /* isPreVote= */ true);
    election.requestVotes();
    concludeElection();
  }

  /** The term continues the history of this log only if no confirmation has intervened. */
  private long selectNextTerm(boolean hasConfirmedSupporter) {
    long term = context.getTerm();
    long logTerm = context.log.getEntries().getLastTerm();
    if (!hasConfirmedSupporter && HistoryNumbers.canContinueLog(logTerm, term + 1)) {
      return hasProvisionalCommit(term) ? HistoryNumbers.getEstablishedTerm(term) : term + 1;
    }
    if (HistoryNumbers.isProvisional(logTerm)
        || (hasConfirmedSupporter && context.host.canSendHistoryNotices())) {
      return HistoryNumbers.drawProvisionalTerm(term, logTerm, random);
    }
    return hasConfirmedSupporter
        ? HistoryNumbers.drawConfirmedTerm(term, random)
        : HistoryNumbers.drawOrdinaryTerm(term, random);
  }

  private void startElection(long nextTerm) {
    boolean isHistoryNew = !HistoryNumbers.isSameHistory(nextTerm, context.getTerm());
    enterTerm(nextTerm, context.memberId);
    electionTimer.restartTimeout();
    Election startedElection = new Election(context, /* isPreVote= */ false);
    election = startedElection;
    long term = context.getTerm();
    // The vote must be durable first, or a restart could let this replica lead the term twice.
    context.store.runAfterDurable(
        () -> {
          if (context.getTerm() == term && getRole() == RaftRole.CANDIDATE) {
            electionTimer.restartTimeout();
            if (isHistoryNew) {
              context.log.getMembership().voters().stream()
                  .filter(voterId -> voterId != context.memberId)
                  .forEach(this::sendHistoryNotice);
            }
            startedElection.requestVotes();
            concludeElection();
          }
        });
  }

  private void concludeElection() {
    if (election == null || !election.isWon() || !isLogAboveVoteFloor()) {
      return;
    }
    if (election.isPreVote()) {
      startElection(selectNextTerm(election.hasConfirmedSupporter()));
    } else if (context.termState.isDurable()) {
      electionTimer.recordLeaderContact(0);
      isLastKnownLeader = true;
      leader = new Leader(context, election);
      election = null;
    }
  }
}
