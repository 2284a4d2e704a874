package io.intervalkv.storage.state;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.storage.engine.EngineCursor;
import io.intervalkv.storage.engine.EngineWriter;
import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.engine.StorageEngine;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/**
 * Deletes the superseded rows and expired outcome records of one replica. Runs in writer tasks.
 *
 * <p>Each batch appends queue records with the row entries that it makes deletable. Records are
 * consumed whole and in log order. In any other order, a tombstone could be deleted before an older
 * row of its key, which would then be visible again. A repair adds old rows to the end of the
 * queue, so up to its last record each tombstone is deleted together with all older rows of its
 * key.
 */
final class GarbageCollector {
  /**
   * Bounds a step beyond its share for new rows. A step ends at a queue record boundary. Each row
   * counts with its {@link RowFormat#computeKeyWeight}.
   */
  private static final int BASE_STEP_ROW_COUNT = 8192;

  /** About 17 s of creation time. Each range tombstone slows lookups until it is compacted. */
  private static final long MIN_DROPPED_BUCKET_COUNT = 256;

  /** A record ends with the entry at which it reaches this size. */
  private static final int TARGET_RECORD_BYTES = 32 << 10;

  /** The records of a repair follow those of the batch with the same index. */
  private static final long FIRST_REPAIR_RECORD_NUMBER = 1L << 62;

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
   * Runs {@code writer}, which adds and finishes the records of a repair.
   *
   * @param recordCount the records of all earlier calls, also of earlier processes
   * @return the next {@code recordCount}
   */
  long addRepairRecords(long recordCount, Runnable writer) {
    long batchRecordNumber = nextRecordNumber;
    nextRecordNumber = FIRST_REPAIR_RECORD_NUMBER + recordCount;
    try {
      writer.run();
      return nextRecordNumber - FIRST_REPAIR_RECORD_NUMBER;
    } finally {
      nextRecordNumber = batchRecordNumber;
      recordWriter.clear();
    }
  }

  /**
   * Adds a bounded number of deletions to {@code batch}. All finished records must be written.
   *
   * @param unorderedIndex see {@link RepairProgress#unorderedIndex}
   */
  void collectGarbage(
      StorageEngine reader, RetentionBounds bounds, long unorderedIndex, EngineWriter batch) {
    // Deleting twice as many rows as were queued lets a backlog shrink at any write rate.
    long maxRowCount = BASE_STEP_ROW_COUNT + 2 * appendedRowCount;
    appendedRowCount = 0;
    if (hasDeletableRows(bounds)) {
      consumeQueue(reader, bounds.gcVersion(), maxRowCount, unorderedIndex, batch);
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
      StorageEngine reader,
      long gcVersion,
      long maxRowCount,
      long unorderedIndex,
      EngineWriter batch) {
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
        byte[] queueKey = cursor.getKey();
        boolean isUnordered = ReplicaKeys.getFirstField(queueKey) <= unorderedIndex;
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
          if (isUnordered) {
            rowCount +=
                deleteRowsBelowTombstone(
                    reader, Arrays.copyOfRange(queueRecord, offset, offset + length), batch);
          }
        }
        batch.delete(KeySpace.METADATA, queueKey);
        nextQueueKey = Arrays.copyOf(queueKey, queueKey.length + 1);
      }
    }
    headVersion = EMPTY_QUEUE;
  }

  /** Deletes the older entries if {@code rowKey} has a tombstone, and returns their count. */
  private static int deleteRowsBelowTombstone(
      StorageEngine engine, byte[] rowKey, EngineWriter batch) {
    byte[] entry = engine.get(KeySpace.ROWS, rowKey);
    if (entry == null || !VersionChain.startsWithTombstone(entry)) {
      return 0;
    }
    int rowCount = 0;
    try (EngineCursor cursor = engine.openRowLookupCursor()) {
      cursor.seek(rowKey, RowFormat.encodeRowKey(RowFormat.getUserKey(rowKey), 0));
      for (; cursor.next(); rowCount++) {
        LargeEntries.deleteEntry(batch, cursor.getKey(), cursor.getValue());
      }
    }
    return rowCount;
  }
}
