package io.intervalkv.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.storage.engine.rocksdb.RocksDbEngine;
import io.intervalkv.storage.engine.rocksdb.RocksDbResources;
import java.io.File;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IdempotencyRowSizeTest {
  private static final int ROW_COUNT = 100_000;
  private static final int PARTITION_BYTES = 12;

  /** The tag, the two halves of the digest, and a result of 8 bytes. */
  private static final int VALUE_BYTES = 1 + 16 + 8;

  @Test
  void storesARowInAtMost68Bytes(@TempDir Path directory) {
    SplittableRandom random = new SplittableRandom(1);
    SeededRuntime runtime = new SeededRuntime(random.split());
    try (RocksDbResources resources = new RocksDbResources(512L << 20);
        RocksDbEngine engine = RocksDbEngine.openEngine(directory, resources)) {
      StateStore store =
          StateStore.openStore(
              runtime,
              engine,
              new StateExecutors(runtime, runtime, runtime),
              new StateStoreSettings(1, 32 << 20, 64 << 20));
      ReplicaState state = store.openReplica(1, new HashRange(0, HashRange.SPACE_SIZE)).state();
      for (int index = 0; index < ROW_COUNT; index++) {
        byte[] partition = new byte[PARTITION_BYTES];
        random.nextBytes(partition);
        Key key = Key.of(Key.IDEMPOTENCY_NAMESPACE, partition, new byte[0]);
        state.putRow(key, 1_800_000_000_000_000L + index, new byte[VALUE_BYTES], 0);
      }
      state.markApplied(ShardModel.getPosition(1).position(), ShardModel.MEMBERSHIP);
      runtime.awaitCompletion(store::flush);
    }

    File[] tables =
        Objects.requireNonNull(directory.toFile().listFiles((_, name) -> name.endsWith(".sst")));
    assertThat(Arrays.stream(tables).mapToLong(File::length).sum())
        .isBetween((long) (PARTITION_BYTES + VALUE_BYTES) * ROW_COUNT, 68L * ROW_COUNT);
  }
}
