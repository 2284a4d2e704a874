package io.intervalkv.storage.state;

import io.intervalkv.storage.engine.EngineCursor;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Visits the newest entry of each key in a range of rows, in either direction. */
final class HeadCursor {
  /** A seek costs about as much as this many steps. */
  private static final int MAX_STEP_COUNT = 8;

  private static final int STEP_RETRY_PERIOD = 16;

  private final EngineCursor cursor;
  private final byte[] startKey;
  private final byte[] endKey;
  private final boolean isReverse;

  private byte[] rowKey = {};
  private byte[] entry = {};
  private boolean hasOlderEntry;

  /** The consecutive keys, up to the current one, whose older entries needed a seek. */
  private int seekCount;

  /** The row key at {@link #cursor}, which belongs to the next key; null at the end. */
  private byte @Nullable [] nextRowKey;

  /** Uses {@code cursor} exclusively, and does not close it. */
  HeadCursor(EngineCursor cursor, byte[] startKey, byte[] endKey, boolean isReverse) {
    this.cursor = cursor;
    this.startKey = startKey;
    this.endKey = endKey;
    this.isReverse = isReverse;
    readPosition(isReverse ? cursor.seekLast(startKey, endKey) : cursor.seek(startKey, endKey));
  }

  boolean hasNextKey() {

    return nextRowKey != null;
  }

  /** Returns false at the end of the range. */
  boolean moveToNextKey() {
    if (!hasNextKey()) {
      return false;
    }
    // Adjacent keys tend to have similar counts of entries, so steps would be wasted after a seek.
    int maxStepCount = seekCount % STEP_RETRY_PERIOD == 0 ? MAX_STEP_COUNT : 1;
    int stepCount = 0;
    for (byte[] currentKey;
        (currentKey = nextRowKey) != null
            && (stepCount == 0 || RowFormat.hasSameUserKey(currentKey, rowKey));
        stepCount++) {
      if (stepCount == maxStepCount) {
        seekPastKey();
        seekCount++;
        hasOlderEntry = true;
        return true;
      }
      // The newest entry of a key has its lowest row key.
      if (isReverse || stepCount == 0) {
        rowKey = currentKey;
        entry = cursor.getValue();
      }
      readPosition(isReverse ? cursor.previous() : cursor.next());
    }
    seekCount = 0;
    hasOlderEntry = stepCount > 1;
    return true;
  }

  /** Omits the keys below {@code nextKey}, in a forward read. */
  void skipToKey(byte[] nextKey) {
    if (nextRowKey != null && Arrays.compareUnsigned(nextRowKey, nextKey) < 0) {
      readPosition(cursor.seek(nextKey, endKey));
    }
  }

  private void seekPastKey() {
    byte[] userKey = RowFormat.getUserKey(rowKey);
    if (!isReverse) {
      readPosition(cursor.seek(RowFormat.encodeRowKey(userKey, 0), endKey));
      return;
    }
    if (cursor.seek(userKey, rowKey)) {
      rowKey = cursor.getKey();
      entry = cursor.getValue();
    } else {
      // A deleted range has covered the key since the last step, or its entries were collected.
      entry = VersionChain.TOMBSTONE_ENTRY;
    }
    readPosition(cursor.seekLast(startKey, userKey));
  }

  private void readPosition(boolean isValid) {
    nextRowKey = isValid ? cursor.getKey() : null;
  }

  boolean hasOlderEntry() {
    return hasOlderEntry;
  }

  byte[] getRowKey() {
    return rowKey;
  }

  /** Returns the entry, or its {@linkplain LargeEntries stub}. */
  byte[] getEntry() {
    return entry;
  }
}
