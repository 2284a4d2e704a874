package io.intervalkv.storage.engine.rocksdb;

import org.rocksdb.RateLimiter;
import org.rocksdb.RateLimiterMode;

/**
 * Lets the compactions of one database run only as fast as their backlog requires. At full speed
 * they delay log syncs, on all replicas of a shard at once. See journal/full-scale.md.
 *
 * <p>It limits reads, because RocksDB would charge a limit on writes to flushes too. Lookups and
 * scans are not charged.
 */
final class CompactionThrottle implements AutoCloseable {
  static final long MIN_BYTES_PER_SECOND = 12L << 20;
  private static final long REFILL_PERIOD_MICROS = 10_000;
  private static final int FAIRNESS = 10;
  private static final long BACKLOG_SECONDS = 60;

  /** Relocation reads several times the garbage that it frees. */
  private static final long BLOB_GARBAGE_SECONDS = 10;

  /** With this many tables above the trigger, the rate begins to double with each further one. */
  private static final int TOLERATED_TABLE_COUNT = 5;

  private static final int MAX_DOUBLING_COUNT = 10;

  private final RateLimiter limiter =
      new RateLimiter(
          MIN_BYTES_PER_SECOND, REFILL_PERIOD_MICROS, FAIRNESS, RateLimiterMode.READS_ONLY);

  /**
   * @param excessTableCount the level-0 tables beyond the count that starts a compaction
   */
  static long computeBytesPerSecond(
      long backlogBytes, long excessTableCount, long blobGarbageBytes) {
    long tableRate =
        Math.max(MIN_BYTES_PER_SECOND, backlogBytes / BACKLOG_SECONDS)
            << Math.clamp(excessTableCount - TOLERATED_TABLE_COUNT, 0, MAX_DOUBLING_COUNT);
    return tableRate + blobGarbageBytes / BLOB_GARBAGE_SECONDS;
  }

  RateLimiter getLimiter() {
    return limiter;
  }

  void updateRate(long backlogBytes, long excessTableCount, long blobGarbageBytes) {
    limiter.setBytesPerSecond(
        computeBytesPerSecond(backlogBytes, excessTableCount, blobGarbageBytes));
  }

  @Override
  public void close() {
    limiter.close();
  }
}
