package io.intervalkv.client.internal.limiter;

import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Detects that the calls in a closed {@link CallWindow} wait for the application, which may in turn
 * wait for a call outside it: a body for its own snapshot read, or a virtual thread for the carrier
 * that a queued caller has pinned. Confined to the loop.
 */
final class StallDetector {
  private static final long MIN_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int NO_STALL = -1;

  private final BooleanSupplier clusterWaitCheck;
  private int stalledCallCount = NO_STALL;
  private long stallStartNanos;

  /**
   * @param clusterWaitCheck returns whether any call waits for the cluster
   */
  StallDetector(BooleanSupplier clusterWaitCheck) {
    this.clusterWaitCheck = clusterWaitCheck;
  }

  void recordOpenWindow() {
    stalledCallCount = NO_STALL;
  }

  /** Reports a closed window, and returns whether its calls have stalled. */
  boolean checkStall(int runningCallCount, long nowNanos) {
    if (clusterWaitCheck.getAsBoolean()) {
      stalledCallCount = NO_STALL;
      return false;
    }
    if (runningCallCount != stalledCallCount) {
      stalledCallCount = runningCallCount;
      stallStartNanos = nowNanos;
    }
    return nowNanos - stallStartNanos >= MIN_STALL_NANOS;
  }
}
