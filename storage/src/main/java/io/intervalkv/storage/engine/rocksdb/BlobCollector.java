package io.intervalkv.storage.engine.rocksdb;

import io.intervalkv.storage.engine.DiskBudget;
import io.intervalkv.storage.engine.DiskBudget.Use;
import io.intervalkv.storage.engine.KeySpace;
import java.io.File;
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
 * does nothing without writes. See journal/large-values.md and journal/disk-budget.md.
 */
final class BlobCollector implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(BlobCollector.class);

  private static final long CHECK_INTERVAL_SECONDS = 2;

  /** A deletion counts as garbage only once a compaction has met it with its value. */
  private static final int CHECK_COUNT_PER_KEY_COMPACTION = 15;

  /**
   * Above this share of garbage, the live values of the oldest files are copied to new ones. With
   * uniform updates, each value is then written 2.7 times.
   */
  private static final double MAX_GARBAGE_RATIO = 0.2;

  /** The share without spare disk space, at which each value is written 10 times. */
  private static final double MIN_GARBAGE_RATIO = 0.05;

  private static final long MIN_GARBAGE_BYTES = 16 << 20;

  /** One step covers this much or this share of the files, which it needs as temporary space. */
  private static final long MIN_STEP_BYTES = 128 << 20;

  private static final double MIN_STEP_RATIO = 1.0 / 32;

  /** Three minutes, which outlast the delay after an aborted compaction. */
  private static final int MAX_FAILED_CHECK_COUNT = 90;

  private final RocksDbEngine engine;
  private final RocksDB database;
  private final ColumnFamilyHandle columnFamily;
  final CompactRangeOptions compactionOptions =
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

  void checkSpace(DiskBudget budget) throws RocksDBException {
    long fileBytes = getFileBytes();
    isSpaceShort =
        fileBytes > 0 && budget.computeLoopBytes(Use.REPAIR) < computeStepBytes(fileBytes);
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
      if (relocateOldestFiles() == 0) {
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
      long remainingBytes = getFileBytes();
      while (canContinue && remainingBytes > 0 && getGarbageBytes() > MIN_GARBAGE_BYTES) {
        checkSpace(engine.measureDiskBudget());
        if (!isSpaceShort) {
          isInterrupted = true;
          return;
        }
        long stepBytes = relocateOldestFiles();
        canContinue = stepBytes > 0;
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

  private static long computeStepBytes(long fileBytes) {
    return Math.max(MIN_STEP_BYTES, (long) (MIN_STEP_RATIO * fileBytes));
  }

  /**
   * Copies the live values of at least one file, and of further ones within a third of the free
   * space.
   *
   * @return the size of those files, or 0 if the compaction was refused or aborted
   */
  private long relocateOldestFiles() throws RocksDBException {
    long maxStepBytes =
        Math.min(
            computeStepBytes(getFileBytes()),
            engine.measureDiskBudget().computeLoopBytes(Use.LOG) / 3);
    // The files of flushes are much smaller than those of earlier steps.
    long[] fileSizes = engine.listBlobFiles().stream().mapToLong(File::length).toArray();
    int fileCount = 0;
    long stepBytes = 0;
    while (fileCount < fileSizes.length
        && (fileCount == 0 || stepBytes + fileSizes[fileCount] <= maxStepBytes)) {
      stepBytes += fileSizes[fileCount++];
    }
    // RocksDB rounds the number of files down, so the ratio must not be slightly too low.
    setRelocatedRatio(Math.min(1, (fileCount + 0.01) / Math.max(1, fileSizes.length)));
    try {
      return compactKeys() ? stepBytes : 0;
    } finally {
      setRelocatedRatio(0);
    }
  }

  private long getFileBytes() throws RocksDBException {
    return getProperty("live-blob-file-size");
  }

  long getGarbageBytes() throws RocksDBException {
    return getProperty("live-blob-file-garbage-size");
  }

  private boolean hasExcessGarbage() throws RocksDBException {
    long garbageBytes = getGarbageBytes();
    long spareBytes = engine.measureDiskBudget().computeLoopBytes(Use.SPARE);
    return garbageBytes > computeToleratedBytes(getFileBytes(), garbageBytes, spareBytes);
  }

  /** Garbage may take half of the space that would be spare without it. */
  private static long computeToleratedBytes(long fileBytes, long garbageBytes, long spareBytes) {
    return Math.max(
        MIN_GARBAGE_BYTES,
        Math.clamp(
            garbageBytes / 2 + spareBytes / 2,
            (long) (MIN_GARBAGE_RATIO * fileBytes),
            (long) (MAX_GARBAGE_RATIO * fileBytes)));
  }

  /** Cheap, because the tables hold only keys. Its flush is atomic over all column families. */
  private boolean compactKeys() throws RocksDBException {
    synchronized (compactionOptions) {
      // An abort of all compactions sets this flag, and their resumption does not clear it.
      compactionOptions.setCanceled(isSuspended);
    }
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
    synchronized (compactionOptions) {
      isSuspended = newValue;
      compactionOptions.setCanceled(newValue);
    }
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
