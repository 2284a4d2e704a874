package io.intervalkv.storage.wal;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.storage.file.Checksums;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The frame of a batch: checksum, record bytes, segment salt, sequence number, records, padding.
 * The salt is random for each use of a segment file, so neither the stale content of a recycled
 * file nor bytes inside a user's value form a valid batch.
 *
 * <p>A <em>terminator</em> is a frame without records in the sector that the next batch will
 * overwrite. While it is intact, no batch was synced there. Damage can destroy a terminator but
 * cannot create one, so it never makes a shortened log look complete.
 */
final class BatchFormat {
  static final int HEADER_BYTES = 24;
  static final int ALIGNMENT_BYTES = 8;

  static final int RECORD_BYTES_OFFSET = 4;
  static final int SALT_OFFSET = 8;
  private static final int SEQUENCE_OFFSET = 16;
  private static final long TERMINATOR_SEQUENCE = 0;
  private static final int MAX_RECORD_BYTES = 1 << 30;
  private static final byte[] ZEROS = new byte[LogSettings.MAX_SECTOR_BYTES];

  /** Its {@code records} are valid until the next use of the segment reader. */
  record Batch(long sequence, BinaryReader records, int sizeBytes) {
    boolean isTerminator() {
      return sequence == TERMINATOR_SEQUENCE && sizeBytes == HEADER_BYTES;
    }
  }

  private BatchFormat() {}

  /** Empties {@code writer} and reserves the header. */
  static void startBatch(BinaryWriter writer) {
    writer.clear();
    writer.writeRawBytes(ZEROS, 0, HEADER_BYTES);
  }

  /** Stores the size of the records and appends the padding. */
  static void endRecords(BinaryWriter writer) {
    writer.setInt(RECORD_BYTES_OFFSET, writer.getSize() - HEADER_BYTES);
    writer.writeRawBytes(ZEROS, 0, alignSize(writer.getSize()) - writer.getSize());
  }

  /** Completes the header after {@link #endRecords}. */
  static void sealBatch(BinaryWriter writer, long salt, long sequence) {
    ByteBuffer buffer = ByteBuffer.wrap(writer.getBuffer());
    buffer.putLong(SALT_OFFSET, salt).putLong(SEQUENCE_OFFSET, sequence);
    int sizeBytes = getBatchBytes(buffer.getInt(RECORD_BYTES_OFFSET));
    writer.setInt(0, computeChecksum(writer.getBuffer(), 0, sizeBytes));
  }

  /** Appends zeros up to {@code paddedBytes}, after {@link #endRecords}. They have no checksum. */
  static void padBatch(BinaryWriter writer, int paddedBytes) {
    writer.writeRawBytes(ZEROS, 0, paddedBytes - writer.getSize());
  }

  /**
   * Appends a terminator after {@link #padBatch}. It fills its sector, because the kernel reads a
   * page from the disk before it writes a part of it.
   */
  static void appendTerminator(BinaryWriter writer, long salt, int sectorBytes) {
    int start = writer.getSize();
    writer.writeRawBytes(ZEROS, 0, Math.max(sectorBytes, HEADER_BYTES));
    ByteBuffer.wrap(writer.getBuffer())
        .putLong(start + SALT_OFFSET, salt)
        .putLong(start + SEQUENCE_OFFSET, TERMINATOR_SEQUENCE);
    writer.setInt(start, computeChecksum(writer.getBuffer(), start, HEADER_BYTES));
  }

  /** Returns the batch at {@code fileOffset}, or null if no valid batch starts there. */
  static @Nullable Batch readBatch(SegmentReader reader, long salt, long fileOffset) {
    Batch batch = readUnverifiedBatch(reader, salt, fileOffset);
    if (batch == null) {
      return null;
    }
    int start = reader.loadRange(fileOffset, batch.sizeBytes);
    int checksum = new BinaryReader(reader.getBuffer(), start, Integer.BYTES).readInt();
    return checksum == computeChecksum(reader.getBuffer(), start, batch.sizeBytes) ? batch : null;
  }

  /** Is like {@link #readBatch}, but ignores the checksum. */
  static @Nullable Batch readUnverifiedBatch(SegmentReader reader, long salt, long fileOffset) {
    long remainingBytes = reader.getEndOffset() - fileOffset;
    if (remainingBytes < HEADER_BYTES) {
      return null;
    }
    int start = reader.loadRange(fileOffset, HEADER_BYTES);
    if (reader.getLong(start + SALT_OFFSET) != salt) {
      return null;
    }
    BinaryReader header = new BinaryReader(reader.getBuffer(), start, HEADER_BYTES);
    header.skipBytes(RECORD_BYTES_OFFSET);
    int recordBytes = header.readInt();
    if (!isSizeValid(recordBytes, remainingBytes)) {
      return null;
    }
    start = reader.loadRange(fileOffset, getBatchBytes(recordBytes));
    return decodeBatch(reader.getBuffer(), start);
  }

  /** Requires a valid size in the header at {@code start}. Ignores the salt and the checksum. */
  static Batch decodeBatch(byte[] bytes, int start) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    int recordBytes = buffer.getInt(start + RECORD_BYTES_OFFSET);
    return new Batch(
        buffer.getLong(start + SEQUENCE_OFFSET),
        new BinaryReader(bytes, start + HEADER_BYTES, recordBytes),
        getBatchBytes(recordBytes));
  }

  static boolean isSizeValid(int recordBytes, long remainingFileBytes) {
    return recordBytes >= 0
        && recordBytes <= MAX_RECORD_BYTES
        && getBatchBytes(recordBytes) <= remainingFileBytes;
  }

  static int getBatchBytes(int recordBytes) {
    return alignSize(HEADER_BYTES + recordBytes);
  }

  /** Returns the salt field of a batch at {@code fileOffset}, or 0 if the file ends before it. */
  static long readSalt(SegmentReader reader, long fileOffset) {
    return reader.getEndOffset() - fileOffset < HEADER_BYTES
        ? 0
        : reader.getLong(reader.loadRange(fileOffset, HEADER_BYTES) + SALT_OFFSET);
  }

  static int computeChecksum(byte[] bytes, int start, int sizeBytes) {
    return Checksums.computeCrc32c(bytes, start + Integer.BYTES, sizeBytes - Integer.BYTES);
  }

  private static int alignSize(int sizeBytes) {
    return (sizeBytes + ALIGNMENT_BYTES - 1) & -ALIGNMENT_BYTES;
  }
}
