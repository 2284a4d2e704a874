package io.intervalkv.storage.state;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.storage.engine.EngineReader;
import java.util.Arrays;

/**
 * The stored progress of a replica's latest repair. It is written in the same batch as the data
 * that it describes. See journal/repair-in-place.md.
 *
 * @param nextKey the data of {@code phase} below this engine key is repaired
 * @param outcomeIndex the replica has the outcomes of all log entries through this index
 * @param unorderedIndex the garbage collection queue is out of log order through this index
 * @param queueRecordCount the queue records that all repairs have added
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
record RepairProgress(
    Phase phase, byte[] nextKey, long outcomeIndex, long unorderedIndex, long queueRecordCount)
    implements Encodable {
  static final RepairProgress NEVER_REPAIRED =
      new RepairProgress(Phase.COMPLETE, new byte[0], 0, 0, 0);

  /** The ordinals are part of the stored format. */
  enum Phase {
    OUTCOMES,
    ROWS,
    COMPLETE
  }

  static RepairProgress load(EngineReader reader, ReplicaKeys keys) {
    byte[] value = keys.readMetadata(reader, ReplicaKeys.REPAIR);
    if (value == null) {
      return NEVER_REPAIRED;
    }
    BinaryReader fields = new BinaryReader(value);
    return new RepairProgress(
        fields.readEnum(Phase.values()),
        fields.readBytes(),
        fields.readVarLong(),
        fields.readVarLong(),
        fields.readVarLong());
  }

  boolean isComplete() {
    return phase == Phase.COMPLETE;
  }

  /** Returns the progress of a replica that skips the entries after {@code appliedIndex}. */
  RepairProgress restartRepair(ReplicaKeys keys, long appliedIndex) {
    return new RepairProgress(
        Phase.OUTCOMES,
        keys.getOutcomeRange().startKey(),
        phase == Phase.OUTCOMES ? outcomeIndex : appliedIndex,
        Long.MAX_VALUE,
        queueRecordCount);
  }

  /**
   * Returns the progress after a chunk that ends at {@code endKey}.
   *
   * @param appliedIndex the stored position of the replica
   */
  RepairProgress advanceTo(
      ReplicaKeys keys, byte[] endKey, long appliedIndex, long newQueueRecordCount) {
    if (phase == Phase.OUTCOMES && Arrays.equals(endKey, keys.getOutcomeRange().endKey())) {
      return new RepairProgress(Phase.ROWS, new byte[0], 0, unorderedIndex, newQueueRecordCount);
    }
    if (phase == Phase.ROWS && Arrays.equals(endKey, RowFormat.END_KEY)) {
      return new RepairProgress(Phase.COMPLETE, new byte[0], 0, appliedIndex, newQueueRecordCount);
    }
    // Another source divides a bucket of outcomes differently, so the next query repeats it.
    byte[] newNextKey =
        phase == Phase.OUTCOMES ? OutcomeFormat.createBucketRange(endKey).startKey() : endKey;
    return new RepairProgress(phase, newNextKey, outcomeIndex, unorderedIndex, newQueueRecordCount);
  }

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeEnum(phase);
    writer.writeBytes(nextKey);
    writer.writeVarLong(outcomeIndex);
    writer.writeVarLong(unorderedIndex);
    writer.writeVarLong(queueRecordCount);
  }
}
