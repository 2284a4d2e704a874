package io.intervalkv.storage.file;

import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the few unreadable sectors of a checksummed file as zeros, so that they count as damage.
 * Many of them indicate a failed device, whose data may return, and so remain an error.
 */
public final class SalvagingFile implements StorageFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(SalvagingFile.class);
  private static final int SECTOR_BYTES = 4096;
  private static final int MAX_UNREADABLE_SECTOR_COUNT = 16;

  private final StorageFile file;
  private final Set<Long> unreadableSectors = ConcurrentHashMap.newKeySet();

  public SalvagingFile(StorageFile file) {
    this.file = file;
  }

  @Override
  public void readBytes(long fileOffset, byte[] destination, int offset, int length) {
    try {
      file.readBytes(fileOffset, destination, offset, length);
    } catch (StorageIoException exception) {
      if (fileOffset + length > file.getSizeBytes()) {
        throw exception;
      }
      int readBytes = 0;
      while (readBytes < length) {
        long startOffset = fileOffset + readBytes;
        int partBytes =
            Math.min(length - readBytes, SECTOR_BYTES - (int) (startOffset % SECTOR_BYTES));
        readWithinSector(startOffset, destination, offset + readBytes, partBytes);
        readBytes += partBytes;
      }
    }
  }

  private void readWithinSector(long fileOffset, byte[] destination, int offset, int length) {
    try {
      file.readBytes(fileOffset, destination, offset, length);
    } catch (StorageIoException exception) {
      boolean isNew = unreadableSectors.add(fileOffset / SECTOR_BYTES);
      if (unreadableSectors.size() > MAX_UNREADABLE_SECTOR_COUNT) {
        throw exception;
      }
      if (isNew) {
        LOGGER.warn(
            "{}. The sector at offset {} counts as damaged", exception.getMessage(), fileOffset);
      }
      Arrays.fill(destination, offset, offset + length, (byte) 0);
    }
  }

  @Override
  public long getSizeBytes() {
    return file.getSizeBytes();
  }

  @Override
  public void writeBytes(long fileOffset, byte[] source, int offset, int length) {
    file.writeBytes(fileOffset, source, offset, length);
  }

  @Override
  public void syncData() {
    file.syncData();
  }

  @Override
  public void close() {
    file.close();
  }
}
