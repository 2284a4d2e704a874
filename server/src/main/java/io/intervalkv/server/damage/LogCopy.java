package io.intervalkv.server.damage;

import io.intervalkv.storage.file.FileCopy;
import io.intervalkv.storage.file.SalvagingFile;
import io.intervalkv.storage.file.StorageDirectory;
import io.intervalkv.storage.file.StorageFile;
import io.intervalkv.storage.file.StorageIoException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A copy of a log that has lost entries, kept in its directory until all replicas have caught up.
 */
final class LogCopy {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogCopy.class);
  private static final String PREFIX = "damaged-";
  private static final String TEMPORARY_NAME = PREFIX + "copy.tmp";

  private LogCopy() {}

  /**
   * Keeps the files of an earlier copy. Makes no copy if it cannot be written, because no repair
   * reads it. Blocks.
   */
  static void copyFiles(StorageDirectory directory) {
    List<String> names = directory.listFiles();
    try {
      copySegments(directory, names);
    } catch (StorageIoException exception) {
      LOGGER.warn("No copy of the damaged log is kept: {}", exception.getMessage());
      directory.listFiles().stream()
          .filter(
              name ->
                  name.equals(TEMPORARY_NAME) || (name.startsWith(PREFIX) && !names.contains(name)))
          .forEach(directory::deleteFile);
    }
    directory.syncDirectory();
  }

  private static void copySegments(StorageDirectory directory, List<String> names) {
    for (String name : names) {
      if (name.startsWith("segment-") && !names.contains(PREFIX + name)) {
        try (StorageFile source = new SalvagingFile(directory.openFile(name))) {
          FileCopy.copyFile(
              directory, source, source.getSizeBytes(), TEMPORARY_NAME, PREFIX + name);
        }
      }
    }
  }

  /** Blocks. */
  static boolean hasFiles(StorageDirectory directory) {
    return directory.listFiles().stream().anyMatch(name -> name.startsWith(PREFIX));
  }

  /** Blocks. */
  static void deleteFiles(StorageDirectory directory) {
    directory.listFiles().stream()
        .filter(name -> name.startsWith(PREFIX))
        .forEach(directory::deleteFile);
  }
}
