package io.intervalkv.storage.state;

import org.jspecify.annotations.Nullable;

/**
 * One version of a key.
 *
 * @param version 0 if the key has no row at or below the requested version
 * @param valueLength the length of the value, or {@link #ABSENT} for a tombstone and for no row
 * @param value null if the key is absent, or if the value was not loaded
 */
public record StoredRow(long version, int valueLength, byte @Nullable [] value) {
  public static final int ABSENT = -1;
  public static final StoredRow NONE = new StoredRow(0, ABSENT, null);

  /** Creates a row with its value, or a tombstone if {@code value} is null. */
  public static StoredRow createRow(long version, byte @Nullable [] value) {
    return new StoredRow(version, value == null ? ABSENT : value.length, value);
  }

  public boolean isAbsent() {
    return valueLength == ABSENT;
  }
}
