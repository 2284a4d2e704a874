package io.intervalkv.backup;

import io.intervalkv.backup.SnapshotPins.RequestedPin;
import io.intervalkv.protocol.file.PrivateFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;

/** The locked directory with the checkpoint of an unfinished export. */
final class WorkDirectory implements AutoCloseable {
  /**
   * @param selection identifies the selected rows, which a resumed run must not change
   */
  record Checkpoint(String snapshotToken, String selection, List<OutputFile.State> files) {}

  private final Path path;
  private final FileChannel lockChannel;

  private WorkDirectory(Path path, FileChannel lockChannel) {
    this.path = path;
    this.lockChannel = lockChannel;
  }

  static WorkDirectory lockDirectory(Path path) throws IOException {
    DurableFiles.createDirectories(path);
    FileChannel channel =
        PrivateFiles.openFile(
            path.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (channel.tryLock() == null) {
      channel.close();
      throw new TransferException("another process is using " + path);
    }
    return new WorkDirectory(path, channel);
  }

  Path getRowFile() {
    return path.resolve("rows.partial");
  }

  private Path getTemporaryFile() {
    return path.resolve("temporary");
  }

  private Path getCheckpointFile() {
    return path.resolve("checkpoint.json");
  }

  boolean hasCheckpoint() {
    return Files.exists(getCheckpointFile());
  }

  Checkpoint readCheckpoint() throws IOException {
    return JsonFiles.readFile(getCheckpointFile(), Checkpoint.class);
  }

  void writeCheckpoint(Checkpoint checkpoint) throws IOException {
    JsonFiles.writeFile(getCheckpointFile(), getTemporaryFile(), checkpoint);
  }

  void deleteCheckpoint() throws IOException {
    Files.deleteIfExists(getCheckpointFile());
  }

  private Path getPinFile() {
    return path.resolve("pin.json");
  }

  Optional<RequestedPin> readRequestedPin() throws IOException {
    return Files.exists(getPinFile())
        ? Optional.of(JsonFiles.readFile(getPinFile(), RequestedPin.class))
        : Optional.empty();
  }

  void writeRequestedPin(RequestedPin pin) throws IOException {
    JsonFiles.writeFile(getPinFile(), getTemporaryFile(), pin);
  }

  /** Releases the lock, and removes the directory unless it has a checkpoint or a foreign file. */
  @Override
  public void close() throws IOException {
    try (lockChannel) {
      Files.deleteIfExists(getPinFile());
      if (!hasCheckpoint()) {
        Files.deleteIfExists(getTemporaryFile());
        Files.delete(path.resolve("lock"));
        var _ = path.toFile().delete();
      }
    }
  }
}
