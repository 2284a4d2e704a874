package io.intervalkv.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.message.ScannedRow;
import io.intervalkv.storage.engine.EngineBatch;
import io.intervalkv.storage.engine.EngineCursor;
import io.intervalkv.storage.engine.ForwardingCursor;
import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.engine.StorageEngine;
import io.intervalkv.storage.engine.rocksdb.RocksDbEngine;
import io.intervalkv.storage.engine.rocksdb.RocksDbResources;
import io.intervalkv.storage.memory.MemoryEngine;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Counts the work of scans over deleted rows. {@link RangeReadModelTest} checks their results. */
class DeletedRangeTest {
  private static final int ROW_COUNT = 40_000;
  private static final int MAX_STEP_COUNT = 1000;
  private static final Key QUEUE = Key.of("queue");
  private static final ScanRange ALL_ROWS = new ScanRange(QUEUE, new byte[0], null);
  private static final HashRange ALL_POSITIONS = new HashRange(0, HashRange.SPACE_SIZE);

  private final SeededRuntime runtime = new SeededRuntime(new SplittableRandom(1));
  private final Map<Key, Long> versionsByKey = new HashMap<>();
  private final List<KeyRange> seekRanges = new ArrayList<>();

  private ReplicaState state;
  private int lastVersion;
  private int stepCount;

  @ParameterizedTest
  @CsvSource({"ascending,1", "ascending,5000", "descending,3", "random,20"})
  void skipsRowsThatWereDeletedInAnyOrder(String order, int batchRowCount) {
    openReplica(new MemoryEngine());
    int rowCount = order.equals("random") ? 4 * ROW_COUNT : ROW_COUNT;
    List<Key> keys = createKeys(QUEUE, rowCount);
    writeRows(keys, new byte[1], 1000);
    Key remainingKey = keys.remove(rowCount / 2);
    if (order.equals("random")) {
      Collections.shuffle(keys, runtime.getRandom());
    }
    stepCount = 0;
    writeRows(order.equals("descending") ? keys.reversed() : keys, null, batchRowCount);
    assertThat(stepCount).as("steps of the writer").isLessThan(20 * rowCount);
    assertCheapScans(lastVersion, List.of(remainingKey));
  }

  @Test
  void skipsAfterRestartAndSnapshotInstall() {
    MemoryEngine engine = new MemoryEngine();
    openReplica(engine);
    consumeQueue(QUEUE, ROW_COUNT, 100);
    openReplica(engine);
    assertCheapScans(lastVersion, List.of());

    ReplicaState source = state;
    openReplica(new MemoryEngine());
    new RepairSteps(runtime, source, runtime, state).repairReplica();
    assertCheapScans(lastVersion, List.of());
  }

  @Test
  void scansAtAnOlderVersionInProportionToTheLaterDeletes() {
    openReplica(new MemoryEngine());
    consumeQueue(QUEUE, ROW_COUNT, 10);
    for (int laterRowCount = 100; laterRowCount <= 3200; laterRowCount *= 2) {
      stepCount = 0;
      assertThat(scanKeys(lastVersion - laterRowCount / 5, false)).isEmpty();
      assertThat(stepCount).isLessThan(MAX_STEP_COUNT + 6 * laterRowCount);
    }
  }

  @Test
  void findsRowsThatAreInsertedIntoADeletedRange() {
    MemoryEngine engine = new MemoryEngine();
    openReplica(engine);
    consumeQueue(QUEUE, ROW_COUNT, 1000);
    List<Key> keys =
        List.of(QUEUE, createKey(QUEUE, 0), createKey(QUEUE, 777), createKey(QUEUE, -1));
    writeRows(keys, new byte[1], keys.size());
    assertCheapScans(lastVersion, keys);
    openReplica(engine);
    assertCheapScans(lastVersion, keys);
  }

  @Test
  void avoidsTheDeletionMarkersOfRocksDbAfterGarbageCollection(@TempDir Path directory) {
    try (RocksDbResources resources = new RocksDbResources(256L << 20);
        RocksDbEngine engine = RocksDbEngine.openEngine(directory, resources)) {
      openReplica(engine);
      for (Key key : createKeys(QUEUE, 2000)) {
        writeRows(List.of(key), new byte[1], 1);
        state.setGcVersion(lastVersion);
        writeRows(List.of(key), null, 1);
      }
      seekRanges.clear();
      assertThat(scanKeys(lastVersion, false)).isEmpty();
      byte[] collectedKey = RowFormat.encodeUserKey(createKey(QUEUE, 500));
      assertThat(seekRanges).noneMatch(range -> range.contains(KeySpace.ROWS, collectedKey));
    }
  }

  @Test
  void removesTheRangesOfCompactedRows() {
    MemoryEngine engine = new MemoryEngine();
    openReplica(engine);
    for (int index = 0; index < 50; index++) {
      consumeQueue(Key.of("finished/" + index), 400, 400);
    }
    assertThat(countStoredRanges(engine)).isGreaterThan(45);
    state.setGcVersion(lastVersion);
    consumeQueue(QUEUE, 4000, 10);
    assertThat(countStoredRanges(engine)).isLessThan(15);
  }

  @Test
  void keepsTheLargestRangesWithinTheMemoryLimit() {
    MemoryEngine engine = new MemoryEngine();
    openReplica(engine);
    consumeQueue(QUEUE, ROW_COUNT, ROW_COUNT);
    for (int index = 0; index < 250; index++) {
      consumeQueue(Key.of("p".repeat(4000) + index), 100, 100);
    }
    assertThat(countStoredRanges(engine) * 8000).isBetween(1L << 19, 1L << 20);
    assertCheapScans(lastVersion, List.of());
  }

  /** The split of one range can evict another that the same batch splits next. */
  @Test
  void keepsTheMemoryLimitAfterTheReplacementOfAnEvictedRange() {
    DeletedRangeIndex index = new DeletedRangeIndex(new ReplicaKeys(1, HashRange.EMPTY), () -> 0);
    DeletedRange range = new DeletedRange(new byte[] {1}, new byte[] {2}, 1, 1);
    EngineBatch batch = new EngineBatch();
    index.replaceRanges(List.of(), List.of(range), batch);
    index.evictRanges(batch);
    index.replaceRanges(List.of(range), List.of(), batch);

    index.replaceRanges(List.of(), List.of(range), batch);
    index.evictRanges(batch);

    assertThat(index.findContainingRange(range.startKey())).isNull();
  }

  @Test
  void trustsNoRangeOfFormatVersion4AndSkipsItsRowsAgainAfterAProbe() {
    MemoryEngine engine = new MemoryEngine();
    openReplica(engine);
    List<Key> keys = createKeys(QUEUE, ROW_COUNT);
    writeRows(keys, new byte[1], ROW_COUNT);
    writeRows(keys, null, ROW_COUNT);
    storeWrongRangeOfVersion4(engine);

    openReplica(engine);
    assertThat(scanKeys(1, false)).isEqualTo(keys.subList(0, 10));
    writeRows(List.of(Key.of("other")), new byte[1], 1);

    assertThat(scanKeys(1, false)).isEqualTo(keys.subList(0, 10));
    assertCheapScans(lastVersion, List.of());
    assertThat(engine.listKeys(KeySpace.METADATA))
        .noneMatch(key -> key.length > 1 && ReplicaKeys.getType(key) == ReplicaKeys.RANGE_HINT);
  }

  @Test
  void avoidsTheDeletionMarkersInARangeOfFormatVersion4(@TempDir Path directory) {
    try (RocksDbResources resources = new RocksDbResources(256L << 20);
        RocksDbEngine engine = RocksDbEngine.openEngine(directory, resources)) {
      openReplica(engine);
      consumeQueue(QUEUE, 2000, 2000);
      state.setGcVersion(lastVersion);
      writeRows(List.of(Key.of("other")), new byte[1], 1);
      storeWrongRangeOfVersion4(engine);

      openReplica(engine);
      writeRows(List.of(Key.of("other")), new byte[1], 1);

      seekRanges.clear();
      assertThat(scanKeys(lastVersion, false)).isEmpty();
      byte[] collectedKey = RowFormat.encodeUserKey(createKey(QUEUE, 500));
      assertThat(seekRanges).noneMatch(range -> range.contains(KeySpace.ROWS, collectedKey));
    }
  }

  /** Leaves one range, which claims that the queue was empty at version 1. */
  private void storeWrongRangeOfVersion4(StorageEngine engine) {
    ReplicaKeys keys = state.getKeys();
    KeyRange bounds = RowFormat.createSortedKeyRange(RowFormat.encodeUserKey(QUEUE));
    DeletedRange range = new DeletedRange(bounds.startKey(), bounds.endKey(), 1, ROW_COUNT);
    engine.write(
        batch -> {
          batch.deleteRange(KeySpace.METADATA, keys.createKey(6), keys.createKey(8));
          batch.put(KeySpace.METADATA, range.encodeKey(keys, 6), range.encodeValue());
          batch.put(KeySpace.METADATA, StateStore.FORMAT_VERSION_KEY, new byte[] {0, 0, 0, 4});
        });
  }

  @Test
  void boundsTheSearchForTheNextVersionAfterManyInserts() {
    openReplica(new MemoryEngine());
    long version = lastVersion++;
    writeRows(createKeys(ALL_ROWS.partition(), 3 * Limits.MAX_PAGE_ROW_COUNT), new byte[1], 5000);
    stepCount = 0;
    Long nextVersion =
        runtime.awaitResult(callback -> state.findNextVersion(ALL_ROWS, version, callback::accept));
    assertThat(nextVersion).isBetween(version + 1, version + 2);
    assertThat(stepCount).isLessThan(2 * Limits.MAX_PAGE_ROW_COUNT);
  }

  @Test
  void findsTheNextVersionWithoutVisitingAllVersions() {
    openReplica(new MemoryEngine());
    List<Key> keys = createKeys(QUEUE, 10);
    for (int count = 0; count < 500; count++) {
      writeRows(keys, new byte[1], keys.size());
    }
    for (long version : List.of(0L, 250L, 499L, 500L)) {
      stepCount = 0;
      Long nextVersion =
          runtime.awaitResult(
              callback -> state.findNextVersion(ALL_ROWS, version, callback::accept));
      assertThat(nextVersion).isEqualTo(version == 500 ? 0 : version + 1);
      assertThat(stepCount).isLessThan(10 * keys.size());
    }
  }

  @Test
  void boundsThePageOfANamespaceWhoseHashCollides() {
    List<String> namespaces = findCollidingNamespaces();
    String collidingNamespace = namespaces.getLast();
    openReplica(new MemoryEngine());
    writeRows(createKeys(QUEUE.withNamespace(collidingNamespace), 5000), new byte[1], 5000);

    String emptyNamespace = namespaces.getFirst();
    stepCount = 0;
    runtime.<RowPage>awaitResult(
        callback ->
            state.enumerateRows(
                emptyNamespace, null, lastVersion, new PageLimits(10, 1000), callback));
    assertThat(stepCount).isLessThan(MAX_STEP_COUNT);
  }

  @Test
  void enumeratesInBoundedPagesBesideManyPartitionsOfACollidingNamespace() {
    List<String> namespaces = findCollidingNamespaces();
    openReplica(new MemoryEngine());
    List<Key> keys =
        IntStream.range(0, 10_000)
            .mapToObj(
                index -> Key.of("key" + index).withNamespace(namespaces.get(index < 5 ? 0 : 1)))
            .toList();
    writeRows(keys, new byte[1], 5000);

    List<Key> foundKeys = new ArrayList<>();
    Key lastKey = null;
    do {
      Key afterKey = lastKey;
      stepCount = 0;
      RowPage page =
          runtime.awaitResult(
              callback ->
                  state.enumerateRows(
                      namespaces.getFirst(),
                      afterKey,
                      lastVersion,
                      new PageLimits(10, 1000),
                      callback));
      assertThat(stepCount).isLessThan(MAX_STEP_COUNT);
      page.rows().forEach(row -> foundKeys.add(row.key()));
      lastKey = page.lastKey();
      assertThat(lastKey == null || lastKey.getNamespace().equals(namespaces.getFirst())).isTrue();
    } while (lastKey != null);

    assertThat(foundKeys).containsExactlyInAnyOrderElementsOf(keys.subList(0, 5));
  }

  private List<String> findCollidingNamespaces() {
    Map<Integer, String> namespacesByHash = new HashMap<>();
    while (true) {
      String namespace = "n" + Long.toHexString(runtime.getRandom().nextLong());
      String collidingNamespace =
          namespacesByHash.put(RowFormat.computeNamespaceHash(namespace), namespace);
      if (collidingNamespace != null) {
        return List.of(namespace, collidingNamespace);
      }
    }
  }

  @Test
  void readsNothingForDeletesWithoutASortKey() {
    openReplica(new MemoryEngine());
    List<Key> keys = IntStream.range(0, 5000).mapToObj(index -> Key.of("row/" + index)).toList();
    writeRows(keys, new byte[1], 100);
    writeRows(keys, null, 100);
    assertThat(stepCount).isZero();
  }

  private void assertCheapScans(long version, List<Key> expectedKeys) {
    stepCount = 0;
    assertThat(scanKeys(version, false)).isEqualTo(expectedKeys);
    assertThat(scanKeys(version, true)).isEqualTo(expectedKeys.reversed());
    Long nextVersion =
        runtime.awaitResult(callback -> state.findNextVersion(ALL_ROWS, version, callback::accept));
    assertThat(nextVersion).isZero();
    assertThat(stepCount).as("steps of three reads").isLessThan(3 * MAX_STEP_COUNT);
  }

  private List<Key> scanKeys(long version, boolean isReverse) {
    PageLimits limits = new PageLimits(10, Integer.MAX_VALUE);
    RowPage page =
        runtime.awaitResult(
            callback -> state.scanRows(ALL_ROWS, version, isReverse, limits, callback));
    return page.rows().stream().map(ScannedRow::key).toList();
  }

  /** Inserts and deletes each batch in turn. */
  private void consumeQueue(Key partition, int rowCount, int batchRowCount) {
    List<Key> keys = createKeys(partition, rowCount);
    for (int start = 0; start < rowCount; start += batchRowCount) {
      writeRows(keys.subList(start, start + batchRowCount), new byte[1], batchRowCount);
      writeRows(keys.subList(start, start + batchRowCount), null, batchRowCount);
    }
  }

  /** Writes each batch to the engine, at a version of its own. A null {@code value} deletes. */
  private void writeRows(List<Key> keys, byte[] value, int batchRowCount) {
    for (int start = 0; start < keys.size(); start += batchRowCount) {
      long version = ++lastVersion;
      for (Key key : keys.subList(start, Math.min(keys.size(), start + batchRowCount))) {
        state.putRow(key, version, value, versionsByKey.getOrDefault(key, 0L));
        versionsByKey.put(key, version);
      }
      state.markApplied(ShardModel.getPosition(lastVersion).position(), ShardModel.MEMBERSHIP);
      runtime.runUntilIdle();
    }
  }

  private static List<Key> createKeys(Key partition, int count) {
    return new ArrayList<>(
        IntStream.range(0, count).mapToObj(index -> createKey(partition, index)).toList());
  }

  private static Key createKey(Key partition, int index) {
    return partition.withSort(ByteBuffer.allocate(Integer.BYTES).putInt(index).array());
  }

  static long countStoredRanges(MemoryEngine engine) {
    return engine.listKeys(KeySpace.METADATA).stream()
        .filter(key -> key.length > 1 && ReplicaKeys.getType(key) == ReplicaKeys.DELETED_RANGE)
        .count();
  }

  private void openReplica(StorageEngine engine) {
    StorageEngine countingEngine =
        (StorageEngine)
            Proxy.newProxyInstance(
                StorageEngine.class.getClassLoader(),
                new Class<?>[] {StorageEngine.class},
                (_, method, arguments) -> {
                  Object result = method.invoke(engine, arguments);
                  return method.getName().equals("openCursor") && arguments[0] == KeySpace.ROWS
                      ? new CountingCursor((EngineCursor) result)
                      : result;
                });
    StateExecutors executors = new StateExecutors(runtime, runtime, runtime);
    StateStoreSettings settings = new StateStoreSettings(1, 1 << 20, 16 << 20);
    StateStore store = StateStore.openStore(runtime, countingEngine, executors, settings);
    state = store.openReplica(1, ALL_POSITIONS).state();
  }

  private final class CountingCursor extends ForwardingCursor {
    CountingCursor(EngineCursor target) {
      super(target);
    }

    @Override
    public boolean seek(byte[] startKey, byte[] endKey) {
      stepCount++;
      seekRanges.add(new KeyRange(KeySpace.ROWS, startKey, endKey));
      return super.seek(startKey, endKey);
    }

    @Override
    public boolean seekLast(byte[] startKey, byte[] endKey) {
      stepCount++;
      return super.seekLast(startKey, endKey);
    }

    @Override
    public boolean next() {
      stepCount++;
      return super.next();
    }

    @Override
    public boolean previous() {
      stepCount++;
      return super.previous();
    }
  }
}
