package io.intervalkv.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.protocol.message.ScannedRow;
import io.intervalkv.storage.engine.StorageEngine;
import io.intervalkv.storage.engine.rocksdb.RocksDbEngine;
import io.intervalkv.storage.engine.rocksdb.RocksDbResources;
import io.intervalkv.storage.memory.MemoryEngine;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares scans, enumerations and version searches with a sorted map of all versions. */
class RangeReadModelTest {
  private static final byte[] ALPHABET = {0, 0, 1, 'a', (byte) 0xFF, (byte) 0xFF};
  private static final List<String> NAMESPACES = listNamespaces();
  private static final int NO_DELETED_RANGES = 1 << 20;
  private static final long MIDDLE = HashRange.SPACE_SIZE / 2;
  private static final List<HashRange> SHARD_RANGES =
      List.of(new HashRange(0, MIDDLE), new HashRange(MIDDLE, HashRange.SPACE_SIZE));

  private record ComparableRow(Key key, long writeVersion, String hexValue) {
    ComparableRow(Key key, long writeVersion, byte[] value) {
      this(key, writeVersion, HexFormat.of().formatHex(value));
    }
  }

  /** A null value is a tombstone. */
  private final NavigableMap<Key, NavigableMap<Long, byte[]>> versionsByKey = new TreeMap<>();

  private final List<Key> partitions = new ArrayList<>();
  private final List<Key> keys = new ArrayList<>();
  private final List<ReplicaState> shards = new ArrayList<>();
  private RandomGenerator random;
  private SeededRuntime runtime;
  private long lastVersion;
  private long gcVersion;
  private int comparedRowCount;
  private boolean hasDeletedRanges;

  /** The first entry that is written in format 7, or 0. */
  private int upgradeIndex;

  /** The last two namespaces have the same hash, so their rows are interleaved. */
  private static List<String> listNamespaces() {
    RandomGenerator random = new SplittableRandom(1);
    Map<Integer, String> namesByHash = new HashMap<>();
    while (true) {
      String name = Long.toHexString(random.nextLong());
      String otherName = namesByHash.put(RowFormat.computeNamespaceHash(name), name);
      if (otherName != null) {
        return List.of(Key.DEFAULT_NAMESPACE, "\u00e9\0", name, otherName);
      }
    }
  }

  static IntStream listSeeds() {
    return IntStream.range(0, 20);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesModelOnMemoryEngine(int seed) {
    runScenario(new MemoryEngine(), seed, NO_DELETED_RANGES);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesModelWithDeletedRanges(int seed) {
    runScenario(new MemoryEngine(), seed, 1 + seed % 3);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesModelWithStubsOfBothFormats(int seed) {
    upgradeIndex = 1 + seed % 8;
    runScenario(new MemoryEngine(), seed, NO_DELETED_RANGES);
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 201, 202, 203})
  void matchesModelWithDeletedRangesOnRocksDb(int seed, @TempDir Path directory) {
    try (RocksDbResources resources = new RocksDbResources(32L << 20);
        RocksDbEngine engine = RocksDbEngine.openEngine(directory, resources)) {
      runScenario(engine, seed, 1 + seed % 3);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 101, 102, 103, 104, 105})
  void matchesModelOnRocksDb(int seed, @TempDir Path directory) {
    try (RocksDbResources resources = new RocksDbResources(32L << 20);
        RocksDbEngine engine = RocksDbEngine.openEngine(directory, resources)) {
      runScenario(engine, seed, NO_DELETED_RANGES);
    }
  }

  private void runScenario(StorageEngine engine, int seed, int minDeletedRangeKeyCount) {
    hasDeletedRanges = minDeletedRangeKeyCount != NO_DELETED_RANGES;
    random = new SplittableRandom(seed);
    runtime = new SeededRuntime(random);
    runtime.setTimerPeriod(20);
    StateStore store =
        StateStore.openStore(
            runtime,
            engine,
            new StateExecutors(runtime, runtime, runtime),
            new StateStoreSettings(1, 32 << 20, 192 << 20, minDeletedRangeKeyCount));
    for (HashRange range : SHARD_RANGES) {
      shards.add(store.openReplica(shards.size() + 1, range).state());
    }
    createKeys();
    for (int entryIndex = 1; entryIndex <= 16; entryIndex++) {
      if (entryIndex == upgradeIndex) {
        shards.forEach(shard -> shard.setFormatVersion(FormatRange.VERSION_7));
      }
      applyEntry(entryIndex);
      if (random.nextBoolean()) {
        verifyEnumeration(chooseElement(NAMESPACES), chooseVersion());
      } else if (random.nextBoolean()) {
        verifyEnumeration(null, chooseVersion());
      } else if (random.nextBoolean()) {
        runtime.awaitCompletion(store::flush);
      }
      for (int checkIndex = 0; checkIndex < 25; checkIndex++) {
        ScanRange range = createRange();
        verifyScan(range, chooseVersion(), random.nextBoolean());
        verifyNextVersion(range, chooseVersion());
      }
      verifyEnumeration(chooseElement(NAMESPACES), chooseVersion());
      verifyEnumeration(null, chooseVersion());
    }
    assertThat(comparedRowCount).isGreaterThan(300);
  }

  private void createKeys() {
    for (int partitionIndex = 0; partitionIndex < 4; partitionIndex++) {
      byte[] partitionKey = createBytes(Limits.MAX_KEY_BYTES - 20, partitionIndex == 0);
      for (String namespace : NAMESPACES) {
        Key partition = Key.of(partitionKey).withNamespace(namespace);
        partitions.add(partition);
        int maxSortBytes = Limits.MAX_KEY_BYTES - partition.getSizeBytes();
        for (int keyIndex = 0; keyIndex < 20; keyIndex++) {
          keys.add(partition.withSort(createBytes(maxSortBytes, random.nextInt(5) == 0)));
        }
      }
    }
  }

  /** A long result repeats one byte, because the encoding doubles each zero. */
  private byte[] createBytes(int maxLength, boolean isLong) {
    byte[] bytes = new byte[isLong ? maxLength - random.nextInt(2) : random.nextInt(4)];
    Arrays.fill(bytes, chooseByte());
    for (int index = Math.max(0, bytes.length - random.nextInt(4)); index < bytes.length; index++) {
      bytes[index] = chooseByte();
    }
    return bytes;
  }

  private void applyEntry(int entryIndex) {
    for (int writeIndex = 0; writeIndex < 150; writeIndex++) {
      // A few keys get most of the versions.
      Key key =
          keys.get(random.nextBoolean() ? 37 * random.nextInt(5) : random.nextInt(keys.size()));
      byte[] value =
          (random.nextInt(3) == 0) != hasDeletedRanges
              ? null
              : createBytes(5000, random.nextInt(30) == 0);
      NavigableMap<Long, byte[]> versions =
          versionsByKey.computeIfAbsent(key, _ -> new TreeMap<>());
      findShard(key).putRow(key, ++lastVersion, value, versions.isEmpty() ? 0 : versions.lastKey());
      versions.put(lastVersion, value);
    }
    if (random.nextInt(4) == 0) {
      gcVersion = random.nextLong(gcVersion, lastVersion);
    }
    for (ReplicaState shard : shards) {
      shard.setGcVersion(gcVersion);
      shard.markApplied(ShardModel.getPosition(entryIndex).position(), ShardModel.MEMBERSHIP);
    }
    // Reads must also see the rows that are still in a buffer, or being written.
    for (int stepCount = random.nextInt(4); stepCount > 0; stepCount--) {
      runtime.runStep();
    }
  }

  private ScanRange createRange() {
    Key partition = chooseElement(partitions);
    byte[] startSort = random.nextBoolean() ? new byte[0] : createBound();
    byte[] endSort =
        switch (random.nextInt(10)) {
          case 0 -> startSort;
          case 1, 2, 3, 4 -> createBound();
          default -> null;
        };
    return new ScanRange(partition, startSort, endSort);
  }

  private byte[] createBound() {
    byte[] sort = chooseElement(keys).getSort();
    return switch (random.nextInt(3)) {
      case 0 -> sort;
      case 1 -> Arrays.copyOf(sort, sort.length + 1);
      default -> createBytes(Limits.MAX_KEY_BYTES + 1, random.nextBoolean());
    };
  }

  private void verifyScan(ScanRange range, long version, boolean isReverse) {
    PageLimits limits = createLimits();
    for (ScanRange remainder = range; remainder != null; ) {
      ScanRange pageRange = remainder;
      RowPage page =
          runtime.awaitResult(
              callback ->
                  findShard(range.partition())
                      .scanRows(pageRange, version, isReverse, limits, callback));
      Key lastKey = page.lastKey();
      ScanRange covered =
          lastKey == null ? pageRange : pageRange.getPartThrough(lastKey, isReverse);
      List<Key> coveredKeys = versionsByKey.keySet().stream().filter(covered::contains).toList();
      verifyRows(page.rows(), isReverse ? coveredKeys.reversed() : coveredKeys, version);
      assertThat(page.rows().size()).isLessThanOrEqualTo(limits.maxRowCount());
      long maxVersion = gcVersion;
      for (Key key : coveredKeys) {
        Long rowVersion = versionsByKey.get(key).floorKey(version);
        maxVersion = Math.max(maxVersion, rowVersion == null ? 0 : rowVersion);
      }
      // A skipped range can extend beyond the page.
      assertThat(Math.max(gcVersion, page.maxVersion()))
          .isBetween(maxVersion, hasDeletedRanges ? version : maxVersion);
      assertThat(lastKey == null || pageRange.contains(lastKey)).as("the page advances").isTrue();
      remainder = lastKey == null ? null : pageRange.getPartAfter(lastKey, isReverse);
    }
  }

  private void verifyNextVersion(ScanRange range, long version) {
    long expectedVersion =
        versionsByKey.entrySet().stream()
            .filter(entry -> range.contains(entry.getKey()))
            .flatMap(entry -> entry.getValue().tailMap(version, false).keySet().stream())
            .min(Comparator.naturalOrder())
            .orElse(0L);
    Long nextVersion =
        runtime.awaitResult(
            callback ->
                findShard(range.partition()).findNextVersion(range, version, callback::accept));
    assertThat(nextVersion).isEqualTo(expectedVersion);
  }

  private void verifyEnumeration(@Nullable String namespace, long version) {
    PageLimits limits = createLimits();
    List<ScannedRow> rows = new ArrayList<>();
    for (ReplicaState shard : shards) {
      Key lastKey = null;
      do {
        Key afterKey = lastKey;
        RowPage page =
            runtime.awaitResult(
                callback -> shard.enumerateRows(namespace, afterKey, version, limits, callback));
        assertThat(page.rows().size()).isLessThanOrEqualTo(limits.maxRowCount());
        rows.addAll(page.rows());
        lastKey = page.lastKey();
      } while (lastKey != null);
    }
    if (namespace != null) {
      // Cursors of clients depend on this order.
      assertThat(rows.stream().map(row -> Integer.toUnsignedLong(row.key().getHashPosition())))
          .isSorted();
    }
    rows.sort(Comparator.comparing(ScannedRow::key));
    verifyRows(
        rows,
        versionsByKey.keySet().stream()
            .filter(key -> namespace == null || key.getNamespace().equals(namespace))
            .toList(),
        version);
  }

  private void verifyRows(List<ScannedRow> rows, List<Key> coveredKeys, long version) {
    List<ComparableRow> expectedRows = new ArrayList<>();
    for (Key key : coveredKeys) {
      Map.Entry<Long, byte[]> row = versionsByKey.get(key).floorEntry(version);
      if (row != null && row.getValue() != null) {
        expectedRows.add(new ComparableRow(key, row.getKey(), row.getValue()));
      }
    }
    assertThat(
            rows.stream()
                .map(row -> new ComparableRow(row.key(), row.writeVersion(), row.value()))
                .toList())
        .isEqualTo(expectedRows);
    comparedRowCount += rows.size();
  }

  private PageLimits createLimits() {
    return new PageLimits(1 + random.nextInt(12), random.nextBoolean() ? 100 : 1 << 20);
  }

  private long chooseVersion() {
    return random.nextLong(Math.max(1, gcVersion), lastVersion + 2);
  }

  private ReplicaState findShard(Key key) {
    return shards.get(SHARD_RANGES.getFirst().contains(key.getHashPosition()) ? 0 : 1);
  }

  private byte chooseByte() {
    return ALPHABET[random.nextInt(ALPHABET.length)];
  }

  private <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
