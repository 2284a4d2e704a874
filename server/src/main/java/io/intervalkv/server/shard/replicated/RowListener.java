package io.intervalkv.server.shard.replicated;

import io.intervalkv.protocol.Key;
import io.intervalkv.storage.state.StoredRow;
import org.jspecify.annotations.Nullable;

/** Receives each row that a {@link ShardStateMachine} installs, in log order. */
public interface RowListener {
  /**
   * @param previousVersion that of the superseded row or tombstone, or 0
   * @param source holds the value, and is valid only during the call
   * @param valueLength {@link StoredRow#ABSENT} for a delete
   */
  void handleRow(
      Key key, long previousVersion, long version, byte[] source, int valueOffset, int valueLength);

  default void handleRow(Key key, long previousVersion, long version, byte @Nullable [] value) {
    if (value == null) {
      handleRow(key, previousVersion, version, new byte[0], 0, StoredRow.ABSENT);
    } else {
      handleRow(key, previousVersion, version, value, 0, value.length);
    }
  }
}
