package io.intervalkv.storage.engine.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.storage.engine.ContentCheck;
import io.intervalkv.storage.engine.EngineCursor;
import io.intervalkv.storage.engine.EngineSnapshot;
import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.engine.ReplaceableEngine;
import io.intervalkv.storage.engine.StorageEngine;
import io.intervalkv.storage.file.CorruptStorageException;
import io.intervalkv.storage.file.ScrubPosition;
import io.intervalkv.storage.file.ScrubStep;
import io.intervalkv.storage.file.StorageIoException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Checks what the repair of a store assumes about RocksDB. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class RocksDbDamageTest {
  private static final int KEY_COUNT = 100;

  /** These databases hold no state store. */
  private static final ContentCheck NO_CHECK =
      new ContentCheck() {
        @Override
        public boolean isPartialCopy(Function<byte[], byte[]> metadata) {
          return false;
        }

        @Override
        public String findLostFlush(Function<byte[], byte[]> metadata) {
          return null;
        }
      };

  private final RocksDbResources resources =
      new RocksDbResources(RocksDbResources.MIN_MEMORY_BUDGET_BYTES);
  @TempDir Path directory;

  @AfterEach
  void closeResources() {
    resources.close();
  }

  /** The end of a table holds its filter, index, properties and footer. */
  @Test
  void scrubFindsEachFlippedBitAndNoReadReturnsAWrongAnswer() throws IOException {
    try (StorageEngine engine = openEngine()) {
      writeTables(engine);
      scrubEngine(engine);
    }
    SplittableRandom random = new SplittableRandom(1);
    for (Path file : listFiles("*.{sst,blob}")) {
      int fileBytes = (int) Files.size(file);
      for (int trial = 0; trial < 12; trial++) {
        int offset =
            switch (trial % 4) {
              case 0 -> random.nextInt(fileBytes);
              case 1 -> random.nextInt(64);
              case 2 -> fileBytes - 1 - random.nextInt(64);
              default -> fileBytes - 1 - random.nextInt(1600);
            };
        int bitIndex = random.nextInt(Byte.SIZE);
        flipBit(file, offset, bitIndex);
        try (StorageEngine engine = openEngine()) {
          countReadableRows(engine);
          assertThatThrownBy(() -> scrubEngine(engine), "%s at %d", file, offset)
              .isInstanceOf(CorruptStorageException.class);
        }
        flipBit(file, offset, bitIndex);
      }
    }
  }

  @Test
  void staysWritableAfterACompactionHasMetDamage() throws Exception {
    try (StorageEngine engine = openEngine()) {
      writeTables(engine);
      for (Path table : listFiles("*.sst")) {
        flipBit(table, 100, 0);
      }
      for (int index = 0; index < 8; index++) {
        writeTables(engine);
      }
      assertThatThrownBy(
              () -> {
                while (true) {
                  engine.checkFiles();
                  writeTables(engine);
                }
              })
          .isInstanceOf(CorruptStorageException.class)
          .hasMessageContaining("compaction");
      engine.write(batch -> batch.put(KeySpace.METADATA, createKey(1), createValue(1)));
      engine.flush();
    }
    try (StorageEngine engine = openEngine()) {
      assertThat(engine.get(KeySpace.METADATA, createKey(1))).isEqualTo(createValue(1));
    }
  }

  /** While the disk is low, the third table stops the writes until a compaction succeeds. */
  @Test
  @Timeout(value = 1, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void staysWritableIfUrgentCompactionsMeetDamage() throws IOException {
    try (StorageEngine engine = openEngine()) {
      writeTables(engine);
      for (Path table : listFiles("*.sst")) {
        flipBit(table, 100, 0);
      }
      engine.setReclamationUrgent(true);

      for (int index = 0; index < 8; index++) {
        writeTables(engine);
      }

      assertThatThrownBy(engine::checkFiles).isInstanceOf(CorruptStorageException.class);
    }
  }

  @Test
  void resumesCompactionsAfterCorrectingAFlippedBit() throws Exception {
    try (StorageEngine engine = openEngine()) {
      writeTables(engine);
      List<Path> tables = listFiles("*.sst");
      for (Path table : tables) {
        flipBit(table, 100, 0);
      }

      for (int index = 0; index < 8; index++) {
        writeTables(engine);
      }

      waitUntil(engine, "the compaction", () -> tables.stream().noneMatch(Files::exists));
      assertThatThrownBy(engine::checkFiles).hasMessageContaining("compaction");
      assertThat(countReadableRows(engine)).isEqualTo(KEY_COUNT);
      // A read that failed before the correction must be retried, or its replica would be lost.
      CorruptStorageException error = new CorruptStorageException("state", tables.toString());
      assertThat(engine.correctDamage(error)).isTrue();
      assertThat(engine.correctDamage(error)).isFalse();
    }
  }

  @Test
  void correctsATableAgainAfterAFurtherFlippedBit() throws IOException {
    try (StorageEngine engine = openEngine()) {
      writeTables(engine);
      Path table = listFiles("*.sst").getFirst();
      CorruptStorageException error = new CorruptStorageException("state", table.toString());

      for (int offset : new int[] {100, 200}) {
        flipBit(table, offset, 0);
        assertThat(engine.correctDamage(error)).isTrue();
        assertThat(engine.correctDamage(error)).isFalse();
      }

      scrubEngine(engine);
    }
  }

  @Test
  @Timeout(value = 3, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void compactsOtherKeySpacesAndRetriesAfterUncorrectableDamage() throws Exception {
    try (RocksDbEngine engine = RocksDbEngine.openEngine(directory.resolve("state"), resources)) {
      writeTables(engine);
      List<Path> tables = new ArrayList<>(listFiles("*.sst"));
      tables.sort(Comparator.comparingLong(table -> table.toFile().length()));
      Path rowTable = tables.getLast();
      flipBit(rowTable, 100, 0);
      flipBit(rowTable, 200, 0);
      engine.setReclamationUrgent(true);

      // The third table stops the writes until the compactions of rows are suspended.
      for (int index = 0; index < 8; index++) {
        writeTables(engine);
      }
      waitUntil(engine, "the compaction of large rows", () -> Files.notExists(tables.getFirst()));
      assertThat(rowTable).exists();

      flipBit(rowTable, 100, 0);
      flipBit(rowTable, 200, 0);
      engine.compactionGuard.expireSuspensions(System.nanoTime() + TimeUnit.MINUTES.toNanos(1));

      waitUntil(engine, "the compaction of rows", () -> Files.notExists(rowTable));
      assertThat(countReadableRows(engine)).isEqualTo(KEY_COUNT);
    }
  }

  @Test
  void failedFlushIsReportedInsteadOfRetried() throws IOException {
    try (StorageEngine engine = openEngine()) {
      writeTables(engine);
      // A directory has the name of each of the next tables.
      for (int number = 1; number < 100; number++) {
        Path table = directory.resolve("state", "%06d.sst".formatted(number));
        if (Files.notExists(table)) {
          Files.createDirectories(table.resolve("entry"));
        }
      }
      assertThatThrownBy(() -> writeTables(engine))
          .isInstanceOf(StorageIoException.class)
          .hasMessageContaining("Is a directory");
      assertThatThrownBy(() -> engine.write(_ -> {})).isInstanceOf(StorageIoException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"MANIFEST-*", "CURRENT"})
  void damagedManifestIsFoundAndItsTablesAreKept(String pattern) throws IOException {
    try (StorageEngine engine = openEngine()) {
      writeTables(engine);
      flipBit(listFiles(pattern).getFirst(), 12, 0);
      assertThatThrownBy(() -> scrubEngine(engine)).isInstanceOf(CorruptStorageException.class);
    }
    List<Path> tables = listFiles("*.sst");
    try (ReplaceableEngine engine = openEngine()) {
      assertThat(engine.get(KeySpace.ROWS, createKey(1))).isNull();
      assertThat(engine.hasDiscardedEngine()).isTrue();
      assertThat(tables).isNotEmpty().allMatch(Files::exists);
      engine.deletePredecessors();
      assertThat(directory.resolve("state")).doesNotExist();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletesOnlyTheFilesOfAPredecessorOnAnotherVolume(boolean isLink) throws IOException {
    Path volume = directory.resolve(isLink ? "volume" : "state");
    Path systemDirectory = Files.createDirectories(volume.resolve("lost+found"));
    if (isLink) {
      Files.createSymbolicLink(directory.resolve("state"), volume);
    }
    try (ReplaceableEngine engine = openEngine()) {
      writeTables(engine);
    }
    Files.delete(volume.resolve("CURRENT"));

    try (ReplaceableEngine engine = openEngine()) {
      engine.deletePredecessors();
    }

    assertThat(volume.toFile().listFiles()).containsExactly(systemDirectory.toFile());
    openEngine().close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"While pread offset 0 len 9", "While reading file sequentially"})
  void unreadableSectorCountsAsDamage(String operation) {
    Status status =
        new Status(
            Status.Code.IOError,
            Status.SubCode.None,
            operation + ": state/IDENTITY: Input/output error");

    assertThat(RocksDbEngine.translateException(directory, "open", new RocksDBException(status)))
        .isInstanceOf(CorruptStorageException.class);
  }

  @Test
  void replacementCountsOnlyOnceFinishedAndSnapshotsOutliveIt() {
    try (ReplaceableEngine engine = openEngine()) {
      writeTables(engine);
      assertThat(engine.startReplacement()).isTrue();
    }
    try (ReplaceableEngine engine = openEngine()) {
      assertThat(countReadableRows(engine)).isEqualTo(KEY_COUNT);
      assertThat(engine.startReplacement()).isTrue();
      engine.write(batch -> batch.put(KeySpace.METADATA, createKey(1), createValue(1)));
      try (EngineSnapshot snapshot = engine.openSnapshot();
          EngineCursor cursor = snapshot.openCursor(KeySpace.ROWS)) {
        engine.finishReplacement();
        engine.refreshCachedCursor();
        assertThat(engine.closePredecessors()).isFalse();
        assertThat(cursor.seek(createKey(1), createKey(2))).isTrue();
      }
      assertThat(engine.closePredecessors()).isTrue();
    }
    try (ReplaceableEngine engine = openEngine()) {
      assertThat(engine.get(KeySpace.ROWS, createKey(1))).isNull();
      assertThat(engine.get(KeySpace.METADATA, createKey(1))).isEqualTo(createValue(1));
    }
  }

  @Test
  void scrubContinuesInsideLargeFilesAfterEachReopening() {
    try (StorageEngine engine = openEngine()) {
      engine.write(
          batch ->
              IntStream.range(0, 3)
                  .forEach(
                      index -> {
                        batch.put(
                            KeySpace.ROWS, createKey(index), new byte[ScrubStep.TARGET_BYTES / 2]);
                        batch.put(
                            KeySpace.LARGE_ROWS,
                            createKey(index),
                            new byte[ScrubStep.TARGET_BYTES]);
                      }));
      engine.flush();
    }
    List<Long> stepBytes = new ArrayList<>();
    for (ScrubPosition position = ScrubPosition.START; position != null; ) {
      try (StorageEngine engine = openEngine()) {
        for (int stepCount = 0; stepCount < 2 && position != null; stepCount++) {
          ScrubStep step = engine.scrubFile(position);
          stepBytes.add(step.verifiedBytes());
          position = step.nextPosition();
        }
      }
    }
    assertThat(stepBytes)
        .hasSizeBetween(7, 8)
        .allMatch(bytes -> bytes < 2L * ScrubStep.TARGET_BYTES);
  }

  @Test
  void scrubVerifiesATableWithoutFileChecksum() throws Exception {
    try (Options options = new Options().setCreateIfMissing(true);
        RocksDB database = RocksDB.open(options, directory.resolve("state").toString())) {
      database.put(createKey(1), createValue(1));
      database.compactRange();
    }
    try (StorageEngine engine = openEngine()) {
      scrubEngine(engine);
      flipBit(listFiles("*.sst").getFirst(), 100, 0);
      assertThatThrownBy(() -> scrubEngine(engine)).hasMessageContaining("block checksum mismatch");
    }
  }

  private ReplaceableEngine openEngine() {
    return new ReplaceableEngine(
        new RocksDbDirectory(directory, resources, /* isRebuildable= */ true, NO_CHECK));
  }

  /** Refreshes the cached cursor, which retains compacted files. */
  private static void waitUntil(StorageEngine engine, String event, BooleanSupplier condition)
      throws InterruptedException {
    for (int count = 0; count < 3000 && !condition.getAsBoolean(); count++) {
      var _ = engine.refreshCachedCursor();
      Thread.sleep(20);
    }
    assertThat(condition.getAsBoolean()).as(event).isTrue();
  }

  private static void writeTables(StorageEngine engine) {
    engine.write(
        batch -> {
          for (int index = 0; index < KEY_COUNT; index++) {
            batch.put(KeySpace.ROWS, createKey(index), createValue(index));
            batch.put(KeySpace.LARGE_ROWS, createKey(index), createValue(index));
          }
        });
    engine.flush();
  }

  private static int countReadableRows(StorageEngine engine) {
    int rowCount = 0;
    for (int index = 0; index < KEY_COUNT; index++) {
      byte[] key = createKey(index);
      try (EngineCursor rows = engine.openRowLookupCursor();
          EngineCursor largeRows = engine.openCursor(KeySpace.LARGE_ROWS)) {
        for (EngineCursor cursor : List.of(rows, largeRows)) {
          assertThat(cursor.seek(key, Arrays.copyOf(key, key.length + 1))).isTrue();
          assertThat(cursor.getValue()).isEqualTo(createValue(index));
        }
        rowCount++;
      } catch (CorruptStorageException _) {
        // The only permitted failure.
      }
    }
    return rowCount;
  }

  private static void scrubEngine(StorageEngine engine) {
    ScrubPosition position = ScrubPosition.START;
    while (position != null) {
      position = engine.scrubFile(position).nextPosition();
    }
  }

  private static byte[] createKey(int index) {
    return ByteBuffer.allocate(2 * Long.BYTES).putLong(index).array();
  }

  private static byte[] createValue(int index) {
    byte[] value = new byte[500];
    new SplittableRandom(index).nextBytes(value);
    return value;
  }

  private static void flipBit(Path file, int offset, int bitIndex) throws IOException {
    byte[] content = Files.readAllBytes(file);
    content[offset] ^= (byte) (1 << bitIndex);
    Files.write(file, content, StandardOpenOption.WRITE);
  }

  private List<Path> listFiles(String pattern) throws IOException {
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(directory.resolve("state"), pattern)) {
      List<Path> paths = new ArrayList<>();
      files.forEach(paths::add);
      return paths.stream().sorted().toList();
    }
  }
}
