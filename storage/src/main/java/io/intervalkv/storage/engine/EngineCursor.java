package io.intervalkv.storage.engine;

/** Iterates over a key range in unsigned byte order. Confined to the thread that opened it. */
public interface EngineCursor extends AutoCloseable {
  /**
   * Moves to the first key at or above {@code startKey}, and returns whether it is below {@code
   * endKey}. The cost does not depend on deleted entries at or above {@code endKey}.
   */
  boolean seek(byte[] startKey, byte[] endKey);

  /**
   * Moves to the last key below {@code endKey}, and returns whether it is at or above {@code
   * startKey}. Only {@link #previous} or a seek may follow. Not supported by a row lookup cursor.
   */
  boolean seekLast(byte[] startKey, byte[] endKey);

  /** Moves to the next key, and returns whether it is below the last {@code endKey}. */
  boolean next();

  /**
   * Follows {@link #seekLast}: moves to the previous key, and returns whether it is at or above the
   * last {@code startKey}.
   */
  boolean previous();

  /** Returns the current key, which the caller must not modify. */
  byte[] getKey();

  /** Returns the current value, which the caller must not modify. */
  byte[] getValue();

  @Override
  void close();
}
