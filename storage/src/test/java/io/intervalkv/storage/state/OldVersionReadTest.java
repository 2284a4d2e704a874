package io.intervalkv.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ScanRange;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.protocol.message.ScannedRow;
import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.engine.StorageEngine;
import io.intervalkv.storage.memory.MemoryEngine;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts the large values that reads at an old version load from the engine. */
class OldVersionReadTest {
  private static final int FORMAT_6 = 6;
  private static final int ROW_COUNT = 200;
  private static final int VALUE_BYTES = 100_000;
  private static final long MAX_PAGE_READ_BYTES = 5 << 20;
  private static final PageLimits LIMITS = new PageLimits(1000, 512 << 10);
  private static final Key PARTITION = Key.of("partition");
  private static final ScanRange RANGE = new ScanRange(PARTITION, new byte[0], null);
  private static final List<Key> KEYS =
      IntStream.range(0, ROW_COUNT)
          .mapToObj(index -> PARTITION.withSort(new byte[] {(byte) index}))
          .toList();

  private final SplittableRandom random = new SplittableRandom(1);
  private final SeededRuntime runtime = new SeededRuntime(random.split());
  private final MemoryEngine engine = new MemoryEngine();
  private long loadedBytes;
  private int appliedIndex;
  private final ReplicaState state =
      StateStore.openStore(
              runtime,
              countLoadedBytes(engine),
              new StateExecutors(runtime, runtime, runtime),
              StateStoreSettings.DEFAULT)
          .openReplica(1, new HashRange(0, HashRange.SPACE_SIZE))
          .state();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void boundsEachPageOverLaterValuesInFormat6(boolean isScan) {
    state.setFormatVersion(FORMAT_6);
    writeRows(KEYS.subList(ROW_COUNT - 1, ROW_COUNT), 10, 0);
    writeRows(KEYS.subList(0, ROW_COUNT - 1), 20, 0);

    List<ScannedRow> rows = new ArrayList<>();
    Key lastKey = null;
    do {
      loadedBytes = 0;
      RowPage page = readPage(isScan, lastKey, 10);
      assertThat(loadedBytes).isBetween(1L, MAX_PAGE_READ_BYTES);
      rows.addAll(page.rows());
      lastKey = page.lastKey();
    } while (lastKey != null);

    assertThat(rows).extracting(ScannedRow::key).containsExactly(KEYS.getLast());
  }

  @Test
  void boundsTheSearchForTheNextVersionInFormat6() {
    state.setFormatVersion(FORMAT_6);
    writeRows(KEYS, 20, 0);

    assertThat(findNextVersion(10)).isBetween(11L, 20L);
    assertThat(loadedBytes).isBetween(1L, MAX_PAGE_READ_BYTES);
  }

  /** A rollback to the previous release must find the stubs that it knows. */
  @Test
  void writesOnlyTheLengthIntoAStubOfFormat6() {
    state.setFormatVersion(FORMAT_6);
    writeRows(KEYS.subList(0, 1), 10, 0);

    assertThat(engine.get(KeySpace.ROWS, engine.listKeys(KeySpace.ROWS).getFirst()))
        .asHexString()
        .isEqualTo("A18D06");
  }

  @Test
  void loadsNoLaterValue() {
    state.setFormatVersion(FormatRange.VERSION_7);
    writeRows(KEYS, 20, 0);
    writeRows(KEYS, 30, 20);

    for (boolean isScan : List.of(false, true)) {
      assertThat(readPage(isScan, null, 10)).isEqualTo(new RowPage(List.of(), null, 0));
    }
    assertThat(readRows(10, Integer.MAX_VALUE)).containsOnly(StoredRow.NONE);
    assertThat(findNextVersion(10)).isEqualTo(20);
    assertThat(loadedBytes).isZero();
  }

  @Test
  void loadsOnlyTheReturnedVersionsOfOverwrittenRows() {
    state.setFormatVersion(FormatRange.VERSION_7);
    writeRows(KEYS, 10, 0);
    writeRows(KEYS, 20, 10);

    RowPage page = readPage(/* isScan= */ false, null, 10);
    assertThat(page.rows()).extracting(ScannedRow::writeVersion).containsOnly(10L);
    assertThat(loadedBytes / VALUE_BYTES).isEqualTo(page.rows().size());

    loadedBytes = 0;
    assertThat(readRows(10, 3 * VALUE_BYTES)).extracting(StoredRow::version).containsOnly(10L);
    assertThat(loadedBytes / VALUE_BYTES).isEqualTo(3);
  }

  @Test
  void findsEachOlderVersionInALargeEntry() {
    state.setFormatVersion(FormatRange.VERSION_7);
    Key key = KEYS.getFirst();
    byte[] value = new byte[VALUE_BYTES];
    byte[] oldValue = Arrays.copyOf(value, VALUE_BYTES - 1);
    oldValue[7] = 1;
    state.putRow(key, 10, oldValue, 0);
    state.putRow(key, 200, null, 10);
    state.putRow(key, 3000, value, 200);
    finishEntry();
    assertThat(engine.listKeys(KeySpace.LARGE_ROWS)).hasSize(1);

    assertThat(readPage(/* isScan= */ true, null, 9).rows()).isEmpty();
    assertThat(findNextVersion(9)).isEqualTo(10);
    assertThat(loadedBytes).isZero();
    assertThat(readPage(/* isScan= */ true, null, 10).rows().getFirst().value())
        .isEqualTo(oldValue);
    assertThat(readRows(10, VALUE_BYTES).getFirst().value()).isEqualTo(oldValue);
    assertThat(readRows(200, VALUE_BYTES).getFirst().version()).isEqualTo(200);
    assertThat(findNextVersion(10)).isEqualTo(200);
    assertThat(findNextVersion(200)).isEqualTo(3000);
  }

  private StorageEngine countLoadedBytes(StorageEngine target) {
    return (StorageEngine)
        Proxy.newProxyInstance(
            StorageEngine.class.getClassLoader(),
            new Class<?>[] {StorageEngine.class},
            (_, method, arguments) -> {
              Object result = method.invoke(target, arguments);
              if (result instanceof byte[] entry && arguments[0] == KeySpace.LARGE_ROWS) {
                loadedBytes += entry.length;
              }
              return result;
            });
  }

  private void writeRows(List<Key> keys, long version, long previousVersion) {
    byte[] value = new byte[VALUE_BYTES];
    random.nextBytes(value);
    keys.forEach(key -> state.putRow(key, version, value, previousVersion));
    finishEntry();
  }

  private void finishEntry() {
    state.markApplied(ShardModel.getPosition(++appliedIndex).position(), ShardModel.MEMBERSHIP);
    runtime.runUntilIdle();
  }

  private RowPage readPage(boolean isScan, @Nullable Key afterKey, long version) {
    ScanRange range = afterKey == null ? RANGE : RANGE.getPartAfter(afterKey, false);
    return runtime.awaitResult(
        callback -> {
          if (isScan) {
            state.scanRows(range, version, false, LIMITS, callback);
          } else {
            state.enumerateRows(null, afterKey, version, LIMITS, callback);
          }
        });
  }

  private List<StoredRow> readRows(long version, int maxBytes) {
    List<RowQuery> queries = KEYS.stream().map(key -> new RowQuery(key, version)).toList();
    return runtime.awaitResult(callback -> state.readRows(queries, maxBytes, maxBytes, callback));
  }

  private long findNextVersion(long version) {
    return runtime.<Long>awaitResult(
        callback -> state.findNextVersion(RANGE, version, callback::accept));
  }
}
