package io.intervalkv.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.runtime.BlockingExecutor;
import io.intervalkv.storage.memory.MemoryEngine;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class PositionRecorderTest {
  private final SeededRuntime runtime = new SeededRuntime(new SplittableRandom(1));
  private final ArrayDeque<Runnable> backgroundTasks = new ArrayDeque<>();

  @Test
  void omitsAReplicaThatWasDeletedDuringTheFlush() {
    BlockingExecutor backgroundExecutor =
        new BlockingExecutor() {
          @Override
          public <T> void submit(Supplier<T> task, Consumer<T> callback) {
            backgroundTasks.add(() -> callback.accept(task.get()));
          }
        };
    StateStore store =
        StateStore.openStore(
            runtime,
            new MemoryEngine(),
            new StateExecutors(runtime, runtime, backgroundExecutor),
            StateStoreSettings.DEFAULT);
    Set<Integer> recordedShardIds = new HashSet<>();
    store.setPositionRecorder(
        (positions, onDurable) -> {
          recordedShardIds.addAll(positions.keySet());
          onDurable.run();
        });
    ReplicaState state = store.openReplica(1, new HashRange(0, HashRange.SPACE_SIZE)).state();
    state.markApplied(ShardModel.getPosition(1).position(), ShardModel.MEMBERSHIP);
    runtime.runUntilIdle();
    state.delete(() -> assertThat(recordedShardIds.remove(1)).isTrue());
    runtime.runUntilIdle();
    store.flush(() -> {});
    runtime.runUntilIdle();
    assertThat(backgroundTasks).hasSize(2);

    backgroundTasks.forEach(Runnable::run);

    assertThat(recordedShardIds).isEmpty();
  }
}
