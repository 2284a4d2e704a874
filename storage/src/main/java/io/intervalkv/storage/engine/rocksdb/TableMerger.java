package io.intervalkv.storage.engine.rocksdb;

import io.intervalkv.storage.engine.KeySpace;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.ToLongFunction;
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

  /** A compaction into the base level may rewrite so many times the size of level 0. */
  private static final int MAX_BASE_RATIO = 2;

  private final RocksDbEngine engine;
  private final RocksDB database;
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().daemon().name("table-merger").factory());
  private long checkedVersion;

  record Table(String name, int level, long sizeBytes, long entryCount) {}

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
      List<LiveFileMetaData> files = engine.listTables(family);
      List<String> names =
          selectTables(
              files.stream()
                  .sorted(Comparator.comparingLong(LiveFileMetaData::largestSeqno).reversed())
                  .map(
                      file ->
                          new Table(file.fileName(), file.level(), file.size(), file.numEntries()))
                  .toList());
      if (!names.isEmpty()
          && files.stream().noneMatch(file -> file.level() == 0 && file.beingCompacted())
          && engine.compactionGuard.areCompactionsEnabled()) {
        database.compactFiles(options, family, names, /* outputLevel= */ 0, 0, null);
      }
    } catch (RocksDBException exception) {
      // Another compaction has taken the tables. Any other cause also fails the next one of
      // RocksDB.
      LOGGER.debug("Cannot merge the tables of {}: {}", engine, exception.toString());
    }
  }

  /**
   * Returns the newest tables of level 0, or none if that level is worth its compaction. Each table
   * is at most as large as all newer ones together, so each merge at least doubles its size.
   *
   * @param tables those of all levels, newest first
   */
  static List<String> selectTables(List<Table> tables) {
    List<Table> newTables = tables.stream().filter(table -> table.level == 0).toList();
    int baseLevel =
        tables.stream().mapToInt(Table::level).filter(level -> level > 0).min().orElse(-1);
    // Deletions are small, so only their count shows how much of the base level they free.
    if (newTables.size() < MIN_TABLE_COUNT
        || isCompactionCheap(tables, baseLevel, Table::sizeBytes)
        || isCompactionCheap(tables, baseLevel, Table::entryCount)) {
      return List.of();
    }
    int count = 2;
    long sizeBytes = newTables.get(0).sizeBytes + newTables.get(1).sizeBytes;
    while (count < newTables.size() && newTables.get(count).sizeBytes <= sizeBytes) {
      sizeBytes += newTables.get(count++).sizeBytes;
    }
    return newTables.subList(0, count).stream().map(Table::name).toList();
  }

  private static boolean isCompactionCheap(
      List<Table> tables, int baseLevel, ToLongFunction<Table> size) {
    return sumLevel(tables, baseLevel, size) <= MAX_BASE_RATIO * sumLevel(tables, 0, size);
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
