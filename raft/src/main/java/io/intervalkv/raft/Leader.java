package io.intervalkv.raft;

import io.intervalkv.raft.RaftMessage.AppendRejection;
import io.intervalkv.raft.RaftMessage.AppendResponse;
import io.intervalkv.raft.RaftMessage.Heartbeat;
import io.intervalkv.raft.RaftMessage.HeartbeatResponse;
import io.intervalkv.raft.RaftMessage.TimeoutNow;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One term of leadership: proposals, commitment, membership changes and the transfer. */
final class Leader {
  private static final byte[] EMPTY_PAYLOAD = new byte[0];
  private static final int TRANSFER_TIMEOUT_FACTOR = 2;

  /** The election timeouts for which an incomplete leader tries to replicate its log. */
  private static final int HANDOVER_TIMEOUT_FACTOR = 10;

  private final ReplicaContext context;
  private final RaftLog log;
  private final List<FollowerProgress> followers = new ArrayList<>();
  private final CompletenessRules completeness;
  private final long termStartIndex;
  private final long electionNanos;
  private final Map<Integer, Credential> supporters;
  private final IntPredicate activityCheck = this::isActive;
  private final IntFunction<@Nullable Credential> responsiveProcesses = this::findResponsiveProcess;
  private boolean isVoter;

  /** The latest membership entry of this term, or 0. */
  private long membershipIndex;

  /** Whether the election needed all voters, and the term's first entry is uncommitted. */
  private boolean isUnanimityRequired;

  /** The no-op that must be applied before the host is told that the leader is ready. */
  private long readyIndex;

  /** The entry before {@link #readyIndex}. */
  private LogPosition inheritedPosition;

  private boolean isReady;
  private @Nullable FollowerProgress transferTarget;
  private long transferDeadlineNanos;
  private boolean isTargetConfirmed;
  private boolean isTimeoutNowSent;

  /** The first entry of the term admits the recovering processes that voted in {@code election}. */
  Leader(ReplicaContext context, Election election) {
    this.context = context;
    this.log = context.log;
    completeness = new CompletenessRules(context, followers);
    electionNanos = context.clockNanos;
    supporters = election.getSupporters();
    inheritedPosition = log.getLastPosition();
    updateFollowers();
    isUnanimityRequired = !election.isWonByMajority();
    Membership membership = log.getMembership();
    for (Map.Entry<Integer, Credential> supporter : supporters.entrySet()) {
      membership = membership.admitProcess(supporter.getKey(), supporter.getValue());
    }
    termStartIndex =
        membership.equals(log.getMembership()) ? appendNoOp() : appendMembership(membership);
    readyIndex = termStartIndex;
  }

  void close() {
    followers.forEach(follower -> follower.stream.close());
  }

  boolean isReady() {
    return isReady;
  }

  /** Becomes ready if the log is applied far enough, and returns whether it is ready. */
  boolean updateReadiness() {
    isReady =
        transferTarget == null
            && context.isStateMachineUsable()
            && log.getAppliedIndex() >= readyIndex;
    return isReady;
  }

  LogPosition getInheritedPosition() {
    return inheritedPosition;
  }

  boolean isAcceptingProposals() {
    return isReady && transferTarget == null;
  }

  long appendEntry(LogEntry.Type type, byte[] payload) {
    long index = log.getLastIndex() + 1;
    log.appendEntry(new LogEntry(index, context.getTerm(), type, payload));
    context.flushScheduler.run();
    return index;
  }

  /**
   * Readiness implies a committed entry of this term; without one, a change that an earlier leader
   * left on other members could form a disjoint quorum. The previous change follows the snapshot of
   * a joining voter, and a joint one follows each index that the old voters alone have secured.
   */
  boolean canChangeMembership(Membership membership) {
    if (!isAcceptingProposals() || !log.isMembershipCommitted()) {
      return false;
    }
    MembershipRules.validateChange(log.getMembership(), membership);
    return !(membership.isJoint() || log.getMembership().isJoint())
        || completeness.hasCompleteQuorum(
            membership.isJoint() ? membership.finishReplacement() : membership,
            Math.max(termStartIndex, membershipIndex));
  }

  long changeMembership(Membership membership) {
    if (!canChangeMembership(membership)) {
      return RaftReplica.REFUSED;
    }
    long index = appendMembership(membership.withAdmissions(log.getMembership().admissions()));
    updateFollowers();
    return index;
  }

  boolean canStartTransfer(int targetId) {
    FollowerProgress target = findFollower(targetId);
    return transferTarget == null && target != null && isEligibleSuccessor(target);
  }

  boolean startTransfer(int targetId, boolean isConfirmed, Runnable lastProposer) {
    if (!canStartTransfer(targetId)) {
      return false;
    }
    lastProposer.run();
    transferTarget = findFollower(targetId);
    isTargetConfirmed = isConfirmed;
    isTimeoutNowSent = false;
    transferDeadlineNanos =
        context.clockNanos
            + TRANSFER_TIMEOUT_FACTOR * context.host.getElectionTimeoutNanos(targetId);
    context.flushScheduler.run();
    return true;
  }

  /** Returns the process of a confirmed target, once that has been sent its {@link TimeoutNow}. */
  @Nullable Admission findConfirmedSuccessor() {
    return transferTarget != null && isTargetConfirmed && isTimeoutNowSent
        ? log.getMembership().findAdmission(transferTarget.memberId)
        : null;
  }

  /**
   * Returns whether a message that is sent now reaches {@code follower} soon, after all entries.
   */
  private boolean isLogAboutToArrive(FollowerProgress follower) {
    return follower.stream.hasSentAllEntries()
        && log.countBytesAfter(follower.stream.getMatchIndex())
            <= context.settings.maxAppendBytes();
  }

  /** Aborts an expired transfer. The new no-op separates earlier proposals from later ones. */
  void expireTransfer() {
    if (transferTarget != null && context.clockNanos >= transferDeadlineNanos) {
      transferTarget = null;
      isReady = false;
      inheritedPosition = log.getLastPosition();
      readyIndex = appendNoOp();
    }
  }

  /**
   * Returns whether this leader has lost its quorum, or has committed its log and cannot serve: it
   * is no voter, or its state machine is unusable and no successor needs its entries.
   */
  boolean isStepDownRequired() {
    boolean isLogCommitted = log.getCommitIndex() >= termStartIndex && log.isMembershipCommitted();
    boolean hasQuorum =
        log.getMembership().isQuorum(activityCheck)
            || (isUnanimityRequired
                && followers.stream()
                    .allMatch(follower -> !follower.isVoter || follower.isResponsive()));
    return !hasQuorum
        || isHandoverStalled()
        || (isLogCommitted && (context.isStateMachineUsable() ? !isVoter : !isHandoverRunning()));
  }

  /**
   * Returns whether each voter that may be complete and can catch up still lacks entries. The
   * incomplete ones can commit without it, but a new term would only restart its catch-up.
   */
  private boolean isHandoverRunning() {
    List<FollowerProgress> successors =
        followers.stream().filter(FollowerProgress::maySucceed).toList();
    return !successors.isEmpty()
        && successors.stream().allMatch(follower -> follower.getReportedIndex() < termStartIndex);
  }

  /**
   * Returns whether this leader's own snapshot has left a gap before its log that keeps every
   * complete voter from taking over. Another incomplete voter may hold the entries of that gap.
   */
  private boolean isHandoverStalled() {
    return context.isStateIncomplete
        && followers.stream()
            .anyMatch(
                follower ->
                    follower.isCompleteBeforeGap()
                        && context.clockNanos - electionNanos
                            > HANDOVER_TIMEOUT_FACTOR
                                * context.host.getElectionTimeoutNanos(follower.memberId))
        && followers.stream()
            .noneMatch(
                follower ->
                    follower.isVoter
                        && follower.isResponsive()
                        && follower.getCompleteIndex() >= 0
                        && !follower.isCompleteBeforeGap());
  }

  /**
   * Returns whether a quorum stores new entries. A member that does not still answers heartbeats,
   * so a leader can keep its term without such a quorum.
   */
  boolean hasAppendQuorum() {
    return log.getMembership()
        .isQuorum(
            voterId -> {
              FollowerProgress follower = findFollower(voterId);
              return isActive(voterId) && (follower == null || follower.canStoreEntries());
            });
  }

  /** See {@link RaftReplica#isUnsecuredLogFull}. */
  boolean isUnsecuredLogFull() {
    for (int i = 0; i < followers.size(); i++) {
      if (followers.get(i).isVoter && followers.get(i).isBlockedBySpace()) {
        return !hasCurrentQuorum();
      }
    }
    return false;
  }

  /** Returns whether a quorum stores new entries without first catching up from the store. */
  private boolean hasCurrentQuorum() {
    return hasQuorumAt(1, 1, follower -> isCurrent(follower) ? 1 : 0);
  }

  private boolean isCurrent(FollowerProgress follower) {
    return follower.isInActiveQuorum()
        && follower.canStoreEntries()
        && follower.stream.getMatchIndex() >= log.getEntries().getBaseIndex();
  }

  /** See {@link RaftReplica#hasQuorumWithSpace}. */
  boolean hasQuorumWithSpace(IntPredicate isFollowerAvailable) {
    return hasQuorumAt(
        1,
        context.host.canRetainEntries() ? 1 : 0,
        follower ->
            follower.canRetainEntries()
                    && isCurrent(follower)
                    && isFollowerAvailable.test(follower.memberId)
                ? 1
                : 0);
  }

  /** See {@link RaftReplica#listVotersWithoutSpace}. */
  List<Integer> listVotersWithoutSpace() {
    List<Integer> voterIds = new ArrayList<>();
    if (isVoter && !context.host.canRetainEntries()) {
      voterIds.add(context.memberId);
    }
    for (FollowerProgress follower : followers) {
      if (follower.isVoter && !follower.canRetainEntries()) {
        voterIds.add(follower.memberId);
      }
    }
    return voterIds;
  }

  private boolean isActive(int voterId) {
    FollowerProgress follower = findFollower(voterId);
    if (follower != null || voterId != context.memberId) {
      return follower != null && follower.isInActiveQuorum();
    }
    // A recovering leader is about to be admitted once the first entry of its term is committed.
    return context.quorumRules.isCounted(voterId, responsiveProcesses)
        || (!context.isTrusted() && log.getCommitIndex() >= termStartIndex);
  }

  /** A follower that has not responded yet is represented by its vote. */
  private @Nullable Credential findResponsiveProcess(int memberId) {
    FollowerProgress follower = findFollower(memberId);
    if (follower == null) {
      return memberId == context.memberId ? context.admission.getCredential() : null;
    }
    if (!follower.isResponsive()) {
      return null;
    }
    return follower.getCredential() == null ? supporters.get(memberId) : follower.getCredential();
  }

  void sendHeartbeats() {
    advanceSecuredIndex();
    Heartbeat heartbeat =
        new Heartbeat(
            context.getTerm(),
            log.getCommitIndex(),
            context.securedIndex,
            context.retainedIndex,
            isUnanimityRequired && isTermStartOnMajority());
    for (int i = 0; i < followers.size(); i++) {
      context.host.sendMessage(followers.get(i).memberId, heartbeat);
    }
    isTimeoutNowSent = false;
  }

  /** Commits what a quorum holds, then sends what is new, so that appends carry the commit. */
  void flushReplication() {
    advanceCommitIndex();
    for (int i = 0; i < followers.size(); i++) {
      FollowerProgress follower = followers.get(i);
      follower.stream.sendAppends(follower.stream.isBehindMemory() && hasCurrentQuorum());
    }
    if (transferTarget != null
        && !isTimeoutNowSent
        && (isTargetConfirmed
            ? isLogAboutToArrive(transferTarget)
            : transferTarget.getAcknowledgedIndex() == log.getLastIndex())) {
      isTimeoutNowSent = true;
      context.host.sendMessage(transferTarget.memberId, new TimeoutNow(context.getTerm()));
    }
  }

  void handleAppendResponse(int senderId, AppendResponse response) {
    recordResponse(senderId, response.credential(), response.matchIndex());
  }

  void handleRejection(int senderId, AppendRejection rejection) {
    FollowerProgress follower = recordResponse(senderId, rejection.credential(), 0);
    if (follower != null) {
      if (rejection.hintIndex() <= rejection.commitIndex()
          && log.getEntries().containsPosition(rejection.hintIndex(), rejection.hintTerm())) {
        log.advanceCommitIndex(rejection.hintIndex());
      }
      follower.stream.handleRejection(rejection);
    }
  }

  void handleHeartbeatResponse(int senderId, HeartbeatResponse response) {
    FollowerProgress follower =
        recordResponse(senderId, response.credential(), response.matchIndex());
    if (follower != null) {
      follower.stream.detectLostAppends(response.matchIndex());
      follower.recordState(response);
      if (response.isStateComplete()
          && (!context.isStateMachineUsable()
              || (!isReady && context.applyLag.isLagging() && !response.isApplyLagging())
              || (completeness.needsEntriesWithoutFetch() && !hasAppendQuorum()))) {
        offerLeadership(follower);
      }
    }
  }

  void handleEntryResponse(int senderId, RaftMessage.EntryResponse response) {
    completeness.recordSecuredIndex(response.securedIndex());
    followers.forEach(follower -> follower.stream.handleEntryResponse(senderId, response));
    context.flushScheduler.run();
  }

  /**
   * Lets one voter per heartbeat campaign, once it holds the whole log. A leader without a usable
   * state machine cannot wait for a commit, since its quorum may need a snapshot. Nor can one whose
   * quorum needs entries that it cannot fetch. One that has won with a backlog of committed entries
   * would serve later than that voter.
   */
  private void offerLeadership(FollowerProgress follower) {
    if (!isTimeoutNowSent
        && follower.isVoter
        && follower.getReportedIndex() == log.getLastIndex()) {
      isTimeoutNowSent = true;
      context.host.sendMessage(follower.memberId, new TimeoutNow(context.getTerm()));
    }
  }

  private void advanceSecuredIndex() {
    secureIfComplete(getOwnCompleteIndex());
    for (int i = 0; i < followers.size(); i++) {
      secureIfComplete(followers.get(i).getCompleteIndex());
    }
  }

  private long getOwnCompleteIndex() {
    return completeness.getCompleteIndex(context.memberId);
  }

  private void secureIfComplete(long completeIndex) {
    long index = Math.min(completeIndex, log.getCommitIndex());
    if (index > context.securedIndex
        && hasQuorumAt(index, getOwnCompleteIndex(), FollowerProgress::getCompleteIndex)) {
      context.securedIndex = index;
    }
  }

  long findLowestMatchIndex() {
    long index = Long.MAX_VALUE;
    for (int i = 0; i < followers.size(); i++) {
      index = Math.min(index, followers.get(i).stream.getMatchIndex());
    }
    return index;
  }

  List<FollowerStatus> getFollowerStatuses() {
    return followers.stream().map(FollowerProgress::getStatus).toList();
  }

  private @Nullable FollowerProgress recordResponse(
      int senderId, Credential credential, long matchIndex) {
    FollowerProgress follower = findFollower(senderId);
    if (follower == null) {
      return null;
    }
    if (matchIndex > log.getLastIndex()) {
      throw new RaftInvariantError(
          "memberId=%d acknowledged matchIndex=%d beyond lastIndex=%d"
              .formatted(senderId, matchIndex, log.getLastIndex()));
    }
    // Only such an index shows that the sender has outlived its member's latest admission. A
    // delayed response of an ended process would otherwise take the vote from its successor.
    if (matchIndex >= Math.max(termStartIndex, follower.getAdmissionIndex())
        || log.getMembership().findAdmission(senderId) == null) {
      admitProcess(follower, credential);
    }
    follower.recordResponse(credential, matchIndex);
    if (!follower.isCountedAlone()
        && context.quorumRules.isCounted(senderId, responsiveProcesses)) {
      follower.restartQuorumTimeout();
    }
    follower.stream.recordMatch(matchIndex);
    context.flushScheduler.run();
    return follower;
  }

  /** An admission changes no voter, so it need not wait for the commit of an earlier change. */
  private void admitProcess(FollowerProgress follower, Credential credential) {
    Membership membership = log.getMembership().admitProcess(follower.memberId, credential);
    if (!membership.equals(log.getMembership())) {
      follower.recordAdmission(appendMembership(membership));
    }
  }

  private long appendNoOp() {
    return appendEntry(LogEntry.Type.NO_OP, EMPTY_PAYLOAD);
  }

  private long appendMembership(Membership membership) {
    membershipIndex = appendEntry(LogEntry.Type.MEMBERSHIP, membership.encodeToBytes());
    return membershipIndex;
  }

  /** Returns whether a majority of processes that may be current holds the term's first entry. */
  private boolean isTermStartOnMajority() {
    return log.getDurableIndex() >= termStartIndex
        && log.getMembership()
            .isQuorum(
                voterId -> {
                  FollowerProgress follower = findFollower(voterId);
                  Credential credential =
                      follower == null
                          ? context.admission.getCredential()
                          : follower.getCredential();
                  return credential != null
                      && (follower == null || follower.getReportedIndex() >= termStartIndex)
                      && context.quorumRules.mayBeCurrent(voterId, credential);
                });
  }

  /**
   * Returns whether no voter can help to elect a log without the term's first entry. The vote floor
   * stands in for the entry on a voter that lags, so that no snapshot transfer delays the group.
   */
  private boolean isTermStartUnanimous() {
    return isTermStartOnMajority()
        && followers.stream().allMatch(follower -> !follower.isVoter || isBoundToTerm(follower));
  }

  /** The response of a replaced process does not bind its successor. */
  private boolean isBoundToTerm(FollowerProgress follower) {
    Credential credential = follower.getCredential();
    return credential != null
        && !context.quorumRules.isReplaced(follower.memberId, credential)
        && (follower.isVoteFloorRaised || follower.getReportedIndex() >= termStartIndex);
  }

  private void advanceCommitIndex() {
    if (isUnanimityRequired && (log.getCommitIndex() >= termStartIndex || isTermStartUnanimous())) {
      isUnanimityRequired = false;
      log.advanceCommitIndex(termStartIndex);
      // The followers become trusted only once they have learned of this commit.
      followers.forEach(FollowerProgress::restartQuorumTimeout);
      sendHeartbeats();
    }
    commitIfReplicated(log.getDurableIndex());
    for (int i = 0; i < followers.size(); i++) {
      commitIfReplicated(followers.get(i).getAcknowledgedIndex());
    }
  }

  private void commitIfReplicated(long index) {
    // An entry of an earlier term can be overwritten even if a quorum holds it.
    if (index <= log.getCommitIndex() || index < termStartIndex) {
      return;
    }
    boolean isCountedAlone =
        context.isTrusted() && context.admission.getCredential().witnessId() == 0;
    if (hasQuorumAt(
        index,
        isCountedAlone ? log.getDurableIndex() : findCountedIndex(context.memberId, index),
        follower -> findCountedIndex(follower, index))) {
      log.advanceCommitIndex(index);
    }
  }

  private long findCountedIndex(FollowerProgress follower, long index) {
    return follower.isCountedAlone()
        ? follower.getQuorumIndex()
        : Math.max(follower.getQuorumIndex(), findCountedIndex(follower.memberId, index));
  }

  /**
   * Returns {@code index} if the member counts among the holders of that entry, and otherwise 0.
   */
  private long findCountedIndex(int memberId, long index) {
    return context.quorumRules.isCounted(memberId, holderId -> findHolder(holderId, index))
        ? index
        : 0;
  }

  private @Nullable Credential findHolder(int memberId, long index) {
    FollowerProgress follower = findFollower(memberId);
    if (follower != null) {
      return follower.findHolder(index);
    }
    return memberId == context.memberId && log.getDurableIndex() >= index
        ? context.admission.getCredential()
        : null;
  }

  /** Returns whether a quorum of the voters has reached {@code index}. */
  private boolean hasQuorumAt(
      long index, long ownIndex, ToLongFunction<FollowerProgress> followerIndexes) {
    Membership membership = log.getMembership();
    int holderCount = isVoter && ownIndex >= index ? 1 : 0;
    boolean hasSwappedHolder = holderCount > 0 && membership.isSwapped(context.memberId);
    for (int i = 0; i < followers.size(); i++) {
      FollowerProgress follower = followers.get(i);
      if (follower.isVoter && followerIndexes.applyAsLong(follower) >= index) {
        holderCount++;
        hasSwappedHolder |= membership.isSwapped(follower.memberId);
      }
    }
    return membership.isQuorum(holderCount, hasSwappedHolder);
  }

  /**
   * Requires a short catch-up, because the shard serves nothing until the target has applied it.
   */
  private boolean isEligibleSuccessor(FollowerProgress follower) {
    FollowerStatus status = follower.getStatus();
    return follower.isInActiveQuorum()
        && !follower.isApplyLagging
        && !status.isRecovering()
        && !status.isSnapshotPending()
        && status.matchIndex() >= Math.max(termStartIndex, log.getEntries().getBaseIndex())
        && log.countBytesAfter(status.matchIndex()) <= context.settings.maxInFlightBytes();
  }

  private void updateFollowers() {
    List<Integer> memberIds = log.getMembership().listMembers();
    for (FollowerProgress follower : List.copyOf(followers)) {
      if (!memberIds.contains(follower.memberId)) {
        follower.stream.close();
        followers.remove(follower);
      }
    }
    for (int memberId : memberIds) {
      if (memberId != context.memberId && findFollower(memberId) == null) {
        followers.add(new FollowerProgress(context, completeness, memberId, log.getLastIndex()));
      }
    }
    followers.forEach(follower -> follower.isVoter = context.isVoter(follower.memberId));
    isVoter = context.isVoter(context.memberId);
  }

  private @Nullable FollowerProgress findFollower(int memberId) {
    for (int i = 0; i < followers.size(); i++) {
      if (followers.get(i).memberId == memberId) {
        return followers.get(i);
      }
    }
    return null;
  }
}
