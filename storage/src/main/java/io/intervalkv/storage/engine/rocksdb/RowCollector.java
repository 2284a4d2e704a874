package io.intervalkv.storage.engine.rocksdb;

import io.intervalkv.storage.engine.KeySpace;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Range;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Returns the disk space of deleted small rows, on a thread of its own. RocksDB compacts their
 * tombstones only after the flushes of further writes.
 */
final class RowCollector implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RowCollector.class);

  private static final long CHECK_INTERVAL_SECONDS = 15;

  /** With more writes per check, their flushes start compactions. */
  private static final long MAX_IDLE_WRITE_BYTES = 16 << 20;

  /** Above this share and size, all rows are compacted. */
  private static final double MAX_GARBAGE_RATIO = 0.25;

  private static final long MIN_GARBAGE_BYTES = 16 << 20;

  private final RocksDbEngine engine;
  private final RocksDB database;
  private final ColumnFamilyHandle columnFamily;
  private final CompactRangeOptions compactionOptions = new CompactRangeOptions();
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("row-collector").factory());
  private final AtomicLong writtenBytes = new AtomicLong();
  private final AtomicLong deletedRangeBytes = new AtomicLong();

  /** The tombstones that the last compaction has left, because a snapshot needs their rows. */
  private long retainedDeletionCount;

  RowCollector(RocksDbEngine engine, RocksDB database) {
    this.engine = engine;
    this.database = database;
    columnFamily = engine.getColumnFamily(KeySpace.ROWS);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // runCheck logs its failures.
  void startChecks() {
    executor.scheduleWithFixedDelay(
        this::runCheck, CHECK_INTERVAL_SECONDS, CHECK_INTERVAL_SECONDS, TimeUnit.SECONDS);
  }

  void reportWrite(long sizeBytes) {
    writtenBytes.addAndGet(sizeBytes);
  }

  /** One tombstone covers all rows of a range, so their size is measured. */
  void reportRangeDeletion(byte[] startKey, byte[] endKey) {
    try (Slice start = new Slice(startKey);
        Slice end = new Slice(endKey)) {
      long[] sizes =
          database.getApproximateSizes(
              columnFamily, List.of(new Range(start, end)), SizeApproximationFlag.INCLUDE_FILES);
      deletedRangeBytes.addAndGet(sizes[0]);
    }
  }

  synchronized void runCheck() {
    try {
      if (writtenBytes.getAndSet(0) <= MAX_IDLE_WRITE_BYTES
          && engine.compactionGuard.areCompactionsEnabled()) {
        collectGarbage();
      }
    } catch (RocksDBException | RuntimeException exception) {
      // BackgroundErrors handles the cause.
      if (!executor.isShutdown()) {
        LOGGER.warn("Cannot compact the deleted rows of {}: {}", engine, exception.toString());
      }
    }
  }

  private void collectGarbage() throws RocksDBException {
    List<LiveFileMetaData> tables = listTables();
    long sizeBytes = tables.stream().mapToLong(LiveFileMetaData::size).sum();
    long rowCount =
        tables.stream().mapToLong(table -> table.numEntries() - table.numDeletions()).sum();
    long deletionCount = countDeletions(tables);
    retainedDeletionCount = Math.min(retainedDeletionCount, deletionCount);
    double deletedRatio =
        Math.min(1, (double) (deletionCount - retainedDeletionCount) / Math.max(1, rowCount));
    long rangeBytes = deletedRangeBytes.get();
    if (deletedRatio * sizeBytes + rangeBytes
        > Math.max(MIN_GARBAGE_BYTES, MAX_GARBAGE_RATIO * sizeBytes)) {
      // Its flush is atomic over all column families.
      database.compactRange(columnFamily, null, null, compactionOptions);
      deletedRangeBytes.addAndGet(-rangeBytes);
      retainedDeletionCount = Math.min(deletionCount, countDeletions(listTables()));
    }
  }

  private List<LiveFileMetaData> listTables() throws RocksDBException {
    byte[] name = columnFamily.getName();
    return database.getLiveFilesMetaData().stream()
        .filter(table -> Arrays.equals(table.columnFamilyName(), name))
        .toList();
  }

  private long countDeletions(List<LiveFileMetaData> tables) throws RocksDBException {
    return tables.stream().mapToLong(LiveFileMetaData::numDeletions).sum()
        + database.getLongProperty(columnFamily, "rocksdb.num-deletes-active-mem-table");
  }

  /** Ends all flushes and compactions of the database, and waits for the collector's thread. */
  @Override
  public void close() {
    executor.shutdown();
    database.cancelAllBackgroundWork(/* wait= */ false);
    executor.close();
    compactionOptions.close();
  }
}
