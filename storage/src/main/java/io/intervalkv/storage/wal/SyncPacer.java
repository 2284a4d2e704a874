package io.intervalkv.storage.wal;

import io.intervalkv.protocol.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Defers the first batch of an expected round until it has entries of as many groups as the
 * previous round. A sync costs more CPU than all other steps of replicating an entry, and the
 * entries of different leaders would otherwise get one each. See journal/replica-path.md.
 */
final class SyncPacer {
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** No batch waits beyond this time after the start of its round. */
  private static final long ROUND_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  private static final long NEVER = Long.MAX_VALUE;

  private final EventLoop loop;
  private final Runnable flushScheduler;
  private long nextStartNanos = NEVER;
  private long roundNumber;
  private long deadlineNanos;
  private int groupCount;
  private int expectedGroupCount;
  private EventLoop.@Nullable Timer timer;

  SyncPacer(EventLoop loop, Runnable flushScheduler) {
    this.loop = loop;
    this.flushScheduler = flushScheduler;
  }

  void expectRound(long startNanos) {
    startRoundIfDue();
    nextStartNanos = startNanos;
  }

  void recordEntry(GroupLog group) {
    startRoundIfDue();
    if (group.lastRoundNumber != roundNumber) {
      group.lastRoundNumber = roundNumber;
      groupCount++;
    }
  }

  /** Returns whether the pending batch must wait. If so, a flush is scheduled at its deadline. */
  boolean deferBatch() {
    long delayNanos =
        groupCount < expectedGroupCount ? deadlineNanos - loop.getMonotonicNanos() : 0;
    if (delayNanos > 0 && timer == null) {
      timer = loop.schedule(delayNanos, this::handleDeadline);
    } else if (delayNanos <= 0 && timer != null) {
      timer.cancel();
      timer = null;
    }
    return delayNanos > 0;
  }

  private void handleDeadline() {
    timer = null;
    flushScheduler.run();
  }

  private void startRoundIfDue() {
    if (nextStartNanos == NEVER) {
      return;
    }
    long nowNanos = loop.getMonotonicNanos();
    if (nowNanos >= nextStartNanos) {
      deadlineNanos = Math.min(nowNanos + MAX_DELAY_NANOS, nextStartNanos + ROUND_WINDOW_NANOS);
      nextStartNanos = NEVER;
      roundNumber++;
      expectedGroupCount = groupCount;
      groupCount = 0;
    }
  }
}
