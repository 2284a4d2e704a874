package io.intervalkv.transport.netty;

import io.intervalkv.protocol.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a loop handles requests while {@link EventLoop#deferRequests} keeps them from waking
 * it. Confined to the loop, apart from {@link #isDeferring} and {@link #getUnfinishedRoundNanos}.
 * See journal/request-polling.md.
 */
final class RequestPoller {
  static final long INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(1000);

  /** A shorter deferral would save fewer wake-ups than its timer causes. */
  static final long MIN_DELAY_NANOS = TimeUnit.MICROSECONDS.toNanos(400);

  /** Bounds the time between two polls, however distant the deadline is. */
  private static final int MAX_SKIPPED_POLL_COUNT = 3;

  private static final long RECENT_ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final EventLoop loop;

  /** Cleared before the last poll, so a chunk is either seen by that poll or wakes the loop. */
  private volatile boolean isDeferring;

  private volatile long unfinishedRoundNanos = Long.MAX_VALUE;
  private long deadlineNanos = -RECENT_ROUND_NANOS;
  private long nextPollNanos;

  /** The loop's busy time at the start of the latest deferral. */
  private long startBusyNanos;

  /** Bounds the polls before the one at the deadline. */
  private long maxEarlyPollCount;

  RequestPoller(EventLoop loop) {
    this.loop = loop;
  }

  boolean isDeferring() {
    return isDeferring;
  }

  /** Returns whether the loop has lately declared a deadline, as each round of its leaders does. */
  boolean hasRecentRound() {
    return loop.getMonotonicNanos() - deadlineNanos < RECENT_ROUND_NANOS;
  }

  /** Returns the deadline of the deferral whose last iteration has not ended, or the maximum. */
  long getUnfinishedRoundNanos() {
    return unfinishedRoundNanos;
  }

  /** Called in each iteration, once its frames have reached their sockets' outputs. */
  void publishRound() {
    long roundNanos = isDeferring ? deadlineNanos : Long.MAX_VALUE;
    if (roundNanos != unfinishedRoundNanos) {
      unfinishedRoundNanos = roundNanos;
    }
  }

  void deferRequests(long newDeadlineNanos) {
    deadlineNanos = newDeadlineNanos;
    long nowNanos = loop.getMonotonicNanos();
    if (!isDeferring && deadlineNanos - nowNanos >= MIN_DELAY_NANOS) {
      isDeferring = true;
      // Polling begins only as early as the work of the previous round suggests. One early poll
      // remains, so that the requests that other loops read arrive before the deadline.
      long busyNanos = loop.getBusyNanos();
      maxEarlyPollCount = Math.max(1, (busyNanos - startBusyNanos) / INTERVAL_NANOS);
      startBusyNanos = busyNanos;
      schedulePoll(nowNanos);
    }
  }

  /** Called in each iteration. Returns whether the caller must deliver the deferred requests. */
  boolean tryStartPoll() {
    if (!isDeferring) {
      return false;
    }
    long nowNanos = loop.getMonotonicNanos();
    if (nowNanos >= deadlineNanos) {
      isDeferring = false;
    } else if (nowNanos >= nextPollNanos) {
      schedulePoll(nowNanos);
    } else {
      return false;
    }
    return true;
  }

  /** Polls are whole intervals before the deadline, so that the last one has little to deliver. */
  private void schedulePoll(long nowNanos) {
    long intervalCount = Math.max(0, deadlineNanos - nowNanos - MIN_DELAY_NANOS) / INTERVAL_NANOS;
    long skippedCount =
        Math.min(MAX_SKIPPED_POLL_COUNT, Math.max(0, intervalCount - maxEarlyPollCount));
    nextPollNanos = deadlineNanos - (intervalCount - skippedCount) * INTERVAL_NANOS;
    // The timer only causes an iteration.
    loop.schedule(nextPollNanos - nowNanos, () -> {});
  }
}
