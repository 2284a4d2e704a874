package io.intervalkv.storage.state;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.storage.engine.EngineCursor;
import io.intervalkv.storage.engine.EngineReader;
import io.intervalkv.storage.engine.EngineWriter;
import io.intervalkv.storage.engine.KeySpace;

/**
 * Reads the snapshot that starts a repair: the retention bounds, the header and the undecided
 * votes. They are all that a replica needs to apply later entries. A chunk is a sequence of
 * metadata keys and values.
 */
final class SnapshotSource implements ChunkSource {
  private final ReplicaKeys keys;
  private byte[] nextKey;

  SnapshotSource(ReplicaKeys keys) {
    this.keys = keys;
    this.nextKey = keys.getSnapshotRange().startKey();
  }

  @Override
  public SnapshotChunk readChunk(EngineReader snapshot, int targetBytes) {
    BinaryWriter chunk = new BinaryWriter();
    try (EngineCursor cursor = snapshot.openCursor(KeySpace.METADATA)) {
      boolean isValid = cursor.seek(nextKey, keys.getSnapshotRange().endKey());
      for (; isValid && chunk.getSize() < targetBytes; isValid = cursor.next()) {
        chunk.writeBytes(cursor.getKey());
        chunk.writeBytes(cursor.getValue());
      }
      if (isValid) {
        nextKey = cursor.getKey();
      }
      return new SnapshotChunk(chunk.toByteArray(), !isValid, chunk.getSize());
    }
  }

  /**
   * Adds the entries of {@code chunk} to {@code batch}. An entry that cannot be loaded would stop
   * the node at every start, so it causes a {@link MalformedDataException}.
   */
  static void decodeChunk(byte[] chunk, ReplicaKeys keys, EngineWriter batch) {
    BinaryReader reader = new BinaryReader(chunk);
    while (reader.hasRemaining()) {
      byte[] key = reader.readBytes();
      byte[] value = reader.readBytes();
      if (!keys.getSnapshotRange().contains(KeySpace.METADATA, key)
          || key.length != ReplicaKeys.getKeyBytes(ReplicaKeys.getType(key))) {
        throw new MalformedDataException(
            "a snapshot has a key of %d bytes that is no metadata of shardId=%d"
                .formatted(key.length, keys.shardId()));
      }
      if (ReplicaKeys.getType(key) == ReplicaKeys.BOUNDS) {
        RetentionBounds.decode(new BinaryReader(value));
      }
      batch.put(KeySpace.METADATA, key, value);
    }
  }
}
