package io.intervalkv.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.message.ScannedRow;
import io.intervalkv.storage.engine.EngineCursor;
import io.intervalkv.storage.engine.StorageEngine;
import io.intervalkv.storage.engine.ViewLostException;
import io.intervalkv.storage.memory.MemoryEngine;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One step of a cursor fails, as after a shortage of descriptors beside a write. */
class LostViewTest {
  private static final Key PARTITION = Key.of("partition");

  private final SeededRuntime runtime = new SeededRuntime(new SplittableRandom(1));

  /** The step of a cursor that lowers this to 0 fails. */
  private int remainingStepCount;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsThePageOfAScan(boolean isReverse) {
    StateExecutors executors = new StateExecutors(runtime, runtime, runtime);
    StorageEngine engine = injectFailure(StorageEngine.class, new MemoryEngine());
    ReplicaState state =
        StateStore.openStore(runtime, engine, executors, StateStoreSettings.DEFAULT)
            .openReplica(1, new HashRange(0, 1L << 32))
            .state();
    List<Key> keys =
        IntStream.range(0, 10).mapToObj(index -> PARTITION.withSort(new byte[index])).toList();
    keys.forEach(key -> state.putRow(key, 1, new byte[1], 0));
    state.markApplied(ShardModel.getPosition(1).position(), ShardModel.MEMBERSHIP);
    runtime.runUntilIdle();
    ScanRange range = new ScanRange(PARTITION, new byte[0], null);
    remainingStepCount = 5;

    RowPage page =
        runtime.awaitResult(
            callback ->
                state.scanRows(range, 1, isReverse, new PageLimits(100, 1 << 20), callback));

    assertThat(remainingStepCount).isNegative();
    assertThat(page.rows())
        .extracting(ScannedRow::key)
        .containsExactlyElementsOf(isReverse ? keys.reversed() : keys);
  }

  private <T> T injectFailure(Class<T> type, T target) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              if (List.of("next", "previous").contains(method.getName())
                  && --remainingStepCount == 0) {
                throw new ViewLostException("injected", new IllegalStateException());
              }
              Object result = method.invoke(target, arguments);
              return method.getName().equals("openCursor") && result instanceof EngineCursor cursor
                  ? injectFailure(EngineCursor.class, cursor)
                  : result;
            }));
  }
}
