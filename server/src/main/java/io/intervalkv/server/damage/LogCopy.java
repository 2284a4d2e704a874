package io.intervalkv.server.damage;

import io.intervalkv.storage.file.StorageDirectory;
import io.intervalkv.storage.file.StorageFile;
import java.util.List;

/**
 * A copy of a log that has lost entries, kept in its directory until all replicas have caught up.
 */
final class LogCopy {
  private static final String PREFIX = "damaged-";
  private static final String TEMPORARY_NAME = PREFIX + "copy.tmp";
  private static final int BUFFER_BYTES = 1 << 20;

  private LogCopy() {}

  /** Keeps the files of an earlier copy. Blocks. */
  static void copyFiles(StorageDirectory directory) {
    List<String> names = directory.listFiles();
    for (String name : names) {
      if (name.startsWith("segment-") && !names.contains(PREFIX + name)) {
        try (StorageFile source = directory.openFile(name);
            StorageFile target = directory.createFile(TEMPORARY_NAME)) {
          long sizeBytes = source.getSizeBytes();
          byte[] buffer = new byte[(int) Math.min(sizeBytes, BUFFER_BYTES)];
          for (long offset = 0; offset < sizeBytes; offset += buffer.length) {
            int length = (int) Math.min(buffer.length, sizeBytes - offset);
            source.readBytes(offset, buffer, 0, length);
            target.writeBytes(offset, buffer, 0, length);
          }
          target.syncData();
        }
        directory.renameFile(TEMPORARY_NAME, PREFIX + name);
      }
    }
    directory.syncDirectory();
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
