package io.intervalkv.server.shard.replicated;

import io.intervalkv.protocol.CrcSuffix;
import io.intervalkv.protocol.FeedChecksums;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.message.ChangedRow;
import io.intervalkv.storage.state.StoredRow;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Consecutive changes that a shard has installed. It is the value of one of the {@link
 * ShardRecords}.
 *
 * <p>Each row contains the checksum of the previous row, so its own checksum identifies the feed's
 * whole history. A sequence number does not: a shard that loses commits uses their numbers again.
 *
 * @param watermark each change at or below this version is in an earlier record
 */
public record FeedRecord(int previousChecksum, long watermark, List<ChangedRow> changes) {
  /** A record ends with the change at which it reaches this size. */
  static final int TARGET_BYTES = 64 << 10;

  private static final byte[] VALUE_TAG = TaggedValues.encodeByteString(new byte[0]);

  /** Follows the value tag. A row of format 6 has the highest byte of its watermark there. */
  private static final byte CHAINED_MARKER = (byte) 0xFF;

  public static final int MAX_BYTES =
      2 * TARGET_BYTES + Limits.MAX_KEY_BYTES + TaggedValues.MAX_TAGGED_BYTES;

  /**
   * Appends a change of {@code valueLength} bytes, or a delete, in the encoding of a {@link
   * ChangedRow}.
   */
  static void writeChange(
      BinaryWriter writer, Key key, long version, byte[] source, int valueOffset, int valueLength) {
    key.encode(writer);
    writer.writeLong(version);
    writer.writeBoolean(valueLength != StoredRow.ABSENT);
    if (valueLength != StoredRow.ABSENT) {
      writer.writeVarLong(valueLength);
      writer.writeRawBytes(source, valueOffset, valueLength);
    }
  }

  /** {@code changes} has the results of {@link #writeChange}. */
  static byte[] encodeRow(int previousChecksum, long watermark, BinaryWriter changes) {
    return ByteBuffer.allocate(
            VALUE_TAG.length + 1 + Integer.BYTES + Long.BYTES + changes.getSize())
        .put(VALUE_TAG)
        .put(CHAINED_MARKER)
        .putInt(previousChecksum)
        .putLong(watermark)
        .put(changes.getBuffer(), 0, changes.getSize())
        .array();
  }

  /** Is like {@link #encodeRow}, but in format 6, which has no checksums. */
  static byte[] encodeUnchainedRow(long watermark, int changeCount, BinaryWriter changes) {
    BinaryWriter writer = new BinaryWriter();
    writer.writeLong(watermark);
    writer.writeVarLong(changeCount);
    writer.writeRawBytes(changes.getBuffer(), 0, changes.getSize());
    return TaggedValues.encodeByteString(writer.toByteArray());
  }

  static boolean isChained(byte[] row) {
    return row[VALUE_TAG.length] == CHAINED_MARKER;
  }

  /** Returns the {@link #previousChecksum} of the record after {@code row}. */
  public static int computeChecksum(byte[] row) {
    return isChained(row) ? CrcSuffix.computeChecksum(row) : FeedChecksums.NO_CHECKSUM;
  }

  public static FeedRecord decodeRow(byte[] row) {
    BinaryReader reader = new BinaryReader(row, VALUE_TAG.length, row.length - VALUE_TAG.length);
    if (!isChained(row)) {
      return new FeedRecord(
          FeedChecksums.NO_CHECKSUM, reader.readLong(), reader.readList(ChangedRow::decode));
    }
    reader.skipBytes(1);
    int previousChecksum = reader.readInt();
    long watermark = reader.readLong();
    List<ChangedRow> changes = new ArrayList<>();
    while (reader.hasRemaining()) {
      changes.add(ChangedRow.decode(reader));
    }
    return new FeedRecord(previousChecksum, watermark, changes);
  }
}
