package io.intervalkv.storage.engine.rocksdb;

import io.intervalkv.storage.engine.DiskBudget;
import io.intervalkv.storage.engine.DiskBudget.Use;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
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

  /** By then, deletions or an operator may have made room, or a repair has removed the damage. */
  private static final long RETRY_DELAY_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final RocksDbEngine engine;
  private final RocksDB database;
  private final List<ColumnFamilyHandle> columnFamilies;
  private final Map<ColumnFamilyHandle, Long> suspensionNanosByFamily =
      Collections.synchronizedMap(new IdentityHashMap<>());
  private volatile boolean isPaused;
  private volatile boolean isStopped;
  private long pauseNanos;
  private int manualCompactionCount;

  /** The free space below which the manual compactions of a paused database are aborted. */
  private long manualAbortBytes;

  private boolean isManualRetryDelayed;
  private long manualAbortNanos;

  CompactionGuard(RocksDbEngine engine, RocksDB database, List<ColumnFamilyHandle> columnFamilies) {
    this.engine = engine;
    this.database = database;
    this.columnFamilies = columnFamilies;
  }

  boolean areCompactionsEnabled() {
    return !isPaused && !isStopped && suspensionNanosByFamily.isEmpty();
  }

  boolean isPaused() {
    return isPaused && !isStopped;
  }

  /** Starts no compaction until {@link #resumeCompactions}. */
  synchronized void stopCompactions() throws RocksDBException {
    if (!isStopped) {
      isStopped = true;
      setAutoCompactionsDisabled(true);
    }
  }

  synchronized void resumeCompactions() throws RocksDBException {
    isStopped = false;
    setAutoCompactionsDisabled(isPaused);
  }

  /** Starts no compaction of {@code family}, in which one has met damage. */
  synchronized void suspendCompactions(ColumnFamilyHandle family, long nowNanos)
      throws RocksDBException {
    suspensionNanosByFamily.put(family, nowNanos);
    setAutoCompactionsDisabled(isPaused || isStopped);
  }

  /** Retries the compactions that have been suspended for {@link #RETRY_DELAY_NANOS}. */
  void expireSuspensions(long nowNanos) throws RocksDBException {
    endSuspensions(startNanos -> nowNanos - startNanos >= RETRY_DELAY_NANOS);
  }

  void endAllSuspensions() throws RocksDBException {
    endSuspensions(_ -> true);
  }

  private synchronized void endSuspensions(Predicate<Long> startNanosFilter)
      throws RocksDBException {
    if (suspensionNanosByFamily.values().removeIf(startNanosFilter)) {
      setAutoCompactionsDisabled(isPaused || isStopped);
    }
  }

  /** Is {@link #compactRange} for all keys. */
  boolean compactColumnFamily(ColumnFamilyHandle family, CompactRangeOptions options)
      throws RocksDBException {
    return compactRange(family, null, null, options);
  }

  /**
   * Flushes the database and compacts a range of {@code family}. It also does so while the
   * automatic compactions pause, because only a compaction returns the space of deleted rows.
   *
   * @return false if the free space does not suffice, {@code family} is suspended, or {@code
   *     options} were cancelled
   */
  boolean compactRange(
      ColumnFamilyHandle family,
      byte @Nullable [] startKey,
      byte @Nullable [] endKey,
      CompactRangeOptions options)
      throws RocksDBException {
    if (suspensionNanosByFamily.containsKey(family) || !admitManualCompaction()) {
      return false;
    }
    try {
      database.compactRange(family, startKey, endKey, options);
      return true;
    } catch (RocksDBException exception) {
      if (RocksDbEngine.isIncomplete(exception)) {
        return false;
      }
      throw exception;
    } finally {
      synchronized (this) {
        manualCompactionCount--;
      }
    }
  }

  private synchronized boolean admitManualCompaction() {
    if (isStopped || isManualRetryDelayed) {
      return false;
    }
    if (!engine.measureDiskBudget().hasSpace(Use.COLLECTION)) {
      engine.deleteReserveFile();
    }
    DiskBudget budget = engine.measureDiskBudget();
    if (!budget.hasSpace(Use.COLLECTION)) {
      return false;
    }
    if (manualCompactionCount++ == 0) {
      manualAbortBytes =
          Math.min(budget.computeFloorBytes(Use.COMPACTION), budget.computeNodeBytes(Use.LOG) / 2);
    }
    return true;
  }

  /**
   * Aborts a compaction before it fills the disk. The size of its output is not known in advance,
   * and is smallest when it frees the most space.
   */
  synchronized void checkSpace(DiskBudget budget, long nowNanos) throws RocksDBException {
    if (isStopped) {
      return;
    }
    isManualRetryDelayed &= nowNanos - manualAbortNanos < RETRY_DELAY_NANOS;
    if (!isPaused) {
      if (!budget.hasSpace(Use.COMPACTION)) {
        LOGGER.warn("The compactions of {} pause, because the disk is almost full", engine);
        pauseNanos = nowNanos;
        abortCompactions();
        isPaused = true;
      }
    } else if (manualCompactionCount > 0) {
      if (budget.computeNodeBytes(Use.LOG) < manualAbortBytes) {
        isManualRetryDelayed = true;
        manualAbortNanos = nowNanos;
        abortCompactions();
      }
    } else if (nowNanos - pauseNanos >= RETRY_DELAY_NANOS && budget.hasSpace(Use.COMPACTION)) {
      setAutoCompactionsDisabled(false);
      isPaused = false;
    }
  }

  /** The abort comes first, because a change of options waits for the disk. */
  private void abortCompactions() throws RocksDBException {
    database.abortAllCompactions();
    setAutoCompactionsDisabled(true);
    database.resumeAllCompactions();
  }

  /** Those of a suspended column family stay disabled. */
  private void setAutoCompactionsDisabled(boolean isDisabled) throws RocksDBException {
    for (ColumnFamilyHandle family : columnFamilies) {
      engine.setOptions(
          family,
          MutableColumnFamilyOptions.builder()
              .setDisableAutoCompactions(isDisabled || suspensionNanosByFamily.containsKey(family))
              .build());
    }
  }
}
