package io.intervalkv.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.storage.engine.EngineCursor;
import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.engine.rocksdb.RocksDbEngine;
import io.intervalkv.storage.engine.rocksdb.RocksDbResources;
import io.intervalkv.storage.memory.MemoryEngine;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs two nodes through the same logs, with crashes, damage, repairs and deletions. */
class StateStoreModelTest {
  private static final int STEP_COUNT = 1200;

  private final Map<String, Long> checksumsByPosition = new HashMap<>();
  private RandomGenerator random;
  private boolean isDamageInjected;
  private boolean isFullDiskInjected;

  static IntStream listSeeds() {
    return IntStream.range(0, 40);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesModelOnMemoryEngine(int seed) {
    List<ShardModel> models = createModels(seed);
    runScenario(createMemoryNode(models), createMemoryNode(models));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesModelWhileOneStoreIsDamagedAndRewritten(int seed) {
    List<ShardModel> models = createModels(seed);
    isDamageInjected = true;
    ModelNode node = createMemoryNode(models);
    runScenario(createMemoryNode(models), node);
    assertThat(((MemoryEngine) node.engine).isDamaged()).isFalse();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesModelWhileRewritesAreAborted(int seed) {
    List<ShardModel> models = createModels(seed);
    isDamageInjected = true;
    isFullDiskInjected = true;
    ModelNode node = createMemoryNode(models);
    // A copy is aborted only after more than one batch of concurrent writes.
    node.maxBatchBytes = 500;
    node.crashAndRestart();
    runScenario(createMemoryNode(models), node);
    assertThat(node.hasDamage()).isFalse();
    assertThat(node.abortedRewriteCount).isPositive();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesModelWithStubsOfBothFormats(int seed) {
    List<ShardModel> models = createModels(seed);
    isDamageInjected = true;
    List<ModelNode> nodes = List.of(createMemoryNode(models), createMemoryNode(models));
    nodes.get(seed % 2).formatVersion = FormatRange.VERSION_7;
    runScenario(nodes.getFirst(), nodes.getLast());
  }

  /** The second node also shows that both engines produce the same chunks and checksums. */
  @ParameterizedTest
  @ValueSource(ints = {100, 101, 102, 103})
  void matchesModelOnRocksDb(int seed, @TempDir Path directory) {
    List<ShardModel> models = createModels(seed);
    try (RocksDbResources resources = new RocksDbResources(32L << 20)) {
      ModelNode node =
          new ModelNode(
              RocksDbEngine.openEngine(directory, resources),
              engine -> {
                engine.close();
                return RocksDbEngine.openEngine(directory, resources);
              },
              models,
              random);
      try {
        runScenario(node, createMemoryNode(models));
      } finally {
        node.engine.close();
      }
    }
  }

  private List<ShardModel> createModels(int seed) {
    random = new SplittableRandom(seed);
    long splitPosition = HashRange.SPACE_SIZE / 2;
    return List.of(
        new ShardModel(0, new HashRange(0, splitPosition), random),
        new ShardModel(255, new HashRange(splitPosition, HashRange.SPACE_SIZE), random));
  }

  private ModelNode createMemoryNode(List<ShardModel> models) {
    return new ModelNode(
        new MemoryEngine(),
        engine -> {
          MemoryEngine copy = ((MemoryEngine) engine).copyEngine();
          copy.simulateCrash(random);
          return copy;
        },
        models,
        random);
  }

  /** A scenario with full disks continues until one of them has aborted a rewrite. */
  private int getStepCount(ModelNode node) {
    return isFullDiskInjected && node.abortedRewriteCount == 0 ? 20 * STEP_COUNT : STEP_COUNT;
  }

  private void runScenario(ModelNode firstNode, ModelNode secondNode) {
    for (int step = 0; step < getStepCount(secondNode); step++) {
      if (isDamageInjected && step % 50 == 49) {
        secondNode.corruptEngine();
      }
      secondNode.startRewriteIfRequired();
      if (isFullDiskInjected) {
        secondNode.runStepsOnAFullDisk();
      }
      boolean isFirst = random.nextBoolean();
      runRandomAction(isFirst ? firstNode : secondNode, isFirst ? secondNode : firstNode);
    }
    secondNode.awaitRewrite();
    for (int shardIndex = 0; shardIndex < firstNode.replicas.size(); shardIndex++) {
      int finalIndex =
          1
              + Math.max(
                  firstNode.replicas.get(shardIndex).appliedIndex,
                  secondNode.replicas.get(shardIndex).appliedIndex);
      assertThat(catchUpAndVerify(firstNode, shardIndex, finalIndex))
          .isEqualTo(catchUpAndVerify(secondNode, shardIndex, finalIndex));
    }
    assertThat(firstNode.checkedReadCount).isGreaterThan(5);
    assertThat(firstNode.preloadedRowCount).isGreaterThan(20);
    assertThat(firstNode.store.getPendingBytes()).isZero();
  }

  private void runRandomAction(ModelNode node, ModelNode peer) {
    int shardIndex = random.nextInt(node.replicas.size());
    ModelNode.Replica replica = node.replicas.get(shardIndex);
    int choice = random.nextInt(100);
    if (choice < 2) {
      node.crashAndRestart();
    } else if (choice < 5 || replica.isUnusable) {
      installSnapshot(peer, node, shardIndex);
    } else if (choice < 6 && random.nextInt(3) == 0) {
      recreateReplica(node, replica);
    } else if (choice < 9) {
      node.store.flush(() -> {});
    } else if (!replica.isServing()) {
      if (choice < 60) {
        runRepairStep(peer, node, shardIndex);
      } else {
        replica.applyEntry();
      }
    } else if (choice < 20) {
      replica.startRowCheck();
    } else if (choice < 24) {
      replica.startOutcomeCheck();
    } else if (choice < 26) {
      replica.startPreloadCheck(new byte[0]);
    } else if (choice < 34 && replica.appliedIndex > 0) {
      startChecksumCheck(replica);
    } else {
      replica.applyEntry();
    }
    for (int stepCount = random.nextInt(5); stepCount > 0; stepCount--) {
      node.runtime.runStep();
    }
  }

  private void startChecksumCheck(ModelNode.Replica replica) {
    int appliedIndex = replica.appliedIndex;
    replica.state.computeChecksum(
        result -> {
          assertThat(result.appliedIndex()).isEqualTo(appliedIndex);
          String position = replica.model.shardId + "@" + appliedIndex;
          checksumsByPosition.putIfAbsent(position, result.checksum());
          assertThat(result.checksum()).as(position).isEqualTo(checksumsByPosition.get(position));
        },
        () -> assertThat(isDamageInjected).isTrue());
  }

  private static void recreateReplica(ModelNode node, ModelNode.Replica replica) {
    node.startRewriteIfDamaged();
    node.runtime.awaitCompletion(replica.state::delete);
    replica.openState();
    assertThat(replica.appliedIndex).isZero();
    assertThat(replica.isUnusable).isFalse();
  }

  /** The target skips some entries, also during an earlier repair. */
  private void installSnapshot(ModelNode sender, ModelNode receiver, int shardIndex) {
    ModelNode.Replica source = sender.replicas.get(shardIndex);
    ModelNode.Replica target = receiver.replicas.get(shardIndex);
    if (!source.isServing() || target.state.isAwaitingRewrite() || sender.hasDamage()) {
      return;
    }
    int minIndex = Math.max(source.appliedIndex, target.appliedIndex) + 1 + random.nextInt(6);
    while (source.appliedIndex < minIndex) {
      source.applyEntry();
    }
    int snapshotIndex = source.appliedIndex;
    List<byte[]> chunks =
        new RepairSteps(sender.runtime, source.state, receiver.runtime, target.state)
            .readChunks(RepairQuery.createSnapshotQuery(0));
    List<ShardState.MemoryImage> images = new ArrayList<>();
    target.state.installSnapshot(ShardModel.getPosition(snapshotIndex), chunks, images::add);
    target.isUnusable = true;
    if (random.nextInt(10) == 0) {
      receiver.runtime.runStep();
      receiver.crashAndRestart();
    } else if (runUntilResult(receiver, target, images)) {
      target.appliedIndex = snapshotIndex;
      target.isUnusable = false;
      target.verifyImage(images.getFirst());
      assertThat(target.state.getFlushedIndex()).isEqualTo(snapshotIndex);
    }
  }

  /** Returns false if the replica has met damage instead. */
  private static boolean runUntilResult(
      ModelNode node, ModelNode.Replica replica, List<?> results) {
    int failureCount = replica.failureCount;
    node.runtime.runUntil(() -> !results.isEmpty() || replica.failureCount > failureCount);
    return replica.failureCount == failureCount;
  }

  /** Both replicas apply entries between all parts of the step, and some steps end early. */
  private void runRepairStep(ModelNode sender, ModelNode receiver, int shardIndex) {
    ModelNode.Replica source = sender.replicas.get(shardIndex);
    ModelNode.Replica target = receiver.replicas.get(shardIndex);
    ReplicaRepair repair = target.state.getRepair();
    if (!source.isServing() || sender.hasDamage() || !repair.needsStep()) {
      return;
    }
    if (target.state.getAppliedIndex() % 4 == 0) {
      repair.discardUnrepairedRows();
    }
    List<RepairQuery> queries = new ArrayList<>();
    repair.startStep(1 + random.nextInt(1000), queries::add);
    if (runUntilResult(receiver, target, queries)) {
      applyEntries(source, queries.getFirst().minIndex());
      SnapshotReader reader =
          sender.runtime.awaitResult(
              callback -> source.state.openSnapshot(queries.getFirst().data(), callback));
      long sourceIndex = reader.getPosition().position().index();
      boolean isContinued = true;
      while (isContinued) {
        applyEntries(source, 0);
        int targetBytes = 1 + random.nextInt(5000);
        SnapshotChunk chunk =
            sender.runtime.awaitResult(callback -> reader.readChunk(targetBytes, callback));
        applyEntries(target, sourceIndex);
        if (target.isUnusable) {
          break;
        }
        List<Boolean> writes = new ArrayList<>();
        repair.writeChunk(chunk.data(), sourceIndex, () -> writes.add(true));
        isContinued =
            runUntilResult(receiver, target, writes) && !chunk.isLast() && random.nextInt(15) != 0;
      }
      reader.close();
    }
    repair.finishStep();
  }

  private void applyEntries(ModelNode.Replica replica, long minIndex) {
    long endIndex = Math.max(minIndex, replica.appliedIndex) + random.nextInt(3) / 2;
    while (replica.appliedIndex < endIndex && !replica.isUnusable) {
      replica.applyEntry();
    }
  }

  /** Each superseded row and each tombstone must be in the queue of the garbage collector. */
  private static void verifyNoGarbage(ModelNode node, ModelNode.Replica replica) {
    ReplicaKeys keys = replica.state.getKeys();
    Set<ByteBuffer> queuedKeys = new HashSet<>();
    try (EngineCursor cursor = node.engine.openCursor(KeySpace.METADATA)) {
      KeyRange queue = keys.getMetadataRange(ReplicaKeys.GC_QUEUE, ReplicaKeys.GC_QUEUE + 1);
      for (boolean isValid = cursor.seek(queue.startKey(), queue.endKey());
          isValid;
          isValid = cursor.next()) {
        byte[] queueRecord = cursor.getValue();
        BinaryReader reader = new BinaryReader(queueRecord, 0, queueRecord.length - Long.BYTES);
        while (reader.hasRemaining()) {
          queuedKeys.add(ByteBuffer.wrap(reader.readBytes()));
        }
      }
    }
    try (EngineCursor cursor = node.engine.openCursor(KeySpace.ROWS)) {
      byte[] previousKey = {};
      for (boolean isValid = cursor.seek(previousKey, RowFormat.END_KEY);
          isValid;
          isValid = cursor.next()) {
        byte[] key = cursor.getKey();
        if (keys.isRowKey(key)
            && (RowFormat.hasSameUserKey(key, previousKey)
                || VersionChain.startsWithTombstone(cursor.getValue()))) {
          assertThat(queuedKeys).contains(ByteBuffer.wrap(key));
        }
        previousKey = key;
      }
    }
  }

  private static ReplicaChecksum catchUpAndVerify(ModelNode node, int shardIndex, int finalIndex) {
    ModelNode.Replica replica = node.replicas.get(shardIndex);
    if (!replica.isServing()) {
      recreateReplica(node, replica);
    }
    while (replica.appliedIndex < finalIndex) {
      replica.applyEntry();
    }
    node.runtime.runUntilIdle();
    assertThat(replica.state.getAppliedIndex()).isEqualTo(finalIndex);
    verifyNoGarbage(node, replica);
    replica.startRowCheck();
    replica.startOutcomeCheck();
    replica.startPreloadCheck(new byte[0]);
    node.runtime.runUntilIdle();
    return node.runtime.awaitResult(
        callback -> replica.state.computeChecksum(callback, Assertions::fail));
  }
}
