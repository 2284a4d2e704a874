package io.intervalkv.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.memory.MemoryEngine;
import java.util.ArrayList;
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
