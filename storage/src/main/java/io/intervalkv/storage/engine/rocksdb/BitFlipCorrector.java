package io.intervalkv.storage.engine.rocksdb;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Corrects one flipped bit in the parts of files that replicas share: a whole table, and the header
 * and footer of a blob file. The file is changed in place, because RocksDB keeps it open.
 */
final class BitFlipCorrector {
  private static final Logger LOGGER = LoggerFactory.getLogger(BitFlipCorrector.class);
  private static final int REFLECTED_POLYNOMIAL = 0x82f63b78;

  /**
   * The files that get no further attempt, which bounds the retries of the callers. It omits the
   * tables that were intact after their last attempt.
   */
  private final Set<Path> examinedPaths = new HashSet<>();

  private interface Correction {
    boolean correctFile() throws IOException, RocksDBException;
  }

  /**
   * Returns whether it has corrected a table that {@code errorMessage} names or that cannot be
   * opened.
   */
  synchronized boolean correctAnyTable(List<LiveFileMetaData> tables, String errorMessage) {
    // An error in the properties block can omit the name.
    boolean isTableNamed = errorMessage.contains(".sst");
    for (LiveFileMetaData table : tables) {
      Path path = Path.of(table.path(), table.fileName());
      ByteBuffer checksum = ByteBuffer.wrap(table.fileChecksum());
      if (checksum.remaining() == Integer.BYTES
          && (isTableNamed ? errorMessage.contains(table.fileName()) : !canOpenTable(path))
          && attemptCorrection(path, () -> correctTable(path, checksum.getInt()))) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether it has corrected a blob file among {@code paths}. No error names one. */
  synchronized boolean correctAnyBlobFile(Collection<Path> paths, int columnFamilyId) {
    for (Path path : paths) {
      if (path.toString().endsWith(".blob")) {
        OptionalLong bitIndex = findFlippedBlobBit(path, columnFamilyId);
        if (bitIndex.isPresent()
            && attemptCorrection(
                path,
                () -> {
                  flipBit(path, bitIndex.getAsLong());
                  return true;
                })) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean attemptCorrection(Path path, Correction correction) {
    try {
      if (examinedPaths.add(path) && correction.correctFile()) {
        LOGGER.warn("Corrected a flipped bit of {}", path);
        return true;
      }
    } catch (IOException | RocksDBException exception) {
      LOGGER.warn("Cannot correct {}: {}", path, exception.toString());
    }
    return false;
  }

  private static OptionalLong findFlippedBlobBit(Path path, int columnFamilyId) {
    try {
      return BlobFileFormat.findFlippedBit(path, columnFamilyId);
    } catch (IOException exception) {
      LOGGER.warn("Cannot examine {}: {}", path, exception.toString());
      return OptionalLong.empty();
    }
  }

  private static boolean canOpenTable(Path path) {
    try (Options options = new Options();
        SstFileReader reader = new SstFileReader(options)) {
      reader.open(path.toString());
      return true;
    } catch (RocksDBException _) {
      return false;
    }
  }

  /**
   * The CRC-32C of the file, {@code expectedChecksum}, locates the bit. Other damage can have the
   * same effect on it, so the independent checksums of the blocks must confirm the result.
   */
  private boolean correctTable(Path path, int expectedChecksum)
      throws IOException, RocksDBException {
    int syndrome = computeChecksum(path) ^ expectedChecksum;
    if (syndrome == 0) {
      examinedPaths.remove(path);
      return false;
    }
    OptionalLong bitIndex = findFlippedBit(syndrome, Files.size(path) * Byte.SIZE);
    if (bitIndex.isEmpty()) {
      return false;
    }
    flipBit(path, bitIndex.getAsLong());
    try {
      FileScrubber.verifyBlocks(path);
    } catch (RocksDBException exception) {
      // Until this reversal, a read of the changed block fails its checksum.
      flipBit(path, bitIndex.getAsLong());
      throw exception;
    }
    examinedPaths.remove(path);
    return true;
  }

  /** Reads through the page cache, like the read that has failed. */
  private static int computeChecksum(Path path) throws IOException {
    try (CheckedInputStream input =
        new CheckedInputStream(Files.newInputStream(path), new CRC32C())) {
      input.transferTo(OutputStream.nullOutputStream());
      return (int) input.getChecksum().getValue();
    }
  }

  /**
   * Finds the bit whose flip changes a checksum of {@code bitCount} bits by {@code syndrome}. A CRC
   * is linear, so that change depends only on the distance of the bit from the end.
   */
  private static OptionalLong findFlippedBit(int syndrome, long bitCount) {
    int register = 1;
    for (long bitIndex = bitCount - 1; bitIndex >= 0; bitIndex--) {
      register = (register >>> 1) ^ (-(register & 1) & REFLECTED_POLYNOMIAL);
      if (register == syndrome) {
        return OptionalLong.of(bitIndex);
      }
    }
    return OptionalLong.empty();
  }

  private static void flipBit(Path path, long bitIndex) throws IOException {
    try (FileChannel file =
        FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      ByteBuffer buffer = ByteBuffer.allocate(1);
      file.read(buffer, bitIndex / Byte.SIZE);
      buffer.put(0, (byte) (buffer.get(0) ^ (1 << (bitIndex % Byte.SIZE))));
      file.write(buffer.flip(), bitIndex / Byte.SIZE);
      file.force(/* metaData= */ false);
    }
  }
}
