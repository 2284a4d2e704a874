package io.intervalkv.storage.engine;

import org.jspecify.annotations.Nullable;

/** Blocking read access to an engine or to one of its snapshots. */
public interface EngineReader {
  /** Returns the value of {@code key}, which the caller must not modify, or null. */
  byte @Nullable [] get(KeySpace keySpace, byte[] key);

  /** Opens a cursor. On an engine, it sees at least the batches that were written earlier. */
  EngineCursor openCursor(KeySpace keySpace);
}
