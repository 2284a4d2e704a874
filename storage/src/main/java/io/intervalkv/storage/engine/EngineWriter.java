package io.intervalkv.storage.engine;

import io.intervalkv.protocol.codec.BinaryWriter;

/** Receives the operations of one atomic write. Arrays must not be modified after a call. */
public interface EngineWriter {
  void put(KeySpace keySpace, byte[] key, byte[] value);

  /** Like {@link #put}, but the caller may reuse both writers after the call. */
  default void putCopy(KeySpace keySpace, BinaryWriter key, BinaryWriter value) {
    put(keySpace, key.toByteArray(), value.toByteArray());
  }

  void delete(KeySpace keySpace, byte[] key);

  /** Deletes the keys from {@code startKey} up to, but excluding, {@code endKey}. */
  void deleteRange(KeySpace keySpace, byte[] startKey, byte[] endKey);
}
