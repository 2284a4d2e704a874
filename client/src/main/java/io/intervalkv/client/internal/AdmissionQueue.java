package io.intervalkv.client.internal;

import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.routing.CongestionListener;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Holds back a session's new transactions while its {@link AdmissionWindow} is full. Confined to
 * the session's loop. See docs/overload.md.
 *
 * <p>The newest transaction starts first, because it has the most time left. Transactions are
 * refused only if the backlog keeps growing, so a bulk load of fixed concurrency merely slows down.
 */
final class AdmissionQueue {
  static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long SWEEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final int MAX_WAITING_COUNT = 1 << 17;

  /**
   * Applies while the backlog grows. The oldest transactions are then refused in any case, and the
   * collector's pauses grow with their count until throughput collapses.
   */
  static final int MAX_SHEDDING_COUNT = 2048;

  private static final long GROWTH_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Refusals start once the backlog has grown in consecutive periods, and by this in total. */
  private static final int MAX_BACKLOG_GROWTH = 128;

  private static final int MIN_GROWTH_PERIOD_COUNT = 2;

  /** After its timeout divided by this, a transaction precedes newer ones, so that none starves. */
  private static final int STARVATION_DIVISOR = 4;

  /** A waiting transaction. It gets at most one of the two results. */
  interface Waiter {
    boolean isWaiting();

    void handleAdmission(long permit);

    void handleRefusal(long waitNanos);
  }

  private record Entry(Waiter waiter, long arrivalNanos, long deadlineNanos) {}

  private final EventLoop loop;
  private final AdmissionWindow window = new AdmissionWindow();
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private long periodEndNanos;
  private long periodBacklog;
  private long initialBacklog;
  private int growthPeriodCount;
  private boolean isShedding;
  private boolean isSweepScheduled;
  private boolean isAdmitting;
  private long lastCongestionNanos;

  AdmissionQueue(EventLoop loop) {
    this.loop = loop;
  }

  /** See {@link io.intervalkv.transport.routing.CongestionListener}. */
  boolean handleCongestion(long latencyNanos, long targetNanos) {
    lastCongestionNanos = loop.getMonotonicNanos();
    return window.decreaseSize(latencyNanos, targetNanos, lastCongestionNanos);
  }

  /** Returns whether the window is in use, and so must count congested attempts only. */
  boolean isThrottling(long nowNanos) {
    return lastCongestionNanos != 0
        && nowNanos - lastCongestionNanos < CongestionListener.CONGESTION_DURATION_NANOS;
  }

  boolean hasCapacity(long nowNanos) {
    return entries.isEmpty() && window.hasCapacity(nowNanos);
  }

  long acquirePermit(long nowNanos) {
    return window.acquirePermit(nowNanos);
  }

  void releasePermit(long permit) {
    window.releasePermit(permit, loop.getMonotonicNanos());
    if (!entries.isEmpty() && !isAdmitting) {
      // A task, because the caller is in the middle of ending its attempt.
      isAdmitting = true;
      loop.execute(this::admitWaiters);
    }
  }

  /** Never calls {@code waiter} before it returns. */
  void addWaiter(Waiter waiter, long deadlineNanos) {
    long nowNanos = loop.getMonotonicNanos();
    if (entries.size() >= MAX_WAITING_COUNT) {
      Entry oldest = entries.removeFirst();
      loop.execute(() -> refuseEntry(oldest, nowNanos));
    }
    entries.addLast(new Entry(waiter, nowNanos, deadlineNanos));
    scheduleSweep();
  }

  /** Admits all waiters, whose requests then fail on the closed router. */
  void close() {
    for (Entry entry; (entry = entries.pollFirst()) != null; ) {
      admitEntry(entry, loop.getMonotonicNanos());
    }
  }

  private void admitWaiters() {
    isAdmitting = false;
    long nowNanos = loop.getMonotonicNanos();
    while (!entries.isEmpty() && window.hasCapacity(nowNanos)) {
      Entry oldest = entries.getFirst();
      long starvationNanos =
          Math.max(
              MAX_WAIT_NANOS, (oldest.deadlineNanos - oldest.arrivalNanos) / STARVATION_DIVISOR);
      boolean isStarving = !isShedding && nowNanos - oldest.arrivalNanos > starvationNanos;
      Entry entry = isStarving ? entries.removeFirst() : entries.removeLast();
      if (isExpired(entry, nowNanos)) {
        refuseEntry(entry, nowNanos);
      } else {
        admitEntry(entry, nowNanos);
      }
    }
  }

  private void scheduleSweep() {
    if (!isSweepScheduled && !entries.isEmpty()) {
      isSweepScheduled = true;
      loop.schedule(SWEEP_INTERVAL_NANOS, this::sweepEntries);
    }
  }

  private void sweepEntries() {
    isSweepScheduled = false;
    long nowNanos = loop.getMonotonicNanos();
    updateShedding(nowNanos);
    List<Entry> removedEntries = new ArrayList<>();
    while (isShedding && entries.size() > MAX_SHEDDING_COUNT) {
      removedEntries.add(entries.removeFirst());
    }
    entries.removeIf(
        entry ->
            (isExpired(entry, nowNanos) || !entry.waiter.isWaiting()) && removedEntries.add(entry));
    for (Entry entry : removedEntries) {
      refuseEntry(entry, nowNanos);
    }
    admitWaiters();
    if (entries.isEmpty()) {
      updateShedding(nowNanos);
    }
    scheduleSweep();
  }

  private void updateShedding(long nowNanos) {
    Entry oldest = entries.peekFirst();
    if (oldest == null
        || (nowNanos - oldest.arrivalNanos < GROWTH_PERIOD_NANOS
            && entries.size() < MAX_SHEDDING_COUNT)) {
      isShedding = false;
      periodEndNanos = 0;
      return;
    }
    if (nowNanos < periodEndNanos) {
      return;
    }
    // With the running attempts, the backlog of a closed loop is constant whatever the window.
    long backlog = entries.size() + window.getUnreleasedCount();
    if (periodEndNanos == 0) {
      initialBacklog = backlog;
    }
    growthPeriodCount = periodEndNanos != 0 && backlog > periodBacklog ? growthPeriodCount + 1 : 0;
    periodBacklog = backlog;
    periodEndNanos = nowNanos + GROWTH_PERIOD_NANOS;
    isShedding |=
        growthPeriodCount >= MIN_GROWTH_PERIOD_COUNT
            && backlog > initialBacklog + MAX_BACKLOG_GROWTH;
  }

  private boolean isExpired(Entry entry, long nowNanos) {
    return nowNanos >= entry.deadlineNanos
        || (isShedding && nowNanos - entry.arrivalNanos >= MAX_WAIT_NANOS);
  }

  private void admitEntry(Entry entry, long nowNanos) {
    if (entry.waiter.isWaiting()) {
      entry.waiter.handleAdmission(window.acquirePermit(nowNanos));
    }
  }

  private static void refuseEntry(Entry entry, long nowNanos) {
    if (entry.waiter.isWaiting()) {
      entry.waiter.handleRefusal(nowNanos - entry.arrivalNanos);
    }
  }
}
