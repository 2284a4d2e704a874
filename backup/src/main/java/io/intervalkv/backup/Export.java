package io.intervalkv.backup;

import com.google.gson.Gson;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseException;
import io.intervalkv.client.EnumerationCursor;
import io.intervalkv.client.PinnedSnapshot;
import io.intervalkv.client.SnapshotToken;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Writes the rows of the application's namespaces, at one version, as JSON Lines. The file grows in
 * a {@link WorkDirectory}, with periodic checkpoints.
 */
public final class Export {
  private final Database database;
  private final Path file;
  private final List<String> namespaces;
  private final WorkDirectory workDirectory;
  private final Duration pinDuration;
  private final TransferSettings settings;

  private Export(
      Database database,
      Path file,
      List<String> namespaces,
      WorkDirectory workDirectory,
      Duration pinDuration,
      TransferSettings settings) {
    this.database = database;
    this.file = file;
    this.namespaces = namespaces.stream().distinct().sorted().toList();
    this.workDirectory = workDirectory;
    this.pinDuration = pinDuration;
    this.settings = settings;
  }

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
    if (!Files.exists(resolveWorkDirectory(file))) {
      requireAbsent(file);
    }
    try (WorkDirectory workDirectory = WorkDirectory.lockDirectory(resolveWorkDirectory(file))) {
      return new Export(database, file, namespaces, workDirectory, pinDuration, settings)
          .runExport();
    }
  }

  /** Deletes an incomplete export, and releases its pin through a session of {@code connector}. */
  public static void abandonExport(Supplier<Database> connector, Path file, Consumer<String> log)
      throws IOException {
    Path path = resolveWorkDirectory(file);
    if (!Files.isDirectory(path)) {
      throw new TransferException("there is no incomplete export: " + path + " does not exist");
    }
    try (WorkDirectory workDirectory = WorkDirectory.lockDirectory(path)) {
      if (workDirectory.hasCheckpoint()) {
        SnapshotToken token = SnapshotToken.parse(workDirectory.readCheckpoint().snapshotToken());
        SnapshotPins.releasePin(connector, token, log);
      } else {
        workDirectory
            .readRequestedPin()
            .ifPresent(pin -> SnapshotPins.releasePin(connector, pin.createReleaseToken(), log));
      }
      Files.deleteIfExists(workDirectory.getRowFile());
      workDirectory.deleteCheckpoint();
    }
  }

  private TransferResult runExport() throws IOException, InterruptedException {
    boolean isResumed = workDirectory.hasCheckpoint();
    WorkDirectory.Checkpoint checkpoint = isResumed ? loadCheckpoint() : pinSnapshot();
    SnapshotToken token = SnapshotToken.parse(checkpoint.snapshotToken());
    OutputFile.State state = checkpoint.files().getFirst();
    try {
      if (!isPublished(state)) {
        requireAbsent(file);
        if (isResumed) {
          settings.log().accept("resuming at version " + token.version());
        }
        state = copyRows(database.openSnapshot(token), state);
        requireAbsent(file);
        DurableFiles.moveFile(workDirectory.getRowFile(), file);
      }
      DurableFiles.syncDirectory(DurableFiles.getParent(file));
      SnapshotPins.releasePin(database, token, settings.log());
      workDirectory.deleteCheckpoint();
    } catch (IOException | DatabaseException exception) {
      throw TransferException.createCopyFailure("export", exception);
    }
    if (state.summary().rowCount() == 0) {
      settings.log().accept("warning: the selection is empty: " + describeSelection());
    }
    return FileSummary.createResult(List.of(state.summary()), token);
  }

  private WorkDirectory.Checkpoint loadCheckpoint() throws IOException {
    if (!settings.isResumeAllowed()) {
      throw TransferException.createUnfinishedRefusal(
          resolveWorkDirectory(file) + " belongs to an incomplete export");
    }
    WorkDirectory.Checkpoint checkpoint = workDirectory.readCheckpoint();
    if (!checkpoint.selection().equals(describeSelection())) {
      throw new TransferException(
          "the incomplete export selects %s, not %s"
              .formatted(checkpoint.selection(), describeSelection()));
    }
    return checkpoint;
  }

  /** Pins a snapshot, and stores the first checkpoint before any row. */
  private WorkDirectory.Checkpoint pinSnapshot() throws IOException, InterruptedException {
    requireAbsent(file);
    workDirectory
        .readRequestedPin()
        .ifPresent(
            pin -> SnapshotPins.releasePin(database, pin.createReleaseToken(), settings.log()));
    PinnedSnapshot snapshot =
        SnapshotPins.pinSnapshot(
            database,
            pin -> {
              workDirectory.writeRequestedPin(pin);
              return true;
            },
            pinDuration,
            settings);
    try {
      Stream<EnumerationCursor> cursors =
          namespaces.isEmpty()
              ? snapshot.createCursorsForAllNamespaces().stream()
              : namespaces.stream().flatMap(name -> snapshot.createCursors(name).stream());
      return writeCheckpoint(
          snapshot,
          new OutputFile.State(FileSummary.EMPTY, cursors.map(Object::toString).toList()));
    } finally {
      if (!workDirectory.hasCheckpoint()) {
        snapshot.close();
      }
    }
  }

  /** Returns whether an earlier run has ended after it had renamed the complete file. */
  private boolean isPublished(OutputFile.State state) throws IOException {
    return state.cursors().isEmpty()
        && Files.notExists(workDirectory.getRowFile())
        && Files.exists(file)
        && Files.size(file) == state.summary().byteCount();
  }

  private OutputFile.State copyRows(PinnedSnapshot snapshot, OutputFile.State initialState)
      throws IOException, InterruptedException {
    PinRenewal renewal = new PinRenewal(snapshot, pinDuration, settings.log());
    if (!initialState.cursors().isEmpty()) {
      renewal.renewPin();
    }
    PageReader reader =
        new PageReader(database, snapshot, key -> !key.isInReservedNamespace(), settings);
    try (OutputFile output = new OutputFile(workDirectory.getRowFile(), initialState);
        Progress progress =
            new Progress(
                "export",
                () -> output.getCursors().size() + " shard ranges remain",
                settings.log())) {
      DurableFiles.syncDirectory(resolveWorkDirectory(file));
      WorkerPool.runSequences(
          output.getCursors().stream()
              .map(cursor -> new PageSequence(reader, output, progress, cursor))
              .toList(),
          settings.parallelism(),
          () -> {
            var _ = writeCheckpoint(snapshot, output.syncState());
            renewal.renewPinIfDue();
          });
      return writeCheckpoint(snapshot, output.syncState()).files().getFirst();
    }
  }

  private WorkDirectory.Checkpoint writeCheckpoint(PinnedSnapshot snapshot, OutputFile.State state)
      throws IOException {
    WorkDirectory.Checkpoint checkpoint =
        new WorkDirectory.Checkpoint(
            snapshot.getToken().toString(), describeSelection(), List.of(state));
    workDirectory.writeCheckpoint(checkpoint);
    return checkpoint;
  }

  private String describeSelection() {
    return namespaces.isEmpty()
        ? "all namespaces"
        : "the namespaces " + new Gson().toJson(namespaces);
  }

  static Path resolveWorkDirectory(Path file) {
    return Path.of(file + ".incomplete");
  }

  static void requireAbsent(Path file) {
    if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
      throw new TransferException(file + " already exists");
    }
  }

  private static final class PageSequence implements WorkerPool.StepSequence {
    private final PageReader reader;
    private final OutputFile output;
    private final Progress progress;
    private EnumerationCursor cursor;

    PageSequence(
        PageReader reader, OutputFile output, Progress progress, EnumerationCursor cursor) {
      this.reader = reader;
      this.output = output;
      this.progress = progress;
      this.cursor = cursor;
    }

    @Override
    public boolean runStep() throws IOException, InterruptedException {
      PageReader.Page page = reader.readPage(cursor);
      ByteBuffer lines = JsonLineEncoder.encodeRows(page.rows());
      progress.addWork(page.rows().size(), lines.remaining());
      output.appendPage(lines, page.rows().size(), cursor, page.nextCursor());
      cursor = page.nextCursor().orElse(cursor);
      return page.nextCursor().isPresent();
    }
  }
}
