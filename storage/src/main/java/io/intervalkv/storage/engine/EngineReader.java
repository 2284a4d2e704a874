package io.intervalkv.storage.engine;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Blocking read access to an engine or to one of its snapshots. */
public interface EngineReader {
  /** Opens a cursor. On an engine, it sees at least the batches that were written earlier. */
  EngineCursor openCursor(KeySpace keySpace);

  /** Returns the value of {@code key}, which the caller must not modify, or null. */
  default byte @Nullable [] get(KeySpace keySpace, byte[] key) {
    try (EngineCursor cursor = openCursor(keySpace)) {
      return cursor.seek(key, Arrays.copyOf(key, key.length + 1)) ? cursor.getValue() : null;
    }
  }
}
