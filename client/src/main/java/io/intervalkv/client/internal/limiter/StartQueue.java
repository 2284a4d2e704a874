package io.intervalkv.client.internal.limiter;

import io.intervalkv.client.DatabaseOverloadedException;
import io.intervalkv.protocol.runtime.EventLoop;
import java.util.Comparator;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * The calls of other threads that a session's loop has yet to start, with the earliest deadline
 * first. The loop takes a slice of them per iteration, so that they delay neither its replies nor
 * its timers. Lock-free.
 */
public final class StartQueue {
  private static final int MAX_SLICE_START_COUNT = 128;
  private static final long MAX_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  /** While the session sheds, a call waits only for this fraction of its timeout. */
  private static final int SHED_TIMEOUT_DIVISOR = 8;

  /** Exactly one of the two handlers runs. */
  public record Call(Runnable startHandler, Consumer<DatabaseOverloadedException> refusalHandler) {}

  private record Entry(
      Call call, long timeoutNanos, long shedNanos, long refusalNanos, long sequenceNumber) {}

  private final EventLoop loop;
  private final SheddingRule shedding;
  private final ConcurrentSkipListSet<Entry> entries =
      new ConcurrentSkipListSet<>(
          Comparator.comparingLong(Entry::refusalNanos).thenComparingLong(Entry::sequenceNumber));
  private final AtomicInteger callCount = new AtomicInteger();
  private final AtomicLong nextSequenceNumber = new AtomicLong();
  private final AtomicBoolean isSlicePending = new AtomicBoolean();
  private volatile boolean isClosed;

  StartQueue(EventLoop loop, SheddingRule shedding) {
    this.loop = loop;
    this.shedding = shedding;
  }

  int getCallCount() {
    return callCount.get();
  }

  /** Starts {@code call} on this thread if the queue is closed. */
  public void addCall(Call call, long deadlineNanos) {
    long nowNanos = loop.getMonotonicNanos();
    long refusalNanos = TransactionLimiter.computeRefusalNanos(nowNanos, deadlineNanos);
    long timeoutNanos = deadlineNanos - nowNanos;
    Entry entry =
        new Entry(
            call,
            timeoutNanos,
            nowNanos + timeoutNanos / SHED_TIMEOUT_DIVISOR,
            refusalNanos,
            nextSequenceNumber.getAndIncrement());
    entries.add(entry);
    callCount.incrementAndGet();
    if (isClosed) {
      close();
    } else if (!isSlicePending.getAndSet(true)) {
      scheduleFirstSlice();
    }
  }

  /** Starts all present and later calls, which the closed session fails. */
  public void close() {
    isClosed = true;
    for (Entry entry; (entry = entries.pollFirst()) != null; ) {
      entry.call.startHandler().run();
    }
  }

  private void scheduleFirstSlice() {
    try {
      loop.execute(() -> runSlice(/* hasBacklog= */ false));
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
    int startCount = 0;
    for (Entry entry;
        startCount < MAX_SLICE_START_COUNT
            && nowNanos < endNanos
            && (entry = entries.pollFirst()) != null;
        nowNanos = loop.getMonotonicNanos()) {
      callCount.decrementAndGet();
      timeoutNanos = entry.timeoutNanos;
      boolean isLate =
          nowNanos >= entry.refusalNanos || (nowNanos >= entry.shedNanos && shedding.isShedding());
      if (hasBacklog && isLate) {
        shedding.recordExpiry();
        entry.call.refusalHandler().accept(createRefusal());
      } else {
        entry.call.startHandler().run();
        startCount++;
      }
    }
    isSlicePending.set(false);
    if (entries.isEmpty()) {
      shedding.finishStartBacklog();
    } else if (!isSlicePending.getAndSet(true)) {
      shedding.recordStartBacklog(timeoutNanos, hasBacklog);
      // Unlike a task, a timer runs only after the next input.
      loop.schedule(0, () -> runSlice(/* hasBacklog= */ true));
    }
  }

  private static DatabaseOverloadedException createRefusal() {
    return new DatabaseOverloadedException(
        "the session is overloaded; its thread did not start the call in time");
  }
}
