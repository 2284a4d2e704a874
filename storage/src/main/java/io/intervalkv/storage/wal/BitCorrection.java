package io.intervalkv.storage.wal;

import io.intervalkv.protocol.codec.MalformedDataException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A batch with one flipped bit, which its checksum locates. In the last batch, or outside an entry,
 * that bit could otherwise cost the logs of all groups. Blocking.
 *
 * <p>Other damage has the syndrome of one bit in 1 of 512 batches of 1 MiB. The checksums of the
 * entries have the polynomial of the batch's, so only the second checksum proves a correction.
 */
final class BitCorrection {
  private static final Logger LOGGER = LoggerFactory.getLogger(BitCorrection.class);
  private static final int REFLECTED_CRC32C_POLYNOMIAL = 0x82F63B78;

  private final Segment segment;
  private final BatchFormat.Batch batch;
  private final long correctedOffset;
  private final byte correctedByte;
  private final boolean isProven;

  private BitCorrection(
      Segment segment, long fileOffset, byte[] bytes, int correctedIndex, boolean isProven) {
    this.isProven = isProven;
    this.segment = segment;
    this.batch = BatchFormat.decodeBatch(bytes, 0);
    this.correctedOffset = fileOffset + correctedIndex;
    this.correctedByte = bytes[correctedIndex];
  }

  /**
   * Returns null unless one bit makes the batch at {@code fileOffset} valid, and no checksum
   * refutes that bit.
   */
  static @Nullable BitCorrection findCorrection(Segment segment, long fileOffset) {
    long remainingBytes = segment.initialFileBytes - fileOffset;
    if (remainingBytes < BatchFormat.HEADER_BYTES) {
      return null;
    }
    ByteBuffer header = ByteBuffer.wrap(readBytes(segment, fileOffset, BatchFormat.HEADER_BYTES));
    if (Long.bitCount(header.getLong(BatchFormat.SALT_OFFSET) ^ segment.salt) > 1) {
      return null;
    }
    // The bit may be in the size. The masks are 0 and each single bit.
    for (long mask = 0; mask < 1L << Integer.SIZE; mask = Math.max(1, 2 * mask)) {
      int recordBytes = header.getInt(BatchFormat.RECORD_BYTES_OFFSET) ^ (int) mask;
      if (BatchFormat.isSizeValid(recordBytes, remainingBytes)) {
        byte[] bytes = readBytes(segment, fileOffset, BatchFormat.getBatchBytes(recordBytes));
        int correctedIndex = mask == 0 ? correctBit(bytes) : correctSize(bytes, (int) mask);
        ByteBuffer corrected = ByteBuffer.wrap(bytes);
        if (correctedIndex >= 0
            && corrected.getInt(BatchFormat.RECORD_BYTES_OFFSET) == recordBytes
            && corrected.getLong(BatchFormat.SALT_OFFSET) == segment.salt) {
          return checkCorrection(segment, fileOffset, bytes, correctedIndex);
        }
      }
    }
    return null;
  }

  /** Returns null if a checksum refutes the correction of {@code bytes}. */
  private static @Nullable BitCorrection checkCorrection(
      Segment segment, long fileOffset, byte[] bytes, int correctedIndex) {
    LogState state = replayRecords(bytes);
    if (state == null) {
      return null;
    }
    int recordBytes = ByteBuffer.wrap(bytes).getInt(BatchFormat.RECORD_BYTES_OFFSET);
    int checksumOffset = BatchFormat.HEADER_BYTES + recordBytes - Integer.BYTES;
    boolean hasSecondChecksum = state.secondChecksum.isPresent();
    if (hasSecondChecksum
        && state.secondChecksum.getAsInt()
            != LogRecords.computeSecondChecksum(bytes, checksumOffset)) {
      return null;
    }
    return new BitCorrection(segment, fileOffset, bytes, correctedIndex, hasSecondChecksum);
  }

  /** Returns false if the batch has no second checksum. Its records must not be used then. */
  boolean isProven() {
    return isProven;
  }

  BatchFormat.Batch getBatch() {
    return batch;
  }

  void repairFile(SegmentFiles files) {
    LOGGER.warn(
        "{} has a flipped bit at offset {}. It is corrected", segment.path, correctedOffset);
    files.replaceByte(segment, correctedOffset, correctedByte);
  }

  private static byte[] readBytes(Segment segment, long fileOffset, int sizeBytes) {
    byte[] bytes = new byte[sizeBytes];
    segment.file.readBytes(fileOffset, bytes, 0, sizeBytes);
    return bytes;
  }

  /**
   * Inverts the bit that makes the checksum match, and returns the index of its byte, or -1. A CRC
   * is linear, so the syndrome of a bit depends only on its distance from the end.
   */
  private static int correctBit(byte[] bytes) {
    int syndrome = computeSyndrome(bytes);
    if (Integer.bitCount(syndrome) == 1) {
      return flipFieldBit(bytes, 0, syndrome);
    }
    int bitSyndrome = 1;
    for (int index = bytes.length - 1; index >= Integer.BYTES; index--) {
      for (int mask = 0x80; mask != 0; mask >>= 1) {
        bitSyndrome = (bitSyndrome >>> 1) ^ ((bitSyndrome & 1) * REFLECTED_CRC32C_POLYNOMIAL);
        if (bitSyndrome == syndrome) {
          bytes[index] ^= (byte) mask;
          return index;
        }
      }
    }
    return -1;
  }

  /** Is like {@link #correctBit}, but tries only the bit {@code mask} of the size. */
  private static int correctSize(byte[] bytes, int mask) {
    int index = flipFieldBit(bytes, BatchFormat.RECORD_BYTES_OFFSET, mask);
    return computeSyndrome(bytes) == 0 ? index : -1;
  }

  /** Inverts the bit {@code mask} of the int at {@code offset}, and returns its byte's index. */
  private static int flipFieldBit(byte[] bytes, int offset, int mask) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    buffer.putInt(offset, buffer.getInt(offset) ^ mask);
    return offset + Integer.numberOfLeadingZeros(mask) / Byte.SIZE;
  }

  private static int computeSyndrome(byte[] bytes) {
    return ByteBuffer.wrap(bytes).getInt(0) ^ BatchFormat.computeChecksum(bytes, 0, bytes.length);
  }

  /** Returns the state after the records of the batch, or null if they or an entry are damaged. */
  private static @Nullable LogState replayRecords(byte[] bytes) {
    LogState state = new LogState();
    try {
      LogRecords.replayRecords(
          BatchFormat.decodeBatch(bytes, 0).records(),
          BatchFormat.HEADER_BYTES,
          state,
          (offset, recordSize) -> {
            if (!LogRecords.hasValidChecksum(bytes, (int) offset, recordSize)) {
              throw new MalformedDataException("the entry at offset " + offset + " is damaged");
            }
            return true;
          });
    } catch (MalformedDataException _) {
      return null;
    }
    return state;
  }
}
