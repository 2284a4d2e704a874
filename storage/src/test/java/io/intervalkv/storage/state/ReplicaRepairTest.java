package io.intervalkv.storage.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.storage.engine.EngineReader;
import io.intervalkv.storage.engine.ForwardingCursor;
import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.file.CorruptStorageException;
import io.intervalkv.storage.file.StorageIoException;
import io.intervalkv.storage.memory.MemoryEngine;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** {@link StateStoreModelTest} covers the interleavings of a repair with entries and crashes. */
class ReplicaRepairTest {
  private static final int VALUE_BYTES = 8 << 10;
  private static final int KEY_COUNT = 200;
  private static final HashRange ALL_KEYS = new HashRange(0, HashRange.SPACE_SIZE);

  private final SeededRuntime runtime = new SeededRuntime(new SplittableRandom(1));
  private final MemoryEngine targetEngine = new MemoryEngine();
  private final StateStore targetStore = openStore(targetEngine);
  private final ReplicaState source =
      openStore(new MemoryEngine()).openReplica(1, ALL_KEYS).state();
  private final ReplicaState target = targetStore.openReplica(1, ALL_KEYS).state();
  private final RepairSteps steps = new RepairSteps(runtime, source, runtime, target);

  @Test
  void receivesOnlyTheRowsAndOutcomesThatItHasMissed() {
    for (ReplicaState replica : List.of(source, target)) {
      for (int index = 0; index < KEY_COUNT; index++) {
        replica.putRow(Key.of("key" + index), 1, new byte[VALUE_BYTES], 0);
        for (int nonce = 0; nonce < 10; nonce++) {
          replica.putOutcome(OutcomeClass.HOME, new AttemptId(index, nonce, 0), 1);
        }
      }
      writeEntry(replica);
    }
    source.putRow(Key.of("key0"), 2, new byte[VALUE_BYTES], 1);
    source.putRow(Key.of("key1"), 2, null, 1);
    source.putOutcome(OutcomeClass.HOME, new AttemptId(1, 99, 0), 2);
    source.setGcVersion(2);
    writeEntry(source);

    int receivedBytes = steps.repairReplica().stream().mapToInt(chunk -> chunk.length).sum();

    assertThat(receivedBytes).isBetween(VALUE_BYTES, VALUE_BYTES + 300);
    assertThat(computeChecksum(target)).isEqualTo(computeChecksum(source));
    assertThat(targetEngine.listKeys(KeySpace.LARGE_ROWS)).hasSize(KEY_COUNT - 1);
  }

  @Test
  void boundsAListByTheSizeOfItsWholeKeys() {
    for (ReplicaState replica : List.of(source, target)) {
      for (int version = 1; version <= 6000; version++) {
        replica.putRow(Key.of("k".repeat(4000)), version, new byte[] {(byte) version}, version - 1);
      }
      writeEntry(replica);
    }

    // The keys have 23 MiB, and a list ends at 8 MiB.
    List<byte[]> chunks = readRowChunks();

    RepairChunk lastChunk = RepairChunk.decode(chunks.getLast(), target.getKeys());
    assertThat(RowFormat.isValidRowKey(lastChunk.endKey())).isTrue();
    assertThat(RowFormat.getVersion(lastChunk.endKey())).isBetween(3800L, 4000L);
    target.getRepair().finishStep();
    steps.finishRepair();
    assertThat(computeChecksum(target)).isEqualTo(computeChecksum(source));
  }

  /**
   * On RocksDB, each chunk would otherwise step over all later rows that the source has deleted.
   */
  @Test
  void seeksNoRowOfTheSourceBeyondTheRangeOfAQuery() {
    MemoryEngine engine = new MemoryEngine();
    ReplicaState replica = openStore(engine).openReplica(1, ALL_KEYS).state();
    Key partition = Key.of("queue");
    replica.putRow(partition.withSort(new byte[] {9}), 1, new byte[1], 0);
    writeEntry(replica);
    Key lastKey = partition.withSort(new byte[] {1});
    byte[] endKey = RowFormat.encodeRowKey(RowFormat.encodeUserKey(lastKey), 1);
    List<byte[]> seekEndKeys = new ArrayList<>();
    EngineReader reader =
        keySpace ->
            new ForwardingCursor(engine.openCursor(keySpace)) {
              @Override
              public boolean seek(byte[] startKey, byte[] seekEndKey) {
                if (keySpace == KeySpace.ROWS) {
                  seekEndKeys.add(seekEndKey);
                }
                return super.seek(startKey, seekEndKey);
              }
            };

    try (VersionCursor cursor = new VersionCursor(reader, replica.getKeys(), new byte[0], endKey)) {
      cursor.seekStart();
      assertThat(cursor.peekRow()).isNull();
    }

    byte[] nextKey = RowFormat.encodeUserKey(partition.withSort(new byte[] {2}));
    assertThat(seekEndKeys)
        .isNotEmpty()
        .allMatch(seekEndKey -> Arrays.compareUnsigned(seekEndKey, nextKey) < 0);
  }

  @Test
  void receivesTheRowsThatItHasDiscarded() {
    for (ReplicaState replica : List.of(source, target)) {
      for (int index = 0; index < KEY_COUNT; index++) {
        replica.putRow(Key.of("key" + index), 1, new byte[VALUE_BYTES], 0);
      }
      writeEntry(replica);
    }
    readRowChunks();
    target.getRepair().finishStep();
    steps.writeChunk(steps.readChunks(steps.startStep(), /* chunkBytes= */ 100).getFirst());
    target.getRepair().finishStep();

    target.getRepair().discardUnrepairedRows();
    runtime.runUntilIdle();

    assertThat(targetEngine.listKeys(KeySpace.LARGE_ROWS)).hasSizeBetween(1, KEY_COUNT / 2);
    steps.finishRepair();
    assertThat(computeChecksum(target)).isEqualTo(computeChecksum(source));
  }

  @Test
  void resumesAfterARestart() {
    for (int index = 0; index < KEY_COUNT; index++) {
      source.putRow(Key.of("key" + index), 1, new byte[VALUE_BYTES], 0);
    }
    writeEntry(source);
    List<byte[]> chunks = readRowChunks();
    chunks.subList(0, 5).forEach(steps::writeChunk);
    runtime.awaitCompletion(targetStore::flush);
    targetEngine.simulateCrash(new SplittableRandom(1));

    ReplicaState restarted = openStore(targetEngine).openReplica(1, ALL_KEYS).state();
    RepairSteps laterSteps = new RepairSteps(runtime, source, runtime, restarted);

    assertThat(restarted.isComplete()).isFalse();
    assertThat(laterSteps.readChunks(laterSteps.startStep()))
        .containsExactlyElementsOf(chunks.subList(5, chunks.size()));
  }

  /** The engine reports a failed write as damage if its message names a missing file. */
  @Test
  void skipsNoRowAfterAFailedWrite() {
    for (int index = 0; index < KEY_COUNT; index++) {
      source.putRow(Key.of("key" + index), 1, new byte[VALUE_BYTES], 0);
    }
    writeEntry(source);
    List<byte[]> chunks = readRowChunks();
    steps.writeChunk(chunks.getFirst());

    targetEngine.failNextWrite(new CorruptStorageException("state", "No such file or directory"));
    target.getRepair().writeChunk(chunks.get(1), 1, () -> {});
    target.getRepair().writeChunk(chunks.get(2), 1, () -> {});

    assertThatThrownBy(runtime::runUntilIdle)
        .isInstanceOf(StorageIoException.class)
        .hasMessageContaining("shardId=1")
        .hasMessageContaining("No such file or directory");
    targetEngine.simulateCrash(new SplittableRandom(1));
    ReplicaState restarted = openStore(targetEngine).openReplica(1, ALL_KEYS).state();
    new RepairSteps(runtime, source, runtime, restarted).finishRepair();
    assertThat(computeChecksum(restarted)).isEqualTo(computeChecksum(source));
  }

  @Test
  void continuesABucketOfOutcomesFromASourceWithOtherBatches() {
    ReplicaState otherSource = openStore(new MemoryEngine()).openReplica(1, ALL_KEYS).state();
    for (int index = 1; index <= 3; index++) {
      source.putOutcome(OutcomeClass.HOME, new AttemptId(1, index, 0), index);
      source.markApplied(ShardModel.getPosition(index).position(), ShardModel.MEMBERSHIP);
      if (index != 2) {
        source.writeBuffer();
      }
      otherSource.putOutcome(OutcomeClass.HOME, new AttemptId(1, index, 0), index);
      writeEntry(otherSource);
    }
    steps.installSnapshot();
    steps.writeChunk(steps.readChunks(steps.startStep(), /* chunkBytes= */ 1).getFirst());

    new RepairSteps(runtime, otherSource, runtime, target).finishRepair();

    assertThat(computeChecksum(target)).isEqualTo(computeChecksum(source));
  }

  /** The queue has the tombstone before the restored rows, whose deletion is not due yet. */
  @Test
  void deletesRestoredRowsTogetherWithALaterTombstone() {
    Key key = Key.of("key");
    source.putRow(key, 1, new byte[VALUE_BYTES], 0);
    source.putRow(key, 2, new byte[VALUE_BYTES], 1);
    source.putRow(Key.of("other"), 1, new byte[1], 0);
    source.putRow(Key.of("other"), 9, new byte[1], 1);
    writeEntry(source);
    List<byte[]> chunks = readRowChunks();
    target.putRow(key, 3, null, 2);
    writeEntry(target);
    chunks.forEach(steps::writeChunk);
    target.getRepair().finishStep();

    target.setGcVersion(3);
    writeEntry(target);

    assertThat(targetEngine.listKeys(KeySpace.ROWS)).hasSize(2);
    assertThat(targetEngine.listKeys(KeySpace.LARGE_ROWS)).isEmpty();
  }

  @Test
  void restoresNoRowWhoseTombstoneBecomesGarbageDuringTheStep() {
    Key key = Key.of("key");
    source.putRow(key, 1, new byte[1], 0);
    writeEntry(source);
    List<byte[]> chunks = readRowChunks();
    target.putRow(key, 2, null, 1);
    target.setGcVersion(2);
    writeEntry(target);

    chunks.forEach(steps::writeChunk);
    target.getRepair().finishStep();
    runtime.runUntilIdle();

    assertThat(targetEngine.listKeys(KeySpace.ROWS)).isEmpty();
  }

  @Test
  void writesChunksBeforeQueuedTasksOfOtherReplicas() {
    for (int index = 0; index < KEY_COUNT; index++) {
      source.putRow(Key.of("key" + index), 1, new byte[VALUE_BYTES], 0);
    }
    writeEntry(source);
    List<byte[]> chunks = readRowChunks();
    runtime.runUntilIdle();
    List<String> callbackNames = new ArrayList<>();
    for (String name : List.of("task1", "task2", "task3")) {
      targetStore.getWriteScheduler().submitTask(0, () -> {}, () -> callbackNames.add(name));
    }

    ReplicaRepair repair = target.getRepair();
    repair.writeChunk(
        chunks.get(0),
        1,
        () -> {
          callbackNames.add("chunk1");
          repair.writeChunk(chunks.get(2), 1, () -> callbackNames.add("chunk3"));
        });
    repair.writeChunk(chunks.get(1), 1, () -> callbackNames.add("chunk2"));
    runtime.runUntilIdle();

    assertThat(callbackNames)
        .containsExactly("task1", "chunk1", "chunk2", "task2", "chunk3", "task3");
  }

  @Test
  void rejectsMalformedAndForeignChunks() {
    source.putRow(Key.of("key"), 1, new byte[10], 0);
    source.putHeader(Key.of("header"));
    writeEntry(source);
    List<byte[]> snapshot = steps.readChunks(RepairQuery.createSnapshotQuery(0));
    byte[] chunk = readRowChunks().getFirst();
    ReplicaState otherShard = targetStore.openReplica(2, HashRange.EMPTY).state();

    assertThatThrownBy(
            () -> otherShard.installSnapshot(ShardModel.getPosition(1), snapshot, _ -> {}))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("shardId=2");
    assertThatThrownBy(() -> otherShard.getRepair().writeChunk(chunk, 0, () -> {}))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("shardId=2");
    assertThatThrownBy(() -> steps.writeChunk(Arrays.copyOf(chunk, chunk.length - 1)))
        .isInstanceOf(MalformedDataException.class);
    runtime.runUntilIdle();
    assertThat(targetEngine.listKeys(KeySpace.ROWS)).isEmpty();
  }

  /** Installs a snapshot, repairs the outcomes, and returns the answer of the first row step. */
  private List<byte[]> readRowChunks() {
    steps.installSnapshot();
    steps.readChunks(steps.startStep()).forEach(steps::writeChunk);
    target.getRepair().finishStep();
    return steps.readChunks(steps.startStep());
  }

  private StateStore openStore(MemoryEngine engine) {
    return StateStore.openStore(
        runtime, engine, new StateExecutors(runtime, runtime, runtime), StateStoreSettings.DEFAULT);
  }

  private void writeEntry(ReplicaState replica) {
    replica.markApplied(
        ShardModel.getPosition((int) replica.getAppliedIndex() + 1).position(),
        ShardModel.MEMBERSHIP);
    replica.writeBuffer();
    runtime.runUntilIdle();
  }

  private ReplicaChecksum computeChecksum(ReplicaState replica) {
    return runtime.awaitResult(callback -> replica.computeChecksum(callback, () -> {}));
  }
}
