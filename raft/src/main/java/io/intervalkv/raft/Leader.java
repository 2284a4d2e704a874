package io.intervalkv.raft;

import io.intervalkv.raft.RaftMessage.AppendRejection;
import io.intervalkv.raft.RaftMessage.AppendResponse;
import io.intervalkv.raft.RaftMessage.HeartbeatResponse;
import io.intervalkv.raft.RaftMessage.TimeoutNow;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** One term of leadership: proposals, commitment, membership changes and the transfer. */
final class Leader {
  private static final byte[] EMPTY_PAYLOAD = new byte[0];
  private static final int TRANSFER_TIMEOUT_FACTOR = 2;

  private final ReplicaContext context;
  private final RaftLog log;
  private final List<FollowerProgress> followers = new ArrayList<>();
  private final long termStartIndex;
  private final IntPredicate activityCheck = this::isActive;
  private boolean isVoter;

  /** The no-op that must be applied before the host is told that the leader is ready. */
  private long readyIndex;

  private boolean isReady;
  private @Nullable FollowerProgress transferTarget;
  private long transferDeadlineNanos;
  private boolean isTimeoutNowSent;

  Leader(ReplicaContext context) {
    this.context = context;
    this.log = context.log;
    updateFollowers();
    termStartIndex = appendNoOp();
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
    isReady = transferTarget == null && log.getAppliedIndex() >= readyIndex;
    return isReady;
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
   * Appends a membership change. Readiness implies a committed entry of this term; without one, a
   * change that an earlier leader left on other members could form a disjoint quorum.
   */
  long changeMembership(Membership membership) {
    if (!isAcceptingProposals() || !log.isMembershipCommitted()) {
      return RaftReplica.REFUSED;
    }
    MembershipRules.validateChange(log.getMembership(), membership);
    long index = appendEntry(LogEntry.Type.MEMBERSHIP, membership.encodeToBytes());
    updateFollowers();
    return index;
  }

  boolean startTransfer(int targetId) {
    FollowerProgress target = findFollower(targetId);
    if (transferTarget != null || target == null || !isEligibleSuccessor(target)) {
      return false;
    }
    transferTarget = target;
    isTimeoutNowSent = false;
    transferDeadlineNanos =
        context.clockNanos
            + TRANSFER_TIMEOUT_FACTOR * context.host.getElectionTimeoutNanos(targetId);
    context.flushScheduler.run();
    return true;
  }

  /** Aborts an expired transfer. The new no-op separates earlier proposals from later ones. */
  void expireTransfer() {
    if (transferTarget != null && context.clockNanos >= transferDeadlineNanos) {
      transferTarget = null;
      isReady = false;
      readyIndex = appendNoOp();
    }
  }

  /** Returns whether this leader has lost its quorum, or is no voter and has committed that. */
  boolean isStepDownRequired() {
    boolean isLogCommitted = log.getCommitIndex() >= termStartIndex && log.isMembershipCommitted();
    return !log.getMembership().isQuorum(activityCheck) || (!isVoter && isLogCommitted);
  }

  private boolean isActive(int voterId) {
    FollowerProgress follower = findFollower(voterId);
    return follower == null ? voterId == context.memberId : follower.isInActiveQuorum();
  }

  void sendHeartbeats() {
    followers.forEach(FollowerProgress::sendHeartbeat);
    isTimeoutNowSent = false;
  }

  /** Commits what a quorum holds, then sends what is new, so that appends carry the commit. */
  void flushReplication() {
    advanceCommitIndex();
    for (int i = 0; i < followers.size(); i++) {
      followers.get(i).stream.sendAppends();
    }
    if (transferTarget != null
        && !isTimeoutNowSent
        && transferTarget.getQuorumIndex() == log.getLastIndex()) {
      isTimeoutNowSent = true;
      context.host.sendMessage(transferTarget.memberId, new TimeoutNow(context.getTerm()));
    }
  }

  void handleAppendResponse(int senderId, AppendResponse response) {
    recordResponse(senderId, response.recoveryToken(), response.matchIndex());
  }

  void handleRejection(int senderId, AppendRejection rejection) {
    FollowerProgress follower = recordResponse(senderId, rejection.recoveryToken(), 0);
    if (follower != null) {
      follower.stream.handleRejection(rejection);
    }
  }

  void handleHeartbeatResponse(int senderId, HeartbeatResponse response) {
    FollowerProgress follower =
        recordResponse(senderId, response.recoveryToken(), response.matchIndex());
    if (follower != null) {
      follower.stream.detectLostAppends(response.matchIndex());
      follower.isSnapshotRequired = response.isSnapshotRequired();
      if (response.isSnapshotRequired()) {
        follower.stream.requestSnapshot();
      }
    }
  }

  void endSnapshotTransfer(int memberId, LogPosition resumePosition) {
    FollowerProgress follower = findFollower(memberId);
    if (follower != null) {
      follower.stream.endSnapshotTransfer(resumePosition);
      context.flushScheduler.run();
    }
  }

  List<FollowerStatus> getFollowerStatuses() {
    return followers.stream().map(FollowerProgress::getStatus).toList();
  }

  private @Nullable FollowerProgress recordResponse(int senderId, long token, long matchIndex) {
    FollowerProgress follower = findFollower(senderId);
    if (follower == null) {
      return null;
    }
    if (matchIndex > log.getLastIndex()) {
      throw new RaftInvariantError(
          "memberId=%d acknowledged matchIndex=%d beyond lastIndex=%d"
              .formatted(senderId, matchIndex, log.getLastIndex()));
    }
    if (follower.isNewRecoveryToken(token)) {
      follower.startRecovery(token, appendNoOp());
    }
    follower.recordResponse(token, matchIndex);
    follower.stream.recordMatch(matchIndex);
    context.flushScheduler.run();
    return follower;
  }

  private long appendNoOp() {
    return appendEntry(LogEntry.Type.NO_OP, EMPTY_PAYLOAD);
  }

  private void advanceCommitIndex() {
    commitIfReplicated(log.getDurableIndex());
    for (int i = 0; i < followers.size(); i++) {
      commitIfReplicated(followers.get(i).getQuorumIndex());
    }
  }

  private void commitIfReplicated(long index) {
    // An entry of an earlier term can be overwritten even if a quorum holds it.
    if (index <= log.getCommitIndex() || index < termStartIndex) {
      return;
    }
    Membership membership = log.getMembership();
    int holderCount = isVoter && log.getDurableIndex() >= index ? 1 : 0;
    boolean hasSwappedHolder = holderCount > 0 && membership.isSwapped(context.memberId);
    for (int i = 0; i < followers.size(); i++) {
      FollowerProgress follower = followers.get(i);
      if (follower.isVoter && follower.getQuorumIndex() >= index) {
        holderCount++;
        hasSwappedHolder |= membership.isSwapped(follower.memberId);
      }
    }
    if (membership.isQuorum(holderCount, hasSwappedHolder)) {
      log.advanceCommitIndex(index);
    }
  }

  /** Requires a short catch-up, because proposals are refused until it ends. */
  private boolean isEligibleSuccessor(FollowerProgress follower) {
    FollowerStatus status = follower.getStatus();
    return follower.isInActiveQuorum()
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
        followers.add(new FollowerProgress(context, memberId, log.getLastIndex()));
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
