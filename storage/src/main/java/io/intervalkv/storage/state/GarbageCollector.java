package io.intervalkv.storage.state;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.storage.engine.EngineCursor;
import io.intervalkv.storage.engine.EngineReader;
import io.intervalkv.storage.engine.EngineWriter;
import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.engine.StorageEngine;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Deletes the superseded rows and expired outcome records of one replica. Runs in writer tasks.
 *
 * <p>Each batch appends queue records with the row entries that it makes deletable. Records are
 * consumed whole and in log order. In any other order, a tombstone could be deleted before an older
 * row of its key, which would then be visible again.
 */
final class GarbageCollector {
  /**
   * Bounds a step beyond its share for new rows. A step ends at a queue record boundary. Each row
   * counts with its {@link RowFormat#computeKeyWeight}.
   */
  private static final int BASE_STEP_ROW_COUNT = 8192;

  /** About 17 s of creation time. Each range tombstone slows lookups until it is compacted. */
  private static final long MIN_DROPPED_BUCKET_COUNT = 256;

  /**
   * A record ends with the entry at which it reaches this size. It must fit in a snapshot chunk.
   */
  private static final int TARGET_RECORD_BYTES = 32 << 10;

  /** Above the size of each record that {@link #addDeletableEntry} writes. */
  static final int MAX_RECORD_BYTES = TARGET_RECORD_BYTES + 2 * StorageEngine.MAX_KEY_BYTES;

  private static final long EMPTY_QUEUE = -1;

  private final ReplicaKeys keys;
  private final Map<OutcomeClass, Long> droppedBuckets = new EnumMap<>(OutcomeClass.class);

  /** Seeks start here, so that they do not traverse the tombstones of consumed records. */
  private byte[] nextQueueKey;

  /** A lower bound of the gc version that the first record needs, or {@link #EMPTY_QUEUE}. */
  private long headVersion;

  private final BinaryWriter recordWriter = new BinaryWriter();
  private long recordVersion;
  private long appendedRowCount;

  /** Orders the records of one batch. */
  private long nextRecordNumber;

  GarbageCollector(ReplicaKeys keys) {
    this.keys = keys;
    this.nextQueueKey = keys.createKey(ReplicaKeys.GC_QUEUE);
  }

  /** Adds the entry at {@code rowKey} to the queue. A key's tombstone must be its last one. */
  void addDeletableEntry(
      BinaryWriter rowKey, long requiredGcVersion, long appliedIndex, EngineWriter batch) {
    recordWriter.writeVarLong(rowKey.getSize());
    recordWriter.writeRawBytes(rowKey.getBuffer(), 0, rowKey.getSize());
    recordVersion = Math.max(recordVersion, requiredGcVersion);
    appendedRowCount += RowFormat.computeKeyWeight(rowKey.getSize());
    if (recordWriter.getSize() >= TARGET_RECORD_BYTES) {
      finishRecord(appliedIndex, batch);
    }
  }

  /** Appends the current record to the queue, unless it is empty. */
  void finishRecord(long appliedIndex, EngineWriter batch) {
    if (recordWriter.getSize() == 0) {
      return;
    }
    recordWriter.writeLong(recordVersion);
    byte[] key = keys.createKey(ReplicaKeys.GC_QUEUE, appliedIndex, nextRecordNumber++);
    batch.putCopy(KeySpace.METADATA, key, key.length, recordWriter);
    if (headVersion == EMPTY_QUEUE) {
      headVersion = recordVersion;
    }
    recordWriter.clear();
    recordVersion = 0;
  }

  /**
   * Splits a record that an earlier format version wrote with any size. It has a key's tombstone
   * before the older entries, so the parts have the reverse order.
   */
  static List<byte[]> splitOversizedRecord(byte[] queueRecord) {
    int rowKeyBytes = queueRecord.length - Long.BYTES;
    List<Integer> offsets = new ArrayList<>();
    BinaryReader reader = new BinaryReader(queueRecord, 0, rowKeyBytes);
    while (reader.hasRemaining()) {
      offsets.add(reader.getPosition());
      reader.skipBytes(reader.readVarInt());
    }
    List<byte[]> parts = new ArrayList<>();
    BinaryWriter writer = new BinaryWriter();
    int endOffset = rowKeyBytes;
    for (int offset : offsets.reversed()) {
      writer.writeRawBytes(queueRecord, offset, endOffset - offset);
      endOffset = offset;
      if (offset == 0 || writer.getSize() >= TARGET_RECORD_BYTES) {
        writer.writeRawBytes(queueRecord, rowKeyBytes, Long.BYTES);
        parts.add(writer.toByteArray());
        writer.clear();
      }
    }
    return parts;
  }

  /** Adds a bounded number of deletions to {@code batch}. All finished records must be written. */
  void collectGarbage(EngineReader reader, RetentionBounds bounds, EngineWriter batch) {
    // Deleting twice as many rows as were queued lets a backlog shrink at any write rate.
    long maxRowCount = BASE_STEP_ROW_COUNT + 2 * appendedRowCount;
    appendedRowCount = 0;
    if (hasDeletableRows(bounds)) {
      consumeQueue(reader, bounds.gcVersion(), maxRowCount, batch);
    }
    for (OutcomeClass outcomeClass : OutcomeClass.values()) {
      long bucket = OutcomeFormat.getBucket(bounds.getOutcomeMicros(outcomeClass));
      if (bucket - droppedBuckets.getOrDefault(outcomeClass, 0L) >= MIN_DROPPED_BUCKET_COUNT) {
        batch.deleteRange(
            KeySpace.OUTCOMES,
            OutcomeFormat.createKey(keys, outcomeClass, 0, 0),
            OutcomeFormat.createKey(keys, outcomeClass, bucket, 0));
        droppedBuckets.put(outcomeClass, bucket);
      }
    }
  }

  boolean hasDeletableRows(RetentionBounds bounds) {
    return headVersion != EMPTY_QUEUE && headVersion <= bounds.gcVersion();
  }

  private void consumeQueue(
      EngineReader reader, long gcVersion, long maxRowCount, EngineWriter batch) {
    long rowCount = 0;
    Map<Integer, Boolean> hasLargeEntriesByNamespace = new HashMap<>();
    Function<Integer, Boolean> hasLargeEntries = hash -> LargeEntries.hasEntries(reader, hash);
    try (EngineCursor cursor = reader.openCursor(KeySpace.METADATA)) {
      byte[] endKey = keys.createKey(ReplicaKeys.GC_QUEUE + 1);
      for (boolean isValid = cursor.seek(nextQueueKey, endKey); isValid; isValid = cursor.next()) {
        byte[] queueRecord = cursor.getValue();
        int rowKeyBytes = queueRecord.length - Long.BYTES;
        headVersion = new BinaryReader(queueRecord, rowKeyBytes, Long.BYTES).readLong();
        if (headVersion > gcVersion || rowCount >= maxRowCount) {
          return;
        }
        BinaryReader rowKeyReader = new BinaryReader(queueRecord, 0, rowKeyBytes);
        while (rowKeyReader.hasRemaining()) {
          int length = rowKeyReader.readVarInt();
          int offset = rowKeyReader.getPosition();
          rowKeyReader.skipBytes(length);
          batch.deleteSlice(KeySpace.ROWS, queueRecord, offset, length);
          // The size of a superseded entry is unknown, but most namespaces have no large one.
          if (hasLargeEntriesByNamespace.computeIfAbsent(
              RowFormat.getNamespaceHash(queueRecord, offset), hasLargeEntries)) {
            batch.deleteSlice(KeySpace.LARGE_ROWS, queueRecord, offset, length);
          }
          rowCount += RowFormat.computeKeyWeight(length);
        }
        byte[] queueKey = cursor.getKey();
        batch.delete(KeySpace.METADATA, queueKey);
        nextQueueKey = Arrays.copyOf(queueKey, queueKey.length + 1);
      }
    }
    headVersion = EMPTY_QUEUE;
  }
}
