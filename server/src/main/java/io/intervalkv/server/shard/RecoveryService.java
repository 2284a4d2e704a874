package io.intervalkv.server.shard;

import io.intervalkv.protocol.message.Request;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Decides when an undecided vote is resolved, and bounds the waits for it. Resolving early is safe,
 * but aborts a live transaction that has not reached all participants yet.
 */
final class RecoveryService {
  private static final long SWEEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long DECISION_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A vote that blocks another request gets this fraction of the recovery delay. */
  private static final int BLOCKING_DELAY_DIVISOR = 5;

  private static final int DELAY_ROUND_TRIP_COUNT = 10;
  private static final int MAX_ATTEMPT_FACTOR = 5;

  /** The time that a client needs per byte to reach all participants, at 10 MB/s. */
  private static final long TRANSFER_NANOS_PER_BYTE = 100;

  /** Bounds the requests that resolvers send while a participant is unavailable. */
  private static final int MAX_RESOLUTION_COUNT = 1024;

  private final LeaderContext context;
  private int resolutionCount;
  private boolean isSweepScheduled;

  RecoveryService(LeaderContext context) {
    this.context = context;
  }

  /** Starts the recovery delay of a new vote. It is shorter on the home shard, which goes first. */
  void watchVote(Attempt attempt, Request.Prepare request) {
    long baseNanos = context.settings.recoveryDelay().toNanos();
    long blockingBaseNanos = baseNanos / BLOCKING_DELAY_DIVISOR;
    long blockingNanos =
        Math.max(blockingBaseNanos, DELAY_ROUND_TRIP_COUNT * context.loop.getRoundTripNanos())
                * Math.clamp(request.attemptNumber(), 1, MAX_ATTEMPT_FACTOR)
            + request.transactionBytes() * TRANSFER_NANOS_PER_BYTE;
    attempt.blockingLimitNanos = blockingNanos;
    long staggerNanos = context.isHome(attempt.id) ? 0 : blockingBaseNanos;
    resolveWithin(attempt, baseNanos - blockingBaseNanos + blockingNanos + staggerNanos);
  }

  /** Shortens the recovery delay of a vote that another request waits for. */
  void markBlocking(Attempt attempt) {
    resolveWithin(attempt, attempt.blockingLimitNanos);
  }

  /** Resolves the attempt at the first sweep after {@code delayNanos} at which it is voted. */
  void resolveWithin(Attempt attempt, long delayNanos) {
    attempt.resolveAtNanos =
        Math.min(attempt.resolveAtNanos, context.eventLoop.getMonotonicNanos() + delayNanos);
    scheduleSweep();
  }

  /** Makes {@code waiter} wait for the decision of a voted attempt, for a bounded time. */
  void waitForDecision(Attempt attempt, Attempt.DecisionWaiter waiter) {
    if (attempt.waits == null) {
      attempt.waits = new ArrayDeque<>();
    }
    attempt.waits.add(
        new Attempt.Wait(waiter, context.eventLoop.getMonotonicNanos() + DECISION_WAIT_NANOS));
    markBlocking(attempt);
  }

  void handleConnectionClosed(long connectionId) {
    for (Attempt attempt : context.attempts.getUndecidedAttempts()) {
      if (attempt.connectionId == connectionId) {
        resolveWithin(attempt, context.isHome(attempt.id) ? 0 : SWEEP_INTERVAL_NANOS);
      }
    }
  }

  /** Starts to resolve a voted attempt, unless that is in progress or has to wait for capacity. */
  void startResolution(Attempt attempt) {
    if (attempt.isResolving || resolutionCount >= MAX_RESOLUTION_COUNT) {
      return;
    }
    attempt.isResolving = true;
    resolutionCount++;
    context.loop.countEvent("resolutions");
    new Resolution(
            context,
            attempt,
            () -> {
              attempt.isResolving = false;
              resolutionCount--;
            })
        .start();
  }

  private void scheduleSweep() {
    if (!isSweepScheduled) {
      isSweepScheduled = true;
      context.schedule(SWEEP_INTERVAL_NANOS, this::sweepAttempts);
    }
  }

  private void sweepAttempts() {
    isSweepScheduled = false;
    long nowNanos = context.eventLoop.getMonotonicNanos();
    for (Attempt attempt : List.copyOf(context.attempts.getUndecidedAttempts())) {
      if (attempt.isVoted() && nowNanos >= attempt.resolveAtNanos) {
        startResolution(attempt);
      }
      Deque<Attempt.Wait> waits = attempt.waits;
      while (waits != null && !waits.isEmpty() && waits.getFirst().deadlineNanos() <= nowNanos) {
        waits.removeFirst().waiter().handleTimeout(attempt);
      }
    }
    if (!context.attempts.getUndecidedAttempts().isEmpty()) {
      scheduleSweep();
    }
  }
}
