package io.intervalkv.storage.engine.rocksdb;

import io.intervalkv.storage.engine.DiskBudget;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.RateLimiter;
import org.rocksdb.RateLimiterMode;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;

/**
 * Lets the compactions of one database run only as fast as their backlog requires. At full speed
 * they delay log syncs, on all replicas of a shard at once. See journal/full-scale.md.
 *
 * <p>One limit covers their reads of tables, their writes, and the flushes, which take precedence.
 * Lookups, scans and reads of blob files are not charged. It also spreads the deletion of input
 * files, which stalls a disk that discards freed blocks.
 */
final class CompactionThrottle implements AutoCloseable {
  static final long MIN_BYTES_PER_SECOND = 12L << 20;
  private static final long UNLIMITED_BYTES_PER_SECOND = 16L << 30;

  /** A compaction writes about as much as it reads. */
  private static final int IO_BYTES_PER_READ_BYTE = 2;

  private static final long REFILL_PERIOD_MICROS = 10_000;
  private static final int FAIRNESS = 10;
  private static final long BACKLOG_SECONDS = 60;

  /**
   * Relocation rewrites the tables of keys, and writes and deletes several times the garbage that
   * it frees.
   */
  private static final long BLOB_GARBAGE_SECONDS = 5;

  /** With this many tables above the trigger, the rate begins to double with each further one. */
  private static final int TOLERATED_TABLE_COUNT = 5;

  private static final int MAX_DOUBLING_COUNT = 10;

  private static final int DELETION_RATE_FACTOR = 2;
  private static final long DELETION_STEP_BYTES = 4 << 20;

  /**
   * Files are deleted at once while those that wait exceed both this size and this ratio, or a
   * quarter of the spare disk space.
   */
  private static final long MAX_TRASH_BYTES = 1536L << 20;

  /** RocksDB relates it to the size of all files, including those that wait. */
  private static final double MAX_TRASH_RATIO = 0.1;

  private final SstFileManager fileManager;
  private final RateLimiter limiter =
      new RateLimiter(
          IO_BYTES_PER_READ_BYTE * MIN_BYTES_PER_SECOND,
          REFILL_PERIOD_MICROS,
          FAIRNESS,
          RateLimiterMode.ALL_IO);

  private volatile boolean isDisabled;
  private volatile long spareBytes = Long.MAX_VALUE;
  private volatile long maxBytesPerSecond = UNLIMITED_BYTES_PER_SECOND;

  CompactionThrottle() throws RocksDBException {
    fileManager =
        new SstFileManager(
            Env.getDefault(),
            null,
            DELETION_RATE_FACTOR * MIN_BYTES_PER_SECOND,
            MAX_TRASH_RATIO,
            DELETION_STEP_BYTES);
  }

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

  void configureOptions(DBOptions options) {
    options.setRateLimiter(limiter).setSstFileManager(fileManager);
  }

  /** Takes effect with the next {@link #updateRate}. */
  void setDisabled(boolean newValue) {
    isDisabled = newValue;
  }

  /** Takes effect with the next {@link #updateRate}, also while the throttle is disabled. */
  void setDiskBudget(DiskBudget budget) {
    // Until the next measurement, a compaction then writes at most a quarter of the free space.
    maxBytesPerSecond = Math.max(MIN_BYTES_PER_SECOND, budget.computeLoopBytes(DiskBudget.Use.LOG));
    spareBytes = Math.max(0, budget.computeLoopBytes(DiskBudget.Use.SPARE));
  }

  /**
   * @param flushBytesPerSecond the result of the {@link FlushPacer}
   */
  void updateRate(
      long backlogBytes, long excessTableCount, long blobGarbageBytes, long flushBytesPerSecond) {
    long bytesPerSecond =
        isDisabled
            ? UNLIMITED_BYTES_PER_SECOND
            : computeBytesPerSecond(backlogBytes, excessTableCount, blobGarbageBytes);
    limiter.setBytesPerSecond(
        Math.min(
            IO_BYTES_PER_READ_BYTE * Math.min(bytesPerSecond, UNLIMITED_BYTES_PER_SECOND)
                + flushBytesPerSecond,
            maxBytesPerSecond));
    fileManager.setDeleteRateBytesPerSecond(DELETION_RATE_FACTOR * bytesPerSecond);
    double totalBytes = Math.max(1, fileManager.getTotalSize());
    double maxTrashBytes = Math.max(MAX_TRASH_BYTES, MAX_TRASH_RATIO * totalBytes);
    fileManager.setMaxTrashDBRatio(Math.min(maxTrashBytes, spareBytes / 4.0) / totalBytes);
  }

  @Override
  public void close() {
    limiter.close();
    fileManager.close();
  }
}
