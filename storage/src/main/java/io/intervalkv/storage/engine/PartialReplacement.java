package io.intervalkv.storage.engine;

import java.util.Arrays;

/**
 * A replacement that shares the intact files of a damaged engine. It has all entries of that
 * engine, apart from those of {@code keySpace} from {@code startKey} up to {@code endKey}.
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
public record PartialReplacement(
    StorageEngine engine, KeySpace keySpace, byte[] startKey, byte[] endKey) {
  /** Returns whether the engine needs the entry at {@code key}. */
  public boolean lacksKey(KeySpace otherKeySpace, byte[] key) {
    return keySpace == otherKeySpace
        && Arrays.compareUnsigned(key, startKey) >= 0
        && Arrays.compareUnsigned(key, endKey) < 0;
  }
}
