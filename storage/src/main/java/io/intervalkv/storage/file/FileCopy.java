package io.intervalkv.storage.file;

import java.util.function.Consumer;

/** Copies files within one directory. Blocking. */
public final class FileCopy {
  private static final int BUFFER_BYTES = 1 << 20;

  private FileCopy() {}

  /**
   * Syncs the first {@code sizeBytes} of {@code source} to {@code temporaryName}, and renames that
   * to {@code targetName}. The caller syncs the directory.
   */
  public static void copyFile(
      StorageDirectory directory,
      StorageFile source,
      long sizeBytes,
      String temporaryName,
      String targetName) {
    copyFile(directory, source, sizeBytes, temporaryName, targetName, _ -> {});
  }

  /** Lets {@code editor} change the copy before its sync. */
  public static void copyFile(
      StorageDirectory directory,
      StorageFile source,
      long sizeBytes,
      String temporaryName,
      String targetName,
      Consumer<StorageFile> editor) {
    try (StorageFile target = directory.createFile(temporaryName)) {
      byte[] buffer = new byte[(int) Math.min(sizeBytes, BUFFER_BYTES)];
      for (long offset = 0; offset < sizeBytes; offset += buffer.length) {
        int length = (int) Math.min(buffer.length, sizeBytes - offset);
        source.readBytes(offset, buffer, 0, length);
        target.writeBytes(offset, buffer, 0, length);
      }
      editor.accept(target);
      target.syncData();
    }
    directory.renameFile(temporaryName, targetName);
  }
}
