package io.intervalkv.storage.engine.rocksdb;

import java.util.concurrent.TimeUnit;

/**
 * Slows the writes of a database in proportion to the backlog of its compactions. It replaces the
 * delay of RocksDB, whose rate falls by a factor with each flush, down to 16 KiB/s within one long
 * compaction. See journal/bulk-loads.md.
 */
final class WriteDelay {
  /** {@link CompactionThrottle} lets compactions run at full speed well before this count. */
  private static final int TOLERATED_TABLE_COUNT = 24;

  private static final long TOLERATED_BACKLOG_BYTES = 64L << 30;

  /** This much of a further backlog delays writes like one further table. */
  private static final long BACKLOG_BYTES_PER_TABLE = 1L << 30;

  /** For the bytes of one memtable, which become one level-0 table. */
  private static final long NANOS_PER_TABLE = TimeUnit.MILLISECONDS.toNanos(25);

  private WriteDelay() {}

  /**
   * Returns the pause before the write of one batch.
   *
   * @param memtableFraction the size of the batch, divided by that of a memtable
   * @param excessTableCount the level-0 tables beyond the count that starts a compaction
   */
  static long computeDelayNanos(double memtableFraction, long excessTableCount, long backlogBytes) {
    long tableCount =
        Math.max(0, excessTableCount - TOLERATED_TABLE_COUNT)
            + Math.max(0, backlogBytes - TOLERATED_BACKLOG_BYTES) / BACKLOG_BYTES_PER_TABLE;
    return (long) (Math.min(1, memtableFraction) * tableCount * NANOS_PER_TABLE);
  }
}
