package io.intervalkv.storage.engine.rocksdb;

import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.storage.file.CorruptStorageException;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;

/**
 * Verifies the records of a {@code MANIFEST} before RocksDB reads it. RocksDB takes a damaged
 * length for a torn tail, skips a zeroed header, and loops forever on some damaged record types.
 *
 * <p>The file is a sequence of 32 KiB blocks. A record is a masked CRC-32C (4), a length (2), a
 * type (1) and the data, little-endian. The checksum covers the type and the data. No record
 * crosses a block boundary, and zeros fill a remainder that is shorter than a header.
 */
final class ManifestFormat {
  static final int BLOCK_BYTES = 32 << 10;
  static final int HEADER_BYTES = 7;
  private static final int LENGTH_OFFSET = 4;
  private static final int TYPE_OFFSET = 6;

  /** A whole edit, and its first, middle and last fragment, have the types 1 to 4. */
  private static final int MAX_TYPE = 4;

  private static final int WHOLE_TYPE = 1;
  private static final int FIRST_TYPE = 2;

  // The tags of the fields of an edit, from RocksDB's db/version_edit.h.
  private static final int DELETED_FILE_TAG = 6;
  private static final int COLUMN_FAMILY_TAG = 200;

  private static final int CHECKSUM_MASK_DELTA = 0xa282ead8;
  private static final Pattern CURRENT_CONTENT = Pattern.compile("MANIFEST-[0-9]{1,20}\n");

  private ManifestFormat() {}

  /** Verifies the manifest of a closed database, whose last write may be torn. */
  static void verifyClosedManifest(Path directory) {
    Path path = findManifest(directory);
    verifyRecords(path, path.toFile().length(), /* isTornTailAllowed= */ true);
  }

  /** Verifies the first {@code syncedBytes} of the manifest of an open database. */
  static void verifySyncedRecords(Path path, long syncedBytes) {
    verifyRecords(path, syncedBytes, /* isTornTailAllowed= */ false);
  }

  /**
   * Removes a table from a closed database. RocksDB's Java binding can do that only outside level
   * 0.
   */
  static void appendTableDeletion(Path directory, int columnFamilyId, int level, long fileNumber)
      throws IOException {
    BinaryWriter writer = new BinaryWriter();
    LongStream.of(DELETED_FILE_TAG, level, fileNumber, COLUMN_FAMILY_TAG, columnFamilyId)
        .forEach(writer::writeVarLong);
    appendEdit(findManifest(directory), writer.toByteArray());
  }

  /** {@code edit} must be shorter than a block. */
  static void appendEdit(Path manifest, byte[] edit) throws IOException {
    int remainingBytes = BLOCK_BYTES - (int) (Files.size(manifest) % BLOCK_BYTES);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    if (remainingBytes < HEADER_BYTES) {
      output.write(new byte[remainingBytes]);
      remainingBytes = BLOCK_BYTES;
    }
    int firstLength = remainingBytes - HEADER_BYTES;
    if (edit.length <= firstLength) {
      output.write(encodeRecord(WHOLE_TYPE, edit));
    } else {
      output.write(encodeRecord(FIRST_TYPE, Arrays.copyOf(edit, firstLength)));
      output.write(encodeRecord(MAX_TYPE, Arrays.copyOfRange(edit, firstLength, edit.length)));
    }
    Files.write(manifest, output.toByteArray(), StandardOpenOption.APPEND, StandardOpenOption.SYNC);
  }

  private static byte[] encodeRecord(int type, byte[] data) {
    CRC32C checksum = new CRC32C();
    checksum.update(type);
    checksum.update(data);
    return ByteBuffer.allocate(HEADER_BYTES + data.length)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(maskChecksum(checksum))
        .putShort((short) data.length)
        .put((byte) type)
        .put(data)
        .array();
  }

  /** Returns the existing file that {@code CURRENT} names. */
  static Path findManifest(Path directory) {
    Path path = directory.resolve(RocksDbEngine.CURRENT_FILE_NAME);
    try {
      String content = Files.readString(path, StandardCharsets.ISO_8859_1);
      if (!CURRENT_CONTENT.matcher(content).matches()
          || Files.notExists(directory.resolve(content.strip()))) {
        throw new CorruptStorageException(path.toString(), "it names no existing MANIFEST");
      }
      return directory.resolve(content.strip());
    } catch (IOException exception) {
      throw UncachedFile.translateException(path, exception);
    }
  }

  private static void verifyRecords(Path path, long sizeBytes, boolean isTornTailAllowed) {
    try (DataInputStream input = new DataInputStream(Files.newInputStream(path))) {
      long invalidOffset = -1;
      for (long blockOffset = 0; blockOffset < sizeBytes; blockOffset += BLOCK_BYTES) {
        byte[] bytes = new byte[(int) Math.min(BLOCK_BYTES, sizeBytes - blockOffset)];
        input.readFully(bytes);
        ByteBuffer block = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        int offset = 0;
        while (invalidOffset < 0 && offset <= BLOCK_BYTES - HEADER_BYTES && offset < bytes.length) {
          if (isValidRecord(block, offset)) {
            offset += HEADER_BYTES + getLength(block, offset);
          } else {
            invalidOffset = blockOffset + offset;
          }
        }
        if (invalidOffset >= 0
            && !(isTornTailAllowed
                && (isZero(block, offset)
                    || (invalidOffset >= blockOffset && isTruncatedRecord(block, offset))))) {
          throw new CorruptStorageException(
              path.toString(), "the record at offset " + invalidOffset + " is damaged");
        }
      }
    } catch (IOException exception) {
      throw UncachedFile.translateException(path, exception);
    }
  }

  private static boolean isValidRecord(ByteBuffer block, int offset) {
    if (!hasValidHeader(block, offset)
        || offset + HEADER_BYTES + getLength(block, offset) > block.limit()) {
      return false;
    }
    CRC32C checksum = new CRC32C();
    checksum.update(block.slice(offset + TYPE_OFFSET, 1 + getLength(block, offset)));
    return maskChecksum(checksum) == block.getInt(offset);
  }

  private static boolean hasValidHeader(ByteBuffer block, int offset) {
    return offset + HEADER_BYTES <= block.limit()
        && block.get(offset + TYPE_OFFSET) >= 1
        && block.get(offset + TYPE_OFFSET) <= MAX_TYPE
        && offset + HEADER_BYTES + getLength(block, offset) <= BLOCK_BYTES;
  }

  /**
   * Returns whether the file ends inside the record. Its length is damaged instead if its checksum
   * matches a shorter one, or if a valid record follows.
   */
  private static boolean isTruncatedRecord(ByteBuffer block, int offset) {
    if (offset + HEADER_BYTES > block.limit()) {
      return true;
    }
    if (!hasValidHeader(block, offset)
        || offset + HEADER_BYTES + getLength(block, offset) <= block.limit()) {
      return false;
    }
    CRC32C checksum = new CRC32C();
    for (int index = offset + TYPE_OFFSET; index < block.limit(); index++) {
      checksum.update(block.get(index));
      if (maskChecksum(checksum) == block.getInt(offset) || isValidRecord(block, index + 1)) {
        return false;
      }
    }
    return true;
  }

  private static boolean isZero(ByteBuffer block, int startOffset) {
    return IntStream.range(startOffset, block.limit()).allMatch(index -> block.get(index) == 0);
  }

  private static int getLength(ByteBuffer block, int offset) {
    return Short.toUnsignedInt(block.getShort(offset + LENGTH_OFFSET));
  }

  private static int maskChecksum(CRC32C checksum) {
    return Integer.rotateRight((int) checksum.getValue(), 15) + CHECKSUM_MASK_DELTA;
  }
}
