package io.intervalkv.storage.engine.rocksdb;

import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.engine.StorageEngine;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicInteger;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionPriority;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.Filter;
import org.rocksdb.HyperClockCache;
import org.rocksdb.IndexType;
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

  /** Holds the rows between two flushes of the log, so that each level-0 table is large. */
  private static final long MAX_ROW_MEMTABLE_BYTES = 128L << 20;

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

  /** Holds at least 16 of the longest keys, which keeps the top level of an index small. */
  private static final long INDEX_PARTITION_BYTES = 128 << 10;

  /** The size of the base level, which each compaction of level 0 rewrites, in memtables. */
  private static final int BASE_LEVEL_MEMTABLE_COUNT = 16;

  /** The databases of a process take these in turn, so that equal loads do not compact together. */
  private static final List<Integer> ROW_COMPACTION_TABLE_COUNTS = List.of(8, 11, 9, 12, 10);

  private static final int LARGE_ROW_COMPACTION_TABLE_COUNT = 8;

  /** Is below the size for which {@code malloc} maps new pages, each of which costs a fault. */
  private static final long ROW_ARENA_BLOCK_BYTES = 256 << 10;

  /** For the key spaces that are seldom read. */
  private static final int OTHER_COMPACTION_TABLE_COUNT = 16;

  /** A last resort: {@link WriteDelay} slows the writes long before. */
  private static final int STOP_TABLE_COUNT = 512;

  private static final long STOP_BACKLOG_BYTES = 512L << 30;

  /** With more, RocksDB would delay writes. With these, they wait for one flush at most. */
  private static final int MAX_MEMTABLE_COUNT = 3;

  private final Cache blockCache;
  private final WriteBufferManager writeBufferManager;
  private final Filter bloomFilter;
  private final long memtableBytes;
  private final long rowMemtableBytes;
  private final long baseLevelBytes;
  private final int maxOpenFileCount;
  private final AtomicInteger databaseCount = new AtomicInteger();
  private final JobPriorities jobPriorities = new JobPriorities(new SpareCpuDetector());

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
    // A lookup gets a filter of each table from the cache, so the read threads would queue for the
    // locks of an LRU cache. A charge of 0 lets the table grow as needed.
    blockCache =
        new HyperClockCache(
            memoryBudgetBytes,
            /* estimatedEntryCharge= */ 0,
            CACHE_SHARD_BITS,
            /* strictCapacityLimit= */ false);
    // A stall could last indefinitely: the memory may be held by a database that has no writes,
    // and RocksDB flushes only the database that is being written.
    writeBufferManager =
        new WriteBufferManager(memoryBudgetBytes / 2, blockCache, /* allowStall= */ false);
    bloomFilter = new BloomFilter(BLOOM_BITS_PER_PREFIX);
    memtableBytes = Math.min(MAX_MEMTABLE_BYTES, memoryBudgetBytes / 8);
    rowMemtableBytes = Math.min(MAX_ROW_MEMTABLE_BYTES, memoryBudgetBytes / 8);
    baseLevelBytes = BASE_LEVEL_MEMTABLE_COUNT * memtableBytes;
  }

  /**
   * Keeps at least one compaction thread and one flush thread per database. A paced job occupies
   * its thread while it sleeps, and the backlog of another database does not raise its rate.
   */
  void registerDatabase() {
    int threadCount = databaseCount.incrementAndGet();
    Env.getDefault().incBackgroundThreadsIfNeeded(threadCount, Priority.LOW);
    Env.getDefault().incBackgroundThreadsIfNeeded(threadCount, Priority.HIGH);
  }

  void unregisterDatabase() {
    databaseCount.decrementAndGet();
  }

  int getDatabaseCount() {
    return databaseCount.get();
  }

  /** Returns the memory that the cache cannot evict. */
  long getPinnedBytes() {
    return blockCache.getPinnedUsage();
  }

  JobPriorities getJobPriorities() {
    return jobPriorities;
  }

  long getMemtableBytes() {
    return memtableBytes;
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
        // A compaction would allocate 70 MiB at once, between two checks of CompactionGuard.
        .setAllowFAllocate(false)
        .setAvoidUnnecessaryBlockingIO(true)
        .setMaxManifestFileSize(32L << 20)
        .setMaxLogFileSize(MAX_INFO_LOG_BYTES)
        .setKeepLogFileNum(INFO_LOG_COUNT);
  }

  /** Returns the count of level-0 tables at which the next database compacts its rows. */
  private int selectRowCompactionTableCount() {
    return ROW_COMPACTION_TABLE_COUNTS.get(
        databaseCount.get() % ROW_COMPACTION_TABLE_COUNTS.size());
  }

  ColumnFamilyOptions createColumnFamilyOptions(KeySpace keySpace) {
    BlockBasedTableConfig tableConfig =
        new BlockBasedTableConfig()
            .setBlockCache(blockCache)
            .setCacheIndexAndFilterBlocks(true)
            .setCacheIndexAndFilterBlocksWithHighPriority(true)
            // With long keys an index is a quarter of its table, and a block that is pinned or in
            // use exceeds the capacity of the cache.
            .setIndexType(IndexType.kTwoLevelIndexSearch)
            .setMetadataBlockSize(INDEX_PARTITION_BYTES)
            .setPinTopLevelIndexAndFilter(false)
            .setBlockSize(BLOCK_BYTES);
    // Batches are sorted, so the search of each insert starts at the previous one, instead of the
    // top of the skip list. The Java binding has no setter.
    Properties properties = new Properties();
    properties.setProperty("memtable_insert_with_hint_prefix_extractor", "capped:1");
    ColumnFamilyOptions options =
        ColumnFamilyOptions.getColumnFamilyOptionsFromProps(properties)
            .setWriteBufferSize(memtableBytes)
            .setMaxWriteBufferNumber(MAX_MEMTABLE_COUNT)
            .setMaxBytesForLevelBase(baseLevelBytes)
            // The level-0 tables of different shards need not overlap. The default would compact
            // the
            // new tables of one shard again and again, while those of the others accumulate.
            .setCompactionPriority(CompactionPriority.OldestSmallestSeqFirst)
            .setLevel0FileNumCompactionTrigger(OTHER_COMPACTION_TABLE_COUNT)
            .setSoftPendingCompactionBytesLimit(STOP_BACKLOG_BYTES)
            .setHardPendingCompactionBytesLimit(STOP_BACKLOG_BYTES)
            .setLevel0SlowdownWritesTrigger(STOP_TABLE_COUNT)
            .setLevel0StopWritesTrigger(STOP_TABLE_COUNT)
            // The stored size of rows bounds the work of a page and the output of a compaction.
            .setCompressionType(CompressionType.NO_COMPRESSION);
    if (keySpace == KeySpace.ROWS) {
      tableConfig.setFilterPolicy(bloomFilter).setWholeKeyFiltering(false);
      options
          .setWriteBufferSize(rowMemtableBytes)
          .setArenaBlockSize(ROW_ARENA_BLOCK_BYTES)
          .setLevel0FileNumCompactionTrigger(selectRowCompactionTableCount())
          .useFixedLengthPrefixExtractor(StorageEngine.ROW_PREFIX_BYTES)
          .setMemtablePrefixBloomSizeRatio(0.02);
    } else if (keySpace == KeySpace.METADATA) {
      // Most of it is the queue of the garbage collector, whose sorted keys shrink to a third.
      options.setCompressionType(CompressionType.LZ4_COMPRESSION);
    } else if (keySpace == KeySpace.LARGE_ROWS) {
      options
          .setLevel0FileNumCompactionTrigger(LARGE_ROW_COMPACTION_TABLE_COUNT)
          .setEnableBlobFiles(true)
          .setEnableBlobGarbageCollection(true)
          // BlobCollector raises it for each of its steps.
          .setBlobGarbageCollectionAgeCutoff(0);
    }
    return options.setTableFormatConfig(tableConfig);
  }

  /** If {@code isUrgent}, writes wait for the compactions that remove superseded rows. */
  MutableColumnFamilyOptions createRowCompactionOptions(boolean isUrgent, int usualTableCount) {
    return MutableColumnFamilyOptions.builder()
        .setLevel0FileNumCompactionTrigger(isUrgent ? 1 : usualTableCount)
        .setLevel0StopWritesTrigger(isUrgent ? 3 : STOP_TABLE_COUNT)
        .setMaxBytesForLevelBase(isUrgent ? baseLevelBytes / 2 : baseLevelBytes)
        .build();
  }

  @Override
  public void close() {
    jobPriorities.close();
    bloomFilter.close();
    writeBufferManager.close();
    blockCache.close();
  }
}
