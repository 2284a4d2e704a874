package io.intervalkv.storage.state;

import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.storage.engine.EngineBatch;
import io.intervalkv.storage.engine.EngineCursor;
import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.engine.StorageEngine;
import io.intervalkv.storage.file.CorruptStorageException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the {@link ReplicaKeys#RANGE_HINT}s of one replica with the deleted ranges that a probe
 * of their rows finds. Only the bounds of a hint are used.
 */
final class RangeHintMigration {
  private RangeHintMigration() {}

  /**
   * Adds hints at a sample of the tombstones of an earlier format, because version 3 has recorded
   * no range. The queues of the garbage collector name all tombstones. A repetition is harmless.
   */
  static void createHints(StorageEngine engine, StateStoreSettings settings) {
    try (EngineCursor cursor = engine.openCursor(KeySpace.METADATA)) {
      byte[] startKey = ReplicaKeys.createPositionKey(0);
      for (boolean isValid = cursor.seek(startKey, RowFormat.END_KEY);
          isValid;
          isValid = cursor.next()) {
        byte[] key = cursor.getKey();
        if (ReplicaKeys.getType(key) == ReplicaKeys.GC_QUEUE) {
          ReplicaKeys keys = new ReplicaKeys(ByteBuffer.wrap(key).getInt(), HashRange.EMPTY);
          createHints(engine, keys, cursor.getValue(), settings.minDeletedRangeKeyCount());
        }
      }
    } catch (CorruptStorageException _) {
      // Hints only save time. A request or the scrub reports the damage.
    }
  }

  private static void createHints(
      StorageEngine engine, ReplicaKeys keys, byte[] queueRecord, int minKeyCount) {
    EngineBatch batch = new EngineBatch();
    BinaryReader reader = new BinaryReader(queueRecord, 0, queueRecord.length - Long.BYTES);
    while (reader.hasRemaining()) {
      byte[] rowKey = reader.readBytes();
      if (RowFormat.hasSortKey(rowKey)
          && DeletedRangeWriter.isSampled(rowKey, minKeyCount)
          && isTombstone(engine.get(KeySpace.ROWS, rowKey))) {
        byte[] userKey = RowFormat.getUserKey(rowKey);
        DeletedRange hint = new DeletedRange(userKey, RowFormat.encodeRowKey(userKey, 0), 0, 0);
        batch.put(
            KeySpace.METADATA, hint.encodeKey(keys, ReplicaKeys.RANGE_HINT), hint.encodeValue());
      }
    }
    engine.write(batch);
  }

  private static boolean isTombstone(byte @Nullable [] entry) {
    return entry != null && VersionChain.startsWithTombstone(entry);
  }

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
