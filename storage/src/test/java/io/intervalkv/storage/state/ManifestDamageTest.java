package io.intervalkv.storage.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.raft.AppliedPosition;
import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.engine.ReplaceableEngine;
import io.intervalkv.storage.engine.StorageEngine;
import io.intervalkv.storage.engine.rocksdb.RocksDbDirectory;
import io.intervalkv.storage.engine.rocksdb.RocksDbResources;
import io.intervalkv.storage.file.CorruptStorageException;
import io.intervalkv.storage.file.ScrubPosition;
import io.intervalkv.storage.file.local.LocalDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damages the {@code MANIFEST} of ordinary and of repaired databases. */
@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ManifestDamageTest {
  private static final int HEADER_BYTES = 7;
  private static final int BLOCK_BYTES = 32 << 10;
  private static final int ROWS_PER_ENTRY = 50;
  private static final int FLUSH_COUNT = 3;

  private final RocksDbResources resources =
      new RocksDbResources(RocksDbResources.MIN_MEMORY_BUDGET_BYTES);
  private final SeededRuntime runtime = new SeededRuntime(new SplittableRandom(1));

  /** What the node's record would hold. */
  private final Map<Integer, AppliedPosition> flushedPositions = new TreeMap<>();

  private int lastIndex;
  @TempDir Path directory;

  @AfterEach
  void closeResources() {
    resources.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAFlipOfEachHeaderBitAndOfTheDataOfEachRecord(boolean isRepaired) throws IOException {
    Path manifest = writeDatabase(isRepaired);
    byte[] content = Files.readAllBytes(manifest);
    // The records must suffice even if the node has lost its own record.
    flushedPositions.clear();
    List<String> fileNames = listFileNames(manifest);

    for (int offset : listRecordOffsets(content)) {
      boolean hasData = content[offset + 4] != 0 || content[offset + 5] != 0;
      int bitCount = (HEADER_BYTES + (hasData ? 1 : 0)) * Byte.SIZE;
      for (int bitIndex = 0; bitIndex < bitCount; bitIndex++) {
        byte[] damagedContent = content.clone();
        damagedContent[offset + bitIndex / Byte.SIZE] ^= (byte) (1 << bitIndex % Byte.SIZE);
        Files.write(manifest, damagedContent);
        assertRefusal(manifest, fileNames, "the record at offset " + offset + " is damaged");
      }
    }

    Files.write(manifest, content);
    assertAllRows();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesATruncationOrZeroedTailAtEachRecord(boolean isRepaired) throws IOException {
    Path manifest = writeDatabase(isRepaired);
    byte[] content = Files.readAllBytes(manifest);
    List<String> fileNames = listFileNames(manifest);

    for (int offset : listRecordOffsets(content)) {
      Files.write(manifest, Arrays.copyOf(content, offset));
      assertRefusal(manifest, fileNames, "");
      Files.write(manifest, Arrays.copyOf(content, offset + HEADER_BYTES + 1));
      assertRefusal(manifest, fileNames, "");
      Files.write(manifest, Arrays.copyOf(Arrays.copyOf(content, offset), content.length));
      assertRefusal(manifest, fileNames, "");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, HEADER_BYTES - 1, HEADER_BYTES, HEADER_BYTES + 9})
  void acceptsATornWriteAndDeletesItsTable(int writtenBytes) throws IOException {
    Path manifest = writeDatabase(false);
    byte[] content = Files.readAllBytes(manifest);
    int offset = listRecordOffsets(content).getLast();
    Files.write(
        manifest,
        Arrays.copyOfRange(content, offset, offset + writtenBytes),
        StandardOpenOption.APPEND);
    Path table = Files.write(manifest.resolveSibling("000999.sst"), new byte[100]);

    assertAllRows();
    assertThat(table).doesNotExist();
  }

  @Test
  void acceptsAManifestOfSeveralBlocks() throws IOException {
    try (ReplaceableEngine engine = openEngine(false)) {
      openStore(engine);
      // Each edit names the smallest and the largest key of its table.
      for (int index = 0; index < 6; index++) {
        byte[] key = new byte[9000 + index];
        engine.write(batch -> batch.put(KeySpace.OUTCOMES, key, new byte[1]));
        engine.flush();
      }
      scrubEngine(engine);
    }
    assertThat(Files.size(findManifest("state"))).isGreaterThan(3 * BLOCK_BYTES);

    openEngine(false).close();
  }

  @Test
  void scrubFindsAFlippedLengthOrTypeOfEachRecord() throws IOException {
    try (ReplaceableEngine engine = openEngine(false)) {
      StateStore store = openStore(engine);
      writeEntry(store, openReplica(store).state());
      Path manifest = findManifest("state");
      byte[] content = Files.readAllBytes(manifest);
      for (int offset : listRecordOffsets(content)) {
        for (int byteIndex = 4; byteIndex < HEADER_BYTES; byteIndex++) {
          byte[] damagedContent = content.clone();
          damagedContent[offset + byteIndex] ^= 4;
          Files.write(manifest, damagedContent, StandardOpenOption.WRITE);
          assertThatThrownBy(() -> scrubEngine(engine)).isInstanceOf(CorruptStorageException.class);
        }
      }
    }
  }

  /** The marker is lost, or a file-level copy was taken before it existed. */
  @Test
  void replacesAPartialCopyWithoutItsMarkerAndKeepsAllFiles() throws IOException {
    try (ReplaceableEngine engine = openEngine(false)) {
      StateStore store = openStore(engine);
      ReplicaState state = openReplica(store).state();
      writeEntry(store, state);
      // Earlier releases also mirrored the position.
      assertThat(engine.startReplacement()).isTrue();
      writeEntry(store, state);
      engine.getReplacement().flush();
    }
    Files.delete(directory.resolve("state.1.incomplete"));
    Path manifest = findManifest("state.1");
    List<String> fileNames = listFileNames(manifest);

    assertRefusal(manifest, fileNames, "partial copy");
    try (ReplaceableEngine engine = openEngine(true)) {
      assertThat(openReplica(openStore(engine)).appliedPosition()).isNull();
    }
    assertThat(listFileNames(manifest)).isEqualTo(fileNames);
  }

  /** Returns its manifest. Several flushes of a repaired database precede the end of its copy. */
  private Path writeDatabase(boolean isRepaired) throws IOException {
    try (ReplaceableEngine engine = openEngine(false)) {
      StateStore store = openStore(engine);
      ReplicaState state = openReplica(store).state();
      for (int flushIndex = 0; flushIndex < FLUSH_COUNT; flushIndex++) {
        writeEntry(store, state);
      }
      if (isRepaired) {
        StoreRewrite rewrite = new StoreRewrite(store, engine);
        rewrite.reportDamage(new CorruptStorageException(engine.toString(), "injected damage"));
        rewrite.startIfRequired();
        for (int flushIndex = 0; flushIndex < FLUSH_COUNT; flushIndex++) {
          writeEntry(store, state);
          assertThat(
                  engine.getReplacement().get(KeySpace.METADATA, ReplicaKeys.createPositionKey(1)))
              .as("the position before the rows are copied")
              .isNull();
          engine.getReplacement().flush();
        }
        runtime.runUntil(() -> rewrite.getRewriteCount() == 1);
      }
      // A pending task would use the closed engine.
      runtime.runUntilIdle();
    }
    return findManifest(isRepaired ? "state.1" : "state");
  }

  private void writeEntry(StateStore store, ReplicaState state) {
    lastIndex++;
    for (int rowIndex = 0; rowIndex < ROWS_PER_ENTRY; rowIndex++) {
      byte[] value = new byte[rowIndex == 0 ? 5000 : 100];
      state.putRow(Key.of(lastIndex + "/" + rowIndex), lastIndex, value, 0);
    }
    state.markApplied(ShardModel.getPosition(lastIndex).position(), ShardModel.MEMBERSHIP);
    runtime.awaitCompletion(store::flush);
  }

  private void assertRefusal(Path manifest, List<String> fileNames, String expectedMessage)
      throws IOException {
    assertThatThrownBy(() -> openEngine(false).close(), "%d bytes", Files.size(manifest))
        .isInstanceOf(CorruptStorageException.class)
        .hasMessageContaining(expectedMessage);
    assertThat(listFileNames(manifest)).isEqualTo(fileNames);
  }

  private void assertAllRows() {
    try (ReplaceableEngine engine = openEngine(false)) {
      ReplicaState state = openReplica(openStore(engine)).state();
      PageLimits limits = new PageLimits(Integer.MAX_VALUE, Integer.MAX_VALUE);
      RowPage page =
          runtime.awaitResult(
              callback -> state.enumerateRows(null, null, lastIndex, limits, callback));
      assertThat(page.rows()).hasSize(lastIndex * ROWS_PER_ENTRY);
    }
  }

  private ReplaceableEngine openEngine(boolean isRebuildable) {
    return new ReplaceableEngine(
        new RocksDbDirectory(
            directory, resources, isRebuildable, new StateCheck(flushedPositions)));
  }

  private StateStore openStore(StorageEngine engine) {
    StateStore store =
        StateStore.openStore(
            runtime,
            engine,
            new StateExecutors(runtime, runtime, runtime),
            new StateStoreSettings(1, 200, 1 << 20));
    store.setPositionRecorder(
        (positions, onDurable) -> {
          flushedPositions.putAll(positions);
          onDurable.run();
        });
    return store;
  }

  private static RecoveredReplica openReplica(StateStore store) {
    return store.openReplica(1, new HashRange(0, HashRange.SPACE_SIZE));
  }

  private static void scrubEngine(StorageEngine engine) {
    for (ScrubPosition position = ScrubPosition.START; position != null; ) {
      position = engine.scrubFile(position).nextPosition();
    }
  }

  private Path findManifest(String databaseName) throws IOException {
    Path current = directory.resolve(databaseName, "CURRENT");
    return current.resolveSibling(Files.readString(current).strip());
  }

  private static List<String> listFileNames(Path manifest) {
    return LocalDirectory.openDirectory(manifest.getParent()).listFiles();
  }

  private static List<Integer> listRecordOffsets(byte[] content) {
    assertThat(content).hasSizeLessThan(BLOCK_BYTES - HEADER_BYTES);
    ByteBuffer buffer = ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN);
    List<Integer> offsets = new ArrayList<>();
    for (int offset = 0;
        offset < content.length;
        offset += HEADER_BYTES + buffer.getShort(offset + 4)) {
      offsets.add(offset);
    }
    return offsets;
  }
}
