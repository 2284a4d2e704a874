package io.intervalkv.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.storage.engine.rocksdb.RocksDbEngine;
import io.intervalkv.storage.engine.rocksdb.RocksDbResources;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaSizeTest {
  private static final int NAMESPACE_COUNT = 5000;
  private static final int ROW_COUNT = 40_000;
  private static final int VALUE_BYTES = 200;
  private static final long SPLIT_POSITION = HashRange.SPACE_SIZE * 3 / 4;

  private final SplittableRandom random = new SplittableRandom(1);
  private final SeededRuntime runtime = new SeededRuntime(random.split());

  /** The deletion of a replica leaves tables that hold only its range deletions. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void estimatesAReplicaWithManyNamespaces(boolean isOtherDeleted, @TempDir Path directory) {
    try (RocksDbResources resources = new RocksDbResources(512L << 20);
        RocksDbEngine engine = RocksDbEngine.openEngine(directory, resources)) {
      StateExecutors executors = new StateExecutors(runtime, runtime, runtime);
      StateStore store =
          StateStore.openStore(runtime, engine, executors, StateStoreSettings.DEFAULT);
      ReplicaState replica = store.openReplica(1, new HashRange(0, SPLIT_POSITION)).state();
      ReplicaState otherReplica =
          store.openReplica(2, new HashRange(SPLIT_POSITION, HashRange.SPACE_SIZE)).state();
      long writtenBytes = writeRows(replica);
      writeRows(otherReplica);
      runtime.awaitCompletion(store::flush);
      if (isOtherDeleted) {
        runtime.awaitCompletion(otherReplica::delete);
      }

      runtime.awaitCompletion(store::measureReplicas);

      assertThat(replica.getSizeBytes()).isBetween(writtenBytes, 2 * writtenBytes);
    }
  }

  /** Returns the size of the keys and values. */
  private long writeRows(ReplicaState replica) {
    long writtenBytes = 0;
    for (int index = 0; index < ROW_COUNT; index++) {
      Key key = Key.of("key" + index).withNamespace("tenant" + index % NAMESPACE_COUNT);
      if (replica.getKeys().hashRange().contains(key.getHashPosition())) {
        replica.putRow(key, 1, new byte[VALUE_BYTES], 0);
        writtenBytes += key.getSizeBytes() + VALUE_BYTES;
      }
    }
    replica.markApplied(ShardModel.getPosition(1).position(), ShardModel.MEMBERSHIP);
    runtime.runUntilIdle();
    return writtenBytes;
  }
}
