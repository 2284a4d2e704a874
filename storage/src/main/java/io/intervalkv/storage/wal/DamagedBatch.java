package io.intervalkv.storage.wal;

import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.storage.file.Checksums;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A batch whose damage is confined to entry records, so that its other records are usable.
 *
 * @param damagedOffsets the offsets of the damaged records in the batch
 */
record DamagedBatch(BatchFormat.Batch batch, Set<Long> damagedOffsets) {
  /** The size of the largest shard id as a varint. It follows the type byte of a record. */
  private static final int MAX_GROUP_ID_BYTES = 3;

  /** Returns null unless the checksums prove that nothing but entries is damaged. Blocks. */
  static @Nullable DamagedBatch readBatch(Segment segment, long fileOffset) {
    SegmentReader reader = new SegmentReader(segment.file, segment.initialFileBytes);
    BatchFormat.Batch unverified =
        BatchFormat.readUnverifiedBatch(reader, segment.salt, fileOffset);
    if (unverified == null) {
      return null;
    }
    int start = reader.loadRange(fileOffset, unverified.sizeBytes());
    Set<Long> damagedOffsets = new HashSet<>();
    try {
      LogRecords.replayRecords(
          unverified.records(),
          BatchFormat.HEADER_BYTES,
          new LogState(),
          (offset, recordSize) -> {
            if (cancelError(reader.getBuffer(), start + (int) offset, recordSize)) {
              damagedOffsets.add(offset);
            }
            return false;
          });
    } catch (MalformedDataException _) {
      return null;
    }
    BatchFormat.Batch batch = BatchFormat.readBatch(reader, segment.salt, fileOffset);
    return batch == null ? null : new DamagedBatch(batch, damagedOffsets);
  }

  /**
   * Cancels the effect of a record's damage on the checksum of its batch, and returns whether it
   * had any. CRC-32C is linear: the damage changes the registers of both checksums by the same
   * difference, and XOR of that difference into the next four bytes restores the register.
   */
  private static boolean cancelError(byte[] bytes, int start, int recordSize) {
    int checkedBytes = recordSize - Integer.BYTES;
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    int storedChecksum = buffer.getInt(start + checkedBytes);
    int difference = storedChecksum ^ Checksums.computeCrc32c(bytes, start, checkedBytes);
    if (difference != 0 && !restoreGroupId(bytes, start, checkedBytes, storedChecksum)) {
      buffer.putInt(start + checkedBytes, storedChecksum ^ Integer.reverseBytes(difference));
    }
    return difference != 0;
  }

  /**
   * Corrects the record and returns true if one byte of its group id is its only damage. The loss
   * would otherwise be attributed to another group, which may have the same position.
   */
  private static boolean restoreGroupId(
      byte[] bytes, int start, int checkedBytes, int storedChecksum) {
    for (int offset = start + 1; offset <= start + MAX_GROUP_ID_BYTES; offset++) {
      // The last increment restores the stored byte.
      for (int incrementCount = 0; incrementCount < 1 << Byte.SIZE; incrementCount++) {
        bytes[offset]++;
        if (Checksums.computeCrc32c(bytes, start, checkedBytes) == storedChecksum) {
          return true;
        }
      }
    }
    return false;
  }
}
