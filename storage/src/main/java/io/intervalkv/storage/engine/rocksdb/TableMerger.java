package io.intervalkv.storage.engine.rocksdb;

import io.intervalkv.storage.engine.KeySpace;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Merges small level-0 tables of rows with each other, on a thread of its own. Flushes are atomic,
 * so large values cause many such tables. RocksDB counts tables whatever their size, and would
 * rewrite the base level for every few of them. See journal/large-values.md.
 */
final class TableMerger implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(TableMerger.class);

  /** Is below the count at which RocksDB compacts level 0. */
  static final int MIN_TABLE_COUNT = 6;

  /** A flush of at least this share of the base level is not worth a merge. */
  private static final double MAX_FLUSH_RATIO = 1.0 / 16;

  /** Deletions are small, so only their count shows how much of the base level they free. */
  private static final double MAX_DELETED_RATIO = 0.5;

  private final RocksDbEngine engine;
  private final RocksDB database;
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().daemon().name("table-merger").factory());
  private long checkedVersion;

  record Table(String name, int level, long sizeBytes, long entryCount, long deletionCount) {}

  TableMerger(RocksDbEngine engine, RocksDB database) {
    this.engine = engine;
    this.database = database;
  }

  /** Starts a merge if one is due. One call runs at a time. */
  void checkTables() throws RocksDBException {
    ColumnFamilyHandle family = engine.getColumnFamily(KeySpace.ROWS);
    // Each flush and each compaction increments this number.
    long version = database.getLongProperty(family, "rocksdb.current-super-version-number");
    long tableCount = Long.parseLong(database.getProperty(family, "rocksdb.num-files-at-level0"));
    if (version != checkedVersion && tableCount >= MIN_TABLE_COUNT) {
      executor.execute(() -> mergeTables(family));
    }
    checkedVersion = version;
  }

  private void mergeTables(ColumnFamilyHandle family) {
    try (CompactionOptions options =
        new CompactionOptions().setCompression(CompressionType.NO_COMPRESSION)) {
      List<String> names = selectTables(listTables(family));
      if (!names.isEmpty() && engine.compactionGuard.areCompactionsEnabled()) {
        database.compactFiles(options, family, names, /* outputLevel= */ 0, 0, null);
      }
    } catch (RocksDBException exception) {
      // Another compaction has taken the tables. Any other cause also fails the next one of
      // RocksDB.
      LOGGER.debug("Cannot merge the tables of {}: {}", engine, exception.toString());
    }
  }

  /** Returns the newest first. Those that are leaving level 0 count as part of the base level. */
  private List<Table> listTables(ColumnFamilyHandle family) throws RocksDBException {
    List<LiveFileMetaData> files = engine.listTables(family);
    int baseLevel = findBaseLevel(files.stream().mapToInt(LiveFileMetaData::level));
    return files.stream()
        .sorted(Comparator.comparingLong(LiveFileMetaData::largestSeqno).reversed())
        .map(
            file ->
                new Table(
                    file.fileName(),
                    file.level() == 0 && file.beingCompacted() ? baseLevel : file.level(),
                    file.size(),
                    file.numEntries(),
                    file.numDeletions()))
        .toList();
  }

  private static int findBaseLevel(IntStream levels) {
    return levels.filter(level -> level > 0).min().orElse(1);
  }

  /**
   * Returns the newest tables of level 0, or none if that level is worth its compaction. Each table
   * is at most as large as all newer ones together, so each merge at least doubles its size.
   *
   * @param tables those of all levels, newest first
   */
  static List<String> selectTables(List<Table> tables) {
    List<Table> newTables = tables.stream().filter(table -> table.level == 0).toList();
    int baseLevel = findBaseLevel(tables.stream().mapToInt(Table::level));
    long baseBytes = sumLevel(tables, baseLevel, Table::sizeBytes);
    if (newTables.size() < MIN_TABLE_COUNT
        || newTables.getFirst().sizeBytes >= MAX_FLUSH_RATIO * baseBytes
        || sumLevel(tables, 0, Table::sizeBytes) >= baseBytes
        || sumLevel(tables, 0, Table::deletionCount)
            >= MAX_DELETED_RATIO * sumLevel(tables, baseLevel, Table::entryCount)) {
      return List.of();
    }
    int count = 2;
    long sizeBytes = newTables.get(0).sizeBytes + newTables.get(1).sizeBytes;
    while (count < newTables.size() && newTables.get(count).sizeBytes <= sizeBytes) {
      sizeBytes += newTables.get(count++).sizeBytes;
    }
    return newTables.subList(0, count).stream().map(Table::name).toList();
  }

  private static long sumLevel(List<Table> tables, int level, ToLongFunction<Table> size) {
    return tables.stream().filter(table -> table.level == level).mapToLong(size).sum();
  }

  /** Ends all flushes and compactions of the database, and waits for the thread. */
  @Override
  public void close() {
    executor.shutdown();
    database.cancelAllBackgroundWork(/* wait= */ false);
    executor.close();
  }
}
