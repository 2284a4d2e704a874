package io.intervalkv.client.internal.limiter;

import java.util.concurrent.TimeUnit;

/**
 * Bounds the running calls of a session if their timeout would expire before any feedback can drain
 * the backlog of a sudden overload. The bound grows until commits have little time left. Confined
 * to the loop, apart from {@link #getMaxCallCount} and {@link #hasWaitSince}.
 */
final class ShortTimeoutWindow {
  private static final long MAX_SHORT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
  private static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(30);
  private static final int INITIAL_CALL_COUNT = 96;
  private static final int MIN_CALL_COUNT = 24;

  private volatile int maxCallCount = INITIAL_CALL_COUNT;
  private volatile long waitNanos = Long.MIN_VALUE;

  // The present sample.
  private long sampleStartNanos;
  private int lateCommitCount;
  private boolean hasTightCommit;

  int getMaxCallCount(long timeoutNanos) {
    return timeoutNanos < MAX_SHORT_TIMEOUT_NANOS ? maxCallCount : Integer.MAX_VALUE;
  }

  void recordWait(long nowNanos) {
    waitNanos = nowNanos;
  }

  boolean hasWaitSince(long startNanos) {
    return waitNanos >= startNanos;
  }

  void recordTightCommit(boolean isLate) {
    hasTightCommit = true;
    lateCommitCount += isLate ? 1 : 0;
  }

  void updateBound(long nowNanos) {
    if (nowNanos - sampleStartNanos < SAMPLE_NANOS) {
      return;
    }
    int callCount = maxCallCount;
    if (lateCommitCount > 0) {
      // A single commit is also late if it has waited for a key.
      maxCallCount = Math.max(MIN_CALL_COUNT, callCount - Math.min(lateCommitCount, callCount / 4));
    } else if (!hasTightCommit && hasWaitSince(sampleStartNanos)) {
      maxCallCount = callCount + callCount / 16;
    }
    sampleStartNanos = nowNanos;
    lateCommitCount = 0;
    hasTightCommit = false;
  }
}
