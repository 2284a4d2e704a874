package io.intervalkv.storage.engine.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.engine.ReplaceableEngine;
import io.intervalkv.storage.engine.StorageEngine;
import io.intervalkv.storage.state.StateCheck;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class AbortedReplacementTest {
  private static final byte[] KEY = new byte[20];

  private final RocksDbResources resources = new RocksDbResources(512L << 20);
  @TempDir Path loopDirectory;

  @AfterEach
  void closeResources() {
    resources.close();
  }

  @Test
  void deletesOnlyTheReplacement() {
    try (ReplaceableEngine engine = new ReplaceableEngine(openDirectory())) {
      assertThat(engine.startReplacement()).isTrue();
      engine.finishReplacement();
      assertThat(engine.startReplacement()).isTrue();
      writeValue(engine, 1);
      writeValue(engine.getReplacement(), 2);

      engine.abortReplacement();

      assertThat(loopDirectory.resolve("state.2")).doesNotExist();
      assertThat(RocksDbDirectory.listPredecessors(loopDirectory))
          .containsExactly(loopDirectory.resolve("state"));
    }
    try (StorageEngine engine = openDirectory().openEngine()) {
      assertThat(engine.get(KeySpace.ROWS, KEY)).containsExactly(1);
    }
  }

  @Test
  void startsTheNextReplacementEmptyAndCommitsIt() {
    try (ReplaceableEngine engine = new ReplaceableEngine(openDirectory())) {
      assertThat(engine.startReplacement()).isTrue();
      writeValue(engine.getReplacement(), 1);
      engine.abortReplacement();

      assertThat(engine.startReplacement()).isTrue();
      assertThat(engine.getReplacement().get(KeySpace.ROWS, KEY)).isNull();
      writeValue(engine.getReplacement(), 2);
      engine.finishReplacement();
    }
    try (StorageEngine engine = openDirectory().openEngine()) {
      assertThat(engine.get(KeySpace.ROWS, KEY)).containsExactly(2);
    }
  }

  @Test
  @Timeout(value = 2, unit = TimeUnit.MINUTES)
  void resumesCompactionsAndTheCollectionOfLargeValues() throws InterruptedException {
    RocksDbDirectory directory = openDirectory();
    try (RocksDbEngine engine = (RocksDbEngine) directory.openEngine()) {
      assertThat(directory.createReplacement()).isNotNull();
      engine.write(batch -> batch.put(KeySpace.LARGE_ROWS, KEY, new byte[4 << 20]));
      engine.flush();
      engine.write(batch -> batch.delete(KeySpace.LARGE_ROWS, KEY));
      engine.setReclamationUrgent(true);

      directory.abortReplacement();

      assertThat(engine.compactionGuard.areCompactionsEnabled()).isTrue();
      while (engine.getLiveFileBytes() > 1 << 20) {
        Thread.sleep(20);
      }
    }
  }

  @Test
  @Timeout(value = 2, unit = TimeUnit.MINUTES)
  void collectsLargeValuesAfterAnAbortOfAllCompactions() throws InterruptedException {
    try (RocksDbEngine engine = (RocksDbEngine) openDirectory().openEngine()) {
      // This is what the abort does to a pending manual compaction.
      engine.blobCollector.compactionOptions.setCanceled(true);
      engine.write(batch -> batch.put(KeySpace.LARGE_ROWS, KEY, new byte[4 << 20]));
      engine.flush();
      engine.write(batch -> batch.delete(KeySpace.LARGE_ROWS, KEY));
      engine.setReclamationUrgent(true);

      while (engine.getLiveFileBytes() > 1 << 20) {
        Thread.sleep(20);
      }
    }
  }

  @Test
  void deletesTheLinksOfAnInterruptedCheckpoint() throws IOException {
    openDirectory().openEngine().close();
    Path checkpoint = Files.createDirectory(loopDirectory.resolve("state.1.tmp"));
    Files.createFile(checkpoint.resolve("000009.sst"));

    openDirectory().openEngine().close();

    assertThat(checkpoint).doesNotExist();
  }

  private RocksDbDirectory openDirectory() {
    return new RocksDbDirectory(
        loopDirectory, resources, /* isRebuildable= */ false, new StateCheck(Map.of()));
  }

  private static void writeValue(StorageEngine engine, int value) {
    // StateCheck refuses a database without the key of the format version.
    engine.write(batch -> batch.put(KeySpace.METADATA, new byte[1], new byte[12]));
    engine.write(batch -> batch.put(KeySpace.ROWS, KEY, new byte[] {(byte) value}));
    engine.flush();
  }
}
