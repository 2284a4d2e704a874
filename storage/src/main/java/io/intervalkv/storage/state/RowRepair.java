package io.intervalkv.storage.state;

import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.storage.engine.EngineCursor;
import io.intervalkv.storage.engine.EngineWriter;
import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.engine.StorageEngine;
import java.util.Arrays;
import java.util.List;

/**
 * Writes the row differences of one chunk, in a writer task. The replica has stored at least the
 * entries that the source had applied, and has collected no garbage since it listed its rows. So a
 * version that it lacks now precedes its snapshot, and no later batch writes that version again.
 */
final class RowRepair {
  private final StorageEngine engine;
  private final GarbageCollector garbageCollector;
  private final DeletedRangeWriter deletedRangeWriter;
  private final long appliedIndex;
  private final int formatVersion;
  private final EngineWriter batch;
  private final BinaryWriter queuedKey = new BinaryWriter();

  RowRepair(
      StorageEngine engine,
      GarbageCollector garbageCollector,
      DeletedRangeWriter deletedRangeWriter,
      long appliedIndex,
      int formatVersion,
      EngineWriter batch) {
    this.engine = engine;
    this.garbageCollector = garbageCollector;
    this.deletedRangeWriter = deletedRangeWriter;
    this.appliedIndex = appliedIndex;
    this.formatVersion = formatVersion;
    this.batch = batch;
  }

  void writeRows(List<RepairChunk.Difference> rows) {
    byte[] reportedKey = {};
    try (EngineCursor cursor = engine.openRowLookupCursor()) {
      for (RepairChunk.Difference row : rows) {
        boolean isDeletion = row.entry().length == 0;
        if (isDeletion ? deleteEntry(row.key(), cursor) : addVersion(row, cursor)) {
          if (RowFormat.hasSortKey(row.key())
              && !RowFormat.hasSameUserKey(row.key(), reportedKey)) {
            reportedKey = row.key();
            deletedRangeWriter.addEntry(
                row.key(), isDeletion || VersionChain.startsWithTombstone(row.entry()));
          }
        }
      }
    }
    garbageCollector.finishRecord(appliedIndex, batch);
    deletedRangeWriter.splitRanges(batch);
  }

  /**
   * Returns false if the version is not the head of an entry. It then disappears with that head.
   */
  private boolean deleteEntry(byte[] rowKey, EngineCursor cursor) {
    if (!cursor.seek(rowKey, Arrays.copyOf(rowKey, rowKey.length + 1))) {
      return false;
    }
    LargeEntries.deleteEntry(batch, rowKey, cursor.getValue());
    return true;
  }

  /** Returns false if the replica has applied the version since it listed its rows. */
  private boolean addVersion(RepairChunk.Difference row, EngineCursor cursor) {
    byte[] userKey = RowFormat.getUserKey(row.key());
    long version = RowFormat.getVersion(row.key());
    if (hasVersion(userKey, version, cursor)) {
      return false;
    }
    LargeEntries.putEntry(batch, row.key(), row.entry(), formatVersion);
    if (row.previousVersion() != 0) {
      queueDeletion(RowFormat.encodeRowKey(userKey, row.previousVersion()), version);
    }
    if (VersionChain.startsWithTombstone(row.entry())) {
      queueDeletion(row.key(), version);
    }
    return true;
  }

  private boolean hasVersion(byte[] userKey, long version, EngineCursor lookupCursor) {
    byte[] endKey = RowFormat.encodeRowKey(userKey, version - 1);
    // The bloom filters answer this seek for most keys.
    if (!lookupCursor.seek(userKey, endKey)) {
      return false;
    }
    try (EngineCursor cursor = engine.openCursor(KeySpace.ROWS)) {
      if (!cursor.seekLast(userKey, endKey)) {
        return false;
      }
      byte[] headKey = cursor.getKey();
      VersionChain chain =
          new VersionChain(headKey, LargeEntries.resolveEntry(engine, headKey, cursor.getValue()));
      return chain.moveToVersion(version) && chain.getVersion() == version;
    }
  }

  private void queueDeletion(byte[] rowKey, long requiredGcVersion) {
    queuedKey.clear();
    queuedKey.writeRawBytes(rowKey, 0, rowKey.length);
    garbageCollector.addDeletableEntry(queuedKey, requiredGcVersion, appliedIndex, batch);
  }
}
