package io.intervalkv.storage.engine.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.engine.rocksdb.TableMerger.Table;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDBException;

class TableMergerTest {
  private static final int BASE_ROW_COUNT = 5000;

  @Test
  void leavesATableThatIsLargerThanAllNewerOnes() {
    List<Table> tables = createTables(1000, 1000, 1, 1, 1, 3, 7, 1);

    assertThat(TableMerger.selectTables(tables)).containsExactly("0", "1", "2", "3");
  }

  @Test
  void leavesALevelWithLargeFlushesManyBytesOrManyDeletionsToItsCompaction() {
    assertThat(TableMerger.selectTables(createTables(20, 1000, 1, 1, 1, 1, 1, 15))).isEmpty();
    assertThat(TableMerger.selectTables(createTables(16, 1000, 1, 1, 1, 1, 1, 1))).isEmpty();
    assertThat(TableMerger.selectTables(createTables(1000, 12, 1, 1, 1, 1, 1, 1))).isEmpty();
    assertThat(TableMerger.selectTables(createTables(17, 13, 1, 1, 1, 1, 1, 1))).hasSize(6);
  }

  /** Level 0 stays above a twentieth of the base level, below which RocksDB would merge it too. */
  @Test
  @Timeout(60)
  void rewritesNoBaseTableForSmallFlushes(@TempDir Path directory) throws Exception {
    try (RocksDbResources resources = new RocksDbResources(64L << 20);
        RocksDbEngine engine = RocksDbEngine.openEngine(directory, resources);
        CompactRangeOptions options = new CompactRangeOptions()) {
      writeTable(engine, /* stride= */ 1, (byte) 0);
      engine.compactionGuard.compactColumnFamily(engine.getColumnFamily(KeySpace.ROWS), options);
      List<String> baseNames = listTableNames(engine, false);

      for (byte content = 1; content <= 12; content++) {
        writeTable(engine, /* stride= */ 50 + content, content);
        while (listTableNames(engine, true).size() >= TableMerger.MIN_TABLE_COUNT) {
          Thread.sleep(10);
        }
      }

      assertThat(listTableNames(engine, false)).isNotEmpty().isEqualTo(baseNames);
      assertThat(engine.get(KeySpace.ROWS, createKey(0))).startsWith(12);
      assertThat(engine.get(KeySpace.ROWS, createKey(51))).startsWith(1);
      assertThat(engine.get(KeySpace.ROWS, createKey(1))).startsWith(0);
    }
  }

  private static List<Table> createTables(long baseBytes, long baseEntryCount, long... newSizes) {
    List<Table> tables = new ArrayList<>();
    for (long size : newSizes) {
      tables.add(new Table(String.valueOf(tables.size()), 0, size, size, size));
    }
    tables.add(new Table("base", 5, baseBytes, baseEntryCount, 0));
    tables.add(new Table("last", 6, 10 * baseBytes, 10 * baseEntryCount, 0));
    return tables;
  }

  private static void writeTable(RocksDbEngine engine, int stride, byte content) {
    byte[] value = ByteBuffer.allocate(100).put(content).array();
    engine.write(
        batch -> {
          for (int index = 0; index < BASE_ROW_COUNT; index += stride) {
            batch.put(KeySpace.ROWS, createKey(index), value);
          }
        });
    engine.flushGradually();
  }

  private static byte[] createKey(long index) {
    return ByteBuffer.allocate(Long.BYTES).putLong(index).array();
  }

  private static List<String> listTableNames(RocksDbEngine engine, boolean isLevelZero)
      throws RocksDBException {
    return engine.listTables(engine.getColumnFamily(KeySpace.ROWS)).stream()
        .filter(table -> (table.level() == 0) == isLevelZero)
        .map(LiveFileMetaData::fileName)
        .toList();
  }
}
