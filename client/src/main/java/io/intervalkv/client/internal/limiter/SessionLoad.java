package io.intervalkv.client.internal.limiter;

import io.intervalkv.protocol.flow.IterationSampler;
import io.intervalkv.protocol.flow.LoopThrottle;
import io.intervalkv.protocol.flow.Priorities;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.protocol.runtime.FlowControlSettings;
import io.intervalkv.protocol.runtime.IntrusiveList;
import java.util.concurrent.TimeUnit;

/**
 * The load of one session: the delay of its own loop, which no node can measure, and the growth of
 * its backlog. Confined to the loop. See docs/flow-control.md.
 */
public final class SessionLoad {
  private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int MIN_GROWTH_PERIOD_COUNT = 5;

  /**
   * The collector's pauses grow with the backlog, so a larger one gets fewer and shorter periods.
   */
  private static final int LARGE_BACKLOG_COUNT = 2048;

  /** Applies while the start queue sheds, whose calls need more memory once they have started. */
  private static final int MAX_DEQUEUED_WAITING_COUNT = 8 * LARGE_BACKLOG_COUNT;

  /** A step in the concurrency can span two periods. */
  private static final int MIN_LARGE_GROWTH_PERIOD_COUNT = 3;

  /**
   * On a saturated machine, calls arrive in batches, and some periods have none. So the growth may
   * also occur in any of this many periods, if each step is too large for a fluctuation.
   */
  private static final int STEP_PERIOD_COUNT = 15;

  private static final int MIN_STEP_COUNT = 4;
  private static final int MIN_STEP_DIVISOR = 16;

  /** More calls per period count as a stream, however large the backlog has become. */
  private static final int MAX_NEGLIGIBLE_CALL_COUNT = 64;

  /** A pause of the process, or a few successful draws in a row, do not end an overload. */
  private static final long MAX_DEFERRAL_GAP_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * A loop takes longer to start a finite burst of calls than the application takes to make them.
   * So the backlog of a saturated loop counts as growing only if its calls span this time.
   */
  private static final long MIN_CALL_SPAN_NANOS = MIN_GROWTH_PERIOD_COUNT * PERIOD_NANOS;

  /**
   * The threads of a bulk load take seconds to build their first large transactions, which looks
   * like a growing backlog. So these are shed only to bound their memory.
   */
  private static final long MAX_BULK_BYTES = 256L << 20;

  /** An idle attempt counts only this long, because the application need not end it. */
  private static final long MAX_RUNNING_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** One attempt in the backlog, which it leaves with {@link #removeFromList}. */
  public abstract static class BacklogEntry extends IntrusiveList.Node<BacklogEntry> {
    /** The time of the application's call. */
    final long startNanos;

    private long admissionNanos;
    private boolean isCounted;

    public BacklogEntry(long startNanos) {
      this.startNanos = startNanos;
    }

    /** Ends the attempt's backoff, if it has one, in the loop's next iteration. */
    public abstract void skipBackoff();

    /** Returns whether the attempt waits for the application, and not for the cluster. */
    public abstract boolean isIdle();
  }

  private final LoopThrottle throttle =
      new LoopThrottle(
          2 * FlowControlSettings.DEFAULT.loopDelayNanos(), /* areStallsMeasured= */ false);
  private final EventLoop loop;
  private final StartQueue startQueue;
  private final IterationSampler sampler;
  public Priorities priorities = new Priorities();

  // The backlog, beside the start queue. A fixed concurrency bounds the sum of these sizes.
  private final IntrusiveList<BacklogEntry> waitingAttempts = new IntrusiveList<>();
  private final IntrusiveList<BacklogEntry> runningAttempts = new IntrusiveList<>();

  private final IntrusiveList<BacklogEntry> tokenWaiters = new IntrusiveList<>();

  /** Commits to a silent shard, which get a returned token after all others. */
  private final IntrusiveList<BacklogEntry> silentTokenWaiters = new IntrusiveList<>();

  public final BurstBudget burstBudget;
  public final AdmissionBackoff backoff;

  private int maxBacklogCount;
  private int previousMaxBacklogCount;
  private long periodStartNanos;
  private long periodEndNanos;
  private int growthPeriodCount;

  /** One bit for each recent period, which is set after a step. Bit 0 is the latest period. */
  private int growthStepBits;

  private long latestStartNanos;

  /** The value of {@link #latestStartNanos} after the first period of growth. */
  private long growthStartNanos;

  /** Whether {@link #isLoopThrottled} was true during the present overload. */
  private boolean hasThrottledLoop;

  /** The entries of the present period that passed {@link #isCallSustained}. */
  private int sustainedCallCount;

  private boolean isShedding;
  private long bulkBytes;

  public SessionLoad(EventLoop loop, StartQueue startQueue) {
    this.loop = loop;
    this.startQueue = startQueue;
    backoff = new AdmissionBackoff(loop);
    burstBudget = new BurstBudget(loop.getMonotonicNanos());
    latestStartNanos = loop.getMonotonicNanos();
    sampler =
        new IterationSampler(
            loop,
            loop::getMonotonicNanos,
            (iterationNanos, stallNanos, elapsedNanos, minPriority) -> {
              throttle.addSample(iterationNanos, stallNanos, elapsedNanos, minPriority);
              return throttle.getThreshold() > 0;
            });
  }

  public int getAdmissionThreshold() {
    return throttle.getThreshold();
  }

  public void markWaiting(BacklogEntry entry) {
    moveEntry(entry, waitingAttempts);
  }

  /** Lets {@link #returnTokens} end the backoff of {@code entry}. */
  public void markWaitingForToken(BacklogEntry entry, boolean hasSilentShard) {
    moveEntry(entry, hasSilentShard ? silentTokenWaiters : tokenWaiters);
  }

  /** Reports the end of a commit that took {@code count} tokens of the {@link #burstBudget}. */
  public void returnTokens(int count, long nowNanos) {
    burstBudget.returnTokens(count, nowNanos);
    for (int index = 0; index < 2; index++) {
      IntrusiveList<BacklogEntry> waiters =
          tokenWaiters.isEmpty() ? silentTokenWaiters : tokenWaiters;
      if (waiters.isEmpty()) {
        return;
      }
      BacklogEntry entry = waiters.iterator().next();
      markWaiting(entry);
      entry.skipBackoff();
    }
  }

  public void markRunning(BacklogEntry entry, long nowNanos) {
    for (BacklogEntry oldest : runningAttempts) {
      if (nowNanos - oldest.admissionNanos < MAX_RUNNING_NANOS) {
        break;
      }
      oldest.removeFromList();
      if (!oldest.isIdle()) {
        oldest.admissionNanos = nowNanos;
        runningAttempts.addLast(oldest);
      }
    }
    entry.admissionNanos = nowNanos;
    moveEntry(entry, runningAttempts);
  }

  private void moveEntry(BacklogEntry entry, IntrusiveList<BacklogEntry> target) {
    entry.removeFromList();
    target.addLast(entry);
    if (!entry.isCounted) {
      entry.isCounted = true;
      latestStartNanos = Math.max(latestStartNanos, entry.startNanos);
      sustainedCallCount += isCallSustained(entry.startNanos) ? 1 : 0;
    }
    maxBacklogCount = Math.max(maxBacklogCount, getBacklogCount());
  }

  public int getWaitingCount() {
    return waitingAttempts.getSize() + tokenWaiters.getSize() + silentTokenWaiters.getSize();
  }

  private int getBacklogCount() {
    return startQueue.getCallCount() + getWaitingCount() + runningAttempts.getSize();
  }

  public void recordAdmission(int priority) {
    sampler.countRequest(priority);
  }

  /** Records that an attempt, which already counts as waiting, was not admitted. */
  public void recordDeferral(long nowNanos) {
    hasThrottledLoop |= isLoopThrottled();
    if (nowNanos < periodEndNanos) {
      return;
    }
    int backlogCount = getBacklogCount();
    if (hasOverloadEnded(nowNanos)) {
      isShedding = false;
      hasThrottledLoop = isLoopThrottled();
      growthPeriodCount = 0;
      growthStepBits = 0;
      maxBacklogCount = backlogCount;
    } else {
      int addedCount = maxBacklogCount - previousMaxBacklogCount;
      recordGrowth(addedCount);
      int minPeriodCount =
          backlogCount > LARGE_BACKLOG_COUNT
              ? MIN_LARGE_GROWTH_PERIOD_COUNT
              : MIN_GROWTH_PERIOD_COUNT;
      boolean isGrowing =
          growthPeriodCount >= minPeriodCount
              || Integer.bitCount(growthStepBits) >= MIN_GROWTH_PERIOD_COUNT;
      boolean isQueueShedding = startQueue.isShedding();
      if (!isShedding
          && ((isGrowing && areCallsSustained(addedCount))
              || (isQueueShedding && getWaitingCount() > MAX_DEQUEUED_WAITING_COUNT))) {
        startShedding();
      }
      if (isQueueShedding) {
        maxBacklogCount = backlogCount; // The queue's peak would hide later growth.
      }
    }
    previousMaxBacklogCount = maxBacklogCount;
    sustainedCallCount = 0;
    periodStartNanos = nowNanos;
    periodEndNanos =
        nowNanos + (backlogCount > LARGE_BACKLOG_COUNT ? PERIOD_NANOS / 2 : PERIOD_NANOS);
  }

  private boolean isLoopThrottled() {
    return getAdmissionThreshold() > 0
        || startQueue.getCallCount() >= StartQueueGrowth.MIN_SHEDDING_COUNT;
  }

  private boolean hasOverloadEnded(long nowNanos) {
    long maxGapNanos = isShedding || getWaitingCount() > 1 ? MAX_DEFERRAL_GAP_NANOS : PERIOD_NANOS;
    return periodEndNanos == 0 || nowNanos >= periodEndNanos + maxGapNanos;
  }

  private void recordGrowth(int addedCount) {
    growthPeriodCount = addedCount > 0 ? growthPeriodCount + 1 : 0;
    boolean isStep =
        addedCount >= Math.max(MIN_STEP_COUNT, previousMaxBacklogCount / MIN_STEP_DIVISOR);
    growthStepBits = (growthStepBits << 1 | (isStep ? 1 : 0)) & ((1 << STEP_PERIOD_COUNT) - 1);
    if (growthPeriodCount == 1 && growthStepBits <= 1) {
      growthStartNanos = latestStartNanos;
    }
  }

  private boolean isCallSustained(long startNanos) {
    return (!hasThrottledLoop && startNanos >= periodStartNanos)
        || startNanos - growthStartNanos >= MIN_CALL_SPAN_NANOS;
  }

  /** A few later calls beside a finite burst do not account for its growth. */
  private boolean areCallsSustained(int addedCount) {
    int negligibleCount =
        Math.min(previousMaxBacklogCount / MIN_STEP_DIVISOR, MAX_NEGLIGIBLE_CALL_COUNT);
    return addedCount > 0 && sustainedCallCount > Math.max(addedCount / 2, negligibleCount);
  }

  private void startShedding() {
    isShedding = true;
    priorities = new Priorities(); // The refused attempts must not lower the odds of new ones.
    int excessCount = waitingAttempts.getSize() - LARGE_BACKLOG_COUNT;
    for (BacklogEntry entry : waitingAttempts) {
      if (excessCount-- <= 0) {
        break;
      }
      entry.skipBackoff();
    }
  }

  /** Returns whether delays have not slowed the arrivals, so that the excess must be refused. */
  public boolean isShedding() {
    return isShedding && !hasOverloadEnded(loop.getMonotonicNanos());
  }

  /** Like {@link #isShedding}, for large commits and for the pages of enumerations. */
  public boolean isSheddingBulk() {
    return isShedding() && bulkBytes > MAX_BULK_BYTES;
  }

  /** {@code sizeBytes} is negative at the end of a large commit. */
  public void addBulkBytes(int sizeBytes) {
    bulkBytes += sizeBytes;
  }
}
