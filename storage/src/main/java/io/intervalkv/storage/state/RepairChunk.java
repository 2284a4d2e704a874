package io.intervalkv.storage.state;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.storage.engine.KeySpace;
import java.util.ArrayList;
import java.util.List;

/**
 * A decoded chunk of outcomes or rows. It holds all differences from {@code startKey} up to {@code
 * endKey}, so it is written only if the repair has reached {@code startKey}.
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
record RepairChunk(
    RepairProgress.Phase phase, byte[] startKey, byte[] endKey, List<Difference> differences) {
  /** Covers the lengths and the version of one difference. */
  private static final int MAX_OVERHEAD_BYTES = 24;

  /**
   * An engine entry that the receiver lacks, or a row that it must delete.
   *
   * @param entry outcome records, or one version of a row; empty for a deletion
   * @param previousVersion the version that this row supersedes, or 0
   */
  record Difference(byte[] key, byte[] entry, long previousVersion) {}

  byte[] encodeToBytes() {
    BinaryWriter writer =
        new BinaryWriter(
            differences.stream()
                    .mapToInt(row -> row.key.length + row.entry.length + MAX_OVERHEAD_BYTES)
                    .sum()
                + startKey.length
                + endKey.length
                + MAX_OVERHEAD_BYTES);
    writer.writeEnum(phase);
    writer.writeBytes(startKey);
    writer.writeBytes(endKey);
    byte[] previousKey = startKey;
    for (Difference difference : differences) {
      KeyCompression.writeKey(previousKey, difference.key, writer);
      writer.writeBytes(difference.entry);
      writer.writeVarLong(difference.previousVersion);
      previousKey = difference.key;
    }
    return writer.toByteArray();
  }

  /** Throws {@link MalformedDataException} unless all entries are valid for the replica. */
  static RepairChunk decode(byte[] data, ReplicaKeys keys) {
    BinaryReader reader = new BinaryReader(data);
    RepairProgress.Phase phase = reader.readEnum(RepairProgress.Phase.values());
    KeyRange range =
        keys.checkRepairRange(
            phase == RepairProgress.Phase.ROWS ? KeySpace.ROWS : KeySpace.OUTCOMES,
            reader.readBytes(),
            reader.readBytes());
    List<Difference> differences = new ArrayList<>();
    for (byte[] key = range.startKey(); reader.hasRemaining(); ) {
      key = KeyCompression.readKey(key, range, differences.isEmpty(), reader);
      Difference difference = new Difference(key, reader.readBytes(), reader.readVarLong());
      if (range.keySpace() == KeySpace.ROWS) {
        checkRow(difference, keys);
      } else {
        OutcomeFormat.checkEntry(key, difference.entry);
      }
      differences.add(difference);
    }
    return new RepairChunk(phase, range.startKey(), range.endKey(), differences);
  }

  private static void checkRow(Difference row, ReplicaKeys keys) {
    if (!keys.isRowKey(row.key)
        || row.previousVersion < 0
        || row.previousVersion >= RowFormat.getVersion(row.key)) {
      throw new MalformedDataException(
          "a chunk has a row with previousVersion=%d that is invalid for %s"
              .formatted(row.previousVersion, keys));
    }
    if (row.entry.length > 0) {
      BinaryReader reader = new BinaryReader(row.entry);
      reader.skipBytes(Math.max(0, reader.readVarInt() - 1));
      reader.requireEnd();
    }
  }
}
