package io.intervalkv.storage.state;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.storage.engine.EngineCursor;
import io.intervalkv.storage.engine.EngineReader;
import io.intervalkv.storage.engine.EngineWriter;
import io.intervalkv.storage.engine.KeySpace;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;

/**
 * Packs outcome records into entries of {@link KeySpace#OUTCOMES}. An entry holds the records of
 * one shard, class, creation-time bucket and batch, as described in docs/storage.md.
 */
final class OutcomeFormat {
  /** A bucket spans 65.536 ms, so that the time within it fits into two bytes. */
  private static final int BUCKET_BITS = 16;

  private static final OutcomeClass[] OUTCOME_CLASSES = OutcomeClass.values();

  private OutcomeFormat() {}

  static long getBucket(long creationMicros) {
    return creationMicros >>> BUCKET_BITS;
  }

  /** With {@code appliedIndex} 0, the result is the lower bound of the bucket's keys. */
  @SuppressWarnings("EnumOrdinal")
  static byte[] createKey(
      ReplicaKeys keys, OutcomeClass outcomeClass, long bucket, long appliedIndex) {
    return keys.createKey(outcomeClass.ordinal(), bucket, appliedIndex);
  }

  static OutcomeClass getOutcomeClass(byte[] key) {
    return OUTCOME_CLASSES[ReplicaKeys.getType(key)];
  }

  /** Writes the records of the batch that ends at {@code appliedIndex}. */
  @SuppressWarnings("EnumOrdinal")
  static void writeEntries(
      OutcomeBuffer outcomes, ReplicaKeys keys, long appliedIndex, EngineWriter batch) {
    BucketWriters buckets = new BucketWriters();
    outcomes.visitRecords(buckets);
    for (OutcomeClass outcomeClass : OUTCOME_CLASSES) {
      buckets.writersByBucket.forEach(
          (bucket, writers) -> {
            BinaryWriter writer = writers[outcomeClass.ordinal()];
            if (writer.getSize() > 0) {
              byte[] key = createKey(keys, outcomeClass, bucket, appliedIndex);
              batch.putCopy(KeySpace.OUTCOMES, key, key.length, writer);
            }
          });
    }
  }

  /** Encodes records into one writer for each bucket and class. */
  private static final class BucketWriters implements OutcomeBuffer.RecordVisitor {
    final Map<Long, BinaryWriter[]> writersByBucket = new LinkedHashMap<>();

    // Most records have the bucket of their predecessor.
    private long lastBucket = -1;
    private BinaryWriter[] lastWriters = {};

    /** Sizes the writers like those of the preceding bucket, which spares most a resize. */
    private BinaryWriter[] createWriters(long bucket) {
      BinaryWriter[] precedingWriters = writersByBucket.get(bucket - 1);
      BinaryWriter[] writers = new BinaryWriter[OUTCOME_CLASSES.length];
      Arrays.setAll(
          writers,
          index ->
              precedingWriters == null
                  ? new BinaryWriter()
                  : new BinaryWriter(precedingWriters[index].getSize() / 4 * 5));
      return writers;
    }

    @Override
    @SuppressWarnings("EnumOrdinal")
    public void visitRecord(
        OutcomeClass outcomeClass,
        long creationMicros,
        long nonce,
        int homePosition,
        long version) {
      if (getBucket(creationMicros) != lastBucket) {
        lastBucket = getBucket(creationMicros);
        lastWriters = writersByBucket.computeIfAbsent(lastBucket, this::createWriters);
      }
      BinaryWriter writer = lastWriters[outcomeClass.ordinal()];
      writer.writeByte((int) (creationMicros >>> Byte.SIZE));
      writer.writeByte((int) creationMicros);
      writer.writeLong(nonce);
      writer.writeInt(homePosition);
      // Versions follow the clock, so the zigzag-encoded difference is short. 0 denotes an abort.
      long difference = version - creationMicros;
      long zigzag = (difference << 1) ^ (difference >> (Long.SIZE - 1));
      writer.writeVarLong(version == ShardState.ABORTED ? 0 : zigzag + 1);
    }
  }

  /** Passes the id and the version of each record in an entry to {@code visitor}. */
  static void visitRecords(byte[] key, byte[] value, ObjLongConsumer<AttemptId> visitor) {
    visitRecords(ReplicaKeys.getFirstField(key), new BinaryReader(value), visitor);
  }

  private static void visitRecords(
      long bucket, BinaryReader reader, ObjLongConsumer<AttemptId> visitor) {
    long bucketMicros = bucket << BUCKET_BITS;
    while (reader.hasRemaining()) {
      long creationMicros =
          bucketMicros | ((long) reader.readByte() << Byte.SIZE) | reader.readByte();
      AttemptId id = new AttemptId(creationMicros, reader.readLong(), reader.readInt());
      long code = reader.readVarLong();
      long zigzag = code - 1;
      long difference = (zigzag >>> 1) ^ -(zigzag & 1);
      visitor.accept(id, code == 0 ? ShardState.ABORTED : creationMicros + difference);
    }
  }

  /** Searches records of the bucket of {@code id}. */
  private static long findRecord(BinaryReader records, AttemptId id) {
    long[] result = {ShardState.NO_OUTCOME};
    visitRecords(
        getBucket(id.creationMicros()),
        records,
        (recordId, version) -> {
          if (recordId.equals(id)) {
            result[0] = version;
          }
        });
    return result[0];
  }

  static long findOutcome(
      EngineReader reader, ReplicaKeys keys, AttemptId id, List<OutcomeClass> outcomeClasses) {
    long bucket = getBucket(id.creationMicros());
    try (EngineCursor cursor = reader.openCursor(KeySpace.OUTCOMES)) {
      for (OutcomeClass outcomeClass : outcomeClasses) {
        byte[] startKey = createKey(keys, outcomeClass, bucket, 0);
        byte[] endKey = createKey(keys, outcomeClass, bucket + 1, 0);
        for (boolean isValid = cursor.seek(startKey, endKey); isValid; isValid = cursor.next()) {
          long version = findRecord(new BinaryReader(cursor.getValue()), id);
          if (version != ShardState.NO_OUTCOME) {
            return version;
          }
        }
      }
    }
    return ShardState.NO_OUTCOME;
  }
}
