package io.intervalkv.storage.engine.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.storage.engine.DiskBudget;
import io.intervalkv.storage.engine.DiskSpace;
import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.file.local.LocalDirectory;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class RocksDbLimitsTest {
  private static final int MAX_OPEN_FILE_COUNT = 20;

  @TempDir Path directory;

  @Test
  @EnabledOnOs(OS.LINUX)
  void readsMoreBlobFilesThanItKeepsOpen() throws IOException {
    try (RocksDbResources resources = new RocksDbResources(64L << 20, MAX_OPEN_FILE_COUNT);
        RocksDbEngine engine = RocksDbEngine.openEngine(directory, resources)) {
      for (int index = 0; index < 3 * MAX_OPEN_FILE_COUNT; index++) {
        byte[] key = createKey(index);
        engine.write(batch -> batch.put(KeySpace.LARGE_ROWS, key, new byte[5000]));
        engine.flush();
      }
      for (int index = 0; index < 3 * MAX_OPEN_FILE_COUNT; index++) {
        assertThat(engine.get(KeySpace.LARGE_ROWS, createKey(index))).hasSize(5000);
      }
      assertThat(countOpenBlobFiles()).isBetween(1L, (long) MAX_OPEN_FILE_COUNT);
    }
  }

  /** Otherwise, rows wait for 8 tables, and large rows for 30 s. */
  @ParameterizedTest
  @EnumSource(names = {"ROWS", "LARGE_ROWS"})
  @Timeout(value = 29, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void returnsTheSpaceOfDeletedRowsWhileThatIsUrgent(KeySpace keySpace) throws Exception {
    try (RocksDbResources resources = new RocksDbResources(64L << 20);
        RocksDbEngine engine = RocksDbEngine.openEngine(directory, resources)) {
      int valueBytes = 4 << 20;
      for (int tableIndex = 0; tableIndex < 3; tableIndex++) {
        engine.write(batch -> batch.put(keySpace, createKey(1), new byte[valueBytes]));
        engine.flush();
      }
      assertThat(sumFileBytes()).isGreaterThan(valueBytes);
      assertThat(engine.measureDiskSpace().orElseThrow().sizeBytes())
          .isEqualTo(Files.getFileStore(directory).getTotalSpace());

      engine.setReclamationUrgent(true);
      engine.write(batch -> batch.delete(keySpace, createKey(1)));
      engine.flush();
      while (sumFileBytes() > valueBytes) {
        var _ = engine.refreshCachedCursor();
        Thread.sleep(20);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(value = 2, unit = TimeUnit.MINUTES)
  void returnsTheSpaceOfDeletedSmallRowsWithoutFurtherWrites(boolean isRange) throws Exception {
    try (RocksDbResources resources = new RocksDbResources(512L << 20);
        RocksDbEngine engine = RocksDbEngine.openEngine(directory, resources)) {
      writeTable(engine, 0, 1, 8000);
      engine.rowCollector.runCheck();
      engine.write(
          batch -> {
            if (isRange) {
              batch.deleteRange(KeySpace.ROWS, createKey(1), createKey(8000));
            } else {
              IntStream.range(1, 8000)
                  .forEach(index -> batch.delete(KeySpace.ROWS, createKey(index)));
            }
          });

      engine.rowCollector.runCheck();

      while (sumFileBytes() > 1 << 20) {
        var _ = engine.refreshCachedCursor();
        Thread.sleep(20);
      }
      assertThat(engine.get(KeySpace.ROWS, createKey(0))).isNotNull();
    }
  }

  @Test
  @Timeout(value = 2, unit = TimeUnit.MINUTES)
  void abortsACompactionThatWouldFillTheDiskAndRepeatsItLater() throws Exception {
    AtomicLong diskBytes = new AtomicLong(Long.MAX_VALUE);
    try (RocksDbResources resources = new RocksDbResources(512L << 20);
        RocksDbEngine engine =
            RocksDbEngine.openEngine(
                directory, resources, () -> diskBytes.get() - sumFileBytes())) {
      // The eighth table starts a compaction of 46 MiB, and 8 MiB are left for its output.
      diskBytes.set(((46 + 8) << 20) + DiskBudget.COMPACTION_FLOOR_BYTES);
      for (int tableIndex = 0; tableIndex < 8; tableIndex++) {
        writeTable(engine, tableIndex, 8, 2000);
      }
      List<File> inputTables = listTables().subList(0, 8);

      while (engine.compactionGuard.areCompactionsEnabled()) {
        Thread.sleep(20);
      }
      assertThat(inputTables).allMatch(File::exists);
      writeTable(engine, 0, 1, 1);
      engine.checkFiles();

      diskBytes.set(Long.MAX_VALUE);
      engine.compactionGuard.checkSpace(
          DiskBudget.UNLIMITED, System.nanoTime() + TimeUnit.HOURS.toNanos(1));
      while (inputTables.stream().anyMatch(File::exists)) {
        var _ = engine.refreshCachedCursor();
        Thread.sleep(20);
      }
    }
  }

  /** The replacement of the range and a compaction need 2 times 23 MiB, beside the minimum. */
  @ParameterizedTest
  @CsvSource({"64,true", "128,false"})
  @Timeout(value = 2, unit = TimeUnit.MINUTES)
  void reclaimsADeletedRangeAtOnceOnlyIfItsReplacementLacksSpace(
      long freeMebibytes, boolean isReclaimed) throws InterruptedException {
    try (RocksDbResources resources = new RocksDbResources(512L << 20);
        RocksDbEngine engine =
            RocksDbEngine.openEngine(directory, resources, () -> freeMebibytes << 20)) {
      writeTable(engine, 0, 1, 8000);

      engine.write(batch -> batch.deleteRange(KeySpace.ROWS, createKey(1), createKey(8000)));

      assertThat(engine.isReclaimingRanges()).isEqualTo(isReclaimed);
      while (engine.isReclaimingRanges()) {
        Thread.sleep(20);
      }
      assertThat(engine.getLiveFileBytes() < 1 << 20).isEqualTo(isReclaimed);
      assertThat(engine.get(KeySpace.ROWS, createKey(0))).isNotNull();
    }
  }

  /**
   * The range has a fifth of each blob file, which is too little for an ordinary collection. With
   * 30 MiB, the automatic compactions pause.
   */
  @ParameterizedTest
  @CsvSource({"30,true", "150,true", "1000,false"})
  @Timeout(value = 2, unit = TimeUnit.MINUTES)
  void reclaimsADeletedRangeOfLargeValuesOnlyIfItsReplacementLacksSpace(
      long freeMebibytes, boolean isReclaimed) throws Exception {
    try (RocksDbResources resources = new RocksDbResources(512L << 20);
        RocksDbEngine engine =
            RocksDbEngine.openEngine(directory, resources, () -> freeMebibytes << 20)) {
      byte[] value = new byte[1 << 20];
      for (int fileIndex = 0; fileIndex < 5; fileIndex++) {
        for (int index = fileIndex; index < 100; index += 5) {
          byte[] key = createKey(index);
          engine.write(batch -> batch.put(KeySpace.LARGE_ROWS, key, value));
        }
        engine.flush();
      }

      engine.write(batch -> batch.deleteRange(KeySpace.LARGE_ROWS, createKey(0), createKey(20)));

      assertThat(engine.isReclaimingRanges()).isEqualTo(isReclaimed);
      while (engine.isReclaimingRanges()) {
        Thread.sleep(20);
      }
      assertThat(engine.getLiveFileBytes() < 97 << 20).isEqualTo(isReclaimed);
      assertThat(engine.get(KeySpace.LARGE_ROWS, createKey(20))).isEqualTo(value);
    }
  }

  @Test
  void returnsTheSpaceOfARangeThatWasDeletedBeforeARestart() {
    try (RocksDbResources resources = new RocksDbResources(512L << 20)) {
      try (RocksDbEngine engine = RocksDbEngine.openEngine(directory, resources)) {
        writeTable(engine, 0, 1, 8000);
        engine.rowCollector.reportWrite(Integer.MAX_VALUE);
        engine.write(batch -> batch.deleteRange(KeySpace.ROWS, createKey(1), createKey(8000)));
        engine.flush();
      }
      try (RocksDbEngine engine = RocksDbEngine.openEngine(directory, resources)) {
        engine.rowCollector.runCheck();

        assertThat(engine.getLiveFileBytes()).isLessThan(1 << 20);
      }
    }
  }

  @Test
  @Timeout(value = 2, unit = TimeUnit.MINUTES)
  void returnsTheSpaceThatASnapshotRetainedUntilARestart() throws InterruptedException {
    try (RocksDbResources resources = new RocksDbResources(512L << 20)) {
      try (RocksDbEngine engine = openUnpacedEngine(resources)) {
        writeTable(engine, 0, 1, 8000);
        engine.rowCollector.runCheck();
        var _ = engine.openSnapshot();
        deleteRows(engine, 0, 8000);
        engine.write(batch -> batch.put(KeySpace.METADATA, createKey(0), new byte[1]));
        engine.rowCollector.runCheck();
      }
      try (RocksDbEngine engine = openUnpacedEngine(resources)) {
        engine.rowCollector.runCheck();

        while (engine.getLiveFileBytes() > 1 << 20) {
          Thread.sleep(20);
        }
      }
    }
  }

  @Test
  void returnsTheSpaceOfRowsThatWereDeletedDuringACompaction() throws InterruptedException {
    try (RocksDbResources resources = new RocksDbResources(512L << 20);
        RocksDbEngine engine = RocksDbEngine.openEngine(directory, resources)) {
      writeTable(engine, 0, 1, 14_000);
      engine.rowCollector.runCheck();
      deleteRows(engine, 0, 7000);
      Thread collection = Thread.ofPlatform().start(engine.rowCollector::runCheck);
      while (collection.isAlive() && listTables().size() < 2) {
        Thread.sleep(5);
      }
      deleteRows(engine, 7000, 14_000);
      collection.join();

      engine.rowCollector.runCheck();

      assertThat(engine.getLiveFileBytes()).isLessThan(1 << 20);
    }
  }

  /** With the mean size, the deleted entries would count as 1.5 MiB. */
  @ParameterizedTest
  @EnumSource(names = {"ROWS", "METADATA"})
  void returnsTheSpaceOfEntriesBesideManySmallerOnes(KeySpace keySpace) {
    try (RocksDbResources resources = new RocksDbResources(512L << 20);
        RocksDbEngine engine = RocksDbEngine.openEngine(directory, resources)) {
      engine.write(
          batch -> {
            for (int index = 0; index < 100_000; index++) {
              batch.put(keySpace, createKey(index), new byte[index < 6000 ? 3000 : 1]);
            }
          });
      engine.flush();
      engine.rowCollector.runCheck();
      engine.write(
          batch ->
              IntStream.range(0, 6000).forEach(index -> batch.delete(keySpace, createKey(index))));

      engine.rowCollector.runCheck();
      engine.rowCollector.runCheck();

      assertThat(engine.getLiveFileBytes()).isLessThan(4 << 20);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"ROWS", "LARGE_ROWS"})
  @Timeout(value = 2, unit = TimeUnit.MINUTES)
  void returnsTheSpaceOfDeletedRowsWhileCompactionsPause(KeySpace keySpace) throws Exception {
    AtomicLong freeBytes = new AtomicLong(Long.MAX_VALUE);
    try (RocksDbResources resources = new RocksDbResources(512L << 20);
        RocksDbEngine engine = RocksDbEngine.openEngine(directory, resources, freeBytes::get)) {
      engine.write(batch -> batch.put(keySpace, createKey(0), new byte[9 << 20]));
      engine.write(batch -> batch.put(keySpace, createKey(1), new byte[9 << 20]));
      engine.flush();
      engine.rowCollector.runCheck();
      freeBytes.set(DiskBudget.COMPACTION_FLOOR_BYTES - 1);
      waitUntilCompactionsPause(engine);
      engine.write(batch -> batch.delete(keySpace, createKey(0)));
      engine.write(batch -> batch.delete(keySpace, createKey(1)));

      engine.setReclamationUrgent(true);
      engine.rowCollector.runCheck();

      while (engine.getLiveFileBytes() > 1 << 20) {
        Thread.sleep(20);
      }
    }
  }

  @Test
  @Timeout(value = 2, unit = TimeUnit.MINUTES)
  void returnsTheSpaceOfDeletedRowsOnAFullDisk(@TempDir Path loopDirectory) throws Exception {
    AtomicLong diskBytes = new AtomicLong(Long.MAX_VALUE);
    File reserve = loopDirectory.resolve(ReserveFile.FILE_NAME).toFile();
    try (RocksDbResources resources = new RocksDbResources(512L << 20);
        RocksDbEngine engine =
            RocksDbEngine.openEngine(
                directory,
                resources,
                () -> diskBytes.get() - sumFileBytes() - reserve.length(),
                new ReserveFile(LocalDirectory.openDirectory(loopDirectory)))) {
      writeTable(engine, 0, 1, 14_000);
      engine.rowCollector.runCheck();
      while (reserve.length() < ReserveFile.SIZE_BYTES) {
        engine.extendReserveFile();
      }
      diskBytes.set(sumFileBytes() + reserve.length() + (4 << 20));
      waitUntilCompactionsPause(engine);

      // The remaining rows exceed the free space.
      deleteRows(engine, 2000, 14_000);
      engine.rowCollector.runCheck();

      assertThat(engine.getLiveFileBytes()).isBetween(5L << 20, 7L << 20);
    }
  }

  @Test
  @Timeout(value = 2, unit = TimeUnit.MINUTES)
  void abortsACollectionThatWouldFillTheDiskWhileCompactionsPause() throws Exception {
    AtomicLong diskBytes = new AtomicLong(Long.MAX_VALUE);
    try (RocksDbResources resources = new RocksDbResources(512L << 20);
        RocksDbEngine engine =
            RocksDbEngine.openEngine(
                directory, resources, () -> diskBytes.get() - sumFileBytes())) {
      writeTable(engine, 0, 1, 30_000);
      engine.rowCollector.runCheck();
      List<File> inputTables = listTables();
      diskBytes.set(sumFileBytes() + (16 << 20));
      waitUntilCompactionsPause(engine);
      deleteRows(engine, 20_000, 30_000);

      engine.rowCollector.runCheck();

      assertThat(listTables()).hasSizeGreaterThan(inputTables.size()).containsAll(inputTables);
      engine.checkFiles();
    }
  }

  @Test
  @Timeout(value = 2, unit = TimeUnit.MINUTES)
  void leavesTheSpaceOfTheMemtablesToTheirFlush() throws InterruptedException {
    try (RocksDbResources resources = new RocksDbResources(512L << 20);
        RocksDbEngine engine =
            RocksDbEngine.openEngine(
                directory, resources, () -> DiskBudget.COMPACTION_FLOOR_BYTES + (8 << 20))) {
      engine.write(batch -> batch.put(KeySpace.ROWS, createKey(0), new byte[16 << 20]));

      waitUntilCompactionsPause(engine);
      assertThat(engine.areCompactionsPaused()).isTrue();
    }
  }

  @Test
  void pausesCompactionsAlthoughItCannotWriteTheOptionsFile() throws Exception {
    try (RocksDbResources resources = new RocksDbResources(64L << 20);
        RocksDbEngine engine = RocksDbEngine.openEngine(directory, resources)) {
      for (int number = 0; number < 200; number++) {
        Files.createDirectories(directory.resolve("OPTIONS-%06d.dbtmp/file".formatted(number)));
      }

      engine.setReclamationUrgent(true);
      engine.compactionGuard.checkSpace(
          new DiskBudget(new DiskSpace(0, 1L << 30), 1, 0), System.nanoTime());

      assertThat(engine.compactionGuard.areCompactionsEnabled()).isFalse();
      writeTable(engine, 0, 1, 1);
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void allocatesNoSpaceInAdvance() throws IOException {
    try (RocksDbResources resources = new RocksDbResources(64L << 20);
        RocksDbEngine engine = RocksDbEngine.openEngine(directory, resources)) {
      writeTable(engine, 0, 1, 1);

      // The option that preallocates 4 MiB for it also applies to the output of a compaction.
      Process process =
          new ProcessBuilder("du", "-k", ManifestFormat.findManifest(directory).toString()).start();
      String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      assertThat(Long.parseLong(output.substring(0, output.indexOf('\t')))).isLessThan(1024);
    }
  }

  /** Keys that differ only at their end need index entries of their full length. */
  @Test
  void keepsTheIndexesOfLongKeysWithinTheMemoryBudget() throws InterruptedException {
    try (RocksDbResources resources =
            new RocksDbResources(RocksDbResources.MIN_MEMORY_BUDGET_BYTES);
        RocksDbEngine engine = RocksDbEngine.openEngine(directory, resources)) {
      engine.stopCompactions();
      for (int index = 0; index < 8000; index++) {
        byte[] key = ByteBuffer.allocate(4096).putInt(4092, index).array();
        engine.write(batch -> batch.put(KeySpace.ROWS, key, new byte[4000]));
      }
      engine.flush();

      // The indexes have about 8 MiB. The flushed memtables are released in the background.
      var _ = engine.refreshCachedCursor();
      for (int count = 0; count < 500 && resources.getPinnedBytes() >= 4 << 20; count++) {
        Thread.sleep(20);
      }
      assertThat(resources.getPinnedBytes()).isLessThan(4 << 20);
    }
  }

  private static void writeTable(RocksDbEngine engine, int firstIndex, int stride, int rowCount) {
    engine.write(
        batch -> {
          for (int index = 0; index < rowCount; index++) {
            batch.put(KeySpace.ROWS, createKey(firstIndex + index * stride), new byte[3000]);
          }
        });
    engine.flush();
  }

  private RocksDbEngine openUnpacedEngine(RocksDbResources resources) {
    RocksDbEngine engine = RocksDbEngine.openEngine(directory, resources);
    engine.setReclamationUrgent(true);
    return engine;
  }

  private static void deleteRows(RocksDbEngine engine, int startIndex, int endIndex) {
    engine.write(
        batch ->
            IntStream.range(startIndex, endIndex)
                .forEach(index -> batch.delete(KeySpace.ROWS, createKey(index))));
  }

  private static void waitUntilCompactionsPause(RocksDbEngine engine) throws InterruptedException {
    while (engine.compactionGuard.areCompactionsEnabled()) {
      Thread.sleep(20);
    }
  }

  private List<File> listTables() {
    return Arrays.stream(directory.toFile().listFiles((_, name) -> name.endsWith(".sst")))
        .sorted()
        .toList();
  }

  private long sumFileBytes() {
    return Arrays.stream(directory.toFile().listFiles()).mapToLong(File::length).sum();
  }

  private long countOpenBlobFiles() throws IOException {
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
      return descriptors.filter(this::isBlobFile).count();
    }
  }

  private boolean isBlobFile(Path descriptor) {
    try {
      Path file = Files.readSymbolicLink(descriptor);
      return file.startsWith(directory.toRealPath()) && file.toString().endsWith(".blob");
    } catch (IOException _) {
      // Another thread has closed the descriptor.
      return false;
    }
  }

  private static byte[] createKey(int index) {
    return ByteBuffer.allocate(Long.BYTES).putLong(index).array();
  }
}
