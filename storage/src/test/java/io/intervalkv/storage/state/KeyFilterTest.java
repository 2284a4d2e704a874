package io.intervalkv.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.storage.memory.MemoryEngine;
import java.util.ArrayDeque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyFilterTest {
  /** Gives a single replica filters of 2 KiB, for 1,280 keys. */
  private static final int SMALL_PENDING_BYTES = 16 << 10;

  private final MemoryEngine engine = new MemoryEngine();
  private final SplittableRandom random = new SplittableRandom(1);
  private SeededRuntime runtime = new SeededRuntime(random);
  private StateStore store = openStore(1 << 20);
  private ReplicaState state = openReplica();
  private int appliedIndex;

  private StateStore openStore(long maxPendingBytes) {
    return StateStore.openStore(
        runtime,
        engine,
        new StateExecutors(runtime, runtime, runtime),
        new StateStoreSettings(1, 4000, maxPendingBytes));
  }

  private ReplicaState openReplica() {
    return store.openReplica(1, new HashRange(0, HashRange.SPACE_SIZE)).state();
  }

  private void restartStore(long maxPendingBytes) {
    runtime.runUntilIdle();
    runtime = new SeededRuntime(random);
    store = openStore(maxPendingBytes);
    state = openReplica();
  }

  private void markApplied() {
    state.markApplied(ShardModel.getPosition(++appliedIndex).position(), ShardModel.MEMBERSHIP);
  }

  /** The keys differ in their namespaces, and in sort keys that the row format escapes. */
  private static Key createKey(int index) {
    Key key = Key.of(Integer.toString(index)).withSort(new byte[index % 3]);
    return index % 2 == 0 ? key : key.withNamespace("namespace" + index % 100);
  }

  private long countFalsePositives() {
    return IntStream.range(-1000, 0)
        .filter(index -> state.mayContainKey(Key.of("" + index)))
        .count();
  }

  private List<Key> insertKeys(int keyCount) {
    List<Key> keys = IntStream.range(0, keyCount).mapToObj(KeyFilterTest::createKey).toList();
    for (Key key : keys) {
      state.putRow(key, 1, new byte[1], 0);
      markApplied();
    }
    runtime.runUntilIdle();
    return keys;
  }

  @Test
  void growsWithAppliedRows() {
    assertThat(insertKeys(10_000)).allMatch(state::mayContainKey);
    assertThat(countFalsePositives()).isLessThan(50);
  }

  @Test
  void answersAfterRestartOnlyWhenItsScanHasEnded() {
    List<Key> keys = insertKeys(5000);
    state.putRow(Key.of("deleted"), 1, null, 0);
    markApplied();
    restartStore(1 << 20);

    markApplied();
    do {
      assertThat(keys).allMatch(state::mayContainKey);
    } while (runtime.runStep());
    assertThat(state.mayContainKey(Key.of("deleted"))).as("a key with a tombstone").isTrue();
    assertThat(countFalsePositives()).isLessThan(50);
  }

  @Test
  void answersNothingAfterItsDataIsDiscarded() {
    insertKeys(10);
    state.deleteData();
    runtime.runUntilIdle();
    assertThat(countFalsePositives()).isEqualTo(1000);
  }

  @Test
  void containsTheRowsOfARepairThatFollowAppliedEntries() {
    List<Key> keys = insertKeys(100);
    ReplicaState source = state;
    state =
        StateStore.openStore(
                runtime,
                new MemoryEngine(),
                new StateExecutors(runtime, runtime, runtime),
                store.getSettings())
            .openReplica(1, new HashRange(0, HashRange.SPACE_SIZE))
            .state();
    RepairSteps steps = new RepairSteps(runtime, source, runtime, state);
    steps.installSnapshot();
    markApplied();
    runtime.runUntilIdle();
    steps.finishRepair();

    markApplied();
    runtime.runUntilIdle();
    markApplied();
    runtime.runUntilIdle();
    assertThat(keys).allMatch(state::mayContainKey);
    assertThat(countFalsePositives()).isLessThan(50);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 50})
  void forgetsDeletedKeysWithinItsMemory(int timerPeriod) {
    restartStore(SMALL_PENDING_BYTES);
    runtime.setTimerPeriod(timerPeriod);
    ArrayDeque<Key> liveKeys = new ArrayDeque<>();
    for (int version = 1; version <= 20_000; version++) {
      liveKeys.add(createKey(version));
      state.putRow(liveKeys.getLast(), version, new byte[1], 0);
      if (liveKeys.size() > 100) {
        state.putRow(liveKeys.removeFirst(), version, null, version - 100);
      }
      state.setGcVersion(version);
      markApplied();
      for (int count = random.nextInt(40); count > 0; count--) {
        runtime.runStep();
      }
      assertThat(liveKeys).allMatch(state::mayContainKey);
    }
    assertThat(countFalsePositives()).isLessThan(100);
  }

  @Test
  void bloomFilterStaysWithinItsLimit() {
    BloomFilter filter = new BloomFilter(8, () -> 4096);
    for (int index = 0; index < 100_000; index++) {
      filter.addHash(createKey(index).hashCode());
    }
    assertThat(filter.getSizeBytes()).isEqualTo(4096);
    assertThat(filter.isFull()).isTrue();
  }
}
