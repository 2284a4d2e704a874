package io.intervalkv.storage.engine;

import io.intervalkv.protocol.codec.BinaryWriter;
import java.util.Arrays;

/** Receives the operations of one atomic write. Arrays must not be modified after a call. */
public interface EngineWriter {
  void put(KeySpace keySpace, byte[] key, byte[] value);

  /**
   * Like {@link #put}, for a prefix of {@code key}. The caller may reuse both buffers after the
   * call.
   */
  default void putCopy(KeySpace keySpace, byte[] key, int keyLength, BinaryWriter value) {
    put(keySpace, Arrays.copyOf(key, keyLength), value.toByteArray());
  }

  void delete(KeySpace keySpace, byte[] key);

  /** Like {@link #delete}, for a key that is a part of {@code source}. */
  default void deleteSlice(KeySpace keySpace, byte[] source, int offset, int length) {
    delete(keySpace, Arrays.copyOfRange(source, offset, offset + length));
  }

  /** Deletes the keys from {@code startKey} up to, but excluding, {@code endKey}. */
  void deleteRange(KeySpace keySpace, byte[] startKey, byte[] endKey);
}
