package io.intervalkv.storage.engine.rocksdb;

import io.intervalkv.storage.file.ScrubStep;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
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
    if (startOffset == 0) {
      ByteBuffer expectedHeader = ByteBuffer.allocate(HEADER_BYTES).order(ByteOrder.LITTLE_ENDIAN);
      expectedHeader.putInt(MAGIC_NUMBER).putInt(VERSION).putInt(columnFamilyId).clear();
      if (!file.readBytes(0, HEADER_BYTES).equals(expectedHeader)) {
        throw new IOException("the header is damaged");
      }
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

  private static void verifyRange(UncachedFile file, long offset, long length, int maskedChecksum)
      throws IOException {
    CRC32C checksum = new CRC32C();
    file.visitRange(offset, offset + length, checksum::update);
    if (Integer.rotateRight((int) checksum.getValue(), MASK_ROTATION_BITS) + MASK_DELTA
        != maskedChecksum) {
      throw new IOException("checksum mismatch at offset " + offset);
    }
  }
}
