package io.intervalkv.storage.state;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.raft.AppliedPosition;
import io.intervalkv.raft.LogPosition;
import io.intervalkv.raft.Membership;
import io.intervalkv.storage.engine.EngineBatch;
import io.intervalkv.storage.engine.EngineCursor;
import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.engine.StorageEngine;
import java.util.ArrayList;
import java.util.List;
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
      boolean isInstallInterrupted) {}

  private final StorageEngine engine;
  private final ReplicaKeys keys;

  private RetentionBounds storedBounds = RetentionBounds.INITIAL;
  private GarbageCollector garbageCollector;

  ReplicaStorage(StorageEngine engine, ReplicaKeys keys) {
    this.engine = engine;
    this.keys = keys;
    this.garbageCollector = new GarbageCollector(keys);
  }

  GarbageCollector getGarbageCollector() {
    return garbageCollector;
  }

  LoadedState loadState() {
    garbageCollector = new GarbageCollector(keys);

    byte[] positionBytes = getMetadata(ReplicaKeys.POSITION);
    AppliedPosition position = positionBytes == null ? null : decodePosition(positionBytes);
    if (getMetadata(ReplicaKeys.INSTALL_MARKER) != null) {
      ShardState.MemoryImage emptyImage = new ShardState.MemoryImage(null, List.of());
      return new LoadedState(position, RetentionBounds.INITIAL, emptyImage, List.of(), true);
    }
    byte[] bounds = getMetadata(ReplicaKeys.BOUNDS);
    storedBounds =
        bounds == null ? RetentionBounds.INITIAL : RetentionBounds.decode(new BinaryReader(bounds));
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
    byte[] header = getMetadata(ReplicaKeys.HEADER);
    return new LoadedState(
        position, storedBounds, new ShardState.MemoryImage(header, votes), voteIds, false);
  }

  private byte @Nullable [] getMetadata(int type) {
    return engine.get(KeySpace.METADATA, keys.createKey(type));
  }

  /** Adds the engine operations of {@code replicaBatch} to {@code batch}. */
  void encodeBatch(ReplicaBatch replicaBatch, EngineBatch batch) {
    MutationBuffer mutations = replicaBatch.mutations();
    for (Mutation.PutRow row : mutations.rows) {
      encodeRow(row, batch);
    }
    long appliedIndex = replicaBatch.position().position().index();
    garbageCollector.finishRecord(appliedIndex, batch);
    mutations.removedVoteIds.forEach(id -> batch.delete(KeySpace.METADATA, keys.createVoteKey(id)));
    mutations.votes.forEach(
        (id, vote) -> batch.put(KeySpace.METADATA, keys.createVoteKey(id), vote.encodeToBytes()));
    mutations.outcomes.forEach(
        (group, writer) ->
            batch.put(
                KeySpace.OUTCOMES,
                OutcomeFormat.createKey(keys, group.outcomeClass(), group.bucket(), appliedIndex),
                writer.toByteArray()));
    if (mutations.header != null) {
      putMetadata(ReplicaKeys.HEADER, mutations.header.encodeToBytes(), batch);
    }
    if (!replicaBatch.bounds().equals(storedBounds)) {
      storedBounds = replicaBatch.bounds();
      putMetadata(ReplicaKeys.BOUNDS, storedBounds.encodeToBytes(), batch);
    }
    putMetadata(ReplicaKeys.POSITION, encodePosition(replicaBatch.position()), batch);
  }

  private void encodeRow(Mutation.PutRow row, EngineBatch batch) {
    byte[] userKey = RowFormat.encodeUserKey(row.key());
    byte[] rowKey = RowFormat.encodeRowKey(userKey, row.version());
    batch.put(KeySpace.ROWS, rowKey, RowFormat.encodeValue(row.value()));
    garbageCollector.addRow(userKey, row);
  }

  private void putMetadata(int type, byte[] value, EngineBatch batch) {
    batch.put(KeySpace.METADATA, keys.createKey(type), value);
  }

  /** Deletes everything but the position, and marks the replica as incomplete. */
  void beginInstall() {
    EngineBatch batch = createDataDeletion();
    putMetadata(ReplicaKeys.INSTALL_MARKER, new byte[0], batch);
    engine.write(batch);
  }

  LoadedState finishInstall(AppliedPosition position) {
    EngineBatch batch = new EngineBatch();
    putMetadata(ReplicaKeys.POSITION, encodePosition(position), batch);
    batch.delete(KeySpace.METADATA, keys.createKey(ReplicaKeys.INSTALL_MARKER));
    engine.write(batch);
    return loadState();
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

  private static byte[] encodePosition(AppliedPosition appliedPosition) {
    BinaryWriter writer = new BinaryWriter();
    writer.writeLong(appliedPosition.position().index());
    writer.writeLong(appliedPosition.position().term());
    writer.writeBytes(appliedPosition.membership().encodeToBytes());
    return writer.toByteArray();
  }

  private static AppliedPosition decodePosition(byte[] bytes) {
    BinaryReader reader = new BinaryReader(bytes);
    LogPosition position = new LogPosition(reader.readLong(), reader.readLong());
    return new AppliedPosition(position, Membership.decode(reader.readBytes()));
  }
}
