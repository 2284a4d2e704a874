package io.intervalkv.storage.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.runtime.BlockingExecutor;
import io.intervalkv.storage.engine.EngineBatch;
import io.intervalkv.storage.engine.EngineCursor;
import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.file.UnknownFormatVersionException;
import io.intervalkv.storage.memory.MemoryEngine;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StateStoreTest {
  private static final HashRange ALL_POSITIONS = new HashRange(0, HashRange.SPACE_SIZE);
  private static final Key KEY = Key.of("bin");
  private static final AttemptId ID = new AttemptId(1_000_000, 7, 9);

  private final SplittableRandom random = new SplittableRandom(1);
  private final MemoryEngine engine = new MemoryEngine();
  private SeededRuntime runtime;
  private StateStore store;
  private ReplicaState state;
  private int appliedIndex;

  @BeforeEach
  void openEmptyReplica() {
    openReplica(null);
  }

  private RecoveredReplica openReplica(@Nullable BlockingExecutor readExecutor) {
    runtime = new SeededRuntime(random);
    StateExecutors executors =
        new StateExecutors(runtime, readExecutor == null ? runtime : readExecutor, runtime);
    store =
        StateStore.openStore(runtime, engine, executors, new StateStoreSettings(1, 1000, 10_000));
    RecoveredReplica recovered = store.openReplica(1, ALL_POSITIONS);
    state = recovered.state();
    return recovered;
  }

  private void markApplied() {
    appliedIndex++;
    state.markApplied(ShardModel.getPosition(appliedIndex).position(), ShardModel.MEMBERSHIP);
  }

  private void writeEntry() {
    markApplied();
    runtime.runUntilIdle();
  }

  private int countEntries(KeySpace keySpace) {
    int entryCount = 0;
    try (EngineCursor cursor = engine.openCursor(keySpace)) {
      for (boolean isValid = cursor.seek(new byte[0], RowFormat.END_KEY);
          isValid;
          isValid = cursor.next()) {
        entryCount++;
      }
    }
    return entryCount;
  }

  private long computeChecksum() {
    markApplied();
    return runtime
        .<ReplicaChecksum>awaitResult(callback -> state.computeChecksum(callback, Assertions::fail))
        .checksum();
  }

  @Test
  void deletesSupersededRowsAndTombstonesAcrossRestart() {
    int keyCount = 10_000;
    for (int version = 1; version <= 3; version++) {
      for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
        byte[] value = version == 3 && keyIndex % 2 == 0 ? null : new byte[1];
        state.putRow(Key.of("key" + keyIndex), version, value, version - 1);
        if (keyIndex % 500 == 499) {
          writeEntry();
        }
      }
    }
    assertThat(countEntries(KeySpace.ROWS)).isEqualTo(3 * keyCount);
    state.setGcVersion(2);
    writeEntry();
    assertThat(countEntries(KeySpace.ROWS)).isEqualTo(2 * keyCount);

    openReplica(null);
    state.setGcVersion(3);
    markApplied();
    runtime.runUntil(() -> countEntries(KeySpace.ROWS) < 2 * keyCount);
    assertThat(countEntries(KeySpace.ROWS)).as("after one bounded step").isGreaterThan(keyCount);
    runtime.runUntilIdle();
    assertThat(countEntries(KeySpace.ROWS)).isEqualTo(keyCount / 2);
    assertThat(countEntries(KeySpace.METADATA)).as("format, position and bounds").isEqualTo(3);
  }

  @Test
  void storesSimilarVersionsOfOneBatchInOneEntry() {
    byte[][] values = new byte[10][];
    for (int index = 0; index < values.length; index++) {
      values[index] = new byte[256];
      values[index][100] = (byte) index;
      state.putRow(KEY, index + 1, values[index], index);
    }
    writeEntry();
    assertThat(countEntries(KeySpace.ROWS)).isEqualTo(1);
    for (int index = 0; index < values.length; index++) {
      assertThat(readRow(index + 1).value()).isEqualTo(values[index]);
    }
  }

  @Test
  void accumulatesEntriesInOneBatchWhileTheWriterIsStalled() {
    ArrayDeque<Runnable> stalledTasks = new ArrayDeque<>();
    BlockingExecutor writeExecutor =
        new BlockingExecutor() {
          @Override
          public <T> void submit(Supplier<T> task, Consumer<T> callback) {
            stalledTasks.add(() -> runtime.submit(task, callback));
          }
        };
    StateExecutors executors = new StateExecutors(writeExecutor, runtime, runtime);
    store =
        StateStore.openStore(runtime, engine, executors, new StateStoreSettings(1, 1000, 10_000));
    state = store.openReplica(1, ALL_POSITIONS).state();
    for (int index = 1; index <= 50; index++) {
      writeEntry();
    }
    Set<Long> storedIndexes = new TreeSet<>();
    while (!stalledTasks.isEmpty()) {
      stalledTasks.removeFirst().run();
      runtime.runUntilIdle();
      storedIndexes.add(state.getStoredIndex());
    }
    assertThat(storedIndexes).containsExactly(1L, 50L);
  }

  @Test
  void readsOldVersionBehindManyBufferedOnes() {
    store =
        StateStore.openStore(
            runtime,
            engine,
            new StateExecutors(runtime, runtime, runtime),
            StateStoreSettings.DEFAULT);
    state = store.openReplica(1, ALL_POSITIONS).state();
    runtime.setTimerPeriod(Integer.MAX_VALUE);
    for (int version = 1; version <= 3000; version++) {
      state.putRow(KEY, version, new byte[] {(byte) version}, version - 1);
    }
    markApplied();
    assertThat(readRow(2990).version()).isEqualTo(2990);
    assertThat(countEntries(KeySpace.ROWS)).as("entries after a read of the buffer").isZero();
    assertThat(readRow(7).value()).containsExactly(7);
  }

  @Test
  void appliesTotalLimitInQueryOrderToBufferedAndStoredRows() {
    Key bufferedKey = Key.of("buffered");
    state.putRow(KEY, 1, new byte[100], 0);
    writeEntry();
    state.putRow(bufferedKey, 1, new byte[100], 0);
    markApplied();
    List<RowQuery> queries = List.of(new RowQuery(KEY, 1), new RowQuery(bufferedKey, 1));
    List<StoredRow> rows =
        runtime.awaitResult(callback -> state.readRows(queries, 100, 150, callback));
    assertThat(rows).extracting(row -> row.value() != null).containsExactly(true, false);
  }

  private StoredRow readRow(long maxVersion) {
    List<RowQuery> queries = List.of(new RowQuery(KEY, maxVersion));
    return runtime
        .<List<StoredRow>>awaitResult(callback -> state.readRows(queries, 1000, 1000, callback))
        .getFirst();
  }

  @Test
  void retainsDataForReadsIssuedBeforeBoundsAdvanced() {
    SeededRuntime readExecutor = new SeededRuntime(random);
    openReplica(readExecutor);
    state.putRow(KEY, 5, new byte[1], 0);
    // A version in the newest entry would be read on the loop, before the bounds advance.
    writeEntry();
    state.putRow(KEY, 9, null, 5);
    state.putOutcome(OutcomeClass.HOME, ID, 5);
    writeEntry();
    List<Long> versions = new ArrayList<>();
    state.readRows(
        List.of(new RowQuery(KEY, 6)), 10, 10, rows -> versions.add(rows.getFirst().version()));
    state.findOutcome(ID, List.of(OutcomeClass.HOME), versions::add);

    state.setGcVersion(9);
    state.dropOutcomesBefore(OutcomeClass.HOME, 60_000_000);
    markApplied();
    runtime.awaitCompletion(store::flush);
    readExecutor.runUntilIdle();
    runtime.runUntilIdle();

    assertThat(versions).containsExactly(5L, 5L);
    assertThat(readExecutor.getSubmittedTaskCount()).as("tasks for both reads").isEqualTo(1);
    assertThat(countEntries(KeySpace.ROWS)).isZero();
    assertThat(countEntries(KeySpace.OUTCOMES)).isZero();
  }

  @Test
  void storesLargeValueApartAndDeletesItWithItsRow() {
    state.putRow(KEY, 5, new byte[5000], 0);
    writeEntry();
    assertThat(countEntries(KeySpace.LARGE_ROWS)).isOne();
    assertThat(readRow(5)).isEqualTo(new StoredRow(5, 5000, null));

    state.putRow(KEY, 9, new byte[1], 5);
    writeEntry();
    state.setGcVersion(9);
    markApplied();
    runtime.awaitCompletion(store::flush);
    runtime.runUntilIdle();
    assertThat(countEntries(KeySpace.ROWS)).isOne();
    assertThat(countEntries(KeySpace.LARGE_ROWS)).isZero();
  }

  @Test
  void packsOutcomesAndDropsOnlyTheRequestedClass() {
    for (int nonce = 0; nonce < 100; nonce++) {
      state.putOutcome(OutcomeClass.PARTICIPANT, new AttemptId(1_000_000 + nonce, nonce, 0), 5);
    }
    state.putOutcome(OutcomeClass.HOME, ID, ShardState.ABORTED);
    writeEntry();
    assertThat(countEntries(KeySpace.OUTCOMES)).isEqualTo(2);

    state.dropOutcomesBefore(OutcomeClass.PARTICIPANT, 60_000_000);
    writeEntry();
    assertThat(countEntries(KeySpace.OUTCOMES)).isEqualTo(1);
    long version =
        runtime.<Long>awaitResult(
            callback -> state.findOutcome(ID, List.of(OutcomeClass.HOME), callback::accept));
    assertThat(version).isEqualTo(ShardState.ABORTED);
  }

  @Test
  void skipsEncodingOfVoteRemovedWithinOneBatch() {
    state.putVote(
        ID,
        _ -> {
          throw new AssertionError("the removed vote was encoded");
        });
    markApplied();
    state.removeVote(ID);
    writeEntry();
    assertThat(openReplica(null).memoryImage().votes()).isEmpty();
  }

  @Test
  void loadsValuesWithinBothLimits() {
    List<RowQuery> queries = new ArrayList<>();
    for (int valueLength : new int[] {110, 100, 60, 50, 9, 10, 0}) {
      Key key = Key.of("key" + valueLength);
      state.putRow(key, 1, new byte[valueLength], 0);
      queries.add(new RowQuery(key, 1));
    }
    writeEntry();
    List<StoredRow> rows =
        runtime.awaitResult(callback -> state.readRows(queries, 100, 150, callback));
    assertThat(rows).extracting(StoredRow::valueLength).containsExactly(110, 100, 60, 50, 9, 10, 0);
    assertThat(rows)
        .extracting(row -> row.value() != null)
        .containsExactly(false, true, false, true, true, false, true);
  }

  @Test
  void reportsBackpressureUntilWritten() {
    state.putRow(KEY, 1, new byte[20_000], 0);
    markApplied();
    assertThat(store.isBackpressureActive()).isTrue();
    runtime.runUntilIdle();
    assertThat(store.isBackpressureActive()).isFalse();
    assertThat(state.getFlushedIndex()).isZero();
    runtime.awaitCompletion(store::flush);
    assertThat(state.getFlushedIndex()).isEqualTo(1);
  }

  @Test
  void changesChecksumWithEachPartOfTheState() {
    List<Long> checksums = new ArrayList<>(List.of(computeChecksum()));
    List<Runnable> mutations =
        List.of(
            () -> state.putRow(KEY, 1, new byte[0], 0),
            () -> state.putRow(KEY, 2, null, 1),
            () -> state.putVote(ID, ID),
            () -> state.putHeader(ID),
            () -> state.putOutcome(OutcomeClass.HOME, ID, 3),
            () -> state.setGcVersion(1));
    for (Runnable mutation : mutations) {
      mutation.run();
      checksums.add(computeChecksum());
    }
    assertThat(checksums).doesNotHaveDuplicates();
  }

  @Test
  void changesChecksumWithADifferenceThatPreservesTheChecksumsOfTheLog() {
    long crc32cGenerator = 0xF1_76_EC_05_01L;
    state.putHeader(writer -> writer.writeLong(0));
    long originalChecksum = computeChecksum();
    state.putHeader(writer -> writer.writeLong(crc32cGenerator));
    assertThat(computeChecksum()).isNotEqualTo(originalChecksum);
  }

  @Test
  void keepsPositionAfterDeletionOfItsData() {
    state.putRow(KEY, 1, new byte[1], 0);
    state.putHeader(ID);
    writeEntry();
    List<String> callbackNames = new ArrayList<>();
    state.readRows(List.of(new RowQuery(KEY, 1)), 1, 1, _ -> callbackNames.add("read"));
    state.runAfterWritten(() -> callbackNames.add("written"));
    state.deleteData();
    runtime.awaitCompletion(store::flush);
    runtime.runUntilIdle();
    assertThat(callbackNames).isEmpty();
    engine.simulateCrash(random);

    RecoveredReplica recovered = openReplica(null);
    assertThat(recovered.isSnapshotRequired()).isTrue();
    assertThat(recovered.appliedPosition()).isEqualTo(ShardModel.getPosition(1));
    assertThat(countEntries(KeySpace.ROWS)).isZero();
    assertThatThrownBy(() -> state.putHeader(ID)).hasMessageContaining("LOST");
  }

  @Test
  void rejectsUnknownFormatVersion() {
    EngineBatch batch = new EngineBatch();
    batch.put(KeySpace.METADATA, StateStore.FORMAT_VERSION_KEY, new byte[] {0, 0, 0, 99});
    engine.write(batch);
    assertThatThrownBy(() -> openReplica(null))
        .isInstanceOf(UnknownFormatVersionException.class)
        .hasMessageContaining("format version 99");
  }

  @Test
  void ordersRowsBySortKeyThenDescendingVersion() {
    byte[][] sortKeys = {{}, {0}, {0, 0}, {0, 1}, {0, -1}, {1}, {1, 0}, {-1}, {-1, -1}};
    List<byte[]> rowKeys = new ArrayList<>();
    for (byte[] sortKey : sortKeys) {
      byte[] userKey = RowFormat.encodeUserKey(Key.of(new byte[] {7}, sortKey));
      rowKeys.add(RowFormat.encodeRowKey(userKey, Long.MAX_VALUE));
      rowKeys.add(RowFormat.encodeRowKey(userKey, 1));
    }
    assertThat(rowKeys).isSortedAccordingTo(Arrays::compareUnsigned);
  }
}
