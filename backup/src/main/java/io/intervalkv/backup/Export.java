package io.intervalkv.backup;

import com.google.gson.Gson;
import io.intervalkv.client.Database;
import io.intervalkv.client.EnumerationCursor;
import io.intervalkv.client.PinnedSnapshot;
import io.intervalkv.client.SnapshotToken;
import io.intervalkv.protocol.Key;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Writes the rows of the application's namespaces, at one version, as JSON Lines. */
public final class Export {
  private Export() {}

  /**
   * @param namespaces empty selects all that are not reserved
   * @param pinDuration how long the snapshot outlives this process, and so can be resumed
   */
  public static TransferResult exportRows(
      Database database,
      Path file,
      List<String> namespaces,
      Duration pinDuration,
      TransferSettings settings)
      throws IOException, InterruptedException {
    Target target = new Target(file, namespaces.stream().distinct().sorted().toList());
    if (!Files.exists(target.getWorkDirectory())) {
      target.prepareDestination(false);
    }
    return SnapshotCopy.copySnapshot(database, target, pinDuration, settings);
  }

  /** Deletes an incomplete export, and releases its pin through a session of {@code connector}. */
  public static void abandonExport(Supplier<Database> connector, Path file, Consumer<String> log)
      throws IOException {
    SnapshotCopy.abandonCopy(connector, new Target(file, List.of()), log);
  }

  private record Target(Path file, List<String> namespaces) implements CopyTarget {
    @Override
    public String getOperation() {
      return "export";
    }

    @Override
    public Path getWorkDirectory() {
      return Path.of(file + ".incomplete");
    }

    @Override
    public String getSelection() {
      return namespaces.isEmpty()
          ? "all namespaces"
          : "the namespaces " + new Gson().toJson(namespaces);
    }

    @Override
    public void prepareDestination(boolean hasCheckpoint) {
      if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
        throw new TransferException(file + " already exists");
      }
    }

    @Override
    public List<List<EnumerationCursor>> createCursors(PinnedSnapshot snapshot) {
      return List.of(
          namespaces.isEmpty()
              ? snapshot.createCursorsForAllNamespaces()
              : namespaces.stream()
                  .flatMap(name -> snapshot.createCursors(name).stream())
                  .toList());
    }

    @Override
    public Path getOutputFile(int fileIndex) {
      return getWorkDirectory().resolve("rows.partial");
    }

    @Override
    public boolean isIncluded(Key key) {
      return !key.isInReservedNamespace();
    }

    @Override
    public EncodedPage encodeRows(List<Row> rows, long previousChecksum) {
      return new EncodedPage(JsonLineEncoder.encodeRows(rows), 0);
    }

    @Override
    public void publishFiles(SnapshotToken token, List<FileSummary> files, Path temporaryFile)
        throws IOException {
      prepareDestination(true);
      DurableFiles.moveFile(getOutputFile(0), file);
    }

    @Override
    public boolean isPublished(SnapshotToken token, List<FileSummary> files) throws IOException {
      return Files.notExists(getOutputFile(0))
          && Files.exists(file)
          && Files.size(file) == files.getFirst().byteCount();
    }

    @Override
    public void deleteUnpublishedFiles(int fileCount) throws IOException {
      Files.deleteIfExists(getOutputFile(0));
    }
  }
}
