package io.intervalkv.backup;

import io.intervalkv.client.Database;
import io.intervalkv.client.EnumerationCursor;
import io.intervalkv.client.PinnedSnapshot;
import io.intervalkv.client.SnapshotToken;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.file.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Writes all rows of a cluster, at one version, into a directory with one file per shard. */
public final class Backup {
  private Backup() {}

  /**
   * @param pinDuration how long the snapshot outlives this process, and so can be resumed
   */
  public static TransferResult createBackup(
      Database database, Path directory, Duration pinDuration, TransferSettings settings)
      throws IOException, InterruptedException {
    if (Files.exists(directory) && !Files.isDirectory(directory)) {
      throw new TransferException(directory + " is not a directory");
    }
    return SnapshotCopy.copySnapshot(database, new Target(directory), pinDuration, settings);
  }

  /** Deletes an incomplete backup, and releases its pin through a session of {@code connector}. */
  public static void abandonBackup(
      Supplier<Database> connector, Path directory, Consumer<String> log) throws IOException {
    SnapshotCopy.abandonCopy(connector, new Target(directory), log);
  }

  private record Target(Path directory) implements CopyTarget {
    @Override
    public String getOperation() {
      return "backup";
    }

    @Override
    public Path getWorkDirectory() {
      return directory.resolve("incomplete");
    }

    @Override
    public String getSelection() {
      return "all rows";
    }

    @Override
    public void prepareDestination(boolean hasCheckpoint) throws IOException {
      if (Files.exists(Manifest.resolveManifest(directory))) {
        throw new TransferException(directory + " already holds a complete backup");
      }
      // The root of a file system has lost+found.
      Set<Path> allowedPaths = Set.of(getWorkDirectory(), directory.resolve("lost+found"));
      try (Stream<Path> entries = Files.list(directory)) {
        if (!hasCheckpoint && !entries.allMatch(allowedPaths::contains)) {
          throw new TransferException(directory + " is not empty");
        }
      }
      // If that fails, the modes of the files still protect them.
      var _ = PrivateFiles.restrictDirectory(directory);
    }

    @Override
    public List<List<EnumerationCursor>> createCursors(PinnedSnapshot snapshot) {
      return snapshot.createCursorsForAllNamespaces().stream().map(List::of).toList();
    }

    @Override
    public Path getOutputFile(int fileIndex) {
      return Manifest.resolveRowFile(directory, fileIndex);
    }

    @Override
    public boolean isIncluded(Key key) {
      return !WriteJob.isJobKey(key);
    }

    @Override
    public EncodedPage encodeRows(List<Row> rows, long previousChecksum) {
      return BlockFormat.encodeBlock(rows, previousChecksum);
    }

    @Override
    public void publishFiles(SnapshotToken token, List<FileSummary> files, Path temporaryFile)
        throws IOException {
      Instant time = Instant.EPOCH.plus(token.version(), ChronoUnit.MICROS);
      JsonFiles.writeFile(
          Manifest.resolveManifest(directory),
          temporaryFile,
          new Manifest(token.toString(), time.toString(), files));
    }

    @Override
    public boolean isPublished(SnapshotToken token, List<FileSummary> files) throws IOException {
      return Files.exists(Manifest.resolveManifest(directory))
          && Manifest.readManifest(directory).snapshotToken().equals(token.toString());
    }

    @Override
    public void deleteUnpublishedFiles(int fileCount) throws IOException {
      if (!Files.exists(Manifest.resolveManifest(directory))) {
        for (int fileIndex = 0; fileIndex < fileCount; fileIndex++) {
          Files.deleteIfExists(getOutputFile(fileIndex));
        }
      }
    }
  }
}
