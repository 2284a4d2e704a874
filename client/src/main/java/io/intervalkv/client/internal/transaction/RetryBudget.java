package io.intervalkv.client.internal.transaction;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.internal.attempt.AttemptContext;
import io.intervalkv.client.internal.limiter.BlockedCalls;
import io.intervalkv.client.internal.session.Session;
import io.intervalkv.protocol.runtime.EventLoop;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * A token bucket that bounds the failing retries of a session to a fraction of its transactions, so
 * that they cannot multiply an overload. A retry without a token waits. The causes of the aborts
 * take turns, so that one held key or unavailable shard cannot starve the others; for each cause,
 * the oldest transaction goes first. Confined to the event loop.
 */
final class RetryBudget {
  private static final double CAPACITY = 100;
  private static final double TOKENS_PER_TRANSACTION = 0.2;
  private static final double TOKENS_PER_NANOSECOND = 100 / 1e9;
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final Session session;

  private static final Comparator<Waiter> WAITER_ORDER =
      Comparator.<Waiter>comparingLong(waiter -> waiter.startMicros)
          .thenComparingLong(waiter -> waiter.sequenceNumber);

  /**
   * In the order of their next turn, and never empty. A running transaction has at most one waiter,
   * and none beyond its deadline.
   */
  private final Map<Object, TreeSet<Waiter>> waitersByCause = new LinkedHashMap<>();

  private double tokenCount = CAPACITY;
  private long refillNanos;
  private long nextSequenceNumber;
  private boolean isPollScheduled;

  RetryBudget(Session session) {
    this.session = session;
    this.refillNanos = session.getNowNanos();
  }

  void recordTransaction() {
    addTokens(TOKENS_PER_TRANSACTION);
  }

  /** Returns the token of a retry that succeeded: it was not wasted work. */
  void refundToken() {
    addTokens(1);
  }

  /** Runs {@code retry} once it has a token, or {@code timeoutHandler} at the deadline or close. */
  void acquireToken(
      AttemptContext context,
      CommitResult.Aborted aborted,
      Runnable retry,
      Runnable timeoutHandler) {
    if (waitersByCause.isEmpty() && tryTakeToken()) {
      retry.run();
      return;
    }
    // The detail of an abort without a key names its shard, if it has one.
    Object cause = Objects.requireNonNullElse(aborted.key(), aborted.detail());
    waitersByCause
        .computeIfAbsent(cause, ignored -> new TreeSet<>(WAITER_ORDER))
        .add(new Waiter(context, cause, retry, timeoutHandler));
    schedulePoll();
  }

  private void schedulePoll() {
    if (!isPollScheduled && !waitersByCause.isEmpty() && !session.isClosed()) {
      isPollScheduled = true;
      session.schedule(POLL_INTERVAL_NANOS, this::serveWaiters);
    }
  }

  private void serveWaiters() {
    isPollScheduled = false;
    while (!waitersByCause.isEmpty() && tryTakeToken()) {
      Waiter waiter = waitersByCause.values().iterator().next().first();
      removeWaiter(waiter);
      TreeSet<Waiter> remainingWaiters = waitersByCause.remove(waiter.cause);
      if (remainingWaiters != null) {
        waitersByCause.put(waiter.cause, remainingWaiters);
      }
      waiter.timer.cancel();
      waiter.retry.run();
    }
    schedulePoll();
  }

  private void removeWaiter(Waiter waiter) {
    TreeSet<Waiter> waiters = Objects.requireNonNull(waitersByCause.get(waiter.cause));
    waiters.remove(waiter);
    waiter.wait.endWait();
    if (waiters.isEmpty()) {
      waitersByCause.remove(waiter.cause);
    }
  }

  private boolean tryTakeToken() {
    long nowNanos = session.getNowNanos();
    addTokens((nowNanos - refillNanos) * TOKENS_PER_NANOSECOND);
    refillNanos = nowNanos;
    if (tokenCount < 1) {
      return false;
    }
    tokenCount--;
    return true;
  }

  private void addTokens(double addedCount) {
    tokenCount = Math.min(CAPACITY, tokenCount + addedCount);
  }

  private final class Waiter {
    final long startMicros;
    final long sequenceNumber = nextSequenceNumber++;
    final Object cause;
    final Runnable retry;
    final EventLoop.Timer timer;
    final BlockedCalls.Wait wait = session.getLimiter().blockedCalls.createWait();

    Waiter(AttemptContext context, Object cause, Runnable retry, Runnable timeoutHandler) {
      this.cause = cause;
      this.startMicros = context.getStartMicros();
      this.retry = retry;
      wait.markBlocked();
      this.timer =
          session.schedule(
              session.getRemainingNanos(context.getDeadlineNanos()),
              () -> {
                removeWaiter(this);
                timeoutHandler.run();
              });
    }
  }
}
