package io.intervalkv.storage.state;

import io.intervalkv.protocol.InvariantViolationError;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.runtime.BlockingExecutor;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.raft.AppliedPosition;
import io.intervalkv.storage.engine.EngineCursor;
import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.engine.StorageEngine;
import io.intervalkv.storage.file.CorruptStorageException;
import io.intervalkv.storage.file.UnknownFormatVersionException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The applied state of all replicas of one event loop, in one engine. Apart from {@link #openStore}
 * and {@link #openReplica}, calls are confined to the loop and do not block. The owner closes the
 * engine after it has stopped the loop and the executors.
 */
public final class StateStore {
  public static final int FORMAT_VERSION = 5;

  /** Version 3 has no deleted ranges. Those of version 4 may be wrong, and are only hints. */
  private static final int MIN_FORMAT_VERSION = 3;

  /** The cluster id of a store that is new, or that an earlier version has written. */
  private static final long NO_CLUSTER_ID = 0;

  /** Is shorter than, and therefore distinct from, the keys of every replica. */
  static final byte[] FORMAT_VERSION_KEY = {0};

  private final EventLoop loop;
  private final SlabPool slabPool;
  private final StorageEngine engine;
  private final BlockingExecutor backgroundExecutor;
  private final StateStoreSettings settings;
  private final WriteScheduler writeScheduler;
  private final ReadScheduler readScheduler;
  private final Map<Integer, ReplicaState> replicas = new LinkedHashMap<>();

  /** The size of {@link #replicas}, for writer tasks. */
  private volatile int replicaCount;

  private final StoreDamage damage = new StoreDamage();
  private long clusterId = NO_CLUSTER_ID;
  private PositionRecorder positionRecorder = (_, onDurable) -> onDurable.run();

  /** Keeps a second copy of the applied positions, with which a replica can outlive its state. */
  public interface PositionRecorder {
    /** Gets the flushed positions by shard id. The flush completes when {@code onDurable} runs. */
    void recordPositions(Map<Integer, AppliedPosition> positions, Runnable onDurable);
  }

  private StateStore(
      EventLoop loop, StorageEngine engine, StateExecutors executors, StateStoreSettings settings) {
    this.loop = loop;
    this.slabPool = new SlabPool();
    this.engine = engine;
    this.backgroundExecutor = executors.backgroundExecutor();
    this.settings = settings;
    this.readScheduler = new ReadScheduler(loop, engine, executors.readExecutor());
    this.writeScheduler =
        new WriteScheduler(loop, executors.writeExecutor(), readScheduler, settings);
  }

  /** Checks the format version of a newly opened engine, or stores it in an empty one. Blocks. */
  public static StateStore openStore(
      EventLoop loop, StorageEngine engine, StateExecutors executors, StateStoreSettings settings) {
    StateStore store = new StateStore(loop, engine, executors, settings);
    try {
      byte[] storedVersion = engine.get(KeySpace.METADATA, FORMAT_VERSION_KEY);
      if (storedVersion != null) {
        BinaryReader reader = new BinaryReader(storedVersion);
        int formatVersion = reader.readInt();
        if (formatVersion < MIN_FORMAT_VERSION || formatVersion > FORMAT_VERSION) {
          throw new UnknownFormatVersionException(engine.toString(), formatVersion, FORMAT_VERSION);
        }
        if (formatVersion == FORMAT_VERSION) {
          store.clusterId = reader.readLong();
          return store;
        }
        RangeHintMigration.createHints(engine, settings);
      }
      // No flush is needed: whichever later batches survive a crash include this one.
      store.writeFormatVersion(engine);
    } catch (CorruptStorageException exception) {
      store.damage.reportDamage(exception);
    }
    return store;
  }

  /**
   * Assigns a store without a cluster to {@code expectedClusterId}. Precedes all writes. Blocks.
   *
   * @return the id of the cluster whose data the store holds
   */
  public long bindCluster(long expectedClusterId) {
    if (clusterId == NO_CLUSTER_ID) {
      clusterId = expectedClusterId;
      if (damage.getFirstError() == null) {
        writeFormatVersion(engine);
      }
    }
    return clusterId;
  }

  void writeFormatVersion(StorageEngine target) {
    byte[] value =
        ByteBuffer.allocate(Integer.BYTES + Long.BYTES)
            .putInt(FORMAT_VERSION)
            .putLong(clusterId)
            .array();
    target.write(batch -> batch.put(KeySpace.METADATA, FORMAT_VERSION_KEY, value));
  }

  public void setPositionRecorder(PositionRecorder recorder) {
    positionRecorder = recorder;
  }

  /**
   * Opens a replica, which is empty if it was never written. Blocks for a few engine reads. Call it
   * on the loop, or before the loop uses this store.
   *
   * @param hashRange the hash positions of the shard's rows, disjoint from those of other replicas
   */
  public RecoveredReplica openReplica(int shardId, HashRange hashRange) {
    ReplicaKeys keys = new ReplicaKeys(shardId, hashRange);
    for (ReplicaState replica : replicas.values()) {
      ReplicaKeys openKeys = replica.getKeys();
      long overlapStart = Math.max(hashRange.start(), openKeys.hashRange().start());
      long overlapEnd = Math.min(hashRange.end(), openKeys.hashRange().end());
      if (openKeys.shardId() == shardId || overlapStart < overlapEnd) {
        throw new InvariantViolationError(keys + " overlaps the open replica " + openKeys);
      }
    }
    ReplicaStorage storage =
        new ReplicaStorage(
            engine,
            keys,
            settings,
            () -> settings.maxDeletedRangeBytes() / Math.max(1, replicaCount));
    ReplicaStorage.LoadedState loaded = ReplicaStorage.LoadedState.createIncomplete(null);
    CorruptStorageException error = null;
    try {
      loaded = loadCorrectedState(storage);
    } catch (CorruptStorageException exception) {
      error = exception;
    }
    ReplicaState replica = new ReplicaState(this, keys, storage, loaded);
    replicas.put(shardId, replica);
    replicaCount = replicas.size();
    if (error != null) {
      damage.reportLostReplica(replica, error);
    }
    return new RecoveredReplica(
        replica,
        loaded.position(),
        loaded.memoryImage(),
        loaded.isSnapshotRequired(),
        error != null);
  }

  private ReplicaStorage.LoadedState loadCorrectedState(ReplicaStorage storage) {
    while (true) {
      try {
        return storage.loadState();
      } catch (CorruptStorageException exception) {
        damage.reportDamage(exception);
        if (!engine.correctDamage(exception)) {
          throw exception;
        }
      }
    }
  }

  /**
   * Makes a replica that was just opened wait for a snapshot at {@code position} or later. Its
   * stored entries stay until the install. Blocks.
   */
  public static RecoveredReplica requireSnapshot(ReplicaState replica, AppliedPosition position) {
    replica.getStorage().markDataLost(position);
    ReplicaStorage.LoadedState loaded = ReplicaStorage.LoadedState.createIncomplete(position);
    replica.restoreState(loaded);
    return new RecoveredReplica(replica, position, loaded.memoryImage(), true, true);
  }

  /**
   * Returns false only if the store provably has no data of {@code shardId}. All other replicas
   * must be opened at startup, because a {@link StoreRewrite} copies no replica that is opened
   * later. Blocks.
   */
  public boolean mayHaveReplica(int shardId) {
    try (EngineCursor cursor = engine.openCursor(KeySpace.METADATA)) {
      return cursor.seek(
          ReplicaKeys.createPositionKey(shardId), ReplicaKeys.createPositionKey(shardId + 1));
    } catch (CorruptStorageException exception) {
      damage.reportDamage(exception);
      return true;
    }
  }

  /** Returns the ids of the shards that have stored data, in ascending order. Blocks. */
  public static List<Integer> listStoredShardIds(StorageEngine engine) {
    List<Integer> shardIds = new ArrayList<>();
    byte[] endKey = ReplicaKeys.createPositionKey(Integer.MAX_VALUE);
    try (EngineCursor cursor = engine.openCursor(KeySpace.METADATA)) {
      while (cursor.seek(
          ReplicaKeys.createPositionKey(shardIds.isEmpty() ? 0 : shardIds.getLast() + 1), endKey)) {
        shardIds.add(ByteBuffer.wrap(cursor.getKey()).getInt());
      }
    }
    return shardIds;
  }

  /**
   * Updates each {@link ReplicaState#getSizeBytes}, one at a time, and then runs {@code callback}.
   */
  public void measureReplicas(Runnable callback) {
    long positionCount = replicas.values().stream().mapToLong(StateStore::countHashPositions).sum();
    measureNextReplica(new ArrayDeque<>(replicas.values()), positionCount, callback);
  }

  private void measureNextReplica(
      ArrayDeque<ReplicaState> remainingReplicas, long positionCount, Runnable callback) {
    ReplicaState replica = remainingReplicas.poll();
    if (replica == null) {
      callback.run();
      return;
    }
    ReplicaKeys keys = replica.getKeys();
    double hashShare = (double) countHashPositions(replica) / Math.max(1, positionCount);
    // A request or the scrub reports damage.
    backgroundExecutor.submit(
        () ->
            CheckedReads.runRead(
                () -> keys.estimateSizeBytes(engine, hashShare), replica::setSizeBytes, _ -> {}),
        completion -> {
          completion.run();
          measureNextReplica(remainingReplicas, positionCount, callback);
        });
  }

  private static long countHashPositions(ReplicaState replica) {
    HashRange range = replica.getKeys().hashRange();
    return range.end() - range.start();
  }

  /** Returns an estimate of the memory held by mutations and chunks that are not yet written. */
  public long getPendingBytes() {
    return writeScheduler.getPendingBytes();
  }

  /**
   * Lets the engine delete the files that were compacted since the last write. The view of cached
   * lookups keeps them, and a store without replicas has no further write.
   */
  public void releaseCompactedFiles() {
    if (!writeScheduler.hasTasks()) {
      readScheduler.refreshCachedCursor();
    }
  }

  /** Returns whether the writer is so far behind that backpressure is near. */
  public boolean isCongested() {
    // Above the size of the unsealed buffers, so the writer alone can end this state.
    return getPendingBytes() > settings.maxPendingBytes() / 4 * 3;
  }

  /** Returns whether the host must pause applying entries until the writer has caught up. */
  public boolean isBackpressureActive() {
    return getPendingBytes() > settings.maxPendingBytes();
  }

  /**
   * Makes all applied entries durable, advances {@link ReplicaState#getFlushedIndex}, and then runs
   * {@code callback}. That can take seconds, so that the log's syncs do not wait.
   */
  public void flush(Runnable callback) {
    writeScheduler.writeAllReplicas();
    flushSealedBatches(callback);
  }

  /** Is like {@link #flush}, but leaves the mutations that are still accumulating in memory. */
  public void flushSealedBatches(Runnable callback) {
    runFlush(engine::flushGradually, callback);
  }

  /** Is like {@link #flushSealedBatches}, at the full speed of the disk. */
  void flushUrgently(Runnable callback) {
    runFlush(engine::flush, callback);
  }

  private void runFlush(Runnable engineFlush, Runnable callback) {
    writeScheduler.submitTask(
        0,
        () -> {},
        () -> {
          List<Runnable> completions =
              replicas.values().stream().map(ReplicaState::prepareFlush).toList();
          Map<Integer, ReplicaState> flushedReplicas = Map.copyOf(replicas);
          Map<Integer, AppliedPosition> positions = new TreeMap<>();
          replicas.forEach(
              (shardId, replica) ->
                  positions.compute(shardId, (_, _) -> replica.getStoredPosition()));
          backgroundExecutor.submit(
              () -> {
                engineFlush.run();
                return true;
              },
              _ -> {
                readScheduler.refreshCachedCursor();
                // The recorder has already forgotten a replica that was deleted meanwhile.
                positions
                    .keySet()
                    .removeIf(id -> !Objects.equals(replicas.get(id), flushedReplicas.get(id)));
                positionRecorder.recordPositions(
                    positions,
                    () -> {
                      completions.forEach(Runnable::run);
                      callback.run();
                    });
              });
        });
  }

  /**
   * If {@code deletion} cannot find the rows of {@code replica}, the rewrite omits them instead.
   */
  void submitDeletion(ReplicaState replica, Runnable deletion, Runnable callback) {
    writeScheduler.submitReadingTask(
        () -> {
          deletion.run();
          return callback;
        },
        Runnable::run,
        cause -> {
          damage.reportLostReplica(replica, cause);
          callback.run();
        });
  }

  StoreDamage getDamage() {
    return damage;
  }

  StateStoreSettings getSettings() {
    return settings;
  }

  Collection<ReplicaState> getReplicas() {
    return replicas.values();
  }

  EventLoop getLoop() {
    return loop;
  }

  SlabPool getSlabPool() {
    return slabPool;
  }

  void removeReplica(int shardId) {
    replicas.remove(shardId);
    replicaCount = replicas.size();
  }

  StorageEngine getEngine() {
    return engine;
  }

  BlockingExecutor getBackgroundExecutor() {
    return backgroundExecutor;
  }

  WriteScheduler getWriteScheduler() {
    return writeScheduler;
  }

  ReadScheduler getReadScheduler() {
    return readScheduler;
  }
}
