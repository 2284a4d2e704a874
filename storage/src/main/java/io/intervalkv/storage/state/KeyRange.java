package io.intervalkv.storage.state;

import io.intervalkv.storage.engine.EngineWriter;
import io.intervalkv.storage.engine.KeySpace;
import java.util.Arrays;

/** The engine keys from {@code startKey} up to, but excluding, {@code endKey}. */
record KeyRange(KeySpace keySpace, byte[] startKey, byte[] endKey) {
  boolean contains(KeySpace otherKeySpace, byte[] key) {
    return keySpace == otherKeySpace
        && Arrays.compareUnsigned(key, startKey) >= 0
        && Arrays.compareUnsigned(key, endKey) < 0;
  }

  void addDeletion(EngineWriter batch) {
    batch.deleteRange(keySpace, startKey, endKey);
    if (keySpace == KeySpace.ROWS) {
      batch.deleteRange(KeySpace.LARGE_ROWS, startKey, endKey);
    }
  }
}
