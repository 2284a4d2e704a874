package io.intervalkv.storage.state;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.storage.engine.EngineCursor;
import io.intervalkv.storage.engine.EngineReader;
import io.intervalkv.storage.engine.EngineWriter;
import io.intervalkv.storage.engine.KeySpace;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Repairs outcomes. The key of an entry has a log index that none of its records exceeds, so the
 * source sends only the entries above the index through which the receiver has all outcomes.
 */
final class OutcomeRepair implements ChunkSource {
  private final long afterIndex;
  private final byte[] endKey;
  private byte[] nextKey;

  private OutcomeRepair(KeyRange range, long afterIndex) {
    this.afterIndex = afterIndex;
    this.nextKey = range.startKey();
    this.endKey = range.endKey();
  }

  static void encodeQuery(RepairProgress progress, BinaryWriter writer) {
    writer.writeEnum(QueryType.OUTCOMES);
    writer.writeBytes(progress.nextKey());
    writer.writeVarLong(progress.outcomeIndex());
  }

  static OutcomeRepair decodeQuery(BinaryReader reader, ReplicaKeys keys) {
    KeyRange range =
        keys.checkRepairRange(
            KeySpace.OUTCOMES, reader.readBytes(), keys.getOutcomeRange().endKey());
    return new OutcomeRepair(range, reader.readVarLong());
  }

  @Override
  public SnapshotChunk readChunk(EngineReader snapshot, int targetBytes) {
    byte[] startKey = nextKey;
    List<RepairChunk.Difference> entries = new ArrayList<>();
    long sentBytes = 0;
    long scannedBytes = 0;
    try (EngineCursor cursor = snapshot.openCursor(KeySpace.OUTCOMES)) {
      boolean isValid = cursor.seek(startKey, endKey);
      while (isValid
          && sentBytes < targetBytes
          && scannedBytes < (long) MAX_SCAN_FACTOR * targetBytes) {
        byte[] key = cursor.getKey();
        byte[] value = cursor.getValue();
        scannedBytes += key.length + value.length;
        if (OutcomeFormat.getAppliedIndex(key) > afterIndex) {
          entries.add(new RepairChunk.Difference(key, value, 0));
          sentBytes += key.length + value.length;
        }
        isValid = cursor.next();
      }
      nextKey = isValid ? cursor.getKey() : endKey;
      RepairChunk chunk =
          new RepairChunk(RepairProgress.Phase.OUTCOMES, startKey, nextKey, entries);
      return new SnapshotChunk(chunk.encodeToBytes(), !isValid, scannedBytes);
    }
  }

  /**
   * Adds the records of {@code chunk} that {@code engine} lacks. The replica's own batches have
   * other boundaries, so it may hold a record under another key of the same bucket.
   */
  static void writeEntries(RepairChunk chunk, EngineReader engine, EngineWriter batch) {
    try (EngineCursor cursor = engine.openCursor(KeySpace.OUTCOMES)) {
      for (RepairChunk.Difference difference : chunk.differences()) {
        KeyRange bucket = OutcomeFormat.createBucketRange(difference.key());
        Set<AttemptId> storedIds = new HashSet<>();
        BinaryWriter records = new BinaryWriter();
        boolean isValid = cursor.seek(bucket.startKey(), bucket.endKey());
        for (; isValid; isValid = cursor.next()) {
          byte[] value = cursor.getValue();
          OutcomeFormat.visitRecords(cursor.getKey(), value, (id, _) -> storedIds.add(id));
          if (Arrays.equals(cursor.getKey(), difference.key())) {
            records.writeRawBytes(value, 0, value.length);
          }
        }
        int storedBytes = records.getSize();
        OutcomeFormat.visitRecords(
            difference.key(),
            difference.entry(),
            (id, version) -> {
              if (!storedIds.contains(id)) {
                OutcomeFormat.encodeRecord(
                    records, id.creationMicros(), id.nonce(), id.homePosition(), version);
              }
            });
        if (records.getSize() > storedBytes) {
          batch.put(KeySpace.OUTCOMES, difference.key(), records.toByteArray());
        }
      }
    }
  }
}
