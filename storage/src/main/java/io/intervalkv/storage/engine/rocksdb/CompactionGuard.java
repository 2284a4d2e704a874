package io.intervalkv.storage.engine.rocksdb;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops the compactions of one database that cannot succeed. It also lifts the write stalls that
 * wait for them, because the writes that lead to a repair or free space would never return.
 */
final class CompactionGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(CompactionGuard.class);

  /** A log segment. It is below the space with which a node restarts. */
  static final long MIN_FREE_BYTES = 32L << 20;

  /** Deletions or an operator may have made room by then. */
  private static final long RETRY_DELAY_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final RocksDbEngine engine;
  private final RocksDB database;
  private final List<ColumnFamilyHandle> columnFamilies;
  private volatile boolean isPaused;
  private volatile boolean isStopped;
  private long pauseNanos;

  CompactionGuard(RocksDbEngine engine, RocksDB database, List<ColumnFamilyHandle> columnFamilies) {
    this.engine = engine;
    this.database = database;
    this.columnFamilies = columnFamilies;
  }

  boolean areCompactionsEnabled() {
    return !isPaused && !isStopped;
  }

  /** Ends the compactions for good. */
  synchronized void stopCompactions() throws RocksDBException {
    if (!isStopped) {
      isStopped = true;
      setAutoCompactionsDisabled(true);
    }
  }

  /**
   * Aborts a compaction before it fills the disk. The size of its output is not known in advance,
   * and is smallest when it frees the most space.
   *
   * @param freeBytes this database's share of the free space
   */
  synchronized void checkSpace(long freeBytes, long nowNanos) throws RocksDBException {
    if (isStopped) {
      return;
    }
    if (isPaused) {
      if (nowNanos - pauseNanos >= RETRY_DELAY_NANOS && freeBytes >= MIN_FREE_BYTES) {
        database.resumeAllCompactions();
        setAutoCompactionsDisabled(false);
        isPaused = false;
      }
    } else if (freeBytes < MIN_FREE_BYTES) {
      LOGGER.warn("The compactions of {} pause, because the disk is almost full", engine);
      pauseNanos = nowNanos;
      setAutoCompactionsDisabled(true);
      database.abortAllCompactions();
      isPaused = true;
    }
  }

  private void setAutoCompactionsDisabled(boolean isDisabled) throws RocksDBException {
    for (ColumnFamilyHandle family : columnFamilies) {
      database.setOptions(
          family,
          MutableColumnFamilyOptions.builder().setDisableAutoCompactions(isDisabled).build());
    }
  }
}
