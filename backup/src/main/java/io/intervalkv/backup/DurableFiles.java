package io.intervalkv.backup;

import io.intervalkv.protocol.file.PrivateFiles;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Objects;

/** File operations that survive a power loss once they return. */
final class DurableFiles {
  private DurableFiles() {}

  /** Syncs the content through the descriptor that wrote it, which sees each writeback error. */
  static void writeFile(Path file, byte[] content, int length) throws IOException {
    Files.deleteIfExists(file);
    try (FileChannel channel =
        PrivateFiles.openFile(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      Channels.newOutputStream(channel).write(content, 0, length);
      channel.force(true);
    }
  }

  static void syncDirectory(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  /** Renames the synced file {@code source} atomically, and replaces any {@code target}. */
  static void moveFile(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    syncDirectory(getParent(target));
  }

  static void createDirectories(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      createDirectories(getParent(directory));
      PrivateFiles.createDirectories(directory);
      syncDirectory(getParent(directory));
    }
  }

  static Path getParent(Path path) {
    return Objects.requireNonNull(path.toAbsolutePath().getParent());
  }
}
