package io.intervalkv.storage.wal;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.storage.file.CorruptStorageException;
import io.intervalkv.storage.file.FileFormat;
import io.intervalkv.storage.file.StorageFile;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Writes and reads the header of a segment file. Blocking. */
final class SegmentFormat {
  static final FileFormat FORMAT = new FileFormat(0x494B5653, 1, 3); // "IKVS"

  private record Header(long number, long salt, int alignmentBytes) implements Encodable {
    static Header decode(BinaryReader reader, int version) {
      long number = reader.readLong();
      long salt = reader.readLong();
      int alignmentBytes = reader.readInt();
      if (version == 1) {
        // The field held a fingerprint of the file name, or 0.
        return new Header(number, salt, BatchFormat.ALIGNMENT_BYTES);
      }
      if (alignmentBytes <= 0 || alignmentBytes % BatchFormat.ALIGNMENT_BYTES != 0) {
        throw new MalformedDataException("the segment has alignmentBytes=" + alignmentBytes);
      }
      return new Header(number, salt, alignmentBytes);
    }

    @Override
    public void encode(BinaryWriter writer) {
      writer.writeLong(number);
      writer.writeLong(salt);
      writer.writeInt(alignmentBytes);
    }
  }

  private SegmentFormat() {}

  /**
   * Writes the header and a terminator. The header fills its sector, so that no stale batch of
   * version 1 remains in it.
   */
  static void writeEmptySegment(StorageFile file, long number, long salt, int sectorBytes) {
    byte[] sector =
        Arrays.copyOf(
            FORMAT.encodeEnvelope(new Header(number, salt, sectorBytes)),
            Math.ceilDiv(Segment.HEADER_BYTES, sectorBytes) * sectorBytes);
    BinaryWriter writer = new BinaryWriter();
    writer.writeRawBytes(sector, 0, sector.length);
    BatchFormat.appendTerminator(writer, salt, sectorBytes);
    file.writeBytes(0, writer.getBuffer(), 0, writer.getSize());
  }

  /**
   * Decodes the header of {@code file}, or replaces a damaged one with what the file shows.
   *
   * @param sectorBytes the alignment to assume if the header is damaged
   */
  static Segment readSegment(long number, String path, StorageFile file, int sectorBytes) {
    byte[] bytes = new byte[(int) Math.min(Segment.HEADER_BYTES, file.getSizeBytes())];
    file.readBytes(0, bytes, 0, bytes.length);
    CorruptStorageException error = null;
    Header header;
    try {
      header = decodeHeader(number, path, bytes);
    } catch (CorruptStorageException exception) {
      error = exception;
      header = correctBit(number, path, bytes);
    }
    boolean isSaltKnown = header != null;
    if (header == null) {
      header = inferHeader(number, file, sectorBytes);
    }
    return new Segment(number, header.salt, header.alignmentBytes, path, file, error, isSaltKnown);
  }

  private static Header decodeHeader(long number, String path, byte[] bytes) {
    Header header =
        FORMAT.decodeEnvelope(
            path, bytes, reader -> Header.decode(reader, FileFormat.readVersion(bytes)));
    if (header.number != number) {
      throw new CorruptStorageException(path, "its header names segment " + header.number);
    }
    return header;
  }

  /** Returns null unless one bit makes the header valid. */
  private static @Nullable Header correctBit(long number, String path, byte[] bytes) {
    for (int bitIndex = 0; bitIndex < bytes.length * Byte.SIZE; bitIndex++) {
      byte[] candidate = bytes.clone();
      candidate[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
      try {
        return decodeHeader(number, path, candidate);
      } catch (CorruptStorageException _) {
        // Another bit is flipped.
      }
    }
    return null;
  }

  /** In version 1, the first batch follows the header directly. */
  private static Header inferHeader(long number, StorageFile file, int sectorBytes) {
    SegmentReader reader = new SegmentReader(file, file.getSizeBytes());
    long salt = BatchFormat.readSalt(reader, Segment.HEADER_BYTES);
    return BatchFormat.readBatch(reader, salt, Segment.HEADER_BYTES) != null
        ? new Header(number, salt, BatchFormat.ALIGNMENT_BYTES)
        : new Header(
            number,
            BatchFormat.readSalt(reader, Math.max(sectorBytes, Segment.HEADER_BYTES)),
            sectorBytes);
  }
}
