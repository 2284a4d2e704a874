package io.intervalkv.protocol.runtime;

import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * Spaces the socket writes and the iterations of a busy client's event loop, so that its frames
 * share packets and its replies share wake-ups. A packet costs both sides several times the CPU of
 * the request in it. See journal/pacing.md.
 */
public final class IterationPacer {
  /**
   * Allows a client machine 5,000 writes a second. With their replies and acknowledgements, more
   * would queue in the network for longer than they save. See journal/customer-peak.md.
   */
  public static final long NANOS_PER_WRITE = TimeUnit.MICROSECONDS.toNanos(200);

  /** Each packet also costs a node a handoff to each of its loops, however few the nodes are. */
  private static final long MIN_WRITE_COST_NANOS = TimeUnit.MICROSECONDS.toNanos(1440);

  /** A client with few requests in flight has nothing to batch, and would only lose time. */
  private static final long NANOS_PER_PENDING_REQUEST = TimeUnit.MICROSECONDS.toNanos(10);

  /** Below this, the wake-up after a pause would cost more than the pause can save. */
  private static final int MIN_PENDING_REQUESTS = 48;

  private static final long MAX_INTERVAL_NANOS =
      FlowControlSettings.DEFAULT.maxWriteIntervalNanos();

  /** Input is handled between two writes too, so that the frames that it causes join the second. */
  private static final long POLL_INTERVAL_NANOS = FlowControlSettings.DEFAULT.pollIntervalNanos();

  /** The default timer slack of Linux, by which a shorter pause would be exceeded. */
  private static final long MIN_PAUSE_NANOS = TimeUnit.MICROSECONDS.toNanos(50);

  private final IntSupplier pendingRequestCount;
  private long nextWriteNanos;

  public IterationPacer(IntSupplier pendingRequestCount) {
    this.pendingRequestCount = pendingRequestCount;
  }

  /**
   * Returns the time from an iteration with {@code writeCount} socket writes to the next writes.
   */
  static long computeIntervalNanos(int writeCount, int pendingRequestCount) {
    if (writeCount == 0 || pendingRequestCount < MIN_PENDING_REQUESTS) {
      return 0;
    }
    long costNanos = Math.max(MIN_WRITE_COST_NANOS, writeCount * NANOS_PER_WRITE);
    return Math.min(
        MAX_INTERVAL_NANOS, Math.min(costNanos, pendingRequestCount * NANOS_PER_PENDING_REQUEST));
  }

  public boolean isWriteDue(long nowNanos) {
    return nextWriteNanos - nowNanos <= MIN_PAUSE_NANOS;
  }

  /** Returns for how long the loop must run nothing, which may be 0. */
  public long finishIteration(int writeCount, long iterationStartNanos, long nowNanos) {
    if (writeCount > 0) {
      nextWriteNanos =
          Math.max(nextWriteNanos, iterationStartNanos)
              + computeIntervalNanos(writeCount, pendingRequestCount.getAsInt());
    }
    // The iteration of the next write reads its input first, so a poll just before it gains little.
    long endNanos =
        nextWriteNanos - iterationStartNanos <= 2 * POLL_INTERVAL_NANOS
            ? nextWriteNanos
            : iterationStartNanos + POLL_INTERVAL_NANOS;
    return Math.max(0, endNanos - nowNanos - MIN_PAUSE_NANOS);
  }
}
