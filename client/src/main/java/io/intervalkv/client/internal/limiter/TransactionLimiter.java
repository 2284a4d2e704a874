package io.intervalkv.client.internal.limiter;

import io.intervalkv.client.DatabaseOverloadedException;
import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.internal.future.Futures;
import io.intervalkv.protocol.flow.Priorities;
import io.intervalkv.protocol.runtime.EventLoop;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides which calls of a session run, wait or are refused. It accepts or refuses a new call on
 * the calling thread, without a lock and before its body runs. An accepted call may then wait in
 * the {@link StartQueue} for the session, and in the {@link AdmissionQueues} for its shards. See
 * docs/flow-control.md.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The callbacks only decrement counters.
public final class TransactionLimiter {
  /** The estimated heap use of a call, apart from the values that its body has captured. */
  private static final int CALL_BYTES = 1024;

  /** Applies to the captured values of a body that has never run. */
  private static final int UNKNOWN_VALUE_BYTES = 64 << 10;

  /** A session that sheds queues this many calls, so that its loop stays busy. */
  private static final int MAX_SHEDDING_QUEUE_COUNT = 1024;

  /**
   * In an overload that affects all calls, this many may wait, or a quarter of the running ones.
   */
  private static final int MIN_SHEDDING_QUEUE_COUNT = 2;

  /** A load without an excess may queue the calls of this time, which a few stalls can cause. */
  private static final double MAX_BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Replaces that time during a {@link CpuShortage}, which leaves little CPU for a backlog. */
  private static final double MAX_SHORTAGE_BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** More large commits would only compete for the same queues of the nodes. */
  private static final long MAX_LARGE_COMMIT_BYTES = 32 << 20;

  private static final long OVERLOAD_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** With fewer of the attempts under a threshold, the others are worth running each body. */
  private static final double MIN_THROTTLED_RATIO = 0.75;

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
  public final CallWindow window;

  // Confined to the loop.
  public final AdmissionQueues queues;
  public final BlockedCalls blockedCalls;
  public final BurstBudget burstBudget;
  public final Priorities priorities = new Priorities();
  private long largeCommitBytes;
  private double throttledRatio;
  private long overloadCheckNanos = Long.MIN_VALUE;

  private final EventLoop loop;
  private final LoadMeter load;
  private final long maxCallCount;
  private final long maxValueBytes;
  private final AtomicInteger callCount = new AtomicInteger();
  private final AtomicInteger queuedCallCount = new AtomicInteger();
  private final Map<Class<?>, BodyMemory> memoryByBodyClass = new ConcurrentHashMap<>();
  private volatile boolean isClusterOverloaded;

  /** The result of a thread's last blocking transaction, which must not retain its value. */
  @SuppressWarnings("ThreadLocalUsage") // A body has a share only of its own session's window.
  private final ThreadLocal<@Nullable WeakReference<CompletableFuture<?>>> threadResult =
      new ThreadLocal<>();

  /**
   * @param virtualThreadStarter see {@link DelayProbe}
   * @param pendingRequestCounter counts the session's requests without a reply, on the loop
   * @param meanLatencySource see {@link BlockedCalls}
   */
  public TransactionLimiter(
      EventLoop loop,
      long maxHeapBytes,
      Predicate<Runnable> virtualThreadStarter,
      IntSupplier pendingRequestCounter,
      LongSupplier meanLatencySource) {
    this.loop = loop;
    maxCallCount = maxHeapBytes / 2 / CALL_BYTES;
    maxValueBytes = maxHeapBytes / 4;
    load = new LoadMeter(this::hasShedBacklog, loop.getMonotonicNanos());
    blockedCalls = new BlockedCalls(load, meanLatencySource, this::wakeStartQueue);
    shedding = new SheddingRule(loop, load, this::getUnblockedCount);
    window =
        new CallWindow(
            loop,
            virtualThreadStarter,
            this::getStartedCount,
            load,
            shedding::isShedding,
            blockedCalls,
            new StallDetector(
                () ->
                    pendingRequestCounter.getAsInt() > blockedCalls.getRequestingCount()
                        || hasAdmissionWaiters()),
            this::wakeStartQueue);
    startQueue = new StartQueue(loop, shedding, window, queuedCallCount, () -> hasEnoughWaiters(0));
    queues = new AdmissionQueues(loop, shedding, window, startQueue);
    burstBudget = new BurstBudget(loop.getMonotonicNanos());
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
    return tryAcceptCall(result, memory, isFull(memory));
  }

  private @Nullable DatabaseOverloadedException tryAcceptCall(
      CompletableFuture<?> result, @Nullable BodyMemory memory, boolean isFull) {
    DatabaseOverloadedException refusal = refuseExcessCall(isFull);
    if (refusal == null) {
      countCall(result, memory);
    }
    return refusal;
  }

  /** Returns the refusal of a new call. If that is null, the call has not been counted. */
  public @Nullable DatabaseOverloadedException refuseExcessCall(@Nullable BodyMemory memory) {
    return refuseExcessCall(isFull(memory));
  }

  private @Nullable DatabaseOverloadedException refuseExcessCall(boolean isFull) {
    DatabaseOverloadedException refusal = findRefusal(isFull);
    if (refusal != null) {
      load.recordArrival();
    }
    return refusal;
  }

  private @Nullable DatabaseOverloadedException findRefusal(boolean isFull) {
    if (isFull) {
      return new DatabaseOverloadedException(
          "the session is overloaded; its open calls have reached their share of the heap");
    }
    int queuedCount = queuedCallCount.get();
    if (!shedding.isShedding()
        || (!load.isExcessive()
            && queuedCount
                < load.computeProvenCount(
                    load.isCpuShort() ? MAX_SHORTAGE_BACKLOG_NANOS : MAX_BACKLOG_NANOS))) {
      return null;
    }
    if (hasEnoughWaiters(queuedCount)
        || (queuedCount >= getMaxWaitingCount() && window.isLimiting(loop.getMonotonicNanos()))) {
      shedding.recordRefusal();
      return startQueue.createRefusal(
          /* isLocal= */ !isClusterOverloaded,
          "calls keep arriving faster than they can be served");
    }
    if (queuedCount < MAX_SHEDDING_QUEUE_COUNT) {
      return null;
    }
    shedding.recordFullQueue();
    return new DatabaseOverloadedException(
        "the session is overloaded; calls keep arriving faster than it can start them");
  }

  /** Returns whether thresholds affect nearly every call, and enough wait for any free capacity. */
  private boolean hasEnoughWaiters(int queuedCount) {
    return isClusterOverloaded && queuedCount + queues.getSheddableCount() >= getMaxWaitingCount();
  }

  private int getMaxWaitingCount() {
    return Math.max(MIN_SHEDDING_QUEUE_COUNT, getRunningCount() / 4);
  }

  /**
   * Accepts a call from the body of a blocking transaction, and returns false for any other call,
   * or without memory. That body has its share of the window, and waits for this call, which
   * therefore neither waits nor is shed. Must not be called on the loop, which any blocking caller
   * may run.
   */
  public boolean tryAcceptNestedCall(CompletableFuture<?> result, @Nullable BodyMemory memory) {
    if (!isInBlockingBody() || isFull(memory)) {
      return false;
    }
    countCall(result, memory);
    return true;
  }

  private boolean isInBlockingBody() {
    WeakReference<CompletableFuture<?>> reference = threadResult.get();
    CompletableFuture<?> result = reference == null ? null : reference.get();
    return result != null && !result.isDone();
  }

  /** Returns whether a new call may bypass the {@link StartQueue}. Must precede its acceptance. */
  public boolean canStartAtOnce(long deadlineNanos) {
    return queuedCallCount.get() == 0
        && !hasEnoughWaiters(0)
        && window.isOpen(deadlineNanos - loop.getMonotonicNanos());
  }

  /**
   * Like {@link #tryAcceptCall}, but waits for memory and for the {@link CallWindow}, because that
   * slows its caller down.
   *
   * @param acceptanceListener runs before the wait for the window, unless the call is refused
   */
  public @Nullable DatabaseOverloadedException acceptBlockingCall(
      CompletableFuture<?> result,
      BodyMemory memory,
      long deadlineNanos,
      Runnable acceptanceListener) {
    if (tryAcceptNestedCall(result, memory)) {
      acceptanceListener.run();
      return null;
    }
    if (!isInBlockingBody()) {
      threadResult.set(new WeakReference<>(result));
    }
    // One check decides, because another thread can take the free memory before a second one.
    boolean isFull = isFull(memory);
    if (isFull) {
      long refusalNanos = computeRefusalNanos(loop.getMonotonicNanos(), deadlineNanos);
      while (isFull && !result.isDone() && loop.getMonotonicNanos() < refusalNanos) {
        Futures.awaitCompletion(result, POLL_INTERVAL_NANOS);
        isFull = isFull(memory);
      }
    }
    boolean canStart = canStartAtOnce(deadlineNanos);
    DatabaseOverloadedException refusal = tryAcceptCall(result, memory, isFull);
    if (refusal != null) {
      return refusal;
    }
    acceptanceListener.run();
    if (canStart) {
      return null;
    }
    CompletableFuture<@Nullable DatabaseOverloadedException> start =
        result.handle((value, error) -> null);
    startQueue.addBlockingCall(
        new StartQueue.Call(() -> start.complete(null), start::complete), deadlineNanos);
    refusal = Futures.awaitResult(start);
    // A virtual thread may have waited for a carrier, and would do so again after its first read.
    return refusal == null && loop.getMonotonicNanos() >= deadlineNanos
        ? startQueue.createRefusal(/* isLocal= */ true, "the call did not start in time")
        : refusal;
  }

  /** Counts a call until {@code result} is complete, without applying any bound. */
  public void countCall(CompletableFuture<?> result, @Nullable BodyMemory memory) {
    load.recordArrival();
    addCalls(memory, 1);
    result.handle(
        (value, error) -> {
          if (!(error instanceof DatabaseUnavailableException)) {
            load.addServedCalls(1);
          }
          return addCalls(memory, -1);
        });
  }

  /**
   * Returns whether one more call may wait for an unavailable shard. The rest is for the others.
   */
  public boolean hasOutageCapacity() {
    return callCount.get() <= maxCallCount / 2;
  }

  /**
   * Reports the first admission check of an attempt. The limiter refuses calls without their keys
   * only if most need a throttled shard, and either all shards are throttled, or the session lacks
   * the CPU to find the other calls.
   *
   * @param clusterOverloadCheck returns whether all shards have a threshold
   */
  public void recordThrottling(
      boolean isThrottled, BooleanSupplier clusterOverloadCheck, long nowNanos) {
    // The negative target keeps the mean from becoming a subnormal number, which is slow.
    throttledRatio =
        Math.max(0, throttledRatio + ((isThrottled ? 1 : -0.01) - throttledRatio) / 16);
    if (throttledRatio < MIN_THROTTLED_RATIO) {
      if (isClusterOverloaded) {
        isClusterOverloaded = false;
      }
    } else if (!isClusterOverloaded && nowNanos >= overloadCheckNanos) {
      overloadCheckNanos = nowNanos + OVERLOAD_CHECK_INTERVAL_NANOS;
      isClusterOverloaded = window.isSaturated() || clusterOverloadCheck.getAsBoolean();
    }
  }

  /** Returns whether to refuse an attempt that has waited for a threshold for {@code waitNanos}. */
  public boolean shouldShed(long timeoutNanos, long waitNanos) {
    boolean isExcess =
        isClusterOverloaded
            ? queues.getSheddableCount() > 2 * getMaxWaitingCount()
            : shedding.isUrgent();
    return shedding.shouldRefuse(timeoutNanos, waitNanos, window.isSaturated(), isExcess);
  }

  public boolean hasLargeCommitCapacity() {
    return largeCommitBytes < MAX_LARGE_COMMIT_BYTES;
  }

  /** {@code sizeBytes} is negative at the end of a large commit. */
  public void addLargeCommitBytes(int sizeBytes) {
    largeCommitBytes += sizeBytes;
  }

  private boolean hasShedBacklog() {
    return shedding.isShedding() && getRunningCount() < getUnblockedCount();
  }

  private boolean hasAdmissionWaiters() {
    return queues.getWaiterCount() > 0;
  }

  private void wakeStartQueue() {
    startQueue.wakeQueue();
  }

  /** A call that waits for a threshold keeps its share of the window, and so its precedence. */
  private int getStartedCount() {
    return getRunningCount() + queues.getSheddableCount();
  }

  private int getRunningCount() {
    return getUnblockedCount() - queuedCallCount.get() - queues.getWaiterCount();
  }

  private int getUnblockedCount() {
    return callCount.get() - blockedCalls.getCallCount();
  }

  private boolean addCalls(@Nullable BodyMemory memory, int count) {
    callCount.addAndGet(count);
    if (memory != null) {
      memory.callCount.addAndGet(count);
    }
    if (count < 0) {
      startQueue.wakeQueue();
    }
    return true;
  }

  private boolean isFull(@Nullable BodyMemory memory) {
    return callCount.get() >= maxCallCount
        || (memory != null && (long) memory.callCount.get() * memory.valueBytes > maxValueBytes);
  }
}
