package io.intervalkv.storage.engine.rocksdb;

import io.intervalkv.storage.engine.DiskBudget;
import io.intervalkv.storage.engine.KeySpace;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.Range;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compacts deleted ranges of rows at once, on a thread of its own, if the disk could not hold the
 * snapshots that replace them and then a compaction. Afterwards, no compaction would have space.
 */
final class RangeCollector implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RangeCollector.class);

  private static final long MIN_RANGE_BYTES = 1 << 20;

  /** About the largest output of one compaction. */
  private static final long MAX_OUTPUT_BYTES = 2L << 30;

  /** Lets the deletions of other replicas arrive, which shrink the output. */
  private static final long START_DELAY_MILLIS = 1000;

  /** Covers the next refresh of the cached cursor, and the deletion of the input files. */
  private static final long END_DELAY_MILLIS = 2000;

  /** The rows from {@code startKey} to {@code endKey}, which had {@code sizeBytes} in tables. */
  @SuppressWarnings("ArrayRecordComponent")
  record DeletedRange(byte[] startKey, byte[] endKey, long sizeBytes) {}

  private final RocksDbEngine engine;
  private final RocksDB database;
  private final CompactRangeOptions compactionOptions = new CompactRangeOptions();
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("range-collector").factory());
  private final Queue<DeletedRange> largeRanges = new ConcurrentLinkedQueue<>();
  private final AtomicLong deletedBytes = new AtomicLong();
  private final AtomicInteger collectionCount = new AtomicInteger();

  RangeCollector(RocksDbEngine engine, RocksDB database) {
    this.engine = engine;
    this.database = database;
  }

  /** One tombstone covers all rows of a range, so their size is measured. */
  DeletedRange measureRange(byte[] startKey, byte[] endKey) {
    try (Slice start = new Slice(startKey);
        Slice end = new Slice(endKey)) {
      long[] sizes =
          database.getApproximateSizes(
              engine.getColumnFamily(KeySpace.ROWS),
              List.of(new Range(start, end)),
              SizeApproximationFlag.INCLUDE_FILES);
      return new DeletedRange(startKey, endKey, sizes[0]);
    }
  }

  /** Must follow the write of the deletions. */
  @SuppressWarnings("FutureReturnValueIgnored") // runCollection logs its failures.
  void reportRanges(List<DeletedRange> ranges) throws RocksDBException {
    boolean hasLargeRange = false;
    for (DeletedRange range : ranges) {
      deletedBytes.addAndGet(range.sizeBytes);
      if (range.sizeBytes >= MIN_RANGE_BYTES) {
        hasLargeRange = largeRanges.add(range);
      }
    }
    if (hasLargeRange && isSpaceShort()) {
      collectionCount.incrementAndGet();
      executor.schedule(this::runCollection, START_DELAY_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private boolean isSpaceShort() throws RocksDBException {
    long tableBytes =
        database.getLongProperty(
            engine.getColumnFamily(KeySpace.ROWS), "rocksdb.live-sst-files-size");
    return engine.measureDiskBudget().computeLoopBytes(DiskBudget.Use.COMPACTION)
        < deletedBytes.get() + Math.min(tableBytes, MAX_OUTPUT_BYTES);
  }

  /** Returns the size of the deleted ranges that no collector has compacted. */
  long getDeletedBytes() {
    return deletedBytes.get();
  }

  /**
   * Follows a compaction of all rows, at whose start {@link #getDeletedBytes} was {@code bytes}.
   */
  void reportFullCompaction(long bytes) {
    if (deletedBytes.updateAndGet(value -> Math.max(0, value - bytes)) == 0 && !isCollecting()) {
      largeRanges.clear();
    }
  }

  boolean isCollecting() {
    return collectionCount.get() > 0;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The decrement cannot fail.
  private void runCollection() {
    try {
      for (DeletedRange range; (range = largeRanges.peek()) != null; ) {
        if (!engine.compactionGuard.compactRange(
            engine.getColumnFamily(KeySpace.ROWS),
            range.startKey,
            range.endKey,
            compactionOptions)) {
          break;
        }
        largeRanges.poll();
        long compactedBytes = range.sizeBytes;
        deletedBytes.updateAndGet(value -> Math.max(0, value - compactedBytes));
      }
    } catch (RocksDBException | RuntimeException exception) {
      // BackgroundErrors handles the cause.
      if (!executor.isShutdown()) {
        LOGGER.warn("Cannot compact the deleted ranges of {}: {}", engine, exception.toString());
      }
    }
    if (!executor.isShutdown()) {
      executor.schedule(collectionCount::decrementAndGet, END_DELAY_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  /** Ends all flushes and compactions of the database, and waits for the collector's thread. */
  @Override
  public void close() {
    executor.shutdownNow();
    database.cancelAllBackgroundWork(/* wait= */ false);
    executor.close();
    compactionOptions.close();
  }
}
