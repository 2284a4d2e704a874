package io.intervalkv.backup;

import io.intervalkv.protocol.file.PrivateFiles;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.UUID;

/** Stores each object as a file that only its owner can read. */
public final class DirectoryStore implements ObjectStore {
  private final Path directory;
  private final Path workDirectory;

  /** If the directory is absent afterwards, its volume is not mounted, and it is not created. */
  private volatile boolean hasExisted;

  public DirectoryStore(Path directory) {
    this.directory = directory;
    this.workDirectory = directory.resolve(WORK_PREFIX);
  }

  @Override
  public String getLocation() {
    return WriteJob.formatPath(directory);
  }

  @Override
  public String describeObject(String name) {
    return directory.resolve(name).toString();
  }

  @Override
  public Map<String, Long> listObjects() throws IOException {
    Map<String, Long> sizesByName = new HashMap<>();
    addEntries(directory, "", sizesByName);
    if (sizesByName.remove(workDirectory.getFileName().toString()) != null) {
      addEntries(workDirectory, WORK_PREFIX, sizesByName);
    }
    // The root of a file system has it.
    sizesByName.remove("lost+found");
    return sizesByName;
  }

  private void addEntries(Path parent, String prefix, Map<String, Long> sizesByName)
      throws IOException {
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(parent)) {
      for (Path entry : entries) {
        String name = prefix + entry.getFileName();
        findSize(name).ifPresent(size -> sizesByName.put(name, size));
      }
      hasExisted = true;
    } catch (NoSuchFileException _) {
      // The first object creates the directory.
      checkDirectory();
    } catch (NotDirectoryException exception) {
      throw new TransferException(parent + " is not a directory", exception);
    }
  }

  @Override
  public OptionalLong findSize(String name) throws IOException {
    try {
      long sizeBytes = Files.size(directory.resolve(name));
      hasExisted = true;
      return OptionalLong.of(sizeBytes);
    } catch (NoSuchFileException _) {
      checkDirectory();
      return OptionalLong.empty();
    }
  }

  private void checkDirectory() throws IOException {
    if (hasExisted && !Files.isDirectory(directory)) {
      throw new IOException(directory + " no longer exists; its volume may not be mounted");
    }
  }

  @Override
  public byte[] readRange(String name, long offset, int length) throws IOException {
    try (FileChannel channel = FileChannel.open(directory.resolve(name))) {
      byte[] bytes = new byte[length];
      int readBytes =
          Channels.newInputStream(channel.position(offset)).readNBytes(bytes, 0, length);
      return readBytes == length ? bytes : Arrays.copyOf(bytes, readBytes);
    }
  }

  @Override
  public boolean createObject(String name, byte[] content, int length) throws IOException {
    if (!Files.isDirectory(workDirectory)) {
      checkDirectory();
      DurableFiles.createDirectories(workDirectory);
      // If that fails, the modes of the files still protect them.
      var _ = PrivateFiles.restrictDirectory(directory);
    }
    hasExisted = true;
    Path temporaryFile = workDirectory.resolve("temporary-" + UUID.randomUUID());
    Path file = directory.resolve(name);
    try {
      DurableFiles.writeFile(temporaryFile, content, length);
      // A move would check for the target first, and so could replace that of another process.
      Files.createLink(file, temporaryFile);
      return true;
    } catch (FileAlreadyExistsException _) {
      return false;
    } finally {
      Files.deleteIfExists(temporaryFile);
      DurableFiles.syncDirectory(DurableFiles.getParent(file));
    }
  }

  @Override
  public void deleteObject(String name) throws IOException {
    Files.deleteIfExists(directory.resolve(name));
  }

  /** Removes the directory of the work objects if it is empty. */
  @Override
  public void close() {
    if (Files.isDirectory(workDirectory)) {
      var _ = workDirectory.toFile().delete();
    }
  }
}
