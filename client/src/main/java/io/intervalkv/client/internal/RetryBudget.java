package io.intervalkv.client.internal;

import io.intervalkv.protocol.runtime.EventLoop;
import java.util.Comparator;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * A token bucket that bounds the failing retries of a session to a fraction of its transactions, so
 * that they cannot multiply an overload. A retry without a token waits, and the oldest transaction
 * gets the next one. Confined to the event loop.
 */
final class RetryBudget {
  private static final double CAPACITY = 100;
  private static final double TOKENS_PER_TRANSACTION = 0.2;
  private static final double TOKENS_PER_NANOSECOND = 100 / 1e9;
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final Session session;

  /** At most one per running transaction, and none beyond its deadline. */
  private final TreeSet<Waiter> waiters =
      new TreeSet<>(
          Comparator.<Waiter>comparingLong(waiter -> waiter.startMicros)
              .thenComparingLong(waiter -> waiter.sequenceNumber));

  private double tokenCount = CAPACITY;
  private long refillNanos;
  private long nextSequenceNumber;
  private boolean isPollScheduled;

  RetryBudget(Session session) {
    this.session = session;
    this.refillNanos = session.getLoop().getMonotonicNanos();
  }

  void recordTransaction() {
    addTokens(TOKENS_PER_TRANSACTION);
  }

  /** Returns the token of a retry that succeeded: it was not wasted work. */
  void refundToken() {
    addTokens(1);
  }

  /** Runs {@code retry} once it has a token, or {@code timeoutHandler} at the deadline or close. */
  void acquireToken(AttemptContext context, Runnable retry, Runnable timeoutHandler) {
    if (waiters.isEmpty() && tryTakeToken()) {
      retry.run();
      return;
    }
    waiters.add(new Waiter(context, retry, timeoutHandler));
    schedulePoll();
  }

  private void schedulePoll() {
    if (!isPollScheduled && !waiters.isEmpty() && !session.isClosed()) {
      isPollScheduled = true;
      session.schedule(POLL_INTERVAL_NANOS, this::serveWaiters);
    }
  }

  private void serveWaiters() {
    isPollScheduled = false;
    while (!waiters.isEmpty() && tryTakeToken()) {
      Waiter waiter = waiters.first();
      waiters.remove(waiter);
      waiter.timer.cancel();
      waiter.retry.run();
    }
    schedulePoll();
  }

  private boolean tryTakeToken() {
    long nowNanos = session.getLoop().getMonotonicNanos();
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
    final Runnable retry;
    final EventLoop.Timer timer;

    Waiter(AttemptContext context, Runnable retry, Runnable timeoutHandler) {
      this.startMicros = context.getStartMicros();
      this.retry = retry;
      this.timer =
          session.schedule(
              session.getRemainingNanos(context.getDeadlineNanos()),
              () -> {
                waiters.remove(this);
                timeoutHandler.run();
              });
    }
  }
}
