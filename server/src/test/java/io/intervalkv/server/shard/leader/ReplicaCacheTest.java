package io.intervalkv.server.shard.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.server.loop.RowCache;
import io.intervalkv.server.shard.ShardContext;
import io.intervalkv.server.shard.ShardSettings;
import io.intervalkv.server.shard.replicated.ShardStateMachine;
import io.intervalkv.storage.state.ShardState;
import io.intervalkv.storage.state.StoredRow;
import io.intervalkv.transport.testing.ManualEventLoop;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaCacheTest {
  private static final Key KEY = Key.of("key");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @SuppressWarnings("unchecked") // The last argument of readRows has that type.
  void cachesPrefetchedRowUnlessItWasOverwritten(boolean isOverwritten) {
    RowCache rowCache = new RowCache(4096);
    ManualEventLoop loop = new ManualEventLoop();
    List<Consumer<List<StoredRow>>> callbacks = new ArrayList<>();
    ShardState store =
        createStub(
            ShardState.class,
            (_, method, arguments) ->
                List.of("mayContainKey", "setFormatVersion").contains(method.getName())
                    || callbacks.add((Consumer<List<StoredRow>>) arguments[arguments.length - 1]));
    ShardContext context =
        createStub(
            ShardContext.class,
            (_, method, _) -> method.getReturnType() == RowCache.class ? rowCache : loop);
    ShardInfo shard =
        new ShardInfo(
            1, new HashRange(0, HashRange.SPACE_SIZE), List.of(Endpoints.createEndpoint(1, 0)));
    ReplicaCache cache =
        new ReplicaCache(
            context,
            ShardSettings.DEFAULT,
            store,
            new ShardStateMachine(
                shard, store, new ShardState.MemoryImage(null, List.of()), _ -> {}));
    cache.setStandby(true);

    cache.prefetchRows(List.of(KEY));
    if (isOverwritten) {
      cache.handleRow(KEY, 1, 2, new byte[8]);
    }
    // These rows evict the new one before the lookup ends.
    for (int index = 0; index < 200; index++) {
      cache.handleRow(Key.of("other" + index), 1, 2, new byte[8]);
    }
    cache.storeAppliedRows();
    callbacks.getFirst().accept(List.of(StoredRow.createRow(1, new byte[8])));

    assertThat(cache.startTerm().pinState(KEY).isLoaded()).isEqualTo(!isOverwritten);
  }

  private static <T> T createStub(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
