package io.intervalkv.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.protocol.message.ScannedRow;
import io.intervalkv.raft.AppliedPosition;
import io.intervalkv.storage.engine.EngineDirectory;
import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.engine.ReplaceableEngine;
import io.intervalkv.storage.engine.StorageEngine;
import io.intervalkv.storage.file.CorruptStorageException;
import io.intervalkv.storage.memory.MemoryEngine;
import io.intervalkv.storage.memory.MemoryEngineDirectory;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** A store that applies the logs of {@link ShardModel}s and checks every result against them. */
final class ModelNode {
  /** What the host knows of one replica. */
  final class Replica implements DamageListener {
    final ShardModel model;
    ReplicaState state;
    int appliedIndex;
    boolean isUnusable;
    int failureCount;

    Replica(ShardModel model) {
      this.model = model;
      openState();
    }

    @Override
    public void onStateUnusable() {
      isUnusable = true;
      failureCount++;
    }

    @Override
    public void onStateIntact() {
      isUnusable = false;
    }

    void openState() {
      RecoveredReplica recovered = store.openReplica(model.shardId, model.hashRange);
      state = recovered.state();
      state.setDamageListener(this);
      isUnusable = recovered.isSnapshotRequired();
      AppliedPosition position = recovered.appliedPosition();
      appliedIndex = position == null ? 0 : (int) position.position().index();
      if (position != null) {
        assertThat(position).isEqualTo(ShardModel.getPosition(appliedIndex));
      }
      if (!isUnusable) {
        verifyImage(recovered.memoryImage());
      }
    }

    boolean isServing() {
      return !isUnusable && state.isComplete();
    }

    void verifyImage(ShardState.MemoryImage image) {
      ShardModel.Entry entry = model.getEntry(appliedIndex);
      assertThat(image.header()).isEqualTo(entry.header());
      assertThat(image.votes()).containsExactlyInAnyOrderElementsOf(entry.votes().values());
    }

    void applyEntry() {
      state.setFormatVersion(formatVersion);
      for (Consumer<ShardState> command : model.getEntry(appliedIndex + 1).commands()) {
        command.accept(state);
        // A batch that is sealed here must exclude this entry.
        if (random.nextInt(20) == 0 && !hasDamage()) {
          runtime.runStep();
        }
      }
      appliedIndex++;
      state.markApplied(ShardModel.getPosition(appliedIndex).position(), ShardModel.MEMBERSHIP);
    }

    /** Each result must be correct at an index that was applied between call and callback. */
    void startRowCheck() {
      long gcVersion = model.getEntry(appliedIndex).bounds().gcVersion();
      List<RowQuery> queries = new ArrayList<>();
      for (Key key : model.keys) {
        queries.add(new RowQuery(key, Long.MAX_VALUE));
        queries.add(new RowQuery(key, gcVersion + random.nextInt(100)));
      }
      for (RowQuery query : queries) {
        assertThat(
                state.mayContainKey(query.key())
                    || model.isCorrectRow(query, StoredRow.NONE, appliedIndex))
            .as("the filter has the key of %s, or it has no row", query)
            .isTrue();
      }
      int minIndex = appliedIndex;
      state.readRows(
          queries,
          Integer.MAX_VALUE,
          Integer.MAX_VALUE,
          rows -> {
            for (int queryIndex = 0; queryIndex < queries.size(); queryIndex++) {
              RowQuery query = queries.get(queryIndex);
              StoredRow row = rows.get(queryIndex);
              assertThat(IntStream.rangeClosed(minIndex, appliedIndex))
                  .as("indexes at which %s yields %s", query, row)
                  .anyMatch(index -> model.isCorrectRow(query, row, index));
            }
            checkedReadCount++;
          });
    }

    void startPreloadCheck(byte[] position) {
      state.preloadRows(
          position,
          new PageLimits(1 + random.nextInt(8), 100_000),
          page -> {
            for (ScannedRow row : page.rows()) {
              ShardModel.Row expected = model.findRow(row.key(), Long.MAX_VALUE, appliedIndex);
              assertThat(row.writeVersion()).isEqualTo(expected.version());
              assertThat(row.value()).isEqualTo(expected.value());
              preloadedRowCount++;
            }
            if (page.nextPosition() != null) {
              startPreloadCheck(page.nextPosition());
            }
          });
    }

    void startOutcomeCheck() {
      RetentionBounds bounds = model.getEntry(appliedIndex).bounds();
      List<OutcomeClass> allClasses = List.of(OutcomeClass.values());
      for (ShardModel.Outcome outcome : model.outcomes) {
        AttemptId id = outcome.id();
        if (outcome.index() <= appliedIndex
            && id.creationMicros() >= bounds.getOutcomeMicros(outcome.outcomeClass())) {
          state.findOutcome(
              id, allClasses, version -> assertThat(version).isEqualTo(outcome.version()));
          state.findOutcome(
              new AttemptId(id.creationMicros(), id.nonce(), id.homePosition() + 1),
              allClasses,
              version -> assertThat(version).isEqualTo(ShardState.NO_OUTCOME));
        }
      }
    }
  }

  final List<Replica> replicas = new ArrayList<>();
  StorageEngine engine;
  SeededRuntime runtime;
  StateStore store;
  private StoreRewrite rewrite;
  int maxBatchBytes = 100_000;
  int formatVersion = FormatRange.SUPPORTED.minVersion();
  int checkedReadCount;
  int preloadedRowCount;
  int abortedRewriteCount;
  private final RandomGenerator random;
  private final UnaryOperator<StorageEngine> crashFunction;

  ModelNode(
      StorageEngine engine,
      UnaryOperator<StorageEngine> crashFunction,
      List<ShardModel> models,
      RandomGenerator random) {
    this.engine = engine;
    this.crashFunction = crashFunction;
    this.random = random;
    openStore();
    models.forEach(model -> replicas.add(new Replica(model)));
  }

  private void openStore() {
    runtime = new SeededRuntime(random);
    runtime.setTimerPeriod(1 + random.nextInt(100));
    StateExecutors executors = new StateExecutors(runtime, runtime, runtime);
    ReplaceableEngine replaceable =
        engine instanceof MemoryEngine memory
            ? new ReplaceableEngine(createCountingDirectory(memory))
            : null;
    store =
        StateStore.openStore(
            runtime,
            replaceable == null ? engine : replaceable,
            executors,
            new StateStoreSettings(1, 1 + random.nextInt(maxBatchBytes), 100_000, 1));
    rewrite = new StoreRewrite(store, replaceable);
  }

  private EngineDirectory createCountingDirectory(MemoryEngine memory) {
    EngineDirectory directory = new MemoryEngineDirectory(memory);
    return (EngineDirectory)
        Proxy.newProxyInstance(
            EngineDirectory.class.getClassLoader(),
            new Class<?>[] {EngineDirectory.class},
            (_, method, arguments) -> {
              if (method.equals(EngineDirectory.class.getMethod("abortReplacement"))) {
                abortedRewriteCount++;
              }
              return method.invoke(directory, arguments);
            });
  }

  void corruptEngine() {
    MemoryEngine memory = (MemoryEngine) engine;
    KeySpace keySpace = List.of(KeySpace.values()).get(random.nextInt(KeySpace.values().length));
    List<byte[]> keys = memory.listKeys(keySpace);
    if (keys.isEmpty() || random.nextInt(4) == 0) {
      memory.corruptFilter();
      memory.setMaxCopyShare(Double.POSITIVE_INFINITY);
    } else {
      if (!memory.isDamaged()) {
        // Without space for a whole copy, only the range of the damaged entry is replaced.
        memory.setMaxCopyShare(keys.size() % 2 == 0 ? 0.5 : Double.POSITIVE_INFINITY);
      }
      memory.corruptEntry(keySpace, keys.get(random.nextInt(keys.size())));
    }
  }

  void runStepsOnAFullDisk() {
    MemoryEngine memory = (MemoryEngine) engine;
    memory.setMaxCopyShare(0);
    for (int stepCount = random.nextInt(3); stepCount > 0; stepCount--) {
      runtime.runStep();
    }
    memory.setMaxCopyShare(Double.POSITIVE_INFINITY);
  }

  boolean hasDamage() {
    return engine instanceof MemoryEngine memory && memory.isDamaged();
  }

  void startRewriteIfRequired() {
    rewrite.startIfRequired();
  }

  /** Does what a scrub would. */
  void startRewriteIfDamaged() {
    if (hasDamage()) {
      rewrite.reportDamage(new CorruptStorageException(engine.toString(), "injected damage"));
    }
    rewrite.startIfRequired();
  }

  void awaitRewrite() {
    runtime.runUntil(
        () -> {
          startRewriteIfDamaged();
          return rewrite.findDamage() == null;
        });
  }

  void crashAndRestart() {
    engine = crashFunction.apply(engine);
    openStore();
    for (Replica replica : replicas) {
      long flushedIndex = replica.state.getFlushedIndex();
      replica.openState();
      if (!replica.state.isAwaitingRewrite()) {
        assertThat((long) replica.appliedIndex).isGreaterThanOrEqualTo(flushedIndex);
      }
    }
  }
}
