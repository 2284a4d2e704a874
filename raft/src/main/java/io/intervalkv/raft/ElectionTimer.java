package io.intervalkv.raft;

import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** Decides when a replica that does not lead starts a pre-vote. */
final class ElectionTimer {
  /** The share of the timeout that separates the campaigns of two consecutive ranks. */
  private static final double RANK_STEP = 0.25;

  /** Separates the campaigns of two consecutive ranks if the leader is suspected. */
  private static final int RANK_STEP_HEARTBEAT_COUNT = 3;

  private static final int MAX_BACKOFF_EXPONENT = 4;

  private final ReplicaContext context;
  private final RandomGenerator random;
  private long startNanos;
  private int leaderId;
  private int leaderlessTermCount;

  /** Whether {@link #leaderId} is the target of this member's transfer, and has yet to win. */
  private boolean isAwaitingSuccessor;

  /** The share of the timeout that applies while no leader is known. */
  private double timeoutFactor;

  ElectionTimer(ReplicaContext context, RandomGenerator random) {
    this.context = context;
    this.random = random;
    timeoutFactor = 1 + random.nextDouble();
  }

  void recordLeaderContact(int leaderId) {
    this.leaderId = leaderId;
    startNanos = context.clockNanos;
    leaderlessTermCount = 0;
    isAwaitingSuccessor = false;
  }

  /**
   * Treats the target of this member's transfer as the leader. If it fails, this member campaigns
   * first, because the others do not know the new term.
   */
  void recordSuccessor(int successorId) {
    recordLeaderContact(successorId);
    isAwaitingSuccessor = true;
  }

  boolean isAwaitingSuccessor(int memberId) {
    return isAwaitingSuccessor && leaderId == memberId;
  }

  /** Lengthens the timeout, so that an election also completes on disks that are slower than it. */
  void recordNewTerm() {
    leaderlessTermCount++;
    leaderId = 0;
  }

  /** Starts a timeout during which no leader is known. */
  void restartTimeout() {
    leaderId = 0;
    startNanos = context.clockNanos;
    timeoutFactor = 1 + random.nextDouble();
  }

  /** Starts a timeout that only covers the campaign of another member, which may fail. */
  void startShortTimeout() {
    restartTimeout();
    timeoutFactor = RANK_STEP;
  }

  /**
   * Returns whether pre-votes must be refused. Half of the timeout applies, since members measure
   * different timeouts and the first to expire should not be refused after a real failure.
   */
  boolean isOtherLeaderAlive(int candidateId) {
    return leaderId != 0
        && leaderId != candidateId
        && !context.host.isSuspected(leaderId)
        && !context.host.isDelayed(leaderId)
        && context.clockNanos - startNanos < context.host.getElectionTimeoutNanos(leaderId) / 2;
  }

  /** Returns false from the start of a campaign until the next message of a leader. */
  boolean isLeaderKnown() {
    return leaderId != 0;
  }

  /** Returns whether a leader has sent a message within its election timeout. */
  boolean hasLeaderContact() {
    return leaderId != 0
        && context.clockNanos - startNanos < context.host.getElectionTimeoutNanos(leaderId);
  }

  /** Returns whether only this member's rank delays its campaign against a known leader. */
  boolean hasLeaderFailed() {
    return context.host.isSuspected(leaderId) || !hasLeaderContact();
  }

  boolean isExpired() {
    long elapsedNanos = context.clockNanos - startNanos;
    if (leaderId == 0) {
      int exponent = Math.clamp(leaderlessTermCount - 1L, 0, MAX_BACKOFF_EXPONENT);
      return elapsedNanos >= (getQuorumTimeoutNanos() << exponent) * timeoutFactor;
    }
    // All followers lose their leader at once. Ranks keep them from splitting the vote.
    if (context.host.isSuspected(leaderId)) {
      return elapsedNanos
          >= context.settings.heartbeatIntervalNanos() * RANK_STEP_HEARTBEAT_COUNT * getRank();
    }
    long timeoutNanos = context.host.getElectionTimeoutNanos(leaderId);
    return elapsedNanos >= timeoutNanos
        && elapsedNanos >= timeoutNanos * (1 + RANK_STEP * getRank());
  }

  /** Returns this member's index among the voters after the leader, in rotated cyclic order. */
  private int getRank() {
    List<Integer> voters = context.log.getMembership().voters();
    int distance =
        Math.floorMod(
            voters.indexOf(context.memberId) - voters.indexOf(leaderId) - 1,
            Math.max(1, voters.size()));
    int followerCount = Math.max(1, voters.size() - 1);
    int rank =
        isAwaitingSuccessor
            ? 0
            : Math.floorMod(distance + context.host.getSuccessionOffset(), followerCount);
    return context.host.avoidsLeadership() || context.applyLag.isLagging()
        ? followerCount + rank
        : rank;
  }

  /** Returns the largest timeout within the nearest quorum; 0 for a single voter. */
  private long getQuorumTimeoutNanos() {
    List<Integer> voters = context.log.getMembership().voters();
    long[] timeoutsNanos = new long[Math.max(1, voters.size())];
    for (int i = 0; i < voters.size(); i++) {
      int voterId = voters.get(i);
      timeoutsNanos[i] =
          voterId == context.memberId ? 0 : context.host.getElectionTimeoutNanos(voterId);
    }
    Arrays.sort(timeoutsNanos);
    return timeoutsNanos[voters.size() / 2];
  }
}
