package io.intervalkv.storage.file.local;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.intervalkv.protocol.file.FileTrees;
import io.intervalkv.protocol.file.PrivateFiles;
import io.intervalkv.storage.file.StorageDirectory;
import io.intervalkv.storage.file.StorageFile;
import io.intervalkv.storage.file.StorageIoException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A directory of the local file system. Only the owner can access what it creates. */
public final class LocalDirectory implements StorageDirectory {
  private final Path path;

  private LocalDirectory(Path path) {
    this.path = path;
  }

  /** Opens {@code path}, durably creating it and any missing parent directories. */
  public static LocalDirectory openDirectory(Path path) {
    return openDirectory(path, syncedPath -> new LocalDirectory(syncedPath).syncDirectory());
  }

  static LocalDirectory openDirectory(Path path, Consumer<Path> syncAction) {
    Path absolutePath = path.toAbsolutePath();
    createDurably(absolutePath, syncAction);
    // A process may have crashed between a rename and its sync. The caller would then act on a file
    // that a power loss can still revert.
    syncAction.accept(absolutePath);
    return new LocalDirectory(absolutePath);
  }

  /**
   * Also syncs the entry of the deepest existing directory, because a process may have crashed
   * between its creation and the sync. The entries above it were synced before that creation.
   */
  private static void createDurably(Path absolutePath, Consumer<Path> syncAction) {
    Path parent = absolutePath.getParent();
    if (parent == null) {
      return;
    }
    if (!Files.isDirectory(absolutePath)) {
      createDurably(parent, syncAction);
      try {
        PrivateFiles.createDirectories(absolutePath);
      } catch (IOException exception) {
        throw createFailure("create the directory", absolutePath, exception);
      }
      syncAction.accept(parent);
    } else if (Files.isWritable(parent) && Files.isReadable(parent)) {
      // Otherwise this user did not create the entry, or cannot sync it.
      syncAction.accept(parent);
    }
  }

  /** Like {@link FileTrees#deleteTree}, but a failure is a {@link StorageIoException}. */
  public static void deleteTree(Path root) {
    try {
      DescriptorRetry.callWithRetry(
          () -> {
            FileTrees.deleteTree(root);
            return root;
          });
    } catch (UncheckedIOException exception) {
      throw createFailure("delete", root, Objects.requireNonNull(exception.getCause()));
    }
  }

  @Override
  public List<String> listFiles() {
    try {
      return DescriptorRetry.callWithRetry(
          () -> {
            try (Stream<Path> files = Files.list(path)) {
              return files.map(file -> file.getFileName().toString()).sorted().toList();
            }
          });
    } catch (IOException exception) {
      throw createFailure("list", path, exception);
    }
  }

  @Override
  public StorageFile createFile(String name) {
    Path file = path.resolve(name);
    try {
      Files.deleteIfExists(file);
      return new LocalFile(
          file,
          DescriptorRetry.callWithRetry(
              () -> PrivateFiles.openFile(file, CREATE_NEW, READ, WRITE)));
    } catch (IOException exception) {
      throw createFailure("create", file, exception);
    }
  }

  @Override
  public StorageFile openFile(String name) {
    Path file = path.resolve(name);
    try {
      return new LocalFile(
          file, DescriptorRetry.callWithRetry(() -> FileChannel.open(file, READ, WRITE)));
    } catch (IOException exception) {
      throw createFailure("open", file, exception);
    }
  }

  @Override
  public void renameFile(String sourceName, String targetName) {
    Path source = path.resolve(sourceName);
    try {
      Files.move(source, path.resolve(targetName), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException exception) {
      throw createFailure("rename", source, exception);
    }
  }

  @Override
  public void deleteFile(String name) {
    Path file = path.resolve(name);
    try {
      Files.delete(file);
    } catch (IOException exception) {
      throw createFailure("delete", file, exception);
    }
  }

  @Override
  public void syncDirectory() {
    try (FileChannel channel = DescriptorRetry.callWithRetry(() -> FileChannel.open(path, READ))) {
      channel.force(true);
    } catch (IOException exception) {
      throw createFailure("sync", path, exception);
    }
  }

  @Override
  public String describeFile(String name) {
    return path.resolve(name).toString();
  }

  static StorageIoException createFailure(String operation, Path path, IOException cause) {
    return new StorageIoException("cannot " + operation + " " + path + ": " + cause, cause);
  }
}
