package io.intervalkv.server.shard.replicated;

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
    return ByteBuffer.allocate(VALUE_TAG.length + Integer.BYTES + Long.BYTES + changes.getSize())
        .put(VALUE_TAG)
        .putInt(previousChecksum)
        .putLong(watermark)
        .put(changes.getBuffer(), 0, changes.getSize())
        .array();
  }

  public static FeedRecord decodeRow(byte[] row) {
    BinaryReader reader = new BinaryReader(row, VALUE_TAG.length, row.length - VALUE_TAG.length);
    int previousChecksum = reader.readInt();
    long watermark = reader.readLong();
    List<ChangedRow> changes = new ArrayList<>();
    while (reader.hasRemaining()) {
      changes.add(ChangedRow.decode(reader));
    }
    return new FeedRecord(previousChecksum, watermark, changes);
  }
}
