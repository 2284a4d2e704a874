package io.intervalkv.client.internal.limiter;

import io.intervalkv.client.DatabaseOverloadedException;
import io.intervalkv.client.internal.future.PollingLock;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.protocol.runtime.FlowControlSettings;
import io.intervalkv.protocol.runtime.IntrusiveList;
import java.util.Comparator;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The transactions and snapshot reads of other threads that a session's loop has yet to start. The
 * loop takes a slice of them per iteration, so that they delay neither its replies nor its timers.
 * The excess is refused on the calling thread, because the loop may be too slow even for that.
 * Thread-safe. See docs/flow-control.md.
 */
public final class StartQueue {
  /** The estimated heap use of a queued call without an attempt. */
  public static final int CALL_BYTES = 1024;

  /** The part of a short timeout that is left for the transaction itself. */
  public static final long MIN_RUN_NANOS = FlowControlSettings.DEFAULT.maxBackoffNanos() / 2;

  private static final int MAX_SLICE_START_COUNT = 128;
  private static final long MAX_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  /** Exactly one of the two handlers runs. */
  public record Call(Runnable startHandler, Consumer<DatabaseOverloadedException> refusalHandler) {}

  private static final class Entry extends IntrusiveList.Node<Entry> {
    final Call call;
    final int sizeBytes;
    final long refusalNanos;
    final long sequenceNumber;

    Entry(Call call, int sizeBytes, long refusalNanos, long sequenceNumber) {
      this.call = call;
      this.sizeBytes = sizeBytes;
      this.refusalNanos = refusalNanos;
      this.sequenceNumber = sequenceNumber;
    }
  }

  private final EventLoop loop;
  private final long maxBytes;

  /** Guards the fields below. */
  private final PollingLock lock = new PollingLock();

  private final StartQueueGrowth growth;
  private final IntrusiveList<Entry> entries = new IntrusiveList<>();
  private final TreeSet<Entry> entriesByRefusalTime =
      new TreeSet<>(
          Comparator.<Entry>comparingLong(entry -> entry.refusalNanos)
              .thenComparingLong(entry -> entry.sequenceNumber));

  private volatile int callCount;
  private long queuedBytes;
  private long nextSequenceNumber;
  private boolean isSlicePending;
  private volatile boolean isClosed;

  /**
   * @param openCallCounter returns, on any thread, the number of started calls without a result
   */
  public StartQueue(EventLoop loop, long maxBytes, IntSupplier openCallCounter) {
    this.loop = loop;
    this.maxBytes = maxBytes;
    this.growth = new StartQueueGrowth(openCallCounter);
  }

  public static long computeRefusalNanos(long waitStartNanos, long deadlineNanos) {
    long remainingNanos = deadlineNanos - waitStartNanos;
    long minRunNanos = Math.min(MIN_RUN_NANOS, remainingNanos - remainingNanos / 4);
    return deadlineNanos - Math.max(remainingNanos / 4, minRunNanos);
  }

  int getCallCount() {
    return callCount;
  }

  boolean isShedding() {
    return lock.callLocked(() -> growth.isShedding(loop.getMonotonicNanos()));
  }

  /** A handler of {@code call} runs before this returns if the queue is full or closed. */
  public void addCall(Call call, int sizeBytes, long deadlineNanos) {
    if (lock.callLocked(() -> !isClosed && tryAddEntry(call, sizeBytes, deadlineNanos))) {
      return;
    }
    if (isClosed) {
      call.startHandler().run();
    } else {
      refuseCall(call);
    }
  }

  /** Starts all present and later calls, which the closed session fails. Called on the loop. */
  public void close() {
    isClosed = true;
    for (Call call; (call = lock.<@Nullable Call>callLocked(this::pollOldestCall)) != null; ) {
      call.startHandler().run();
    }
  }

  private boolean tryAddEntry(Call call, int sizeBytes, long deadlineNanos) {
    long nowNanos = loop.getMonotonicNanos();
    if (growth.shouldShedCall(callCount, nowNanos) || queuedBytes + sizeBytes > maxBytes) {
      growth.recordRefusal();
      return false;
    }
    if (!isSlicePending) {
      loop.execute(() -> runSlice(/* hasBacklog= */ false));
      isSlicePending = true;
    }
    long refusalNanos = computeRefusalNanos(nowNanos, deadlineNanos);
    Entry entry = new Entry(call, sizeBytes, refusalNanos, nextSequenceNumber++);
    entriesByRefusalTime.add(entry);
    entries.addLast(entry);
    queuedBytes += sizeBytes;
    callCount = entries.getSize();
    return true;
  }

  /**
   * @param hasBacklog whether the previous slice left calls; otherwise a late call shows no
   *     overload
   */
  private void runSlice(boolean hasBacklog) {
    long endNanos = loop.getMonotonicNanos() + MAX_SLICE_NANOS;
    int startCount = 0;
    boolean hasRefusedCall = false;
    do {
      Call call;
      if (hasBacklog && (call = lock.<@Nullable Call>callLocked(this::pollExpiredCall)) != null) {
        refuseCall(call);
        // The next oldest calls have so little time left that their outcomes could be unknown.
        hasRefusedCall = true;
      } else if ((call =
              lock.<@Nullable Call>callLocked(
                  hasRefusedCall ? this::pollLastExpiringCall : this::pollOldestCall))
          != null) {
        call.startHandler().run();
        startCount++;
      } else {
        break;
      }
    } while (startCount < MAX_SLICE_START_COUNT && loop.getMonotonicNanos() < endNanos);
    lock.runLocked(this::finishSlice);
  }

  private void finishSlice() {
    isSlicePending = !entries.isEmpty();
    if (isSlicePending) {
      growth.recordSlice();
      // Unlike a task, a timer runs only after the next input.
      loop.schedule(0, () -> runSlice(/* hasBacklog= */ true));
    } else {
      growth.recordEmptyQueue();
    }
  }

  private @Nullable Call pollOldestCall() {
    Entry entry = entries.pollFirst();
    return entry == null ? null : removeEntry(entry);
  }

  private @Nullable Call pollLastExpiringCall() {
    return entries.isEmpty() ? null : removeEntry(entriesByRefusalTime.last());
  }

  private @Nullable Call pollExpiredCall() {
    Entry entry = entries.isEmpty() ? null : entriesByRefusalTime.first();
    if (entry == null || loop.getMonotonicNanos() < entry.refusalNanos) {
      return null;
    }
    // A short timeout behind a finite burst says nothing of the other calls.
    if (entry.equals(entries.iterator().next())) {
      growth.recordExpiry();
    }
    return removeEntry(entry);
  }

  private Call removeEntry(Entry entry) {
    entry.removeFromList();
    entriesByRefusalTime.remove(entry);
    queuedBytes -= entry.sizeBytes;
    callCount = entries.getSize();
    return entry.call;
  }

  private static void refuseCall(Call call) {
    call.refusalHandler()
        .accept(
            new DatabaseOverloadedException(
                "the session is overloaded; calls arrive faster than its thread can start them"));
  }
}
