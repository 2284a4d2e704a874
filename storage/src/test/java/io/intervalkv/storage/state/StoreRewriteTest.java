package io.intervalkv.storage.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.storage.engine.DiskSpace;
import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.engine.ReplaceableEngine;
import io.intervalkv.storage.file.CorruptStorageException;
import io.intervalkv.storage.memory.MemoryEngine;
import io.intervalkv.storage.memory.MemoryEngineDirectory;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class StoreRewriteTest {
  private static final int BATCH_BYTES = 100;
  private static final int COMMITS_PER_ROUND = 20;
  private static final int INITIAL_ROUND_COUNT = 10;

  private final MemoryEngine disk = new MemoryEngine();
  private final ReplaceableEngine engine = new ReplaceableEngine(new MemoryEngineDirectory(disk));
  private final SeededRuntime runtime = new SeededRuntime(new SplittableRandom(1));
  private final StateStore store =
      StateStore.openStore(
          runtime,
          engine,
          new StateExecutors(runtime, runtime, runtime),
          new StateStoreSettings(1, BATCH_BYTES, 100_000));
  private final ReplicaState state =
      store.openReplica(1, new HashRange(0, HashRange.SPACE_SIZE)).state();
  private int commitCount;

  @Test
  void finishesWhileTheReplicaGrowsByManyBatchesPerStep() {
    for (int roundIndex = 0; roundIndex < INITIAL_ROUND_COUNT; roundIndex++) {
      writeCommits();
    }
    disk.corruptFilter();
    StoreRewrite rewrite = new StoreRewrite(store, engine);
    rewrite.reportDamage(new CorruptStorageException(disk.toString(), "injected damage"));
    rewrite.startIfRequired();

    for (int roundIndex = 0; roundIndex < 3 * INITIAL_ROUND_COUNT; roundIndex++) {
      writeCommits();
    }

    assertThat(rewrite.getRewriteCount()).isOne();
    assertThat(disk.isDamaged()).isFalse();
    assertThat(disk.listKeys(KeySpace.ROWS)).hasSize(commitCount);
    assertThat(disk.listKeys(KeySpace.OUTCOMES)).hasSize(commitCount);
  }

  @Test
  void writesNoFurtherEntriesOfACopyToAFullDisk() {
    writeCommits();
    StoreRewrite rewrite = startRewrite();

    disk.setMaxCopyShare(0);
    disk.setDiskSpace(new DiskSpace(0, 1 << 30));
    for (int roundIndex = 0; roundIndex < 3 * INITIAL_ROUND_COUNT; roundIndex++) {
      writeCommits();
    }

    assertThat(rewrite.getRewriteCount()).isZero();

    disk.setMaxCopyShare(1);
    runtime.runUntil(() -> rewrite.getRewriteCount() == 1);
    assertThat(disk.listKeys(KeySpace.ROWS)).hasSize(commitCount);
  }

  @Test
  void finishesTheCopyOfAnIdleStoreWithoutAMargin() {
    writeCommits();
    StoreRewrite rewrite = startRewrite();

    disk.setMaxCopyShare(0);
    runtime.runUntil(() -> rewrite.getRewriteCount() == 1);

    assertThat(disk.listKeys(KeySpace.ROWS)).hasSize(commitCount);
  }

  /** Returns once the replacement exists. */
  private StoreRewrite startRewrite() {
    disk.corruptFilter();
    StoreRewrite rewrite = new StoreRewrite(store, engine);
    rewrite.reportDamage(new CorruptStorageException(disk.toString(), "injected damage"));
    rewrite.startIfRequired();
    runtime.awaitCompletion(
        callback -> store.getWriteScheduler().submitTask(0, () -> {}, callback));
    return rewrite;
  }

  @Test
  void findsStoredReplicaBesideOneWithDamagedMetadata() {
    ReplicaState otherState = store.openReplica(3, HashRange.EMPTY).state();
    otherState.markApplied(ShardModel.getPosition(1).position(), ShardModel.MEMBERSHIP);
    writeCommits();
    disk.corruptEntry(KeySpace.METADATA, state.getKeys().createKey(ReplicaKeys.POSITION));

    assertThat(store.mayHaveReplica(1)).isTrue();
    assertThat(store.mayHaveReplica(2)).isFalse();
    assertThat(store.mayHaveReplica(3)).isTrue();
    assertThat(store.getDamage().getFirstError()).isNotNull();
  }

  @Test
  void closesAPredecessorOnWhichACursorFailedToOpen() {
    assertThatThrownBy(() -> engine.openCursor(null)).isInstanceOf(NullPointerException.class);
    assertThat(engine.startReplacement()).isTrue();
    engine.finishReplacement();
    var _ = engine.refreshCachedCursor();

    assertThat(engine.closePredecessors()).isTrue();
  }

  /** Writes one batch per commit, each with a new row and a new outcome. */
  private void writeCommits() {
    for (int commitIndex = 0; commitIndex < COMMITS_PER_ROUND; commitIndex++) {
      commitCount++;
      state.putRow(Key.of("key" + commitCount), commitCount, new byte[BATCH_BYTES], 0);
      state.putOutcome(OutcomeClass.HOME, new AttemptId(commitCount, 7, 9), commitCount);
      state.markApplied(ShardModel.getPosition(commitCount).position(), ShardModel.MEMBERSHIP);
    }
    runtime.awaitCompletion(store::flush);
  }
}
