package io.intervalkv.storage.engine.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.storage.engine.CacheMissException;
import io.intervalkv.storage.engine.EngineBatch;
import io.intervalkv.storage.engine.EngineCursor;
import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.engine.StorageEngine;
import io.intervalkv.storage.file.CorruptStorageException;
import io.intervalkv.storage.file.StorageIoException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.Env;
import org.rocksdb.Priority;

class RocksDbEngineTest {
  private static final byte[] END_KEY = {-1};

  private final RocksDbResources resources =
      new RocksDbResources(RocksDbResources.MIN_MEMORY_BUDGET_BYTES);
  @TempDir Path directory;

  @AfterEach
  void closeResources() {
    resources.close();
  }

  private static byte[] createKey(long prefix, long suffix) {
    return ByteBuffer.allocate(2 * Long.BYTES).putLong(prefix).putLong(suffix).array();
  }

  private static void writeBatch(StorageEngine engine, int batchIndex, int rowBytes) {
    EngineBatch batch = new EngineBatch();
    for (KeySpace keySpace : KeySpace.values()) {
      byte[] value = new byte[keySpace == KeySpace.ROWS ? rowBytes : 1];
      batch.put(keySpace, createKey(batchIndex, 0), value);
    }
    engine.write(batch);
  }

  private static int countEntries(StorageEngine engine, KeySpace keySpace) {
    int entryCount = 0;
    try (EngineCursor cursor = engine.openCursor(keySpace)) {
      for (boolean isValid = cursor.seek(new byte[0], END_KEY); isValid; isValid = cursor.next()) {
        entryCount++;
      }
    }
    return entryCount;
  }

  /** Only the rows fill their memtable. Writes block once four memtables wait for a flush. */
  @Test
  void recoversOneBatchPrefixInAllKeySpacesAfterAutomaticFlushes() {
    int batchCount = 201;
    try (RocksDbEngine engine = RocksDbEngine.openEngine(directory, resources)) {
      for (int batchIndex = 0; batchIndex < batchCount; batchIndex++) {
        writeBatch(engine, batchIndex, 100_000);
      }
    }
    try (RocksDbEngine engine = RocksDbEngine.openEngine(directory, resources)) {
      int rowCount = countEntries(engine, KeySpace.ROWS);
      assertThat(rowCount).isBetween(1, batchCount - 1);
      assertThat(countEntries(engine, KeySpace.METADATA)).isEqualTo(rowCount);
      assertThat(countEntries(engine, KeySpace.OUTCOMES)).isEqualTo(rowCount);
      assertThat(engine.get(KeySpace.ROWS, createKey(rowCount - 1, 0))).hasSize(100_000);
    }
  }

  @Test
  void writesAndDeletesFromReusedBuffersOfAnySize() {
    try (RocksDbEngine engine = RocksDbEngine.openEngine(directory, resources)) {
      for (int keyLength : new int[] {20, 1024, 1025}) {
        for (int valueLength : new int[] {0, 64 << 10, (64 << 10) + 1}) {
          byte[] source = new byte[keyLength + 2];
          Arrays.fill(source, 1, keyLength + 1, (byte) 7);
          byte[] key = Arrays.copyOfRange(source, 1, keyLength + 1);
          BinaryWriter value = new BinaryWriter();
          value.writeRawBytes(new byte[valueLength], 0, valueLength);

          engine.write(
              batch -> {
                batch.putCopy(KeySpace.ROWS, Arrays.copyOf(key, keyLength + 1), keyLength, value);
                Arrays.fill(value.getBuffer(), (byte) 1);
                batch.putCopy(KeySpace.ROWS, source, keyLength, value);
              });
          assertThat(engine.get(KeySpace.ROWS, key)).isEqualTo(new byte[valueLength]);

          engine.write(batch -> batch.deleteSlice(KeySpace.ROWS, source, 1, keyLength));
          assertThat(engine.get(KeySpace.ROWS, key)).isNull();
        }
      }
    }
  }

  @Test
  void appliesNewUpperBoundAtEachSeekAcrossBlocksAndFiles() {
    try (RocksDbEngine engine = RocksDbEngine.openEngine(directory, resources)) {
      int keyCount = 30_000;
      for (int fileIndex = 0; fileIndex < 5; fileIndex++) {
        EngineBatch batch = new EngineBatch();
        for (int keyIndex = fileIndex * 2; keyIndex < keyCount; keyIndex += 10) {
          batch.put(KeySpace.ROWS, createKey(keyIndex / 100, keyIndex), new byte[100]);
        }
        engine.write(batch);
        engine.flush();
      }
      try (EngineCursor cursor = engine.openRowLookupCursor()) {
        for (int stride : new int[] {1, keyCount - 1, 7919}) {
          for (int step = 0; step < keyCount; step++) {
            int keyIndex = step * stride % keyCount;
            byte[] endKey = createKey(keyIndex / 100, keyIndex + 1L);
            assertThat(cursor.seek(createKey(keyIndex / 100, keyIndex), endKey))
                .isEqualTo(keyIndex % 2 == 0);
          }
        }
      }
    }
  }

  @Test
  void reportsCacheMissInsteadOfAbsentKeyUntilBlockIsCached() {
    try (RocksDbEngine engine = RocksDbEngine.openEngine(directory, resources)) {
      writeBatch(engine, 1, 1000);
      writeBatch(engine, 2, 100_000);
      assertThat(engine.refreshCachedCursor().seek(createKey(1, 0), createKey(1, 1))).isTrue();
      engine.flush();
      EngineCursor cachedCursor = engine.refreshCachedCursor();
      assertThatThrownBy(() -> cachedCursor.seek(createKey(1, 0), createKey(1, 1)))
          .isInstanceOf(CacheMissException.class);
      assertThat(cachedCursor.seek(createKey(3, 0), createKey(3, 1))).isFalse();

      assertThat(countEntries(engine, KeySpace.ROWS)).isEqualTo(2);
      assertThat(cachedCursor.seek(createKey(1, 0), createKey(1, 1))).isTrue();
      assertThat(cachedCursor.getValue()).hasSize(1000);
    }
  }

  @Test
  void reclaimsDeletedLargeValuesWithoutFurtherWrites() throws Exception {
    int valueBytes = 256 << 10;
    try (RocksDbEngine engine = RocksDbEngine.openEngine(directory, resources)) {
      for (int index = 0; index < 160; index++) {
        byte[] key = createKey(index, 0);
        engine.write(batch -> batch.put(KeySpace.LARGE_ROWS, key, new byte[valueBytes]));
      }
      engine.flush();
      List<Path> originalFiles = listFiles(".blob");
      engine.blobCollector.submitCollection().get();
      assertThat(listFiles(".blob")).as("without garbage").hasSameElementsAs(originalFiles);

      engine.write(
          batch -> {
            batch.put(KeySpace.METADATA, createKey(1, 0), new byte[1]);
            IntStream.range(0, 160)
                .filter(index -> index % 4 != 0)
                .forEach(index -> batch.delete(KeySpace.LARGE_ROWS, createKey(index, 0)));
          });
      engine.blobCollector.submitCollection().get();
    }
    // Opening deletes the obsolete files that the background purge has not reached.
    try (RocksDbEngine engine = RocksDbEngine.openEngine(directory, resources)) {
      assertThat(countEntries(engine, KeySpace.LARGE_ROWS)).isEqualTo(40);
      assertThat(countEntries(engine, KeySpace.METADATA)).as("flushed with the deletions").isOne();
    }
    assertThat(listFiles(".blob").stream().mapToLong(file -> file.toFile().length()).sum())
        .isLessThan(41L * valueBytes);
  }

  /** An eighth of each file is garbage. With 200 MiB, no space is spare. */
  @ParameterizedTest
  @CsvSource({"200,true", "10000,false"})
  void collectsLessGarbageWhileSpaceIsSpare(long freeMebibytes, boolean isCollected)
      throws Exception {
    try (RocksDbEngine engine =
        RocksDbEngine.openEngine(directory, resources, () -> freeMebibytes << 20)) {
      byte[] value = new byte[1 << 20];
      for (int index = 0; index < 160; index++) {
        byte[] key = createKey(index, 0);
        engine.write(batch -> batch.put(KeySpace.LARGE_ROWS, key, value));
      }
      engine.flush();
      engine.write(
          batch ->
              IntStream.range(0, 20)
                  .forEach(index -> batch.delete(KeySpace.LARGE_ROWS, createKey(8L * index, 0))));

      engine.blobCollector.submitCollection().get();

      assertThat(engine.blobCollector.getGarbageBytes() <= 16L << 20).isEqualTo(isCollected);
      assertThat(countEntries(engine, KeySpace.LARGE_ROWS)).isEqualTo(140);
    }
  }

  @Test
  @Timeout(value = 2, unit = TimeUnit.MINUTES)
  void deletesCompactedTablesWithoutFurtherWrites() throws Exception {
    int rowBytes = 1 << 20;
    try (RocksDbEngine engine = RocksDbEngine.openEngine(directory, resources)) {
      // The eighth table starts the compaction. Tables with one key would only change their level.
      for (int tableIndex = 0; tableIndex < 8; tableIndex++) {
        writeBatch(engine, 2, 1);
        writeBatch(engine, 1, rowBytes);
        engine.flush();
      }
      while (sumFileBytes() > 2L * rowBytes) {
        // Releases the compacted tables, as the loop does after each write.
        engine.refreshCachedCursor();
        Thread.sleep(20);
      }
      assertThat(engine.get(KeySpace.ROWS, createKey(1, 0))).hasSize(rowBytes);
    }
  }

  @Test
  @Timeout(value = 2, unit = TimeUnit.MINUTES)
  void deletesTrashFilesOfClosedDatabase() throws Exception {
    int valueBytes = 48 << 20;
    try (RocksDbEngine engine = RocksDbEngine.openEngine(directory, resources)) {
      writeBatch(engine, 1, 1000);
      engine.write(batch -> batch.put(KeySpace.LARGE_ROWS, createKey(2, 0), new byte[valueBytes]));
      engine.flush();
      engine.write(batch -> batch.delete(KeySpace.LARGE_ROWS, createKey(2, 0)));
      engine.blobCollector.submitCollection().get();
    }
    // Created here, because the paced deletion may have finished before the close.
    Files.write(directory.resolve("000001.blob.trash"), new byte[1]);

    RocksDbEngine.deleteTrashFiles(directory);

    assertThat(sumFileBytes()).isLessThan(1 << 20);
    try (RocksDbEngine engine = RocksDbEngine.openEngine(directory, resources)) {
      assertThat(engine.get(KeySpace.ROWS, createKey(1, 0))).hasSize(1000);
      assertThat(countEntries(engine, KeySpace.LARGE_ROWS)).isOne();
    }
  }

  /** The compaction of these tables needs 12 s at the minimum rate. */
  @Test
  void closesWithoutFinishingTheCompactionThatACollectionWaitsFor() throws Exception {
    List<Path> inputTables;
    try (RocksDbResources largeResources = new RocksDbResources(1L << 30);
        RocksDbEngine engine = RocksDbEngine.openEngine(directory, largeResources)) {
      for (int tableIndex = 0; tableIndex < 8; tableIndex++) {
        EngineBatch batch = new EngineBatch();
        for (int keyIndex = 0; keyIndex < 2000; keyIndex++) {
          byte[] key = Arrays.copyOf(createKey(keyIndex, 0), StorageEngine.MAX_KEY_BYTES);
          batch.put(KeySpace.LARGE_ROWS, key, new byte[1]);
        }
        engine.write(batch);
        engine.flush();
      }
      // The lowest numbers exclude the output of the compaction.
      inputTables = listFiles(".sst").stream().sorted().limit(8).toList();
      Future<?> collection = engine.blobCollector.submitCollection();
      while (!isCollectorCompacting()) {
        assertThat(collection).isNotDone();
        Thread.sleep(5);
      }
    }
    assertThat(inputTables).hasSize(8).allMatch(Files::exists);
  }

  private static boolean isCollectorCompacting() {
    return Thread.getAllStackTraces().entrySet().stream()
        .filter(entry -> entry.getKey().getName().equals("blob-collector"))
        .flatMap(entry -> Arrays.stream(entry.getValue()))
        .anyMatch(frame -> frame.getMethodName().equals("compactRange"));
  }

  @Test
  void keepsOneCompactionThreadPerDatabase() {
    int databaseCount = 7;
    List<RocksDbEngine> engines = new ArrayList<>();
    try {
      for (int index = 0; index < databaseCount; index++) {
        engines.add(RocksDbEngine.openEngine(directory.resolve("state-" + index), resources));
      }
      assertThat(Env.getDefault().getBackgroundThreads(Priority.LOW))
          .isGreaterThanOrEqualTo(databaseCount);
    } finally {
      engines.forEach(RocksDbEngine::close);
    }
  }

  private long sumFileBytes() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.mapToLong(file -> file.toFile().length()).sum();
    }
  }

  private List<Path> listFiles(String suffix) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> file.toString().endsWith(suffix)).toList();
    }
  }

  @Test
  void reportsDamagedTableInsteadOfAbsentKey() throws IOException {
    try (RocksDbEngine engine = RocksDbEngine.openEngine(directory, resources)) {
      writeBatch(engine, 1, 1000);
      engine.flush();
    }
    for (Path table : listFiles(".sst")) {
      byte[] content = Files.readAllBytes(table);
      content[10] ^= 1;
      Files.write(table, content);
    }
    try (RocksDbEngine engine = RocksDbEngine.openEngine(directory, resources);
        EngineCursor cursor = engine.openRowLookupCursor()) {
      assertThatThrownBy(() -> cursor.seek(createKey(1, 0), createKey(1, 1)))
          .isInstanceOf(CorruptStorageException.class);
    }
  }

  /** After an I/O error the node would restart on the same files, and fail again forever. */
  @ParameterizedTest
  @ValueSource(strings = {"*.blob", "*.sst", "MANIFEST-*", "CURRENT"})
  void reportsMissingOrTruncatedFileAsCorruption(String pattern) throws IOException {
    for (boolean isDeleted : new boolean[] {true, false}) {
      Path path = directory.resolve("deleted-" + isDeleted);
      try (RocksDbEngine engine = RocksDbEngine.openEngine(path, resources)) {
        writeBatch(engine, 1, 100_000);
        engine.flush();
      }
      try (DirectoryStream<Path> files = Files.newDirectoryStream(path, pattern)) {
        for (Path file : files) {
          if (isDeleted) {
            Files.delete(file);
          } else {
            Files.write(file, new byte[0]);
          }
        }
      }
      assertThatThrownBy(
              () -> {
                try (RocksDbEngine engine = RocksDbEngine.openEngine(path, resources)) {
                  engine.get(KeySpace.LARGE_ROWS, createKey(1, 0));
                }
              })
          .as("isDeleted=%s", isDeleted)
          .isInstanceOf(CorruptStorageException.class);
    }
  }

  @Test
  void rejectsDirectoryInUseAndClosesWithOpenSnapshot() {
    try (RocksDbEngine engine = RocksDbEngine.openEngine(directory, resources)) {
      engine.openSnapshot();
      assertThatThrownBy(() -> RocksDbEngine.openEngine(directory, resources))
          .isInstanceOf(StorageIoException.class)
          .hasMessageContaining("LOCK");
    }
  }

  @Test
  void deletesExtractedNativeLibrary() throws IOException {
    assertThat(Files.readAllLines(Path.of("/proc/self/maps")))
        .filteredOn(mapping -> mapping.contains("librocksdbjni"))
        .isNotEmpty()
        .allMatch(mapping -> mapping.endsWith("(deleted)"));
  }
}
