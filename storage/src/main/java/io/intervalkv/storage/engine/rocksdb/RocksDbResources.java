package io.intervalkv.storage.engine.rocksdb;

import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.engine.StorageEngine;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicInteger;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.Filter;
import org.rocksdb.LRUCache;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.Priority;
import org.rocksdb.WriteBufferManager;

/**
 * The memory budget and options that all {@link RocksDbEngine}s of a process share. Close it after
 * the engines.
 */
public final class RocksDbResources implements AutoCloseable {
  public static final long MIN_MEMORY_BUDGET_BYTES = 16L << 20;

  private static final long MAX_MEMTABLE_BYTES = 64L << 20;
  private static final long MAX_INFO_LOG_BYTES = 4L << 20;
  private static final int INFO_LOG_COUNT = 3;

  /**
   * Each insert looks up an absent key, and a false positive in any table costs a thread change.
   */
  private static final int BLOOM_BITS_PER_PREFIX = 16;

  /** The size of one disk write of a flush or a compaction, for which a log write may wait. */
  private static final long WRITEBACK_BYTES = 256 << 10;

  /** Few threads share the cache, and each shard must hold several filters of whole tables. */
  private static final int CACHE_SHARD_BITS = 2;

  /** Flushes and compactions have a cost per block. See journal/storage-layout.md. */
  private static final long BLOCK_BYTES = 16 << 10;

  /** With the table counts below, this lets a compaction absorb many flushes at once. */
  private static final long BASE_LEVEL_BYTES = 1L << 30;

  private static final int ROW_COMPACTION_TABLE_COUNT = 8;

  /** For the key spaces that are seldom read. */
  private static final int OTHER_COMPACTION_TABLE_COUNT = 16;

  /** Slow lookups are better than a write stall, which would soon stop the loop's replicas. */
  private static final int SLOWDOWN_TABLE_COUNT = 64;

  private static final int STOP_TABLE_COUNT = 96;

  private final Cache blockCache;
  private final WriteBufferManager writeBufferManager;
  private final Filter bloomFilter;
  private final long memtableBytes;
  private final int maxOpenFileCount;
  private final AtomicInteger databaseCount = new AtomicInteger();

  /** Keeps all files of each database open. */
  public RocksDbResources(long memoryBudgetBytes) {
    this(memoryBudgetBytes, -1);
  }

  /**
   * Loads the native library and allocates nothing up front.
   *
   * @param memoryBudgetBytes covers data, index and filter blocks, and memtables, which are flushed
   *     when they reach half of it
   * @param maxOpenFileCount the tables and blob files that each database keeps open
   */
  public RocksDbResources(long memoryBudgetBytes, int maxOpenFileCount) {
    if (memoryBudgetBytes < MIN_MEMORY_BUDGET_BYTES) {
      throw new IllegalArgumentException(
          "memoryBudgetBytes=%d is below the minimum of %d"
              .formatted(memoryBudgetBytes, MIN_MEMORY_BUDGET_BYTES));
    }
    this.maxOpenFileCount = maxOpenFileCount;
    NativeLibrary.loadLibrary();
    blockCache =
        new LRUCache(
            memoryBudgetBytes,
            CACHE_SHARD_BITS,
            /* strictCapacityLimit= */ false,
            /* highPriPoolRatio= */ 0.25);
    // A stall could last indefinitely: the memory may be held by a database that has no writes,
    // and RocksDB flushes only the database that is being written.
    writeBufferManager =
        new WriteBufferManager(memoryBudgetBytes / 2, blockCache, /* allowStall= */ false);
    bloomFilter = new BloomFilter(BLOOM_BITS_PER_PREFIX);
    memtableBytes = Math.min(MAX_MEMTABLE_BYTES, memoryBudgetBytes / 8);
  }

  /**
   * Keeps at least one compaction thread per database. A paced compaction occupies its thread while
   * it sleeps, and the backlog of another database does not raise its rate.
   */
  void registerDatabase() {
    Env.getDefault().incBackgroundThreadsIfNeeded(databaseCount.incrementAndGet(), Priority.LOW);
  }

  void unregisterDatabase() {
    databaseCount.decrementAndGet();
  }

  DBOptions createDatabaseOptions() {
    // For FileScrubber. The Java binding has no setter.
    Properties properties = new Properties();
    properties.setProperty("file_checksum_gen_factory", "FileChecksumGenCrc32cFactory");
    return DBOptions.getDBOptionsFromProps(properties)
        // See BackgroundErrors.
        .setParanoidChecks(false)
        .setCreateIfMissing(true)
        .setCreateMissingColumnFamilies(true)
        // Without a log, only an atomic flush keeps the column families at one batch boundary.
        .setAtomicFlush(true)
        .setMaxOpenFiles(maxOpenFileCount)
        // Each shard rounds its capacity up, so the default of 64 shards would exceed a low limit.
        .setTableCacheNumshardbits(CACHE_SHARD_BITS)
        .setAvoidFlushDuringShutdown(true)
        .setWriteBufferManager(writeBufferManager)
        // The databases of a process share the thread pools that this option sizes.
        .setMaxBackgroundJobs(Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 8))
        // Unthrottled writeback of a whole table would delay the log's fdatasync on the same disk.
        .setBytesPerSync(WRITEBACK_BYTES)
        .setWritableFileMaxBufferSize(WRITEBACK_BYTES)
        .setStrictBytesPerSync(true)
        // When flushes lag, the default of 16 MiB/s makes the writer sleep for seconds after one
        // batch.
        .setDelayedWriteRate(512L << 20)
        .setAvoidUnnecessaryBlockingIO(true)
        .setMaxManifestFileSize(32L << 20)
        .setMaxLogFileSize(MAX_INFO_LOG_BYTES)
        .setKeepLogFileNum(INFO_LOG_COUNT);
  }

  ColumnFamilyOptions createColumnFamilyOptions(KeySpace keySpace) {
    BlockBasedTableConfig tableConfig =
        new BlockBasedTableConfig()
            .setBlockCache(blockCache)
            .setCacheIndexAndFilterBlocks(true)
            .setCacheIndexAndFilterBlocksWithHighPriority(true)
            .setPinL0FilterAndIndexBlocksInCache(true)
            .setBlockSize(BLOCK_BYTES);
    ColumnFamilyOptions options =
        new ColumnFamilyOptions()
            .setWriteBufferSize(memtableBytes)
            .setMaxWriteBufferNumber(4)
            .setMaxBytesForLevelBase(BASE_LEVEL_BYTES)
            .setLevel0FileNumCompactionTrigger(
                keySpace == KeySpace.ROWS || keySpace == KeySpace.LARGE_ROWS
                    ? ROW_COMPACTION_TABLE_COUNT
                    : OTHER_COMPACTION_TABLE_COUNT)
            .setLevel0SlowdownWritesTrigger(SLOWDOWN_TABLE_COUNT)
            .setLevel0StopWritesTrigger(STOP_TABLE_COUNT)
            // Tables hold only small values, and compressing them was a sixth of a compaction's
            // cost.
            .setCompressionType(CompressionType.NO_COMPRESSION);
    if (keySpace == KeySpace.ROWS) {
      tableConfig.setFilterPolicy(bloomFilter).setWholeKeyFiltering(false);
      options
          .useFixedLengthPrefixExtractor(StorageEngine.ROW_PREFIX_BYTES)
          .setMemtablePrefixBloomSizeRatio(0.02);
    } else if (keySpace == KeySpace.LARGE_ROWS) {
      options
          .setEnableBlobFiles(true)
          .setEnableBlobGarbageCollection(true)
          // BlobCollector raises it for each of its steps.
          .setBlobGarbageCollectionAgeCutoff(0);
    }
    return options.setTableFormatConfig(tableConfig);
  }

  /** If {@code isUrgent}, writes wait for the compactions that remove superseded rows. */
  static MutableColumnFamilyOptions createRowCompactionOptions(boolean isUrgent) {
    return MutableColumnFamilyOptions.builder()
        .setLevel0FileNumCompactionTrigger(isUrgent ? 1 : ROW_COMPACTION_TABLE_COUNT)
        .setLevel0StopWritesTrigger(isUrgent ? 3 : STOP_TABLE_COUNT)
        .setMaxBytesForLevelBase(isUrgent ? BASE_LEVEL_BYTES / 2 : BASE_LEVEL_BYTES)
        .build();
  }

  @Override
  public void close() {
    bloomFilter.close();
    writeBufferManager.close();
    blockCache.close();
  }
}
