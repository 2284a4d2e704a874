package io.intervalkv.backup;

import io.intervalkv.client.Value;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.MalformedDataException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/** Encodes the blocks of a backup's row files, as described in docs/backup.md. */
final class BlockFormat {
  /** A page ends with the row that exceeds its target size, which is far below the other half. */
  private static final int MAX_PAYLOAD_BYTES = 2 * Limits.MAX_VALUE_BYTES;

  private static final int FORMAT_VERSION = 1;
  private static final int BYTES_TYPE = 0;
  private static final int COUNTER_TYPE = 1;
  private static final int MAX_ROW_OVERHEAD_BYTES = 16;

  record Block(List<Row> rows, long endOffset, long checksum) {}

  private BlockFormat() {}

  static EncodedPage encodeBlock(List<Row> rows, long previousChecksum) {
    BinaryWriter writer =
        new BinaryWriter((int) Row.sumSizeBytes(rows) + MAX_ROW_OVERHEAD_BYTES * (rows.size() + 1));
    writer.writeInt(0);
    writer.writeByte(FORMAT_VERSION);
    for (Row row : rows) {
      row.key().encode(writer);
      switch (row.value()) {
        case Value.Bytes(byte[] bytes) -> {
          writer.writeByte(BYTES_TYPE);
          writer.writeBytes(bytes);
        }
        case Value.Counter(long counter) -> {
          writer.writeByte(COUNTER_TYPE);
          writer.writeLong(counter);
        }
      }
    }
    int payloadBytes = writer.getSize() - Integer.BYTES;
    Limits.checkLimit("block size in bytes", payloadBytes, MAX_PAYLOAD_BYTES);
    writer.setInt(0, payloadBytes);
    long checksum =
        computeChecksum(previousChecksum, writer.getBuffer(), Integer.BYTES, payloadBytes);
    writer.writeInt((int) checksum);
    return new EncodedPage(ByteBuffer.wrap(writer.getBuffer(), 0, writer.getSize()), checksum);
  }

  /** Reads and checks the block at {@code offset}. No file stays open between blocks. */
  static Block readBlock(Path file, long offset) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      int previousChecksum = offset == 0 ? 0 : readInt(channel, offset - Integer.BYTES);
      int payloadBytes = readInt(channel, offset);
      if (payloadBytes < 1 || payloadBytes > MAX_PAYLOAD_BYTES) {
        throw new MalformedDataException("its length " + payloadBytes + " is invalid");
      }
      byte[] bytes = readBytes(channel, offset + Integer.BYTES, payloadBytes + Integer.BYTES);
      long checksum = computeChecksum(previousChecksum, bytes, 0, payloadBytes);
      if ((int) checksum != ByteBuffer.wrap(bytes).getInt(payloadBytes)) {
        throw new MalformedDataException("its checksum does not match");
      }
      return new Block(
          decodeRows(new BinaryReader(bytes, 0, payloadBytes)),
          offset + payloadBytes + 2 * Integer.BYTES,
          checksum);
    } catch (MalformedDataException exception) {
      throw new TransferException(
          "%s is damaged in the block at offset %d: %s"
              .formatted(file, offset, exception.getMessage()),
          exception);
    }
  }

  private static List<Row> decodeRows(BinaryReader reader) {
    int formatVersion = reader.readByte();
    if (formatVersion != FORMAT_VERSION) {
      throw new MalformedDataException("its format version " + formatVersion + " is unknown");
    }
    List<Row> rows = new ArrayList<>();
    while (reader.hasRemaining()) {
      Key key = Key.decode(reader);
      int type = reader.readByte();
      rows.add(
          new Row(
              key,
              switch (type) {
                case BYTES_TYPE -> new Value.Bytes(reader.readBytes());
                case COUNTER_TYPE -> new Value.Counter(reader.readLong());
                default ->
                    throw new MalformedDataException("the value type " + type + " is unknown");
              }));
    }
    return rows;
  }

  private static int readInt(FileChannel channel, long offset) throws IOException {
    return ByteBuffer.wrap(readBytes(channel, offset, Integer.BYTES)).getInt();
  }

  private static byte[] readBytes(FileChannel channel, long offset, int length) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(length);
    while (buffer.hasRemaining()) {
      if (channel.read(buffer, offset + buffer.position()) < 0) {
        throw new MalformedDataException("it extends past the end of the file");
      }
    }
    return buffer.array();
  }

  /** Includes the previous checksum, so the last one depends on all blocks and on their order. */
  private static long computeChecksum(long previousChecksum, byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(ByteBuffer.allocate(Integer.BYTES).putInt((int) previousChecksum).array());
    checksum.update(bytes, offset, length);
    return checksum.getValue();
  }
}
