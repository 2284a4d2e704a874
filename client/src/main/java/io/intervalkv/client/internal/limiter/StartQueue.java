package io.intervalkv.client.internal.limiter;

import io.intervalkv.client.DatabaseOverloadedException;
import io.intervalkv.protocol.runtime.EventLoop;
import java.util.Comparator;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * The calls that a session has yet to start, with the earliest deadline first. They wait for the
 * {@link CallWindow}, and the loop takes a slice of them per iteration, so that they delay neither
 * its replies nor its timers. Lock-free.
 */
public final class StartQueue {
  private static final int MAX_SLICE_START_COUNT = 128;
  private static final long MAX_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  /** A closed window is checked after the end of each call, and at this interval. */
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Exactly one of the two handlers runs. */
  public record Call(Runnable startHandler, Consumer<DatabaseOverloadedException> refusalHandler) {}

  private enum Kind {
    ASYNCHRONOUS,
    BLOCKING,
    NESTED
  }

  private record Entry(
      Call call,
      Kind kind,
      long arrivalNanos,
      long timeoutNanos,
      long refusalNanos,
      long sequenceNumber) {}

  private final EventLoop loop;
  private final SheddingRule shedding;
  private final CallWindow window;
  private final ConcurrentSkipListSet<Entry> entries =
      new ConcurrentSkipListSet<>(
          Comparator.comparingLong(Entry::refusalNanos).thenComparingLong(Entry::sequenceNumber));
  private final AtomicInteger callCount;
  private final BooleanSupplier shardBacklogCheck;
  private final AtomicLong nextSequenceNumber = new AtomicLong();

  /** Stays true while the next slice waits for the window. */
  private final AtomicBoolean isSlicePending = new AtomicBoolean();

  private final AtomicBoolean isWaitingForWindow = new AtomicBoolean();
  private volatile boolean isClosed;
  private boolean isPollScheduled;

  /**
   * @param callCount is kept equal to the count of the queued calls
   * @param shardBacklogCheck returns whether a new call would only wait for its shards, which costs
   *     more
   */
  StartQueue(
      EventLoop loop,
      SheddingRule shedding,
      CallWindow window,
      AtomicInteger callCount,
      BooleanSupplier shardBacklogCheck) {
    this.shardBacklogCheck = shardBacklogCheck;
    this.loop = loop;
    this.shedding = shedding;
    this.window = window;
    this.callCount = callCount;
  }

  /** Starts {@code call} on this thread if the queue is closed. */
  public void addCall(Call call, long deadlineNanos) {
    addEntry(call, Kind.ASYNCHRONOUS, deadlineNanos);
  }

  /**
   * Like {@link #addCall}, but only its deadline refuses {@code call}. The JVM deoptimizes each
   * frame of a waiting thread that gets its first exception, which costs as much as a commit.
   */
  void addBlockingCall(Call call, long deadlineNanos) {
    addEntry(call, Kind.BLOCKING, deadlineNanos);
  }

  /** Like {@link #addCall}, but {@code call} goes first, and does not wait for the window. */
  public void addNestedCall(Call call, long deadlineNanos) {
    addEntry(call, Kind.NESTED, deadlineNanos);
    wakeQueue();
  }

  private void addEntry(Call call, Kind kind, long deadlineNanos) {
    long nowNanos = loop.getMonotonicNanos();
    long refusalNanos =
        kind == Kind.NESTED
            ? Long.MIN_VALUE
            : TransactionLimiter.computeRefusalNanos(nowNanos, deadlineNanos);
    entries.add(
        new Entry(
            call,
            kind,
            nowNanos,
            deadlineNanos - nowNanos,
            refusalNanos,
            nextSequenceNumber.getAndIncrement()));
    callCount.incrementAndGet();
    if (isClosed) {
      close();
    } else if (!isSlicePending.getAndSet(true)) {
      scheduleSlice(/* hasBacklog= */ false);
    }
  }

  /** Starts all present and later calls, which the closed session fails. */
  public void close() {
    isClosed = true;
    for (Entry entry; (entry = entries.pollFirst()) != null; ) {
      entry.call.startHandler().run();
    }
  }

  /** Reports that the window may have opened. */
  void wakeQueue() {
    if (isWaitingForWindow.get() && isWaitingForWindow.getAndSet(false) && !isClosed) {
      scheduleSlice(/* hasBacklog= */ true);
    }
  }

  private void scheduleSlice(boolean hasBacklog) {
    try {
      loop.execute(() -> runSlice(hasBacklog));
    } catch (Throwable error) {
      isSlicePending.set(false); // Otherwise later calls would wait forever.
      throw error;
    }
  }

  /**
   * @param hasBacklog whether the previous slice left calls; otherwise a late call shows a pause,
   *     and no overload
   */
  private void runSlice(boolean hasBacklog) {
    long nowNanos = loop.getMonotonicNanos();
    long endNanos = nowNanos + MAX_SLICE_NANOS;
    long timeoutNanos = 0;
    long waitNanos = 0;
    int startCount = 0;
    boolean hasExpiry = false;
    for (Entry entry;
        startCount < MAX_SLICE_START_COUNT
            && nowNanos < endNanos
            && (entry = entries.pollFirst()) != null;
        nowNanos = loop.getMonotonicNanos()) {
      timeoutNanos = entry.timeoutNanos;
      waitNanos = nowNanos - entry.arrivalNanos;
      boolean isNested = entry.kind == Kind.NESTED;
      boolean isLate =
          hasBacklog
              && !isNested
              && (nowNanos >= entry.refusalNanos
                  || (entry.kind == Kind.ASYNCHRONOUS
                      && shedding.isOverdue(timeoutNanos, waitNanos)));
      boolean isStarted =
          isNested
              || (!isLate
                  && !shardBacklogCheck.getAsBoolean()
                  && window.checkOpen(timeoutNanos, nowNanos));
      if (isLate) {
        shedding.recordExpiry();
        hasExpiry = true;
      } else if (!isStarted) {
        shedding.checkLongWait(timeoutNanos, waitNanos, window.isSaturated());
        entries.add(entry);
        waitForWindow(Math.min(POLL_INTERVAL_NANOS, timeoutNanos / 16));
        return;
      }
      callCount.decrementAndGet();
      if (isStarted) {
        entry.call.startHandler().run();
        startCount++;
      } else {
        entry
            .call
            .refusalHandler()
            .accept(
                createRefusal(!shardBacklogCheck.getAsBoolean(), "the call did not start in time"));
      }
    }
    isSlicePending.set(false);
    if (entries.isEmpty()) {
      // A backlog that was refused instead of served does not show the end of an overload.
      if (!hasExpiry) {
        shedding.finishStartBacklog();
      }
    } else if (!isSlicePending.getAndSet(true)) {
      shedding.recordStartBacklog(timeoutNanos, waitNanos, hasBacklog);
      // Unlike a task, a timer runs only after the next input.
      loop.schedule(0, () -> runSlice(/* hasBacklog= */ true));
    }
  }

  private void waitForWindow(long pollDelayNanos) {
    isWaitingForWindow.set(true);
    if (!isPollScheduled) {
      isPollScheduled = true;
      loop.schedule(
          pollDelayNanos,
          () -> {
            isPollScheduled = false;
            wakeQueue();
          });
    }
  }

  /** {@code isLocal} is false if the session waits for an overload that affects all shards. */
  DatabaseOverloadedException createRefusal(boolean isLocal, String effect) {
    return new DatabaseOverloadedException(
        (isLocal || window.isSaturated()
                ? "the session, its machine, or the whole cluster is"
                : "the proxy, or the leaders that most calls need, are")
            + " overloaded; "
            + effect);
  }
}
