package io.intervalkv.server.loop;

import io.intervalkv.protocol.InvariantViolationError;
import io.intervalkv.protocol.Key;
import io.intervalkv.storage.state.StoredRow;
import org.jspecify.annotations.Nullable;

/**
 * The latest row of a key that is in use. Its entry in a {@link RowCache} has the versions that
 * precede it, and often the only copy of its value.
 */
public class CachedRow {
  static final long NO_POSITION = 0;
  private static final int NOT_LOADED = Integer.MIN_VALUE;

  private final Key key;

  // Copies, which spare the uses of an old row a cache miss on its key.
  private final int keyHash;
  final short keyLength;

  private long version;
  private int valueLength = NOT_LOADED;
  private byte @Nullable [] value;

  /** Whether the row cache has the latest row, and will keep it for some time. */
  boolean isCached;

  /** Where the row cache has, or had, the latest row; otherwise {@link #NO_POSITION}. */
  long entryPosition = NO_POSITION;

  public CachedRow(Key key) {
    this.key = key;
    this.keyHash = key.hashCode();
    this.keyLength = (short) key.getEncodedLength();
  }

  public final Key getKey() {
    return key;
  }

  public final int getKeyHash() {
    return keyHash;
  }

  public final boolean isLoaded() {
    return valueLength != NOT_LOADED;
  }

  /** See {@link StoredRow#version}. */
  public final long getVersion() {
    checkLoaded();
    return version;
  }

  /** See {@link StoredRow#valueLength}. */
  public final int getValueLength() {
    checkLoaded();
    return valueLength;
  }

  public final boolean isAbsent() {
    return getValueLength() == StoredRow.ABSENT;
  }

  /** Returns null if the key is absent, or only the cache or the store has the value. */
  public final byte @Nullable [] getValue() {
    checkLoaded();
    return value;
  }

  public final StoredRow toStoredRow() {
    return new StoredRow(getVersion(), valueLength, value);
  }

  /**
   * Sets the result of a lookup in the store. Has no effect on a loaded row: a write that was
   * installed during the lookup is newer than its result.
   */
  public final void loadFromStore(StoredRow row) {
    if (!isLoaded()) {
      setRow(row.version(), row.valueLength(), row.value());
    }
  }

  final void setRow(long newVersion, int newValueLength, byte @Nullable [] newValue) {
    version = newVersion;
    valueLength = newValueLength;
    value = newValue;
  }

  /** Returns whether the row is loaded, and the cache lacks it or is about to drop it. */
  public final boolean needsCaching() {
    return isLoaded() && !isCached;
  }

  private void checkLoaded() {
    if (!isLoaded()) {
      throw new InvariantViolationError("the row of key " + key + " is not loaded");
    }
  }
}
