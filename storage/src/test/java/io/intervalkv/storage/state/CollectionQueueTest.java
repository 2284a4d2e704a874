package io.intervalkv.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.memory.MemoryEngine;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One batch holds many entries of one long key, and ends with its tombstone. */
class CollectionQueueTest {
  private static final int VERSION_COUNT = 1000;
  private static final Key KEY = Key.of(new byte[4000]);

  private final MemoryEngine engine = new MemoryEngine();
  private final SeededRuntime runtime = new SeededRuntime(new SplittableRandom(1));
  private final ReplicaState state = openReplica(engine);

  @BeforeEach
  void writeVersions() {
    for (int version = 1; version < VERSION_COUNT; version++) {
      byte[] value = new byte[3000];
      runtime.getRandom().nextBytes(value);
      state.putRow(KEY, version, value, version - 1);
    }
    state.putRow(KEY, VERSION_COUNT, null, VERSION_COUNT - 1);
    state.markApplied(ShardModel.getPosition(1).position(), ShardModel.MEMBERSHIP);
    runtime.runUntilIdle();
  }

  @Test
  void keepsEachSnapshotChunkNearItsTargetSize() {
    assertThat(readChunks()).allMatch(chunk -> chunk.length < 192 << 10);
  }

  /** A step of the collection may end after any record. */
  @Test
  void queuesTheTombstoneAfterAllOlderEntries() {
    verifyQueueOrder(engine);
  }

  @Test
  void boundsTheKeyBytesOfACollectionStep() {
    int rowCount = engine.listKeys(KeySpace.ROWS).size();
    GarbageCollector collector = new GarbageCollector(state.getKeys());
    RetentionBounds bounds = RetentionBounds.INITIAL.raiseGcVersion(VERSION_COUNT);

    engine.write(batch -> collector.collectGarbage(engine, bounds, 0, batch));

    int deletedCount = rowCount - engine.listKeys(KeySpace.ROWS).size();
    assertThat(deletedCount * KEY.getSizeBytes()).isBetween(1 << 20, 3 << 20);
  }

  private ReplicaState openReplica(MemoryEngine targetEngine) {
    StateExecutors executors = new StateExecutors(runtime, runtime, runtime);
    return StateStore.openStore(runtime, targetEngine, executors, StateStoreSettings.DEFAULT)
        .openReplica(1, new HashRange(0, HashRange.SPACE_SIZE))
        .state();
  }

  /** The stored record stays where it is, and the repair builds a queue of its own. */
  @Test
  void repairsFromAReplicaWithAnOversizedRecordOfAnEarlierFormat() {
    List<byte[]> queueKeys = listQueueKeys(engine);
    BinaryWriter writer = new BinaryWriter();
    engine.listKeys(KeySpace.ROWS).forEach(writer::writeBytes);
    writer.writeLong(VERSION_COUNT);
    // An earlier release appended a part number when it split such a record.
    byte[] partKey =
        Arrays.copyOf(queueKeys.getFirst(), queueKeys.getFirst().length + Integer.BYTES);
    engine.write(
        batch -> {
          queueKeys.forEach(key -> batch.delete(KeySpace.METADATA, key));
          batch.put(KeySpace.METADATA, partKey, writer.toByteArray());
        });
    MemoryEngine targetEngine = new MemoryEngine();
    ReplicaState target = openReplica(targetEngine);

    assertThat(new RepairSteps(runtime, state, runtime, target).repairReplica())
        .allMatch(chunk -> chunk.length < 192 << 10);

    assertThat(targetEngine.listKeys(KeySpace.ROWS)).isNotEmpty();
    for (ReplicaState replica : List.of(state, target)) {
      replica.setGcVersion(VERSION_COUNT);
      replica.markApplied(
          ShardModel.getPosition((int) replica.getAppliedIndex() + 1).position(),
          ShardModel.MEMBERSHIP);
      replica.writeBuffer();
    }
    runtime.runUntilIdle();
    assertThat(engine.listKeys(KeySpace.ROWS)).isEmpty();
    assertThat(targetEngine.listKeys(KeySpace.ROWS)).isEmpty();
  }

  private List<byte[]> readChunks() {
    return new RepairSteps(runtime, state, runtime, openReplica(new MemoryEngine()))
        .repairReplica();
  }

  private static List<byte[]> listQueueKeys(MemoryEngine engine) {
    return engine.listKeys(KeySpace.METADATA).stream()
        .filter(key -> key.length > 1 && ReplicaKeys.getType(key) == ReplicaKeys.GC_QUEUE)
        .toList();
  }

  private static void verifyQueueOrder(MemoryEngine engine) {
    List<Long> queuedVersions = new ArrayList<>();
    for (byte[] key : listQueueKeys(engine)) {
      byte[] value = engine.get(KeySpace.METADATA, key);
      BinaryReader reader = new BinaryReader(value, 0, value.length - Long.BYTES);
      while (reader.hasRemaining()) {
        queuedVersions.add(RowFormat.getVersion(reader.readBytes()));
      }
    }
    assertThat(queuedVersions)
        .hasSameSizeAs(engine.listKeys(KeySpace.ROWS))
        .endsWith((long) VERSION_COUNT);
  }
}
