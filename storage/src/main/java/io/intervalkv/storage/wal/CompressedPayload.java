package io.intervalkv.storage.wal;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.storage.file.Checksums;
import io.intervalkv.storage.file.StorageFile;

/**
 * The format of a compressed payload: a header, and a sequence of operations. Each operation copies
 * a run of literal bytes and then produces one field. A <em>patch</em> produces a value from its
 * <em>base</em>, which is an earlier literal of the same group and segment. See docs/storage.md.
 */
final class CompressedPayload {
  static final int MAX_PAYLOAD_BYTES = 16 << 20;
  static final int MAX_BASE_BYTES = 16 << 10;

  /** The size and the checksum of the payload, and the reference number. */
  static final int HEADER_BYTES = 2 * Integer.BYTES + Long.BYTES;

  // The field of an operation, in the low bits of its first byte. The others hold the run's length.
  private static final int NO_FIELD = 0;
  private static final int SMALL_NUMBER = 1;
  private static final int RELATIVE_NUMBER = 2;
  private static final int PATCH = 3;
  private static final int FIELD_BITS = 2;

  /** With this length, a varint with the rest of the length follows. */
  private static final int EXTENDED_RUN_LENGTH = 0xFF >> FIELD_BITS;

  /** A number with more bits would take as many bytes as its literal. */
  private static final int MAX_NUMBER_BITS = 42;

  private CompressedPayload() {}

  static void writeHeader(BinaryWriter writer, byte[] payload, long referenceNumber) {
    writer.writeInt(payload.length);
    writer.writeInt(Checksums.computeCrc32c(payload, 0, payload.length));
    writer.writeLong(referenceNumber);
  }

  /** Consumes the first field of the header. */
  static int readPayloadSize(BinaryReader reader) {
    int sizeBytes = reader.readInt();
    if (sizeBytes < 0 || sizeBytes > MAX_PAYLOAD_BYTES) {
      throw new MalformedDataException("a compressed payload has sizeBytes=" + sizeBytes);
    }
    return sizeBytes;
  }

  /**
   * Writes the bytes of {@code payload} from {@code runOffset} to {@code numberOffset}, and {@code
   * number}. Returns false, and writes nothing, if that number is better left in a run.
   */
  static boolean writeNumber(
      BinaryWriter writer,
      byte[] payload,
      int runOffset,
      int numberOffset,
      long number,
      long referenceNumber) {
    long difference = number - referenceNumber;
    long zigzag = (difference << 1) ^ (difference >> (Long.SIZE - 1));
    boolean isRelative = Long.compareUnsigned(zigzag, number) < 0;
    long code = isRelative ? zigzag : number;
    if (code >>> MAX_NUMBER_BITS != 0) {
      return false;
    }
    writeRun(writer, isRelative ? RELATIVE_NUMBER : SMALL_NUMBER, payload, runOffset, numberOffset);
    writer.writeVarLong(code);
    return true;
  }

  /**
   * Starts a patch, whose run ends at {@code valueOffset}. {@link #finishPatch} must follow.
   * Between both, the size of {@code writer} is the position from which the base's distance counts.
   */
  static void startPatch(BinaryWriter writer, byte[] payload, int runOffset, int valueOffset) {
    writeRun(writer, PATCH, payload, runOffset, valueOffset);
  }

  /** The value is the prefix of the base, a literal, and the suffix of the base. */
  static void finishPatch(
      BinaryWriter writer,
      long baseDistance,
      int baseLength,
      int prefixLength,
      int suffixLength,
      byte[] payload,
      int literalOffset,
      int literalLength) {
    writer.writeVarLong(baseDistance);
    writer.writeVarLong(prefixLength);
    writer.writeVarLong(baseLength - prefixLength - suffixLength);
    writer.writeVarLong(suffixLength);
    writer.writeVarLong(literalLength);
    writer.writeRawBytes(payload, literalOffset, literalLength);
  }

  /** Writes an operation without a field. The last byte that it writes is the last of its run. */
  static void writeLiteral(BinaryWriter writer, byte[] payload, int runOffset, int endOffset) {
    writeRun(writer, NO_FIELD, payload, runOffset, endOffset);
  }

  private static void writeRun(
      BinaryWriter writer, int field, byte[] payload, int runOffset, int endOffset) {
    int length = endOffset - runOffset;
    writer.writeByte(Math.min(length, EXTENDED_RUN_LENGTH) << FIELD_BITS | field);
    if (length >= EXTENDED_RUN_LENGTH) {
      writer.writeVarLong(length - EXTENDED_RUN_LENGTH);
    }
    writer.writeRawBytes(payload, runOffset, length);
  }

  /**
   * Returns the payload, and reads its bases from {@code file}. Blocks.
   *
   * @param fileOffset that of the first byte of {@code compressed}
   * @throws MalformedDataException also if a base is damaged
   */
  static byte[] restorePayload(byte[] compressed, StorageFile file, long fileOffset) {
    BinaryReader reader = new BinaryReader(compressed);
    int sizeBytes = readPayloadSize(reader);
    int checksum = reader.readInt();
    long referenceNumber = reader.readLong();
    BinaryWriter payload = new BinaryWriter(sizeBytes);
    while (reader.hasRemaining() && payload.getSize() <= sizeBytes) {
      int operation = reader.readByte();
      int runLength = operation >> FIELD_BITS;
      runLength += runLength == EXTENDED_RUN_LENGTH ? reader.readVarInt() : 0;
      copyLiteral(compressed, reader, runLength, payload);
      switch (operation & ((1 << FIELD_BITS) - 1)) {
        case SMALL_NUMBER -> payload.writeLong(reader.readVarLong());
        case RELATIVE_NUMBER -> {
          long zigzag = reader.readVarLong();
          payload.writeLong(referenceNumber + ((zigzag >>> 1) ^ -(zigzag & 1)));
        }
        case PATCH -> applyPatch(compressed, reader, file, fileOffset, payload);
        default -> {}
      }
    }
    if (payload.getSize() != sizeBytes
        || Checksums.computeCrc32c(payload.getBuffer(), 0, sizeBytes) != checksum) {
      throw new MalformedDataException(
          "the payload at offset " + fileOffset + " refers to damaged bytes");
    }
    return payload.getBuffer().length == sizeBytes ? payload.getBuffer() : payload.toByteArray();
  }

  private static void applyPatch(
      byte[] compressed,
      BinaryReader reader,
      StorageFile file,
      long fileOffset,
      BinaryWriter payload) {
    long patchOffset = fileOffset + reader.getPosition();
    int baseDistance = reader.readVarInt();
    int prefixLength = reader.readVarInt();
    int replacedLength = reader.readVarInt();
    int suffixLength = reader.readVarInt();
    long baseLength = (long) prefixLength + replacedLength + suffixLength;
    if (baseLength > Math.min(MAX_BASE_BYTES, baseDistance) || baseDistance > patchOffset) {
      throw new MalformedDataException(
          "the patch at offset %d has baseDistance=%d and baseLength=%d"
              .formatted(patchOffset, baseDistance, baseLength));
    }
    byte[] base = new byte[(int) baseLength];
    file.readBytes(patchOffset - baseDistance, base, 0, base.length);
    payload.writeRawBytes(base, 0, prefixLength);
    copyLiteral(compressed, reader, reader.readVarInt(), payload);
    payload.writeRawBytes(base, base.length - suffixLength, suffixLength);
  }

  private static void copyLiteral(
      byte[] compressed, BinaryReader reader, int length, BinaryWriter payload) {
    int offset = reader.getPosition();
    reader.skipBytes(length);
    payload.writeRawBytes(compressed, offset, length);
  }
}
