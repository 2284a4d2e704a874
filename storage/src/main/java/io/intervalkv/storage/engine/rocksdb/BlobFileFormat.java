package io.intervalkv.storage.engine.rocksdb;

import io.intervalkv.storage.file.ScrubStep;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.zip.CRC32C;

/**
 * Verifies RocksDB's blob files, for which its Java binding has no call. The format is that of
 * {@code db/blob/blob_log_format.h}.
 */
final class BlobFileFormat {
  private static final int MAGIC_NUMBER = 0x00248f37;
  private static final int VERSION = 1;
  private static final int HEADER_BYTES = 30;
  private static final int FOOTER_BYTES = 32;

  /** Key size (8), value size (8), expiration (8), their checksum (4), checksum of the rest (4). */
  private static final int RECORD_HEADER_BYTES = 32;

  private static final int CHECKED_HEADER_BYTES = 24;
  private static final int MASK_ROTATION_BITS = 15;
  private static final int MASK_DELTA = 0xa282ead8;

  private BlobFileFormat() {}

  /**
   * Verifies one step from {@code startOffset}, which is 0 or an earlier result.
   *
   * @return the offset after the verified bytes
   * @throws IOException if those are damaged
   */
  static long verifyRecords(UncachedFile file, int columnFamilyId, long startOffset)
      throws IOException {
    if (startOffset == 0 && !file.readBytes(0, HEADER_BYTES).equals(createHeader(columnFamilyId))) {
      throw new IOException("the header is damaged");
    }
    long footerOffset = file.getSizeBytes() - FOOTER_BYTES;
    long offset = Math.max(startOffset, HEADER_BYTES);
    while (offset < footerOffset) {
      if (offset - startOffset >= ScrubStep.TARGET_BYTES) {
        return offset;
      }
      ByteBuffer header = file.readBytes(offset, RECORD_HEADER_BYTES);
      verifyRange(file, offset, CHECKED_HEADER_BYTES, header.getInt(CHECKED_HEADER_BYTES));
      long contentBytes = header.getLong() + header.getLong();
      offset += RECORD_HEADER_BYTES;
      verifyRange(file, offset, contentBytes, header.getInt(RECORD_HEADER_BYTES - Integer.BYTES));
      offset += contentBytes;
    }
    int checkedBytes = FOOTER_BYTES - Integer.BYTES;
    verifyRange(
        file, offset, checkedBytes, file.readBytes(offset, FOOTER_BYTES).getInt(checkedBytes));
    return offset + FOOTER_BYTES;
  }

  /** Returns the index of the one bit that makes the header or the footer invalid, if any. */
  static OptionalLong findFlippedBit(Path path, int columnFamilyId) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
      OptionalLong bitIndex =
          findFlippedBit(file, 0, HEADER_BYTES, createHeader(columnFamilyId)::equals);
      return bitIndex.isPresent()
          ? bitIndex
          : findFlippedBit(
              file, file.length() - FOOTER_BYTES, FOOTER_BYTES, BlobFileFormat::isValidFooter);
    }
  }

  private static OptionalLong findFlippedBit(
      RandomAccessFile file, long offset, int length, Predicate<ByteBuffer> isValid)
      throws IOException {
    byte[] storedBytes = new byte[length];
    file.seek(offset);
    file.readFully(storedBytes);
    for (int bitIndex = 0; bitIndex < length * Byte.SIZE; bitIndex++) {
      byte[] candidate = storedBytes.clone();
      candidate[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
      if (isValid.test(ByteBuffer.wrap(candidate).order(ByteOrder.LITTLE_ENDIAN))) {
        return OptionalLong.of(offset * Byte.SIZE + bitIndex);
      }
    }
    return OptionalLong.empty();
  }

  private static ByteBuffer createHeader(int columnFamilyId) {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    return header.putInt(MAGIC_NUMBER).putInt(VERSION).putInt(columnFamilyId).clear();
  }

  private static boolean isValidFooter(ByteBuffer footer) {
    int checkedBytes = FOOTER_BYTES - Integer.BYTES;
    CRC32C checksum = new CRC32C();
    checksum.update(footer.slice(0, checkedBytes));
    return maskChecksum(checksum) == footer.getInt(checkedBytes);
  }

  private static int maskChecksum(CRC32C checksum) {
    return Integer.rotateRight((int) checksum.getValue(), MASK_ROTATION_BITS) + MASK_DELTA;
  }

  private static void verifyRange(UncachedFile file, long offset, long length, int maskedChecksum)
      throws IOException {
    CRC32C checksum = new CRC32C();
    file.visitRange(offset, offset + length, checksum::update);
    if (maskChecksum(checksum) != maskedChecksum) {
      throw new IOException("checksum mismatch at offset " + offset);
    }
  }
}
