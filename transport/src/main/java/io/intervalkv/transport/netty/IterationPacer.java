package io.intervalkv.transport.netty;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;

/**
 * Spaces the socket writes and the iterations of a busy client's event loop, so that its frames
 * share packets and its replies share wake-ups. A packet costs both sides several times the CPU of
 * the request in it. See journal/pacing.md.
 */
final class IterationPacer {
  private static final long NANOS_PER_WRITE = TimeUnit.MICROSECONDS.toNanos(90);

  /** A client with few requests in flight has nothing to batch, and would only lose time. */
  private static final long NANOS_PER_PENDING_REQUEST = TimeUnit.MICROSECONDS.toNanos(10);

  private static final long MAX_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(8000);

  /** Input is handled between two writes too, so that the frames that it causes join the second. */
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(750);

  /** The default timer slack of Linux, by which a shorter pause would be exceeded. */
  private static final long MIN_PAUSE_NANOS = TimeUnit.MICROSECONDS.toNanos(50);

  private final IntSupplier pendingRequestCount;
  private long iterationStartNanos = System.nanoTime();
  private long nextWriteNanos = iterationStartNanos;

  IterationPacer(IntSupplier pendingRequestCount) {
    this.pendingRequestCount = pendingRequestCount;
  }

  /**
   * Returns the time from an iteration with {@code writeCount} socket writes to the next writes.
   */
  static long computeIntervalNanos(int writeCount, int pendingRequestCount) {
    return Math.min(
        MAX_INTERVAL_NANOS,
        Math.min(writeCount * NANOS_PER_WRITE, pendingRequestCount * NANOS_PER_PENDING_REQUEST));
  }

  boolean isWriteDue() {
    return nextWriteNanos - System.nanoTime() <= MIN_PAUSE_NANOS;
  }

  /** Blocks the loop's thread until the next iteration is due. */
  void finishIteration(int writeCount) {
    if (writeCount > 0) {
      nextWriteNanos =
          Math.max(nextWriteNanos, iterationStartNanos)
              + computeIntervalNanos(writeCount, pendingRequestCount.getAsInt());
    }
    long pauseNanos =
        Math.min(nextWriteNanos, iterationStartNanos + POLL_INTERVAL_NANOS) - System.nanoTime();
    if (pauseNanos > MIN_PAUSE_NANOS) {
      LockSupport.parkNanos(pauseNanos - MIN_PAUSE_NANOS);
    }
    iterationStartNanos = System.nanoTime();
  }
}
