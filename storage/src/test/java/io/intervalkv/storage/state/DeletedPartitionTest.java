package io.intervalkv.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.message.ScannedRow;
import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.engine.StorageEngine;
import io.intervalkv.storage.engine.rocksdb.RocksDbEngine;
import io.intervalkv.storage.engine.rocksdb.RocksDbResources;
import io.intervalkv.storage.memory.MemoryEngine;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A null namespace enumerates all of them. */
class DeletedPartitionTest {
  private static final HashRange RANGE = new HashRange(1L << 29, 7L << 29);
  private static final PageLimits LIMITS = new PageLimits(100, 1 << 10);
  private static final List<String> NAMESPACES = List.of("orders", "default", "a", "b");

  private final SplittableRandom random = new SplittableRandom(1);
  private final SeededRuntime runtime = new SeededRuntime(random.split());
  private int lastVersion;

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "orders")
  void boundsEachPageOverTombstones(@Nullable String namespace) {
    ReplicaState state = openReplica(new MemoryEngine(), StateStoreSettings.DEFAULT);
    List<Key> keys = createKeys("orders", 5000);
    writeRows(state, keys, new byte[1]);
    writeRows(state, keys.subList(3, keys.size()), null);

    List<RowPage> pages = readPages(state, namespace);

    assertThat(listKeys(pages)).containsExactlyInAnyOrderElementsOf(keys.subList(0, 3));
    assertThat(pages).hasSizeGreaterThan(keys.size() / 30);
  }

  /** The deletions are those of garbage collection, which a cursor does not return. */
  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "orders")
  void boundsEachPageOverDeletionMarkers(@Nullable String namespace, @TempDir Path directory) {
    try (RocksDbResources resources = new RocksDbResources(256L << 20);
        RocksDbEngine engine = RocksDbEngine.openEngine(directory, resources)) {
      ReplicaState state = openReplica(engine, StateStoreSettings.DEFAULT);
      List<Key> remainingKeys = new ArrayList<>(createKeys("a", 3));
      remainingKeys.addAll(createKeys("b", 3));
      writeRows(state, remainingKeys, new byte[1]);
      List<byte[]> rowKeys =
          createKeys("orders", 40_000).stream()
              .map(key -> RowFormat.encodeRowKey(RowFormat.encodeUserKey(key), 1))
              .toList();
      // The snapshot keeps a compaction from dropping the entries.
      engine.write(writer -> rowKeys.forEach(key -> writer.put(KeySpace.ROWS, key, new byte[9])));
      try (var _ = engine.openSnapshot()) {
        engine.write(writer -> rowKeys.forEach(key -> writer.delete(KeySpace.ROWS, key)));
        engine.flush();

        List<RowPage> pages = readPages(state, namespace);

        assertThat(listKeys(pages))
            .containsExactlyInAnyOrderElementsOf(namespace == null ? remainingKeys : List.of());
        byte[] startKey = {};
        for (RowPage page : pages) {
          Key lastKey = page.lastKey();
          byte[] endKey = lastKey == null ? RowFormat.END_KEY : RowFormat.encodeUserKey(lastKey);
          KeyRange range = new KeyRange(KeySpace.ROWS, startKey, endKey);
          assertThat(rowKeys.stream().filter(key -> range.contains(KeySpace.ROWS, key)).count())
              .as("the deleted rows of a page")
              .isLessThan(4000);
          startKey = endKey;
        }
      }
    }
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "orders")
  void returnsEachRowOnceWhateverTheEngineEstimates(@Nullable String namespace) {
    MemoryEngine engine = new MemoryEngine();
    ReplicaState state =
        openReplica(
            replaceEstimates(engine, _ -> random.nextInt(5) == 0 ? 0 : Long.MAX_VALUE),
            StateStoreSettings.DEFAULT);
    List<Key> keys = new ArrayList<>();
    for (String name : NAMESPACES) {
      for (Key partition : createKeys(name, 150)) {
        for (int index = random.nextInt(3); index >= 0; index--) {
          keys.add(partition.withSort(new byte[index]));
        }
      }
    }
    writeRows(state, keys, new byte[1]);
    keys.removeIf(key -> namespace != null && !key.getNamespace().equals(namespace));

    for (int runCount = 0; runCount < 8; runCount++) {
      assertThat(listKeys(readPages(state, namespace)).stream().sorted())
          .isEqualTo(keys.stream().sorted().toList());
    }
  }

  /** A large namespace has the last hash. */
  @Test
  void needsFewEstimatesForAPageOfManyNamespaces() {
    MemoryEngine engine = new MemoryEngine();
    AtomicInteger estimateCount = new AtomicInteger();
    ReplicaState state =
        openReplica(
            replaceEstimates(
                engine,
                endKey -> {
                  estimateCount.incrementAndGet();
                  return Arrays.equals(endKey, RowFormat.END_KEY) ? Long.MAX_VALUE : 0;
                }),
            StateStoreSettings.DEFAULT);
    List<Key> keys =
        IntStream.range(0, 500).mapToObj(index -> createKeys("n" + index, 1).getFirst()).toList();
    writeRows(state, keys, new byte[1]);

    RowPage page =
        runtime.awaitResult(
            callback ->
                state.enumerateRows(null, null, 1, new PageLimits(1000, 1 << 20), callback));

    assertThat(page.rows()).hasSameSizeAs(keys);
    assertThat(estimateCount).hasValueLessThan(40);
  }

  private static StorageEngine replaceEstimates(
      StorageEngine engine, ToLongFunction<byte[]> bytesByEndKey) {
    return (StorageEngine)
        Proxy.newProxyInstance(
            StorageEngine.class.getClassLoader(),
            new Class<?>[] {StorageEngine.class},
            (_, method, arguments) ->
                method.getName().equals("estimateRowBytes")
                    ? Long.valueOf(bytesByEndKey.applyAsLong((byte[]) arguments[1]))
                    : method.invoke(engine, arguments));
  }

  @Test
  void findsANamespaceForEachHash() {
    for (int hash : IntStream.concat(IntStream.of(0, -1), random.ints(1000)).toArray()) {
      String namespace =
          Key.of("key").withNamespace(EnumerationPlanner.findNamespace(hash)).getNamespace();
      assertThat(RowFormat.computeNamespaceHash(namespace)).isEqualTo(hash);
    }
  }

  @Test
  void skipsRowsThatAReleaseWithoutRangesHasDeleted() {
    MemoryEngine engine = new MemoryEngine();
    ReplicaState oldState =
        openReplica(engine, new StateStoreSettings(1, 1 << 20, 16 << 20, 1_000_000));
    Key partition = createKeys("queue", 1).getFirst();
    List<Key> keys =
        IntStream.range(0, 2000)
            .mapToObj(index -> partition.withSort(new byte[] {(byte) (index >> 8), (byte) index}))
            .toList();
    writeRows(oldState, keys, new byte[1]);
    writeRows(oldState, keys, null);
    byte[] oldFormatVersion = {0, 0, 0, 3};
    engine.write(
        batch -> batch.put(KeySpace.METADATA, StateStore.FORMAT_VERSION_KEY, oldFormatVersion));
    ReplicaState state = openReplica(engine, StateStoreSettings.DEFAULT);

    ScanRange range = new ScanRange(partition, new byte[0], null);
    RowPage page =
        runtime.awaitResult(
            callback ->
                state.scanRows(range, lastVersion, false, new PageLimits(100, 32 << 10), callback));

    assertThat(page.lastKey()).isNull();
  }

  private ReplicaState openReplica(StorageEngine engine, StateStoreSettings settings) {
    StateExecutors executors = new StateExecutors(runtime, runtime, runtime);
    return StateStore.openStore(runtime, engine, executors, settings).openReplica(1, RANGE).state();
  }

  private static List<Key> createKeys(String namespace, int count) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> Key.of("key" + index).withNamespace(namespace))
        .filter(key -> RANGE.contains(key.getHashPosition()))
        .limit(count)
        .toList();
  }

  /** A null {@code value} deletes the rows of the previous call. */
  private void writeRows(ReplicaState state, List<Key> keys, byte @Nullable [] value) {
    int version = ++lastVersion;
    keys.forEach(key -> state.putRow(key, version, value, value == null ? version - 1 : 0));
    state.markApplied(ShardModel.getPosition(version).position(), ShardModel.MEMBERSHIP);
    runtime.runUntilIdle();
  }

  private List<RowPage> readPages(ReplicaState state, @Nullable String namespace) {
    List<RowPage> pages = new ArrayList<>();
    while (true) {
      Key afterKey = pages.isEmpty() ? null : pages.getLast().lastKey();
      RowPage page =
          runtime.awaitResult(
              callback -> state.enumerateRows(namespace, afterKey, lastVersion, LIMITS, callback));
      pages.add(page);
      Key lastKey = page.lastKey();
      if (lastKey == null) {
        return pages;
      }
      assertThat(RANGE.contains(lastKey.getHashPosition())).isTrue();
      assertThat(namespace == null || lastKey.getNamespace().equals(namespace)).isTrue();
      if (afterKey != null) {
        assertThat(
                Arrays.compareUnsigned(
                    RowFormat.encodeUserKey(lastKey), RowFormat.encodeUserKey(afterKey)))
            .isPositive();
      }
    }
  }

  private static List<Key> listKeys(List<RowPage> pages) {
    return pages.stream().flatMap(page -> page.rows().stream()).map(ScannedRow::key).toList();
  }
}
