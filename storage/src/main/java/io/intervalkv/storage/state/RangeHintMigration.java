package io.intervalkv.storage.state;

import io.intervalkv.storage.engine.EngineBatch;
import io.intervalkv.storage.engine.EngineCursor;
import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.engine.StorageEngine;
import io.intervalkv.storage.file.CorruptStorageException;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the {@link ReplicaKeys#RANGE_HINT}s of one replica with the deleted ranges that a probe
 * of their rows finds. Only the bounds of a hint are used.
 */
final class RangeHintMigration {
  private RangeHintMigration() {}

  /**
   * Runs before the replica serves. Each probe is one batch, so a restart resumes the migration.
   */
  static void migrateHints(
      StorageEngine engine, ReplicaKeys keys, DeletedRangeWriter writer, long gcVersion) {
    DeletedRange hint = findHint(engine, keys, keys.createKey(ReplicaKeys.RANGE_HINT));
    while (hint != null) {
      byte[] hintKey = hint.encodeKey(keys, ReplicaKeys.RANGE_HINT);
      EngineBatch batch = new EngineBatch();
      batch.delete(KeySpace.METADATA, hintKey);
      try {
        byte[] endKey = writer.probeFromKey(hint.startKey(), gcVersion, batch);
        if (hint.containsKey(endKey)) {
          DeletedRange remainder = new DeletedRange(endKey, hint.endKey(), 0, 0);
          batch.put(
              KeySpace.METADATA,
              remainder.encodeKey(keys, ReplicaKeys.RANGE_HINT),
              remainder.encodeValue());
        }
      } catch (CorruptStorageException _) {
        // The hint only saves time. A request or the scrub reports the damaged rows.
      }
      engine.write(batch);
      hint = findHint(engine, keys, hintKey);
    }
  }

  /** Seeks from {@code startKey}, so that it does not traverse the tombstones of consumed hints. */
  private static @Nullable DeletedRange findHint(
      StorageEngine engine, ReplicaKeys keys, byte[] startKey) {
    try (EngineCursor cursor = engine.openCursor(KeySpace.METADATA)) {
      return cursor.seek(startKey, keys.createKey(ReplicaKeys.RANGE_HINT + 1))
          ? DeletedRange.decodeEntry(cursor.getKey(), cursor.getValue())
          : null;
    }
  }
}
