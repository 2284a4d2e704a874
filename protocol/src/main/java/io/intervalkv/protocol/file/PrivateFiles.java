package io.intervalkv.protocol.file;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Creates files and directories that only their owner can access, whatever the umask. */
public final class PrivateFiles {
  private static final FileAttribute<?> FILE_MODE = parseMode("rw-------");
  private static final FileAttribute<?> DIRECTORY_MODE = parseMode("rwx------");
  private static final String MODE_ATTRIBUTE = "unix:mode";
  private static final int GROUP_AND_OTHER_BITS = 0b000_111_111;
  private static final int STICKY_BIT = 1 << 9;

  private PrivateFiles() {}

  /** Like {@link FileChannel#open}. An existing file keeps its mode. */
  public static FileChannel openFile(Path file, OpenOption... options) throws IOException {
    return FileChannel.open(file, Set.of(options), FILE_MODE);
  }

  /** Like {@link Files#createDirectories}. An existing directory keeps its mode. */
  public static void createDirectories(Path directory) throws IOException {
    Files.createDirectories(directory, DIRECTORY_MODE);
  }

  /**
   * Removes the access of other users to {@code directory}, and so to all files below it. The modes
   * and change times of those files stay.
   *
   * @return false if the access remains: another user owns the directory, its file system has no
   *     modes, or it has the sticky bit of a shared directory such as /tmp
   */
  public static boolean restrictDirectory(Path directory) throws IOException {
    int mode = readMode(directory);
    if ((mode & GROUP_AND_OTHER_BITS) != 0 && (mode & STICKY_BIT) == 0) {
      try {
        Files.setAttribute(directory, MODE_ATTRIBUTE, mode & ~GROUP_AND_OTHER_BITS);
      } catch (FileSystemException refusal) {
        return false;
      }
    }
    return (readMode(directory) & GROUP_AND_OTHER_BITS) == 0;
  }

  private static int readMode(Path path) throws IOException {
    return (Integer) Files.getAttribute(path, MODE_ATTRIBUTE);
  }

  private static FileAttribute<?> parseMode(String mode) {
    return PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(mode));
  }
}
