package io.intervalkv.client.internal.limiter;

import io.intervalkv.client.DatabaseOverloadedException;
import io.intervalkv.protocol.runtime.EventLoop;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the open calls of a session, whether they wait or run. It accepts or refuses a new call on
 * the calling thread, before its body runs. Lock-free. See docs/flow-control.md.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The callbacks only decrement counters.
public final class TransactionLimiter {
  /** The estimated heap use of a call, apart from the values that its body has captured. */
  private static final int CALL_BYTES = 1024;

  /** Applies to the captured values of a body that has never run. */
  private static final int UNKNOWN_VALUE_BYTES = 64 << 10;

  /** A session that sheds queues this many calls, so that its loop stays busy. */
  private static final int MAX_SHEDDING_QUEUE_COUNT = 1024;

  private static final long MAX_START_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** The part of a short timeout that is left for the transaction itself. */
  public static final long MIN_RUN_NANOS = TimeUnit.MILLISECONDS.toNanos(125);

  /**
   * The open calls of one class of bodies, whose captured values show only when they are written.
   */
  public static final class BodyMemory {
    private final AtomicInteger callCount = new AtomicInteger();
    private volatile int valueBytes = UNKNOWN_VALUE_BYTES;
    private boolean hasSample;

    /**
     * Called on the loop.
     *
     * @param isFinal whether the body has ended; otherwise only the first sample counts
     */
    public void recordValueBytes(int sizeBytes, boolean isFinal) {
      if (isFinal || !hasSample) {
        valueBytes = hasSample ? valueBytes + (sizeBytes - valueBytes) / 8 : sizeBytes;
        hasSample = true;
      }
    }
  }

  public final StartQueue startQueue;
  public final SheddingRule shedding;
  private final EventLoop loop;
  private final long maxCallCount;
  private final long maxValueBytes;
  private final AtomicInteger callCount = new AtomicInteger();
  private final Map<Class<?>, BodyMemory> memoryByBodyClass = new ConcurrentHashMap<>();
  private final AtomicLong nextStartNanos = new AtomicLong();
  private volatile long startIntervalNanos;

  public TransactionLimiter(EventLoop loop, long maxHeapBytes) {
    this.loop = loop;
    maxCallCount = maxHeapBytes / 2 / CALL_BYTES;
    maxValueBytes = maxHeapBytes / 4;
    shedding = new SheddingRule(loop, callCount::get);
    startQueue = new StartQueue(loop, shedding);
  }

  /**
   * Returns the time at which a call stops waiting. One that started just before {@code
   * deadlineNanos} would waste its work, and could end with an unknown outcome.
   */
  public static long computeRefusalNanos(long waitStartNanos, long deadlineNanos) {
    long remainingNanos = deadlineNanos - waitStartNanos;
    long minRunNanos = Math.min(MIN_RUN_NANOS, remainingNanos - remainingNanos / 4);
    return deadlineNanos - Math.max(remainingNanos / 4, minRunNanos);
  }

  public BodyMemory getBodyMemory(Class<?> bodyClass) {
    BodyMemory memory = memoryByBodyClass.get(bodyClass);
    return memory != null
        ? memory
        : memoryByBodyClass.computeIfAbsent(bodyClass, ignored -> new BodyMemory());
  }

  /** Counts a new call until {@code result} is complete, or returns its refusal. */
  public @Nullable DatabaseOverloadedException tryAcceptCall(
      CompletableFuture<?> result, @Nullable BodyMemory memory) {
    if (isFull(memory)) {
      return new DatabaseOverloadedException(
          "the session is overloaded; its open calls have reached their share of the heap");
    }
    if (shedding.isShedding()
        && (startQueue.getCallCount() >= MAX_SHEDDING_QUEUE_COUNT || !tryTakeStartTime())) {
      return new DatabaseOverloadedException(
          "the session is overloaded; calls keep arriving faster than it can start them");
    }
    countCall(result, memory);
    return null;
  }

  /** Like {@link #tryAcceptCall}, but waits for memory, because that slows its caller down. */
  public @Nullable DatabaseOverloadedException acceptBlockingCall(
      CompletableFuture<?> result, BodyMemory memory, long deadlineNanos) {
    if (isFull(memory)) {
      long refusalNanos = computeRefusalNanos(loop.getMonotonicNanos(), deadlineNanos);
      boolean isInterrupted = false;
      while (isFull(memory) && !result.isDone() && loop.getMonotonicNanos() < refusalNanos) {
        LockSupport.parkNanos(POLL_INTERVAL_NANOS);
        isInterrupted |= Thread.interrupted();
      }
      if (isInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
    return tryAcceptCall(result, memory);
  }

  /** Counts a call until {@code result} is complete, without applying any bound. */
  public void countCall(CompletableFuture<?> result, @Nullable BodyMemory memory) {
    addCalls(memory, 1);
    result.handle((value, error) -> addCalls(memory, -1));
  }

  /**
   * Returns whether one more call may wait for an unavailable shard. The rest is for the others.
   */
  public boolean hasOutageCapacity() {
    return callCount.get() <= maxCallCount / 2;
  }

  /** While the session sheds, it refuses calls whose mean interval is below {@code nanos}. */
  void setStartInterval(long nanos) {
    startIntervalNanos = Math.min(nanos, MAX_START_BURST_NANOS);
  }

  private boolean addCalls(@Nullable BodyMemory memory, int count) {
    callCount.addAndGet(count);
    if (memory != null) {
      memory.callCount.addAndGet(count);
    }
    return true;
  }

  private boolean isFull(@Nullable BodyMemory memory) {
    return callCount.get() >= maxCallCount
        || (memory != null && (long) memory.callCount.get() * memory.valueBytes > maxValueBytes);
  }

  private boolean tryTakeStartTime() {
    long nowNanos = loop.getMonotonicNanos();
    if (nextStartNanos.get() > nowNanos + MAX_START_BURST_NANOS) {
      return false;
    }
    nextStartNanos.updateAndGet(nanos -> Math.max(nanos, nowNanos) + startIntervalNanos);
    return true;
  }
}
