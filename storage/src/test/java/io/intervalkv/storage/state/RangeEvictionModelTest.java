package io.intervalkv.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.message.ScannedRow;
import io.intervalkv.storage.memory.MemoryEngine;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Evicts deleted ranges constantly, and compares every kind of range read with point reads at every
 * version. Validation uses the version search, and backups and exports use the enumerations.
 */
class RangeEvictionModelTest {
  private static final int PARTITION_COUNT = 3;
  private static final int KEYS_PER_PARTITION = 48;
  private static final int VERSION_COUNT = 40;

  /** Leaves each replica memory for about 7 ranges. */
  private static final int REPLICA_COUNT = 1000;

  private static final PageLimits NO_LIMITS = new PageLimits(Integer.MAX_VALUE, Integer.MAX_VALUE);

  private final Map<Key, Long> versionsByKey = new HashMap<>();
  private final List<List<Key>> partitions = new ArrayList<>();
  private RandomGenerator random;
  private SeededRuntime runtime;
  private ReplicaState state;
  private int lastVersion;

  static IntStream listSeeds() {
    return IntStream.range(0, 20);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void rangeReadsMatchPointReadsAtEveryVersion(int seed) {
    random = new SplittableRandom(seed);
    runtime = new SeededRuntime(random);
    MemoryEngine engine = new MemoryEngine();
    StateStore store =
        StateStore.openStore(
            runtime,
            engine,
            new StateExecutors(runtime, runtime, runtime),
            new StateStoreSettings(1, 1 << 20, 1 << 20, 1 + seed % 2));
    state = store.openReplica(1, new HashRange(0, HashRange.SPACE_SIZE)).state();
    for (int shardId = 2; shardId <= REPLICA_COUNT; shardId++) {
      store.openReplica(shardId, HashRange.EMPTY);
    }
    for (int index = 0; index < PARTITION_COUNT; index++) {
      Key partition = Key.of("partition" + index);
      partitions.add(
          IntStream.rangeClosed(1, KEYS_PER_PARTITION)
              .mapToObj(sort -> partition.withSort(new byte[] {(byte) sort}))
              .toList());
    }

    int storedRangeCount = 0;
    while (lastVersion < VERSION_COUNT) {
      for (int count = 1 + random.nextInt(3); count > 0; count--) {
        applyCommit();
      }
      runtime.runUntilIdle();
      storedRangeCount += DeletedRangeTest.countStoredRanges(engine) > 0 ? 1 : 0;
      verifyAllVersions();
    }
    assertThat(storedRangeCount).as("batches after which a range is stored").isGreaterThan(10);
  }

  private void applyCommit() {
    lastVersion++;
    Map<Key, Boolean> deletionsByKey = new TreeMap<>();
    for (int count = 0; count < 10; count++) {
      List<Key> keys = partitions.get(random.nextInt(PARTITION_COUNT));
      int start = random.nextInt(keys.size());
      boolean isDeletion = random.nextBoolean();
      int end = Math.min(keys.size(), start + 1 + random.nextInt(isDeletion ? 6 : 3));
      keys.subList(start, end).forEach(key -> deletionsByKey.put(key, isDeletion));
    }
    deletionsByKey.forEach(
        (key, isDeletion) -> {
          byte[] value = isDeletion ? null : new byte[1];
          state.putRow(key, lastVersion, value, versionsByKey.getOrDefault(key, 0L));
          versionsByKey.put(key, (long) lastVersion);
        });
    state.markApplied(ShardModel.getPosition(lastVersion).position(), ShardModel.MEMBERSHIP);
  }

  private void verifyAllVersions() {
    // By partition: the lowest version of a point read that is above the current version.
    long[] nextVersions = new long[PARTITION_COUNT];
    for (int version = lastVersion; version > 0; version--) {
      Map<Key, Long> allRows = new TreeMap<>();
      for (int index = 0; index < PARTITION_COUNT; index++) {
        List<Key> keys = partitions.get(index);
        List<StoredRow> rows = readRows(keys, version);
        Map<Key, Long> expectedRows = new TreeMap<>();
        for (int keyIndex = 0; keyIndex < keys.size(); keyIndex++) {
          if (rows.get(keyIndex).value() != null) {
            expectedRows.put(keys.get(keyIndex), rows.get(keyIndex).version());
          }
        }
        verifyPartition(keys.getFirst(), version, expectedRows, nextVersions[index]);
        if (rows.stream().mapToLong(StoredRow::version).max().orElseThrow() == version) {
          nextVersions[index] = version;
        }
        allRows.putAll(expectedRows);
      }
      verifyEnumeration(null, version, allRows);
      verifyEnumeration(Key.DEFAULT_NAMESPACE, version, allRows);
    }
  }

  private List<StoredRow> readRows(List<Key> keys, long version) {
    List<RowQuery> queries = keys.stream().map(key -> new RowQuery(key, version)).toList();
    return runtime.awaitResult(
        callback -> state.readRows(queries, Integer.MAX_VALUE, Integer.MAX_VALUE, callback));
  }

  private void verifyPartition(
      Key key, long version, Map<Key, Long> expectedRows, long expectedNextVersion) {
    ScanRange range = new ScanRange(key.withSort(new byte[0]), new byte[0], null);
    for (boolean isReverse : List.of(false, true)) {
      verifyPage(
          callback -> state.scanRows(range, version, isReverse, NO_LIMITS, callback), expectedRows);
    }
    Long nextVersion =
        runtime.awaitResult(callback -> state.findNextVersion(range, version, callback::accept));
    assertThat(nextVersion).as("the version after %d", version).isEqualTo(expectedNextVersion);
  }

  private void verifyEnumeration(
      @Nullable String namespace, long version, Map<Key, Long> expectedRows) {
    verifyPage(
        callback -> state.enumerateRows(namespace, null, version, NO_LIMITS, callback),
        expectedRows);
  }

  private void verifyPage(Consumer<Consumer<RowPage>> read, Map<Key, Long> expectedRows) {
    assertThat(
            runtime.awaitResult(read).rows().stream()
                .collect(Collectors.toMap(ScannedRow::key, ScannedRow::writeVersion)))
        .isEqualTo(expectedRows);
  }
}
