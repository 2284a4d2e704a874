package io.intervalkv.storage.state;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.storage.engine.StorageEngine;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The row keys from {@code startKey} up to, but excluding, {@code endKey}, in which the newest
 * version of every key is a tombstone. No bound separates the entries of one key.
 *
 * @param maxVersion at or above every version in the range, so a read at it finds no row there
 * @param keyCount estimates the keys that a read saves by skipping the range
 */
record DeletedRange(byte[] startKey, byte[] endKey, long maxVersion, long keyCount) {
  /** Covers this record, its array headers and its nodes in a skip list. */
  private static final int OVERHEAD_BYTES = 112;

  /** Decodes a metadata entry, or throws {@link MalformedDataException}. */
  static DeletedRange decodeEntry(byte[] key, byte[] value) {
    BinaryReader reader = new BinaryReader(value);
    DeletedRange range =
        new DeletedRange(
            Arrays.copyOfRange(key, ReplicaKeys.PREFIX_BYTES, key.length),
            reader.readBytes(),
            reader.readVarLong(),
            reader.readVarLong());
    if (range.endKey.length > StorageEngine.MAX_KEY_BYTES || !range.containsKey(range.startKey)) {
      throw new MalformedDataException("a deleted range is empty, or its end key is too long");
    }
    return range;
  }

  byte[] encodeKey(ReplicaKeys keys, int type) {
    return ByteBuffer.allocate(ReplicaKeys.PREFIX_BYTES + startKey.length)
        .put(keys.createKey(type))
        .put(startKey)
        .array();
  }

  byte[] encodeValue() {
    BinaryWriter writer = new BinaryWriter();
    writer.writeBytes(endKey);
    writer.writeVarLong(maxVersion);
    writer.writeVarLong(keyCount);
    return writer.toByteArray();
  }

  boolean containsKey(byte[] rowKey) {
    return Arrays.compareUnsigned(rowKey, startKey) >= 0
        && Arrays.compareUnsigned(rowKey, endKey) < 0;
  }

  int getMemoryBytes() {
    return OVERHEAD_BYTES + startKey.length + endKey.length;
  }
}
