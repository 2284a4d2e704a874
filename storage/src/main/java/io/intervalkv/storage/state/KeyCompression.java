package io.intervalkv.storage.state;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.storage.engine.StorageEngine;
import java.util.Arrays;

/** Encodes ascending engine keys as the length of the prefix that they share, and the rest. */
final class KeyCompression {
  private KeyCompression() {}

  static void writeKey(byte[] previousKey, byte[] key, BinaryWriter writer) {
    int mismatchIndex = Arrays.mismatch(previousKey, key);
    int prefixLength = mismatchIndex < 0 ? key.length : mismatchIndex;
    writer.writeVarLong(prefixLength);
    writer.writeVarLong(key.length - prefixLength);
    writer.writeRawBytes(key, prefixLength, key.length - prefixLength);
  }

  /**
   * Throws {@link MalformedDataException} unless the key is in {@code range}, and above {@code
   * previousKey} or the first one.
   */
  static byte[] readKey(byte[] previousKey, KeyRange range, boolean isFirst, BinaryReader reader) {
    int prefixLength = reader.readVarInt();
    byte[] suffix = reader.readBytes();
    if (prefixLength > previousKey.length
        || prefixLength + suffix.length > StorageEngine.MAX_KEY_BYTES) {
      throw new MalformedDataException(
          "a key has prefixLength=%d and suffixLength=%d".formatted(prefixLength, suffix.length));
    }
    byte[] key = Arrays.copyOf(previousKey, prefixLength + suffix.length);
    System.arraycopy(suffix, 0, key, prefixLength, suffix.length);
    if (!range.contains(range.keySpace(), key)
        || (!isFirst && Arrays.compareUnsigned(key, previousKey) <= 0)) {
      throw new MalformedDataException("a key is out of order, or outside the range of its list");
    }
    return key;
  }
}
