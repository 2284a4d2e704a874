package io.intervalkv.storage.engine.rocksdb;

import java.util.concurrent.TimeUnit;

/**
 * Computes the rate at which the flushes of one database may write. At full speed, a flush fills
 * the queue of the disk, behind which the log's syncs wait. See journal/latency-spikes.md.
 * Thread-safe.
 */
final class FlushPacer {
  /**
   * Exceeds the speed of a flush. The limiter keeps the unused tokens of one period when its rate
   * falls, so a higher value would let the next compaction start with a burst.
   */
  static final long URGENT_BYTES_PER_SECOND = 1L << 30;

  /** A flush then ends before the next memtable is a third full. */
  private static final int WRITE_RATE_FACTOR = 3;

  /** The time constant of the moving average, which spans several batches. */
  private static final double AVERAGING_SECONDS = 10;

  private double writtenBytesPerSecond;
  private long updateNanos;
  private int urgentFlushCount;

  FlushPacer(long nowNanos) {
    updateNanos = nowNanos;
  }

  synchronized void reportWrite(long sizeBytes, long nowNanos) {
    updateAverage(nowNanos);
    writtenBytesPerSecond += sizeBytes / AVERAGING_SECONDS;
  }

  /** Flushes run at full speed while the sum of all {@code addedCount}s is positive. */
  synchronized void addUrgentFlushes(int addedCount) {
    urgentFlushCount += addedCount;
  }

  /**
   * Returns the rate that is added to that of the compactions, whose share a flush takes too.
   *
   * @param memtableCount the highest count of memtables of a column family that await their flush
   */
  synchronized long computeBytesPerSecond(long memtableCount, long nowNanos) {
    updateAverage(nowNanos);
    // A further full memtable would stall the writes.
    if (urgentFlushCount > 0 || memtableCount > 1) {
      return URGENT_BYTES_PER_SECOND;
    }
    return memtableCount * WRITE_RATE_FACTOR * (long) writtenBytesPerSecond;
  }

  private void updateAverage(long nowNanos) {
    double elapsedSeconds =
        (double) Math.max(0, nowNanos - updateNanos) / TimeUnit.SECONDS.toNanos(1);
    writtenBytesPerSecond *= Math.exp(-elapsedSeconds / AVERAGING_SECONDS);
    updateNanos = nowNanos;
  }
}
