package io.intervalkv.storage.state;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.storage.engine.EngineCursor;
import io.intervalkv.storage.engine.EngineReader;
import io.intervalkv.storage.engine.EngineWriter;
import io.intervalkv.storage.engine.KeySpace;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;

/**
 * Packs outcome records into entries of {@link KeySpace#OUTCOMES}. An entry holds the records of
 * one shard, class, creation-time bucket and batch, as described in docs/storage.md.
 */
final class OutcomeFormat {
  static final int KEY_BYTES = ReplicaKeys.PREFIX_BYTES + 2 * Long.BYTES;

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
  static void writeEntries(
      OutcomeBuffer outcomes, ReplicaKeys keys, long appliedIndex, EngineWriter batch) {
    BucketEncoder encoder = new BucketEncoder(keys, appliedIndex, batch);
    outcomes.visitRecords(
        (_, creationMicros, _, _, _) -> encoder.findBucket(creationMicros).remainingCount++);
    outcomes.visitRecords(encoder);
  }

  private static final class Bucket {
    final long number;
    int remainingCount;

    /** One for each class, from the first record on. */
    BinaryWriter[] writers = {};

    Bucket(long number) {
      this.number = number;
    }
  }

  /** Writes each bucket after its last record, and reuses its writers for a later one. */
  private static final class BucketEncoder implements OutcomeBuffer.RecordVisitor {
    private final ReplicaKeys keys;
    private final long appliedIndex;
    private final EngineWriter batch;
    private final Map<Long, Bucket> buckets = new HashMap<>();
    private final ArrayDeque<BinaryWriter[]> freeWriters = new ArrayDeque<>();

    /** Most records have the bucket of their predecessor. */
    private Bucket lastBucket = new Bucket(-1);

    BucketEncoder(ReplicaKeys keys, long appliedIndex, EngineWriter batch) {
      this.keys = keys;
      this.appliedIndex = appliedIndex;
      this.batch = batch;
    }

    Bucket findBucket(long creationMicros) {
      if (getBucket(creationMicros) != lastBucket.number) {
        lastBucket = buckets.computeIfAbsent(getBucket(creationMicros), Bucket::new);
      }
      return lastBucket;
    }

    @Override
    @SuppressWarnings("EnumOrdinal")
    public void visitRecord(
        OutcomeClass outcomeClass,
        long creationMicros,
        long nonce,
        int homePosition,
        long version) {
      Bucket bucket = findBucket(creationMicros);
      if (bucket.writers.length == 0) {
        bucket.writers = freeWriters.isEmpty() ? createWriters() : freeWriters.removeLast();
      }
      encodeRecord(
          bucket.writers[outcomeClass.ordinal()], creationMicros, nonce, homePosition, version);
      if (--bucket.remainingCount == 0) {
        writeBucket(bucket);
      }
    }

    private static BinaryWriter[] createWriters() {
      BinaryWriter[] writers = new BinaryWriter[OUTCOME_CLASSES.length];
      Arrays.setAll(writers, _ -> new BinaryWriter());
      return writers;
    }

    private void writeBucket(Bucket bucket) {
      for (int index = 0; index < OUTCOME_CLASSES.length; index++) {
        BinaryWriter writer = bucket.writers[index];
        if (writer.getSize() > 0) {
          byte[] key = createKey(keys, OUTCOME_CLASSES[index], bucket.number, appliedIndex);
          batch.putCopy(KeySpace.OUTCOMES, key, key.length, writer);
          writer.clear();
        }
      }
      freeWriters.add(bucket.writers);
    }
  }

  static void encodeRecord(
      BinaryWriter writer, long creationMicros, long nonce, int homePosition, long version) {
    writer.writeByte((int) (creationMicros >>> Byte.SIZE));
    writer.writeByte((int) creationMicros);
    writer.writeLong(nonce);
    writer.writeInt(homePosition);
    // Versions follow the clock, so the zigzag-encoded difference is short. 0 denotes an abort.
    long difference = version - creationMicros;
    long zigzag = (difference << 1) ^ (difference >> (Long.SIZE - 1));
    writer.writeVarLong(version == ShardState.ABORTED ? 0 : zigzag + 1);
  }

  static long getAppliedIndex(byte[] key) {
    return ByteBuffer.wrap(key).getLong(KEY_BYTES - Long.BYTES);
  }

  /** Returns the keys with the shard, the class and the bucket of {@code key}. */
  static KeyRange createBucketRange(byte[] key) {
    byte[] startKey = Arrays.copyOf(key, KEY_BYTES - Long.BYTES);
    byte[] endKey = ByteBuffer.allocate(KEY_BYTES).put(startKey).putLong(-1).array();
    return new KeyRange(KeySpace.OUTCOMES, startKey, endKey);
  }

  /** Throws {@link MalformedDataException} unless this is a valid entry. */
  static void checkEntry(byte[] key, byte[] value) {
    if (key.length != KEY_BYTES
        || Byte.toUnsignedInt((byte) ReplicaKeys.getType(key)) >= OUTCOME_CLASSES.length
        || Long.compareUnsigned(ReplicaKeys.getFirstField(key), getBucket(Long.MAX_VALUE)) > 0) {
      throw new MalformedDataException(
          "an outcome entry has an invalid key of " + key.length + " bytes");
    }
    visitRecords(key, value, (_, _) -> {});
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
