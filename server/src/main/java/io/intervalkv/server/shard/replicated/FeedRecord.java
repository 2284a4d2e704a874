package io.intervalkv.server.shard.replicated;

import io.intervalkv.protocol.FeedNamespaces;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.message.ChangedRow;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The changes that one log entry has installed, or a part of them. It is the value of a row in
 * {@link FeedNamespaces#RECORDS}, so repairs, moves and checksums treat it like any other row.
 *
 * @param watermark each change at or below this version is in an earlier record
 */
public record FeedRecord(long watermark, List<ChangedRow> changes) {
  /** A record ends with the change at which it reaches this size. */
  static final int TARGET_BYTES = 64 << 10;

  public static final int MAX_BYTES =
      2 * TARGET_BYTES + Limits.MAX_KEY_BYTES + TaggedValues.MAX_TAGGED_BYTES;

  /**
   * All rows have this version, and their tombstones the next one. So a deletion needs no lookup,
   * and is below the garbage collection version at once.
   */
  static final long ROW_VERSION = 1;

  /** Returns the key of the record {@code sequence} in {@code partition}. */
  public static Key createKey(byte[] partition, long feedId, long sequence) {
    byte[] sort = ByteBuffer.allocate(2 * Long.BYTES).putLong(feedId).putLong(sequence).array();
    return Key.of(FeedNamespaces.RECORDS, partition, sort);
  }

  /** Returns the partition of a shard's records: the lowest number that hashes into its range. */
  static byte[] findPartition(HashRange range) {
    ByteBuffer partition = ByteBuffer.allocate(Long.BYTES);
    for (long number = 0; ; number++) {
      if (range.contains(Key.computeHashPosition(partition.putLong(0, number).array()))) {
        return partition.array();
      }
    }
  }

  byte[] encodeRow() {
    BinaryWriter writer = new BinaryWriter();
    writer.writeLong(watermark);
    writer.writeList(changes);
    return TaggedValues.encodeByteString(writer.toByteArray());
  }

  public static FeedRecord decodeRow(byte[] row) {
    BinaryReader reader = new BinaryReader(TaggedValues.decodeByteString(row));
    return new FeedRecord(reader.readLong(), reader.readList(ChangedRow::decode));
  }
}
