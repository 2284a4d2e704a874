package io.intervalkv.storage.engine.rocksdb;

import io.intervalkv.storage.engine.DiskBudget;
import io.intervalkv.storage.file.StorageDirectory;
import io.intervalkv.storage.file.StorageFile;
import io.intervalkv.storage.file.StorageIoException;
import java.util.SplittableRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Occupies disk space that neither the log nor another program can take. Its deletion lets a
 * compaction return the space of deleted rows on a disk that is otherwise full. Thread-safe.
 */
final class ReserveFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReserveFile.class);

  static final String FILE_NAME = "reserve";
  static final long SIZE_BYTES = DiskBudget.COMPACTION_FLOOR_BYTES;

  private static final int STEP_BYTES = 1 << 20;

  private final StorageDirectory directory;

  /** The size of the file after the last step, or 0 before the first. */
  private volatile long writtenBytes;

  ReserveFile(StorageDirectory directory) {
    this.directory = directory;
  }

  boolean isComplete() {
    return writtenBytes >= SIZE_BYTES;
  }

  /**
   * Extends the file by one step, which is too small to delay the log. A database that is smaller
   * than the file needs none.
   */
  synchronized void extendFile(DiskBudget budget, long databaseBytes) {
    if (databaseBytes < SIZE_BYTES || budget.computeLoopBytes(DiskBudget.Use.SPARE) < SIZE_BYTES) {
      return;
    }
    // A file system with compression would store no zeros.
    byte[] bytes = new byte[STEP_BYTES];
    new SplittableRandom().nextBytes(bytes);
    try (StorageFile file =
        exists() ? directory.openFile(FILE_NAME) : directory.createFile(FILE_NAME)) {
      long sizeBytes = file.getSizeBytes();
      if (sizeBytes < SIZE_BYTES) {
        file.writeBytes(sizeBytes, bytes, 0, STEP_BYTES);
      }
      writtenBytes = file.getSizeBytes();
    } catch (StorageIoException exception) {
      // The log detects a failing disk.
      LOGGER.debug("Cannot extend the reserve file: {}", exception.toString());
    }
  }

  synchronized void deleteFile() {
    if (exists()) {
      LOGGER.warn("Deleting the reserve file, so that the space of deleted rows can return");
      directory.deleteFile(FILE_NAME);
      writtenBytes = 0;
    }
  }

  private boolean exists() {
    return directory.listFiles().contains(FILE_NAME);
  }
}
