package io.intervalkv.storage.engine.rocksdb;

import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.engine.StorageEngine;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Returns the disk space of deleted small rows and of their queue records, on a thread of its own.
 * RocksDB compacts their tombstones only after the flushes of further writes.
 *
 * <p>A tombstone does not tell the size of its row. Rows count with the mean size, and once the
 * deletions have ended, with the maximum size.
 */
final class RowCollector implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RowCollector.class);

  private static final long CHECK_INTERVAL_SECONDS = 15;

  /** With more writes per check, their flushes start compactions. */
  private static final long MAX_IDLE_WRITE_BYTES = 16 << 20;

  /** With at most this many deleted rows per check, the deletions count as ended. */
  private static final long MAX_IDLE_DELETION_COUNT = 100;

  /** A larger value is in a blob file. */
  private static final long MAX_ROW_BYTES = (4 << 10) + StorageEngine.MAX_KEY_BYTES;

  private static final long MAX_QUEUE_RECORD_BYTES = 64 << 10;

  /** Above this share and size, all rows are compacted. */
  private static final double MAX_GARBAGE_RATIO = 0.25;

  private static final long MIN_GARBAGE_BYTES = 16 << 20;

  private final RocksDbEngine engine;
  private final RocksDB database;
  private final CompactRangeOptions compactionOptions = new CompactRangeOptions();

  /** For a compaction that may free little. Further writes cancel it. */
  private final CompactRangeOptions speculativeOptions = new CompactRangeOptions();

  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("row-collector").factory());
  private final AtomicLong writtenBytes = new AtomicLong();
  private final AtomicLong deletedRowCount = new AtomicLong();

  /** Whether an earlier process may have left range deletions, whose size is unknown. */
  private boolean mayHaveUnmeasuredRanges = true;

  RowCollector(RocksDbEngine engine, RocksDB database) {
    this.engine = engine;
    this.database = database;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // runCheck logs its failures.
  void startChecks() {
    executor.scheduleWithFixedDelay(
        this::runCheck, CHECK_INTERVAL_SECONDS, CHECK_INTERVAL_SECONDS, TimeUnit.SECONDS);
  }

  void reportWrite(long sizeBytes) {
    if (writtenBytes.addAndGet(sizeBytes) > MAX_IDLE_WRITE_BYTES) {
      speculativeOptions.setCanceled(true);
    }
  }

  /** Must follow the write of the deletions. */
  void reportDeletions(long rowCount) {
    deletedRowCount.addAndGet(rowCount);
  }

  synchronized void runCheck() {
    try {
      boolean haveDeletionsEnded = deletedRowCount.getAndSet(0) <= MAX_IDLE_DELETION_COUNT;
      if (writtenBytes.getAndSet(0) > MAX_IDLE_WRITE_BYTES) {
        return;
      }
      speculativeOptions.setCanceled(false);
      mayHaveUnmeasuredRanges = mayHaveUnmeasuredRanges && hasRangeDeletions();
      long rangeBytes = engine.rangeCollector.getDeletedBytes();
      if (collectGarbage(KeySpace.ROWS, rangeBytes, haveDeletionsEnded)) {
        engine.rangeCollector.reportFullCompaction(rangeBytes);
        mayHaveUnmeasuredRanges = false;
      }
      collectGarbage(KeySpace.METADATA, 0, haveDeletionsEnded);
    } catch (RocksDBException | RuntimeException exception) {
      // BackgroundErrors handles the cause.
      if (!executor.isShutdown()) {
        LOGGER.warn("Cannot compact the deleted rows of {}: {}", engine, exception.toString());
      }
    }
  }

  /** Returns whether it has compacted all of {@code keySpace}. */
  private boolean collectGarbage(KeySpace keySpace, long rangeBytes, boolean haveDeletionsEnded)
      throws RocksDBException {
    ColumnFamilyHandle family = engine.getColumnFamily(keySpace);
    long sizeBytes = 0;
    long entryCount = 0;
    long deletionCount = database.getLongProperty(family, "rocksdb.num-deletes-active-mem-table");
    boolean hasRetainedDeletions = false;
    for (LiveFileMetaData table : engine.listTables(family)) {
      sizeBytes += table.size();
      entryCount += table.numEntries() - table.numDeletions();
      if (table.level() < database.numberLevels(family) - 1) {
        deletionCount += table.numDeletions();
      } else {
        hasRetainedDeletions |= table.numDeletions() > 0;
      }
    }
    if (hasRetainedDeletions && haveDeletionsEnded) {
      // A snapshot has kept them in the last level. RocksDB compacts that level when a snapshot is
      // released, but not when it ends with its process.
      database.releaseSnapshot(database.getSnapshot());
    }
    double allowedBytes = Math.max(MIN_GARBAGE_BYTES, MAX_GARBAGE_RATIO * sizeBytes);
    double deletedRatio = Math.min(1, (double) deletionCount / Math.max(1, entryCount));
    if (deletedRatio * sizeBytes + rangeBytes > allowedBytes) {
      return engine.compactionGuard.compactColumnFamily(family, compactionOptions);
    }
    long maxGarbageBytes =
        keySpace != KeySpace.ROWS
            ? deletionCount * MAX_QUEUE_RECORD_BYTES
            : mayHaveUnmeasuredRanges ? sizeBytes : deletionCount * MAX_ROW_BYTES + rangeBytes;
    return haveDeletionsEnded
        && Math.min(sizeBytes, maxGarbageBytes) > allowedBytes
        && engine.compactionGuard.compactColumnFamily(family, speculativeOptions);
  }

  private boolean hasRangeDeletions() throws RocksDBException {
    return database
        .getPropertiesOfAllTables(engine.getColumnFamily(KeySpace.ROWS))
        .values()
        .stream()
        .anyMatch(table -> table.getNumRangeDeletions() > 0);
  }

  /** Ends all flushes and compactions of the database, and waits for the collector's thread. */
  @Override
  public void close() {
    executor.shutdown();
    database.cancelAllBackgroundWork(/* wait= */ false);
    executor.close();
    compactionOptions.close();
    speculativeOptions.close();
  }
}
