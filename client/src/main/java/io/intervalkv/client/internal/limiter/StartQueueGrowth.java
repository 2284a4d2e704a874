package io.intervalkv.client.internal.limiter;

import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * Decides when a {@link StartQueue} sheds: once waiting has not slowed its callers. A finite burst
 * and a fixed concurrency grow in only a few steps. Guarded by the lock of the queue.
 */
final class StartQueueGrowth {
  /** A queue that sheds keeps this many calls, so that its loop stays busy. */
  static final int MIN_SHEDDING_COUNT = 1024;

  private static final int MAX_STEP_COUNT = 10;

  /** Applies once many waits have expired, which ends the growth of the queue. */
  private static final int MAX_EXPIRING_STEP_COUNT = 2;

  private static final int MIN_STEP_DIVISOR = 16;
  private static final long MIN_STEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long MAX_STEP_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long MAX_REFUSAL_GAP_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final IntSupplier openCallCounter;

  /** The calls since the first step that exceeded the bytes of the queue. They count as growth. */
  private long refusedCount;

  /** The calls since the first step that were the oldest ones when their wait expired. */
  private long expiredCount;

  /** A stall of the loop is at most one step, because its calls are a finite burst. */
  private boolean hasSliceSinceStep;

  private int stepCount;
  private long stepNanos;
  private long stepExcessCount;
  private int stepOpenCallCount;
  private long sheddingEndNanos = Long.MIN_VALUE;

  StartQueueGrowth(IntSupplier openCallCounter) {
    this.openCallCounter = openCallCounter;
  }

  boolean isShedding(long nowNanos) {
    return nowNanos < sheddingEndNanos;
  }

  /** Must be called for each call that arrives. */
  boolean shouldShedCall(int queuedCount, long nowNanos) {
    if (queuedCount < MIN_SHEDDING_COUNT) {
      return false;
    }
    if (!isShedding(nowNanos)) {
      updateSteps(queuedCount, nowNanos);
      if (stepCount
          <= (expiredCount < MIN_SHEDDING_COUNT ? MAX_STEP_COUNT : MAX_EXPIRING_STEP_COUNT)) {
        return false;
      }
    }
    stepCount = 0;
    sheddingEndNanos = nowNanos + MAX_REFUSAL_GAP_NANOS;
    return true;
  }

  void recordSlice() {
    hasSliceSinceStep = true;
  }

  void recordRefusal() {
    refusedCount++;
  }

  void recordExpiry() {
    expiredCount++;
  }

  /** The loop has time left, so further shedding would refuse batches that it can start. */
  void recordEmptyQueue() {
    sheddingEndNanos = Long.MIN_VALUE;
    stepCount = 0;
  }

  private void updateSteps(int queuedCount, long nowNanos) {
    if (stepCount == 0 || nowNanos - stepNanos > MAX_STEP_INTERVAL_NANOS) {
      stepCount = 0;
      refusedCount = 0;
      expiredCount = 0;
    } else if (nowNanos - stepNanos < MIN_STEP_INTERVAL_NANOS
        || !hasSliceSinceStep
        || !hasGrown(queuedCount)) {
      return;
    }
    stepCount++;
    hasSliceSinceStep = false;
    stepNanos = nowNanos;
    stepExcessCount = queuedCount + refusedCount;
    stepOpenCallCount = openCallCounter.getAsInt();
  }

  /** The calls of a fixed concurrency only replace open calls that have ended. */
  private boolean hasGrown(int queuedCount) {
    int replacedCount = Math.max(0, stepOpenCallCount - openCallCounter.getAsInt());
    long addedCount = queuedCount + refusedCount - stepExcessCount - replacedCount;
    return addedCount >= stepExcessCount / MIN_STEP_DIVISOR;
  }
}
