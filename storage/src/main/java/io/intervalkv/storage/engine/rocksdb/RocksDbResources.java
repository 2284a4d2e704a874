package io.intervalkv.storage.engine.rocksdb;

import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.engine.StorageEngine;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Filter;
import org.rocksdb.IndexType;
import org.rocksdb.LRUCache;
import org.rocksdb.WriteBufferManager;

/**
 * The memory budget and options that all {@link RocksDbEngine}s of a process share. Close it after
 * the engines.
 */
public final class RocksDbResources implements AutoCloseable {
  public static final long MIN_MEMORY_BUDGET_BYTES = 16L << 20;

  private static final long MAX_MEMTABLE_BYTES = 64L << 20;
  private static final long MIN_BLOB_BYTES = 4096;
  private static final long MAX_INFO_LOG_BYTES = 4L << 20;
  private static final int INFO_LOG_COUNT = 3;
  private static final int BLOOM_BITS_PER_PREFIX = 10;

  private final Cache blockCache;
  private final WriteBufferManager writeBufferManager;
  private final Filter bloomFilter;
  private final long memtableBytes;

  /**
   * Loads the native library and allocates nothing up front.
   *
   * @param memoryBudgetBytes covers data, index and filter blocks, and memtables, which are flushed
   *     when they reach half of it
   */
  public RocksDbResources(long memoryBudgetBytes) {
    if (memoryBudgetBytes < MIN_MEMORY_BUDGET_BYTES) {
      throw new IllegalArgumentException(
          "memoryBudgetBytes=%d is below the minimum of %d"
              .formatted(memoryBudgetBytes, MIN_MEMORY_BUDGET_BYTES));
    }
    NativeLibrary.loadLibrary();
    blockCache =
        new LRUCache(
            memoryBudgetBytes,
            /* numShardBits= */ -1,
            /* strictCapacityLimit= */ false,
            /* highPriPoolRatio= */ 0.25);
    // A stall could last indefinitely: the memory may be held by a database that has no writes,
    // and RocksDB flushes only the database that is being written.
    writeBufferManager =
        new WriteBufferManager(memoryBudgetBytes / 2, blockCache, /* allowStall= */ false);
    bloomFilter = new BloomFilter(BLOOM_BITS_PER_PREFIX);
    memtableBytes = Math.min(MAX_MEMTABLE_BYTES, memoryBudgetBytes / 8);
  }

  DBOptions createDatabaseOptions() {
    return new DBOptions()
        .setCreateIfMissing(true)
        .setCreateMissingColumnFamilies(true)
        // Without a log, only an atomic flush keeps the column families at one batch boundary.
        .setAtomicFlush(true)
        .setAvoidFlushDuringShutdown(true)
        .setWriteBufferManager(writeBufferManager)
        // The databases of a process share the thread pools that this option sizes.
        .setMaxBackgroundJobs(Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 8))
        // Unthrottled writeback of a whole table would delay the log's fdatasync on the same disk.
        .setBytesPerSync(1L << 20)
        .setAvoidUnnecessaryBlockingIO(true)
        .setMaxManifestFileSize(32L << 20)
        .setMaxLogFileSize(MAX_INFO_LOG_BYTES)
        .setKeepLogFileNum(INFO_LOG_COUNT);
  }

  ColumnFamilyOptions createColumnFamilyOptions(KeySpace keySpace) {
    // Partitioned indexes and filters stay within the budget without multi-megabyte cache misses.
    BlockBasedTableConfig tableConfig =
        new BlockBasedTableConfig()
            .setBlockCache(blockCache)
            .setCacheIndexAndFilterBlocks(true)
            .setCacheIndexAndFilterBlocksWithHighPriority(true)
            .setPinL0FilterAndIndexBlocksInCache(true)
            .setIndexType(IndexType.kTwoLevelIndexSearch);
    ColumnFamilyOptions options =
        new ColumnFamilyOptions()
            .setWriteBufferSize(memtableBytes)
            .setMaxWriteBufferNumber(4)
            // Metadata is short-lived, and outcome records are mostly random bits.
            .setCompressionType(CompressionType.NO_COMPRESSION);
    if (keySpace == KeySpace.ROWS) {
      tableConfig
          .setFilterPolicy(bloomFilter)
          .setWholeKeyFiltering(false)
          .setPartitionFilters(true);
      options
          .useFixedLengthPrefixExtractor(StorageEngine.ROW_PREFIX_BYTES)
          .setMemtablePrefixBloomSizeRatio(0.02)
          .setBottommostCompressionType(CompressionType.LZ4_COMPRESSION)
          .setEnableBlobFiles(true)
          .setMinBlobSize(MIN_BLOB_BYTES)
          .setEnableBlobGarbageCollection(true)
          // Row entries of blobs are so small that they seldom trigger a compaction by size.
          .setBlobGarbageCollectionForceThreshold(0.5);
    }
    return options.setTableFormatConfig(tableConfig);
  }

  @Override
  public void close() {
    bloomFilter.close();
    writeBufferManager.close();
    blockCache.close();
  }
}
