package io.intervalkv.storage.state;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.raft.AppliedPosition;
import io.intervalkv.storage.engine.EngineBatch;
import io.intervalkv.storage.engine.EngineCursor;
import io.intervalkv.storage.engine.EngineWriter;
import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.engine.StorageEngine;
import io.intervalkv.storage.file.CorruptStorageException;
import io.intervalkv.storage.file.StorageIoException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The blocking operations on one replica's engine entries. After {@link #loadState}, only writer
 * tasks call it, and those run one at a time.
 */
final class ReplicaStorage {
  /** The entries that are read at startup and after a snapshot install. */
  record LoadedState(
      @Nullable AppliedPosition position,
      RetentionBounds bounds,
      ShardState.MemoryImage memoryImage,
      List<AttemptId> voteIds,
      boolean isSnapshotRequired,
      boolean isRepairPending) {
    static LoadedState createIncomplete(@Nullable AppliedPosition position) {
      ShardState.MemoryImage emptyImage = new ShardState.MemoryImage(null, List.of());
      return new LoadedState(position, RetentionBounds.INITIAL, emptyImage, List.of(), true, false);
    }
  }

  private final StorageEngine engine;
  private final ReplicaKeys keys;
  private final DeletedRangeIndex deletedRanges;
  private final DeletedRangeWriter deletedRangeWriter;

  private RetentionBounds storedBounds = RetentionBounds.INITIAL;
  private GarbageCollector garbageCollector;

  private RepairProgress repairProgress = RepairProgress.NEVER_REPAIRED;

  /** The end of the previous chunk of a repair, or null if it was not written. */
  private byte @Nullable [] chunkEndKey;

  /** See {@link ShardState#setFormatVersion}. The event loop sets it. */
  volatile int formatVersion = FormatRange.SUPPORTED.minVersion();

  /** Creates an instance that keeps no deleted range, for the deletion of a replica's data. */
  ReplicaStorage(StorageEngine engine, ReplicaKeys keys) {
    this(engine, keys, StateStoreSettings.DEFAULT, () -> 0);
  }

  /**
   * @param indexMemoryLimit supplies the limit of the {@link DeletedRangeIndex}, in bytes
   */
  ReplicaStorage(
      StorageEngine engine,
      ReplicaKeys keys,
      StateStoreSettings settings,
      LongSupplier indexMemoryLimit) {
    this.deletedRanges = new DeletedRangeIndex(keys, indexMemoryLimit);
    this.deletedRangeWriter =
        new DeletedRangeWriter(engine, deletedRanges, settings.minDeletedRangeKeyCount());
    this.engine = engine;
    this.keys = keys;
    this.garbageCollector = new GarbageCollector(keys);
  }

  DeletedRangeIndex getDeletedRanges() {
    return deletedRanges;
  }

  LoadedState loadState() {
    garbageCollector = new GarbageCollector(keys);

    byte[] positionBytes = getMetadata(ReplicaKeys.POSITION);
    AppliedPosition position =
        positionBytes == null ? null : PositionFormat.decodePosition(positionBytes);
    if (getMetadata(ReplicaKeys.INSTALL_MARKER) != null) {
      return LoadedState.createIncomplete(position);
    }
    storedBounds = keys.readBounds(engine);
    repairProgress = RepairProgress.load(engine, keys);
    List<byte[]> votes = new ArrayList<>();
    List<AttemptId> voteIds = new ArrayList<>();
    try (EngineCursor cursor = engine.openCursor(KeySpace.METADATA)) {
      byte[] startKey = keys.createKey(ReplicaKeys.VOTE);
      byte[] endKey = keys.createKey(ReplicaKeys.VOTE + 1);
      for (boolean isValid = cursor.seek(startKey, endKey); isValid; isValid = cursor.next()) {
        voteIds.add(ReplicaKeys.getVoteId(cursor.getKey()));
        votes.add(cursor.getValue());
      }
    }
    deletedRanges.loadRanges(engine);
    RangeHintMigration.migrateHints(engine, keys, deletedRangeWriter, storedBounds.gcVersion());
    byte[] header = getMetadata(ReplicaKeys.HEADER);
    return new LoadedState(
        position,
        storedBounds,
        new ShardState.MemoryImage(header, votes),
        voteIds,
        false,
        !repairProgress.isComplete());
  }

  private byte @Nullable [] getMetadata(int type) {
    return engine.get(KeySpace.METADATA, keys.createKey(type));
  }

  void writeBatch(ReplicaBatch replicaBatch) {
    engine.write(batch -> encodeBatch(replicaBatch, batch));
    deletedRangeWriter.runProbes(storedBounds.gcVersion());
  }

  /**
   * Runs a bounded step of garbage collection, and returns whether a further one is needed.
   *
   * @param readBounds those of the oldest unfinished read, which limit the deletions
   */
  boolean collectGarbage(RetentionBounds readBounds) {
    RetentionBounds bounds = storedBounds.selectEarlier(readBounds);
    try {
      engine.write(
          batch ->
              garbageCollector.collectGarbage(
                  engine, bounds, repairProgress.unorderedIndex(), batch));
    } catch (CorruptStorageException exception) {
      // Its position in the queue has passed deletions that were not written.
      garbageCollector = new GarbageCollector(keys);
      throw exception;
    }
    return garbageCollector.hasDeletableRows(storedBounds) || !bounds.equals(storedBounds);
  }

  private void encodeBatch(ReplicaBatch replicaBatch, EngineWriter batch) {
    MutationBuffer mutations = replicaBatch.mutations();
    long appliedIndex = replicaBatch.position().position().index();
    new RowEncoder(
            mutations.rows,
            garbageCollector,
            deletedRangeWriter,
            appliedIndex,
            formatVersion,
            batch)
        .writeRows();
    deletedRangeWriter.splitRanges(batch);
    mutations
        .voteChanges
        .removedIds()
        .forEach(id -> batch.delete(KeySpace.METADATA, keys.createVoteKey(id)));
    mutations
        .voteChanges
        .addedVotes()
        .forEach(
            (id, vote) ->
                batch.put(KeySpace.METADATA, keys.createVoteKey(id), vote.encodeToBytes()));
    OutcomeFormat.writeEntries(mutations.outcomes, keys, appliedIndex, batch);
    if (mutations.header != null) {
      putMetadata(ReplicaKeys.HEADER, mutations.header.encodeToBytes(), batch);
    }
    if (!replicaBatch.bounds().equals(storedBounds)) {
      storedBounds = replicaBatch.bounds();
      putMetadata(ReplicaKeys.BOUNDS, storedBounds.encodeToBytes(), batch);
    }
    putMetadata(
        ReplicaKeys.POSITION, PositionFormat.encodePosition(replicaBatch.position()), batch);
  }

  private void putMetadata(int type, byte[] value, EngineWriter batch) {
    batch.put(KeySpace.METADATA, keys.createKey(type), value);
  }

  /**
   * Moves the replica to {@code position} in one batch. Its rows and outcomes stay for the repair,
   * unless they are marked as lost. Its deleted ranges may hide rows that it has skipped.
   *
   * @param snapshot puts the entries of {@link ReplicaKeys#getSnapshotRange}
   */
  LoadedState installSnapshot(AppliedPosition position, EngineBatch snapshot) {
    boolean isDataLost = getMetadata(ReplicaKeys.INSTALL_MARKER) != null;
    EngineBatch batch = isDataLost ? createDataDeletion() : new EngineBatch();
    RepairProgress progress =
        isDataLost
            ? RepairProgress.NEVER_REPAIRED.restartRepair(keys, 0)
            : repairProgress.restartRepair(keys, keys.readAppliedIndex(engine));
    keys.getSnapshotRange().addDeletion(batch);
    keys.getMetadataRange(ReplicaKeys.RANGE_HINT, ReplicaKeys.REPAIR).addDeletion(batch);
    snapshot.accept(batch);
    putMetadata(ReplicaKeys.REPAIR, progress.encodeToBytes(), batch);
    putMetadata(ReplicaKeys.POSITION, PositionFormat.encodePosition(position), batch);
    batch.delete(KeySpace.METADATA, keys.createKey(ReplicaKeys.INSTALL_MARKER));
    engine.write(batch);
    return loadState();
  }

  /**
   * Writes {@code chunk} with the new progress, and returns whether that has completed the repair.
   * It ignores a chunk that follows one whose reads have met damage.
   */
  boolean writeRepairChunk(RepairChunk chunk) {
    boolean isContiguous =
        Arrays.equals(chunk.startKey(), repairProgress.nextKey())
            || Arrays.equals(chunk.startKey(), chunkEndKey);
    chunkEndKey = null;
    if (repairProgress.isComplete() || chunk.phase() != repairProgress.phase() || !isContiguous) {
      return false;
    }
    long appliedIndex = keys.readAppliedIndex(engine);
    EngineBatch batch = new EngineBatch();
    long recordCount = repairProgress.queueRecordCount();
    if (chunk.phase() == RepairProgress.Phase.OUTCOMES) {
      OutcomeRepair.writeEntries(chunk, engine, batch);
    } else {
      RowRepair rows =
          new RowRepair(
              engine, garbageCollector, deletedRangeWriter, appliedIndex, formatVersion, batch);
      recordCount =
          garbageCollector.addRepairRecords(recordCount, () -> rows.writeRows(chunk.differences()));
    }
    RepairProgress nextProgress =
        repairProgress.advanceTo(keys, chunk.endKey(), appliedIndex, recordCount);
    putMetadata(ReplicaKeys.REPAIR, nextProgress.encodeToBytes(), batch);
    try {
      engine.write(batch);
    } catch (CorruptStorageException exception) {
      // Damage only suspends the replica. But the deleted ranges in memory already include this
      // batch, and during a rewrite one of the two engines may have it. A restart reloads both.
      throw new StorageIoException(
          "cannot write a repair chunk of shardId=%d: %s"
              .formatted(keys.shardId(), exception.getMessage()),
          exception);
    }
    repairProgress = nextProgress;
    chunkEndKey = chunk.endKey();
    deletedRangeWriter.runProbes(storedBounds.gcVersion());
    return repairProgress.isComplete();
  }

  /** See {@link ReplicaRepair#discardUnrepairedRows}. */
  void deleteUnrepairedRows() {
    if (repairProgress.isComplete()) {
      return;
    }
    byte[] nextKey =
        repairProgress.phase() == RepairProgress.Phase.ROWS
            ? repairProgress.nextKey()
            : new byte[0];
    EngineBatch batch = new EngineBatch();
    for (KeyRange range : keys.findAllRanges(engine)) {
      if (range.keySpace() == KeySpace.ROWS
          && Arrays.compareUnsigned(nextKey, range.endKey()) < 0) {
        byte[] startKey = range.contains(KeySpace.ROWS, nextKey) ? nextKey : range.startKey();
        new KeyRange(KeySpace.ROWS, startKey, range.endKey()).addDeletion(batch);
      }
    }
    engine.write(batch);
  }

  /** Deletes everything but the position, so that the replica needs a snapshot. */
  void deleteData() {
    markDataLost(null);
    engine.write(createDataDeletion());
  }

  /** Marks the replica's data as lost, and stores {@code position} unless it is null. */
  void markDataLost(@Nullable AppliedPosition position) {
    EngineBatch batch = new EngineBatch();
    putMetadata(ReplicaKeys.INSTALL_MARKER, new byte[0], batch);
    if (position != null) {
      putMetadata(ReplicaKeys.POSITION, PositionFormat.encodePosition(position), batch);
    }
    engine.write(batch);
  }

  void deleteReplica() {
    EngineBatch batch = createDataDeletion();
    batch.delete(KeySpace.METADATA, keys.createKey(ReplicaKeys.POSITION));
    batch.delete(KeySpace.METADATA, keys.createKey(ReplicaKeys.INSTALL_MARKER));
    engine.write(batch);
  }

  private EngineBatch createDataDeletion() {
    EngineBatch batch = new EngineBatch();
    keys.findAllRanges(engine).forEach(range -> range.addDeletion(batch));
    return batch;
  }
}
