package io.intervalkv.storage.state;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.storage.engine.EngineBatch;
import io.intervalkv.storage.engine.KeySpace;

/** Encodes a snapshot chunk: the format version, then engine entries. */
final class ChunkFormat {
  /** Bounds the key space byte and the two lengths of an entry. */
  static final int MAX_ENTRY_OVERHEAD_BYTES = 8;

  private static final KeySpace[] KEY_SPACES = KeySpace.values();

  private ChunkFormat() {}

  static BinaryWriter startChunk() {
    BinaryWriter chunk = new BinaryWriter();
    chunk.writeVarLong(StateStore.FORMAT_VERSION);
    return chunk;
  }

  static void writeEntry(BinaryWriter chunk, KeySpace keySpace, byte[] key, byte[] value) {
    chunk.writeEnum(keySpace);
    chunk.writeBytes(key);
    chunk.writeBytes(value);
  }

  /** Throws {@link MalformedDataException} unless all entries belong to the replica. */
  static EngineBatch decodeChunk(byte[] chunk, ReplicaKeys keys) {
    BinaryReader reader = new BinaryReader(chunk);
    int formatVersion = reader.readVarInt();
    if (formatVersion != StateStore.FORMAT_VERSION) {
      throw new MalformedDataException(
          "snapshot chunk has format version %d, but this program supports version %d"
              .formatted(formatVersion, StateStore.FORMAT_VERSION));
    }
    EngineBatch batch = new EngineBatch();
    while (reader.hasRemaining()) {
      KeySpace keySpace = reader.readEnum(KEY_SPACES);
      byte[] key = reader.readBytes();
      if (!keys.isSnapshotKey(keySpace, key)) {
        throw new MalformedDataException(
            "snapshot chunk has a %s key that does not belong to shardId=%d with %s"
                .formatted(keySpace, keys.shardId(), keys.hashRange()));
      }
      byte[] value = reader.readBytes();
      if (keySpace == KeySpace.METADATA) {
        checkMetadata(key, value);
      }
      if (keySpace != KeySpace.ROWS) {
        batch.put(keySpace, key, value);
      } else if (LargeEntries.getStubValueLength(value) == 0) {
        LargeEntries.putEntry(batch, key, value);
      } else {
        throw new MalformedDataException("snapshot chunk has a row entry without its value");
      }
    }
    return batch;
  }

  private static boolean isQueueRecordPart(byte[] key) {
    return ReplicaKeys.getType(key) == ReplicaKeys.GC_QUEUE
        && key.length == ReplicaKeys.getKeyBytes(ReplicaKeys.GC_QUEUE) + Integer.BYTES;
  }

  /** An installed entry that cannot be loaded would stop the node at every start. */
  private static void checkMetadata(byte[] key, byte[] value) {
    int type = ReplicaKeys.getType(key);
    if (type == ReplicaKeys.DELETED_RANGE || type == ReplicaKeys.RANGE_HINT) {
      DeletedRange.decodeEntry(key, value);
    } else if (key.length != ReplicaKeys.getKeyBytes(type) && !isQueueRecordPart(key)) {
      throw new MalformedDataException(
          "snapshot chunk has a metadata key of type " + type + " with " + key.length + " bytes");
    }
    if (type == ReplicaKeys.BOUNDS) {
      RetentionBounds.decode(new BinaryReader(value));
    }
  }
}
