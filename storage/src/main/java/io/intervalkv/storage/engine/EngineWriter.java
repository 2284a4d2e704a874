package io.intervalkv.storage.engine;

/** Receives the operations of one atomic write. Arrays must not be modified after a call. */
public interface EngineWriter {
  void put(KeySpace keySpace, byte[] key, byte[] value);

  void delete(KeySpace keySpace, byte[] key);

  /** Deletes the keys from {@code startKey} up to, but excluding, {@code endKey}. */
  void deleteRange(KeySpace keySpace, byte[] startKey, byte[] endKey);
}
