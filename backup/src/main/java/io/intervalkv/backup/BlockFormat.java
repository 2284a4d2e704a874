package io.intervalkv.backup;

import io.intervalkv.client.Change;
import io.intervalkv.client.Value;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.MalformedDataException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Encodes the blocks of a backup's rows and changes, as described in docs/backup.md. */
final class BlockFormat {
  /** A page ends with the row that exceeds its target size, which is far below the other half. */
  private static final int MAX_PAYLOAD_BYTES = 2 * Limits.MAX_VALUE_BYTES;

  /** The length and the checksum. */
  private static final int FRAMING_BYTES = 2 * Integer.BYTES;

  static final int MAX_BLOCK_BYTES = MAX_PAYLOAD_BYTES + FRAMING_BYTES;

  private static final int ROWS_TYPE = 1;
  private static final int TRAILER_TYPE = 2;
  private static final int CHANGES_TYPE = 3;
  private static final int BYTES_TYPE = 0;
  private static final int COUNTER_TYPE = 1;
  private static final int DELETION_TYPE = 2;
  private static final int EXPIRING_TYPE = 3;
  private static final int MAX_ROW_OVERHEAD_BYTES = 24;

  /** The offsets are those in the file. A trailer has no rows. */
  record Block(List<Row> rows, long offset, long endOffset, long checksum) {}

  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record EncodedBlock(byte[] bytes, long checksum) {}

  /**
   * The last block of a segment.
   *
   * @param rowCount that of the file up to here
   * @param nextCursor empty in the file's last segment
   */
  record Trailer(String snapshotToken, long rowCount, String nextCursor) {}

  record StoredTrailer(Trailer trailer, long checksum) {}

  interface BlockVisitor {
    void visitBlock(Block block) throws IOException, InterruptedException;
  }

  private BlockFormat() {}

  static EncodedBlock encodeRows(List<Row> rows, long previousChecksum) {
    BinaryWriter writer =
        new BinaryWriter((int) Row.sumSizeBytes(rows) + MAX_ROW_OVERHEAD_BYTES * (rows.size() + 1));
    writer.writeInt(0);
    writer.writeByte(ROWS_TYPE);
    for (Row row : rows) {
      writeRow(writer, row.key(), row.value(), row.expiryTime());
    }
    return finishBlock(writer, previousChecksum);
  }

  static EncodedBlock encodeChanges(List<Change> changes, long previousChecksum) {
    BinaryWriter writer =
        new BinaryWriter(
            changes.stream().mapToInt(BlockFormat::estimateChangeBytes).sum()
                + MAX_ROW_OVERHEAD_BYTES);
    writer.writeInt(0);
    writer.writeByte(CHANGES_TYPE);
    changes.forEach(change -> writeChange(writer, change));
    return finishBlock(writer, previousChecksum);
  }

  static int estimateChangeBytes(Change change) {
    return Long.BYTES
        + MAX_ROW_OVERHEAD_BYTES
        + change.key().getSizeBytes()
        + (change.value() instanceof Value.Bytes(byte[] bytes) ? bytes.length : 0);
  }

  /** Begins with the version, so the encodings of one key's changes sort by it. */
  static void writeChange(BinaryWriter writer, Change change) {
    writer.writeLong(change.version());
    writeRow(writer, change.key(), change.value(), change.expiryTime());
  }

  private static void writeRow(
      BinaryWriter writer, Key key, @Nullable Value value, @Nullable Instant expiryTime) {
    key.encode(writer);
    switch (value) {
      case null -> writer.writeByte(DELETION_TYPE);
      case Value.Bytes(byte[] bytes) -> {
        writer.writeByte(expiryTime == null ? BYTES_TYPE : EXPIRING_TYPE);
        writer.writeBytes(bytes);
        if (expiryTime != null) {
          writer.writeLong(VersionTimes.convertToVersion(expiryTime));
        }
      }
      case Value.Counter(long counter) -> {
        writer.writeByte(COUNTER_TYPE);
        writer.writeLong(counter);
      }
    }
  }

  static EncodedBlock encodeTrailer(Trailer trailer, long previousChecksum) {
    BinaryWriter writer = new BinaryWriter(256);
    writer.writeInt(0);
    writer.writeByte(TRAILER_TYPE);
    writer.writeString(trailer.snapshotToken());
    writer.writeLong(trailer.rowCount());
    writer.writeString(trailer.nextCursor());
    writer.writeInt((int) previousChecksum);
    // The payload ends with its own length, so that the block can be read from the segment's end.
    writer.writeInt(writer.getSize());
    return finishBlock(writer, previousChecksum);
  }

  private static EncodedBlock finishBlock(BinaryWriter writer, long previousChecksum) {
    int payloadBytes = writer.getSize() - Integer.BYTES;
    Limits.checkLimit("block size in bytes", payloadBytes, MAX_PAYLOAD_BYTES);
    writer.setInt(0, payloadBytes);
    long checksum =
        computeChecksum(previousChecksum, writer.getBuffer(), Integer.BYTES, payloadBytes);
    writer.writeInt((int) checksum);
    return new EncodedBlock(Arrays.copyOf(writer.getBuffer(), writer.getSize()), checksum);
  }

  /** Returns whether {@code bytes} has as many bytes as its next block's length requires. */
  static boolean hasCompleteBlock(ByteBuffer bytes) {
    return bytes.remaining() >= FRAMING_BYTES
        && bytes.getInt(bytes.position()) <= bytes.remaining() - FRAMING_BYTES;
  }

  /**
   * Checks and consumes the next block of {@code bytes}, which is at {@code offset} in its file.
   */
  static Block decodeBlock(ByteBuffer bytes, long offset, long previousChecksum) {
    int startPosition = bytes.position();
    BinaryReader payload = readPayload(bytes, previousChecksum);
    int type = payload.readByte();
    if (type != ROWS_TYPE && type != TRAILER_TYPE) {
      throw new MalformedDataException("its type " + type + " is unknown");
    }
    return new Block(
        type == ROWS_TYPE ? decodeRows(payload) : List.of(),
        offset,
        offset + bytes.position() - startPosition,
        getLastChecksum(bytes));
  }

  /** Checks a whole segment of changes, and passes those of each block to {@code visitor}. */
  static void decodeChangeSegment(
      ByteBuffer bytes, long initialChecksum, Consumer<List<Change>> visitor) {
    for (long checksum = initialChecksum; ; checksum = getLastChecksum(bytes)) {
      BinaryReader payload = readPayload(bytes, checksum);
      int type = payload.readByte();
      if (type == TRAILER_TYPE && !bytes.hasRemaining()) {
        return;
      }
      if (type != CHANGES_TYPE) {
        throw new MalformedDataException("a block has the unexpected type " + type);
      }
      List<Change> changes = new ArrayList<>();
      while (payload.hasRemaining()) {
        changes.add(readChange(payload));
      }
      visitor.accept(changes);
    }
  }

  static StoredTrailer readTrailer(ObjectStore store, String name, long sizeBytes)
      throws IOException {
    int payloadBytes = readTail(store, name, sizeBytes, FRAMING_BYTES).getInt();
    if (payloadBytes <= 2 * Integer.BYTES || payloadBytes > MAX_PAYLOAD_BYTES) {
      throw new MalformedDataException("it has no trailer");
    }
    ByteBuffer bytes = readTail(store, name, sizeBytes, payloadBytes + FRAMING_BYTES);
    BinaryReader payload = readPayload(bytes, bytes.getInt(payloadBytes - Integer.BYTES));
    if (payload.readByte() != TRAILER_TYPE) {
      throw new MalformedDataException("it has no trailer");
    }
    return new StoredTrailer(
        new Trailer(payload.readString(), payload.readLong(), payload.readString()),
        getLastChecksum(bytes));
  }

  private static ByteBuffer readTail(ObjectStore store, String name, long sizeBytes, int length)
      throws IOException {
    byte[] bytes =
        length > sizeBytes ? new byte[0] : store.readRange(name, sizeBytes - length, length);
    if (bytes.length != length) {
      throw new MalformedDataException("it is truncated");
    }
    return ByteBuffer.wrap(bytes);
  }

  private static BinaryReader readPayload(ByteBuffer bytes, long previousChecksum) {
    if (!hasCompleteBlock(bytes)) {
      throw new MalformedDataException("it extends past the end of the file");
    }
    int payloadBytes = bytes.getInt();
    if (payloadBytes < 1) {
      throw new MalformedDataException("its length " + payloadBytes + " is invalid");
    }
    int payloadOffset = bytes.arrayOffset() + bytes.position();
    long checksum = computeChecksum(previousChecksum, bytes.array(), payloadOffset, payloadBytes);
    if ((int) checksum != bytes.position(bytes.position() + payloadBytes).getInt()) {
      throw new MalformedDataException("its checksum does not match");
    }
    return new BinaryReader(bytes.array(), payloadOffset, payloadBytes);
  }

  private static long getLastChecksum(ByteBuffer bytes) {
    return Integer.toUnsignedLong(bytes.getInt(bytes.position() - Integer.BYTES));
  }

  private static List<Row> decodeRows(BinaryReader reader) {
    List<Row> rows = new ArrayList<>();
    while (reader.hasRemaining()) {
      rows.add(readRow(reader, Key.decode(reader), reader.readByte()));
    }
    return rows;
  }

  static Change readChange(BinaryReader reader) {
    long version = reader.readNonNegativeLong();
    Key key = Key.decode(reader);
    int type = reader.readByte();
    if (type == DELETION_TYPE) {
      return new Change(key, version, null);
    }
    Row row = readRow(reader, key, type);
    return new Change(key, version, row.value(), row.expiryTime());
  }

  private static Row readRow(BinaryReader reader, Key key, int type) {
    return switch (type) {
      case BYTES_TYPE -> new Row(key, new Value.Bytes(reader.readBytes()));
      case EXPIRING_TYPE ->
          new Row(
              key,
              new Value.Bytes(reader.readBytes()),
              VersionTimes.convertToTime(reader.readNonNegativeLong()));
      case COUNTER_TYPE -> new Row(key, new Value.Counter(reader.readLong()));
      default -> throw new MalformedDataException("the value type " + type + " is unknown");
    };
  }

  /** Includes the previous checksum, so the last one depends on all blocks and on their order. */
  private static long computeChecksum(long previousChecksum, byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(ByteBuffer.allocate(Integer.BYTES).putInt((int) previousChecksum).array());
    checksum.update(bytes, offset, length);
    return checksum.getValue();
  }
}
