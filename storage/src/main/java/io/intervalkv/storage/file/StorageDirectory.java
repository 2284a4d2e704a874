package io.intervalkv.storage.file;

import java.util.List;

/**
 * One flat directory. All methods block, and throw {@link StorageIoException} on failure. Creating,
 * renaming and deleting a file are durable only after {@link #syncDirectory}.
 */
public interface StorageDirectory {
  /** Returns the file names in ascending order. */
  List<String> listFiles();

  /** Creates an empty file, replacing any file of that name. */
  StorageFile createFile(String name);

  /** Opens an existing file for reading and writing. */
  StorageFile openFile(String name);

  /** Renames a file atomically, replacing any file named {@code targetName}. */
  void renameFile(String sourceName, String targetName);

  void deleteFile(String name);

  void syncDirectory();

  /** Returns the path of the file {@code name}, for error messages. */
  String describeFile(String name);
}
