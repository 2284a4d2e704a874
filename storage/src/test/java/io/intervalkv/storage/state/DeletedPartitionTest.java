package io.intervalkv.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.storage.memory.MemoryEngine;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class DeletedPartitionTest {
  @Test
  @ExpectedToFail("Deleted ranges cover only the rows within a partition")
  void enumeratesDeletedPartitionsInOnePage() {
    SeededRuntime runtime = new SeededRuntime(new SplittableRandom(1));
    StateExecutors executors = new StateExecutors(runtime, runtime, runtime);
    ReplicaState state =
        StateStore.openStore(runtime, new MemoryEngine(), executors, StateStoreSettings.DEFAULT)
            .openReplica(1, new HashRange(0, HashRange.SPACE_SIZE))
            .state();
    for (int index = 0; index < 40_000; index++) {
      state.putRow(Key.of("key" + index), 1, new byte[1], 0);
      state.putRow(Key.of("key" + index), 2, null, 1);
    }
    state.markApplied(ShardModel.getPosition(1).position(), ShardModel.MEMBERSHIP);

    RowPage page =
        runtime.awaitResult(
            callback ->
                state.enumerateRows(null, null, 2, new PageLimits(100, 256 << 10), callback));

    assertThat(page.lastKey()).isNull();
  }
}
