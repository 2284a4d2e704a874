package io.intervalkv.storage.state;

import io.intervalkv.storage.engine.EngineBatch;
import io.intervalkv.storage.engine.EngineCursor;
import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.engine.StorageEngine;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the {@link ReplicaKeys#RANGE_HINT}s of one replica with the deleted ranges that a probe
 * of their rows finds. Only the bounds of a hint are used. Runs in writer tasks.
 */
final class RangeHints {
  private final StorageEngine engine;
  private final ReplicaKeys keys;
  private final DeletedRangeWriter writer;

  /** Seeks start here, so that they do not traverse the tombstones of consumed hints. */
  private byte @Nullable [] nextHintKey;

  RangeHints(StorageEngine engine, ReplicaKeys keys, DeletedRangeWriter writer) {
    this.engine = engine;
    this.keys = keys;
    this.writer = writer;
    restartSearch();
  }

  /** Follows a change of the stored hints. */
  void restartSearch() {
    nextHintKey = keys.createKey(ReplicaKeys.RANGE_HINT);
  }

  /** Runs one probe, and returns false if no hint was left. */
  boolean probeNextHint(long gcVersion) {
    DeletedRange hint = findNextHint();
    if (hint == null) {
      nextHintKey = null;
      return false;
    }
    byte[] hintKey = hint.encodeKey(keys, ReplicaKeys.RANGE_HINT);
    nextHintKey = hintKey;
    EngineBatch batch = new EngineBatch();
    try {
      byte[] endKey = writer.probeFromKey(hint.startKey(), gcVersion, batch);
      batch.delete(KeySpace.METADATA, hintKey);
      if (hint.containsKey(endKey)) {
        DeletedRange remainder = new DeletedRange(endKey, hint.endKey(), 0, 0);
        batch.put(
            KeySpace.METADATA,
            remainder.encodeKey(keys, ReplicaKeys.RANGE_HINT),
            remainder.encodeValue());
      }
    } finally {
      engine.write(batch);
    }
    return true;
  }

  private @Nullable DeletedRange findNextHint() {
    byte[] startKey = nextHintKey;
    if (startKey == null) {
      return null;
    }
    try (EngineCursor cursor = engine.openCursor(KeySpace.METADATA)) {
      return cursor.seek(startKey, keys.createKey(ReplicaKeys.RANGE_HINT + 1))
          ? DeletedRange.decodeEntry(cursor.getKey(), cursor.getValue())
          : null;
    }
  }
}
