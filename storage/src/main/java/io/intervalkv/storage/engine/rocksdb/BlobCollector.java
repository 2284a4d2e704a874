package io.intervalkv.storage.engine.rocksdb;

import io.intervalkv.storage.engine.KeySpace;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Returns the disk space of deleted large values, on a thread of its own. RocksDB's built-in policy
 * copies a fixed share of all blob files in each compaction, however little garbage there is, and
 * does nothing without writes. See journal/large-values.md.
 */
final class BlobCollector implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(BlobCollector.class);

  private static final long CHECK_INTERVAL_SECONDS = 2;

  /** A deletion counts as garbage only once a compaction has met it with its value. */
  private static final int CHECK_COUNT_PER_KEY_COMPACTION = 15;

  /** Above this share, the live values of the oldest files are copied to new ones. */
  private static final double MAX_GARBAGE_RATIO = 0.25;

  private static final long MIN_GARBAGE_BYTES = 16 << 20;

  /** One step covers this much or a sixteenth of the files, which it needs as temporary space. */
  private static final long MIN_STEP_BYTES = 128 << 20;

  private static final double MIN_STEP_RATIO = 1.0 / 16;

  /** Covers the snapshot chunks between two measurements, and the pause of compactions. */
  private static final long INSTALL_MARGIN_BYTES = 2 * CompactionGuard.MIN_FREE_BYTES;

  /** Three minutes, which outlast the delay after an aborted compaction. */
  private static final int MAX_FAILED_CHECK_COUNT = 90;

  private final RocksDbEngine engine;
  private final RocksDB database;
  private final ColumnFamilyHandle columnFamily;
  private final CompactRangeOptions compactionOptions =
      new CompactRangeOptions()
          .setBottommostLevelCompaction(
              CompactRangeOptions.BottommostLevelCompaction.kForceOptimized);
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("blob-collector").factory());

  /** Starts as true, because an earlier process may have left deletions. */
  private volatile boolean hasNewDeletions = true;

  private volatile boolean isUrgent;
  private volatile boolean isSuspended;
  private int checkCount;
  private int failedCheckCount;

  private final AtomicLong deletedRangeCount = new AtomicLong();
  private volatile long collectedRangeCount;
  private volatile boolean isSpaceShort;

  BlobCollector(RocksDbEngine engine, RocksDB database) {
    this.engine = engine;
    this.database = database;
    columnFamily = engine.getColumnFamily(KeySpace.LARGE_ROWS);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // runCheck logs its failures.
  void startChecks() {
    executor.scheduleWithFixedDelay(
        this::runCheck, CHECK_INTERVAL_SECONDS, CHECK_INTERVAL_SECONDS, TimeUnit.SECONDS);
  }

  /** Must follow the write of a batch that deletes large values. */
  void reportDeletions() {
    hasNewDeletions = true;
  }

  /** Must follow the write of a batch that deletes a range of large values. */
  void reportDeletedRange() {
    deletedRangeCount.incrementAndGet();
  }

  /**
   * @param freeBytes see {@link RocksDbEngine#measureFreeShareBytes}
   */
  void checkSpace(long freeBytes) throws RocksDBException {
    long liveBytes = getProperty("live-blob-file-size");
    isSpaceShort = liveBytes > 0 && freeBytes < computeStepBytes(liveBytes) + INSTALL_MARGIN_BYTES;
  }

  /**
   * Returns whether the replacements of deleted ranges would take the space that the collection of
   * those ranges needs.
   */
  boolean isReclaimingRanges() {
    return isSpaceShort && deletedRangeCount.get() > collectedRangeCount && !isSuspended;
  }

  /** While {@code newValue} is true, each check looks for new deletions. */
  void setUrgent(boolean newValue) {
    isUrgent = newValue;
  }

  private void runCheck() {
    if (isSuspended) {
      return;
    }
    try {
      if (isReclaimingRanges()) {
        collectRanges();
      }
      collectGarbage(isUrgent || ++checkCount % CHECK_COUNT_PER_KEY_COMPACTION == 0);
    } catch (RocksDBException | RuntimeException exception) {
      // BackgroundErrors handles the cause.
      if (!isSuspended) {
        LOGGER.warn("Cannot collect the blob files of {}: {}", engine, exception.toString());
      }
    }
  }

  /** Runs a complete collection without waiting for the next check. For tests. */
  Future<?> submitCollection() {
    return executor.submit(
        () -> {
          collectGarbage(true);
          return null;
        });
  }

  private void collectGarbage(boolean mayCompactKeys) throws RocksDBException {
    if (mayCompactKeys && hasNewDeletions && getProperty("num-blob-files") > 0) {
      hasNewDeletions = false;
      boolean isCompacted = false;
      try {
        isCompacted = compactKeys();
      } finally {
        if (!isCompacted) {
          hasNewDeletions = true;
        }
      }
      if (!isCompacted) {
        return;
      }
    }
    if (engine.compactionGuard.isPaused()) {
      return;
    }
    // The limit ends the loop if an open snapshot keeps the garbage alive.
    for (int stepCount = 0; stepCount < 1 / MIN_STEP_RATIO && hasExcessGarbage(); stepCount++) {
      if (!relocateOldestFiles(computeStepBytes(getProperty("live-blob-file-size")))) {
        return;
      }
    }
  }

  /**
   * Collects any share of garbage until the space suffices. After lasting failures or one pass over
   * all files, the installs continue without that space.
   */
  private void collectRanges() throws RocksDBException {
    long rangeCount = deletedRangeCount.get();
    boolean isInterrupted = false;
    try {
      boolean canContinue = compactKeys();
      long remainingBytes = getProperty("live-blob-file-size");
      while (canContinue && remainingBytes > 0 && getGarbageBytes() > MIN_GARBAGE_BYTES) {
        long freeBytes = engine.measureFreeShareBytes();
        checkSpace(freeBytes);
        if (!isSpaceShort) {
          isInterrupted = true;
          return;
        }
        long stepBytes =
            Math.min(computeStepBytes(getProperty("live-blob-file-size")), freeBytes / 3);
        canContinue = stepBytes > 0 && relocateOldestFiles(stepBytes);
        remainingBytes -= stepBytes;
      }
      isInterrupted = !canContinue && ++failedCheckCount < MAX_FAILED_CHECK_COUNT;
    } finally {
      if (!isInterrupted) {
        collectedRangeCount = rangeCount;
        failedCheckCount = 0;
      }
    }
  }

  private static long computeStepBytes(long liveBytes) {
    return Math.max(MIN_STEP_BYTES, (long) (MIN_STEP_RATIO * liveBytes));
  }

  /** Returns false if the compaction was refused or aborted. */
  private boolean relocateOldestFiles(long stepBytes) throws RocksDBException {
    double ratio = (double) stepBytes / getProperty("live-blob-file-size");
    // RocksDB rounds the number of files down.
    setRelocatedRatio(Math.min(1, ratio + 1.0 / getProperty("num-blob-files")));
    try {
      return compactKeys();
    } finally {
      setRelocatedRatio(0);
    }
  }

  long getGarbageBytes() throws RocksDBException {
    return getProperty("live-blob-file-garbage-size");
  }

  private boolean hasExcessGarbage() throws RocksDBException {
    return getGarbageBytes()
        > Math.max(MIN_GARBAGE_BYTES, MAX_GARBAGE_RATIO * getProperty("live-blob-file-size"));
  }

  /** Cheap, because the tables hold only keys. Its flush is atomic over all column families. */
  private boolean compactKeys() throws RocksDBException {
    return engine.compactionGuard.compactColumnFamily(columnFamily, compactionOptions);
  }

  private void setRelocatedRatio(double ratio) throws RocksDBException {
    engine.setOptions(
        columnFamily,
        MutableColumnFamilyOptions.builder().setBlobGarbageCollectionAgeCutoff(ratio).build());
  }

  private long getProperty(String name) throws RocksDBException {
    return database.getLongProperty(columnFamily, "rocksdb." + name);
  }

  /** While {@code newValue} is true, the collector runs no compaction. */
  void setSuspended(boolean newValue) {
    isSuspended = newValue;
    compactionOptions.setCanceled(newValue);
  }

  /** Ends all flushes and compactions of the database, and waits for the collector's thread. */
  @Override
  public void close() {
    executor.shutdown();
    setSuspended(true);
    // That flag is not checked while the call waits behind a paced compaction, for up to a minute.
    database.cancelAllBackgroundWork(/* wait= */ false);
    executor.close();
    compactionOptions.close();
  }
}
