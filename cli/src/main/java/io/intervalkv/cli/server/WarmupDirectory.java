package io.intervalkv.cli.server;

import io.intervalkv.protocol.file.FileTrees;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.UserPrincipal;

/**
 * The temporary directory of a {@link ServerWarmup}, which its process keeps locked. The
 * directories of killed processes would otherwise fill the file system into which a node unpacks
 * RocksDB.
 */
final class WarmupDirectory implements AutoCloseable {
  private static final String PREFIX = "intervalkv-warmup-";
  private static final String LOCK_NAME = "lock";
  private static final long REQUIRED_BYTES = 256L << 20;

  private final Path path;
  private final FileChannel lockChannel;

  private WarmupDirectory(Path path) throws IOException {
    this.path = path;
    this.lockChannel =
        FileChannel.open(
            path.resolve(LOCK_NAME), StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
  }

  /**
   * Deletes the abandoned directories in {@code parent}, and creates a new one. A process may have
   * one at a time.
   *
   * @throws IOException also if the warm-up could fill the file system
   */
  static WarmupDirectory createDirectory(Path parent) throws IOException {
    deleteAbandonedDirectories(parent);
    long freeBytes = Files.getFileStore(parent).getUsableSpace();
    if (freeBytes < REQUIRED_BYTES) {
      throw new IOException(
          "%s has %d MiB free, and the warm-up needs %d MiB"
              .formatted(parent, freeBytes >> 20, REQUIRED_BYTES >> 20));
    }
    WarmupDirectory directory = new WarmupDirectory(Files.createTempDirectory(parent, PREFIX));
    try {
      var _ = directory.lockChannel.lock();
      return directory;
    } catch (IOException exception) {
      try (directory) {
        throw exception;
      }
    }
  }

  /** Deletes the directories that belong to the user of this process, and that are not locked. */
  static void deleteAbandonedDirectories(Path parent) throws IOException {
    UserPrincipal user = Files.getOwner(Path.of("/proc/self"));
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(parent, PREFIX + "*")) {
      for (Path path : paths) {
        try {
          if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)
              && Files.getOwner(path, LinkOption.NOFOLLOW_LINKS).equals(user)) {
            deleteIfUnlocked(path);
          }
        } catch (IOException | UncheckedIOException ignored) {
          // Another process is creating or deleting it.
        }
      }
    }
  }

  private static void deleteIfUnlocked(Path path) throws IOException {
    try (FileChannel channel =
        FileChannel.open(path.resolve(LOCK_NAME), StandardOpenOption.WRITE)) {
      if (channel.tryLock() != null) {
        FileTrees.deleteTree(path);
      }
    }
  }

  Path getPath() {
    return path;
  }

  @Override
  public void close() throws IOException {
    try (lockChannel) {
      FileTrees.deleteTree(path);
    }
  }
}
