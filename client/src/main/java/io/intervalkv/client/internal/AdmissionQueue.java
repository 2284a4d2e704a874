package io.intervalkv.client.internal;

import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.routing.ShardCapacity;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Holds back a session's new transactions while the window of one of their endpoints, or the {@link
 * ByteWindow}, is full. Confined to the session's loop. See docs/flow-control.md.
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

  /** Bounds the blocked waiters that one released permit examines. A sweep examines all. */
  private static final int MAX_SKIPPED_COUNT = 32;

  /** A waiting transaction. It gets at most one of the two results. */
  interface Waiter {
    boolean isWaiting();

    void handleAdmission(AdmissionPermit permit);

    void handleRefusal(long waitNanos);
  }

  private record Entry(
      Waiter waiter, AdmissionDemand demand, long arrivalNanos, long deadlineNanos) {}

  private final EventLoop loop;
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private final ByteWindow byteWindow = new ByteWindow();
  private long periodEndNanos;
  private long periodBacklog;
  private long initialBacklog;
  private int growthPeriodCount;
  private boolean isShedding;
  private boolean isSweepScheduled;
  private boolean isAdmissionScheduled;

  /** Includes the expired permits. */
  private long unreleasedCount;

  AdmissionQueue(EventLoop loop) {
    this.loop = loop;
  }

  AdmissionPermit acquirePermit(AdmissionDemand demand, long nowNanos) {
    unreleasedCount++;
    AdmissionPermit permit = new AdmissionPermit(demand, nowNanos);
    if (permit.largeBytes > 0) {
      byteWindow.addPermit(permit);
    }
    return permit;
  }

  void releasePermit(AdmissionPermit permit) {
    unreleasedCount--;
    boolean isLimited = permit.releaseWindows(loop.getMonotonicNanos());
    if (permit.largeBytes > 0) {
      byteWindow.removePermit(permit);
      isLimited = true;
    }
    if (isLimited && !entries.isEmpty() && !isAdmissionScheduled) {
      // A task, because the caller is in the middle of ending its attempt.
      isAdmissionScheduled = true;
      loop.execute(
          () -> {
            isAdmissionScheduled = false;
            admitWaiters(MAX_SKIPPED_COUNT);
          });
    }
  }

  /** Never calls {@code waiter} before it returns. */
  void addWaiter(Waiter waiter, AdmissionDemand demand, long deadlineNanos) {
    long nowNanos = loop.getMonotonicNanos();
    if (entries.size() >= MAX_WAITING_COUNT) {
      Entry oldest = entries.removeFirst();
      loop.execute(() -> refuseEntry(oldest, nowNanos));
    }
    // A large attempt that starts just before its deadline would waste its transfers.
    long refusalNanos =
        demand.largeBytes() > 0 ? nowNanos + (deadlineNanos - nowNanos) / 2 : deadlineNanos;
    entries.addLast(new Entry(waiter, demand, nowNanos, refusalNanos));
    scheduleSweep();
  }

  /** Admits all waiters, whose requests then fail on the closed router. */
  void close() {
    for (Entry entry; (entry = entries.pollFirst()) != null; ) {
      admitEntry(entry, acquirePermit(entry.demand, loop.getMonotonicNanos()));
    }
  }

  private void admitWaiters(int maxSkippedCount) {
    long nowNanos = loop.getMonotonicNanos();
    if (!isShedding) {
      admitFromEnd(true, maxSkippedCount, nowNanos);
    }
    admitFromEnd(false, maxSkippedCount, nowNanos);
  }

  /** Admits the starving waiters, oldest first, if {@code isStarving}; else any, newest first. */
  private void admitFromEnd(boolean isStarving, int maxSkippedCount, long nowNanos) {
    ArrayDeque<Entry> skippedEntries = new ArrayDeque<>();
    // Deferred until the skipped entries are back in the queue, because waiters run application
    // code.
    List<Runnable> results = new ArrayList<>();
    while (!entries.isEmpty()
        && skippedEntries.size() < maxSkippedCount
        && (!isStarving || hasExceededStarvationLimit(entries.getFirst(), nowNanos))) {
      Entry entry = isStarving ? entries.removeFirst() : entries.removeLast();
      if (isExpired(entry, nowNanos)) {
        results.add(() -> refuseEntry(entry, nowNanos));
      } else if (hasCapacity(entry.demand, isStarving, nowNanos)) {
        AdmissionPermit permit = acquirePermit(entry.demand, nowNanos);
        results.add(() -> admitEntry(entry, permit));
      } else {
        skippedEntries.push(entry);
      }
    }
    skippedEntries.forEach(isStarving ? entries::addFirst : entries::addLast);
    results.forEach(Runnable::run);
  }

  private static boolean hasExceededStarvationLimit(Entry entry, long nowNanos) {
    return nowNanos - entry.arrivalNanos
        > Math.max(MAX_WAIT_NANOS, (entry.deadlineNanos - entry.arrivalNanos) / STARVATION_DIVISOR);
  }

  boolean hasCapacity(AdmissionDemand demand, boolean isStarving, long nowNanos) {
    if (demand.largeBytes() > 0 && !byteWindow.hasCapacity(demand.largeBytes(), nowNanos)) {
      return false;
    }
    for (ShardCapacity shard : demand.shards()) {
      if (!shard.getWindow().hasCapacity(isStarving, nowNanos)
          || shard.hasSilentBacklog(nowNanos)) {
        return false;
      }
    }
    return true;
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
    admitWaiters(Integer.MAX_VALUE);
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
    long backlog = entries.size() + unreleasedCount;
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

  private void admitEntry(Entry entry, AdmissionPermit permit) {
    if (entry.waiter.isWaiting()) {
      entry.waiter.handleAdmission(permit);
    } else {
      releasePermit(permit);
    }
  }

  private static void refuseEntry(Entry entry, long nowNanos) {
    if (entry.waiter.isWaiting()) {
      entry.waiter.handleRefusal(nowNanos - entry.arrivalNanos);
    }
  }
}
