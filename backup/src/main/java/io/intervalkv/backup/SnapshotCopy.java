package io.intervalkv.backup;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseException;
import io.intervalkv.client.EnumerationCursor;
import io.intervalkv.client.EnumerationPage;
import io.intervalkv.client.PinnedSnapshot;
import io.intervalkv.client.SnapshotToken;
import io.intervalkv.client.SnapshotTooOldException;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.client.tooling.ToolAccess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Copies a pinned snapshot into files, with periodic checkpoints. */
final class SnapshotCopy {
  /** Half of the common limit of 1,024 descriptors. */
  private static final int MAX_OPEN_FILE_COUNT = 512;

  private static final int PAGE_ROW_COUNT = 1000;

  private final PinnedSnapshot snapshot;
  private final CopyTarget target;
  private final WorkDirectory workDirectory;
  private final PinRenewal renewal;
  private final TransferSettings settings;
  private final Throttle throttle;
  private final List<OutputFile> files = new ArrayList<>();

  private SnapshotCopy(
      PinnedSnapshot snapshot,
      CopyTarget target,
      WorkDirectory workDirectory,
      Duration pinDuration,
      TransferSettings settings,
      Throttle throttle) {
    this.snapshot = snapshot;
    this.target = target;
    this.workDirectory = workDirectory;
    this.renewal = new PinRenewal(snapshot, pinDuration, settings.log());
    this.settings = settings;
    this.throttle = throttle;
  }

  static TransferResult copySnapshot(
      Database database, CopyTarget target, Duration pinDuration, TransferSettings settings)
      throws IOException, InterruptedException {
    try (WorkDirectory workDirectory = WorkDirectory.lockDirectory(target.getWorkDirectory())) {
      boolean isResumed = workDirectory.hasCheckpoint();
      if (!isResumed) {
        target.prepareDestination(false);
      }
      WorkDirectory.Checkpoint checkpoint =
          isResumed
              ? loadCheckpoint(workDirectory, target, settings)
              : pinSnapshot(database, workDirectory, target, pinDuration, settings);
      PinnedSnapshot snapshot =
          database.openSnapshot(SnapshotToken.parse(checkpoint.snapshotToken()));
      SnapshotCopy copy =
          new SnapshotCopy(
              snapshot,
              target,
              workDirectory,
              pinDuration,
              settings,
              Throttle.createForReads(database, settings));
      try {
        if (isResumed) {
          if (checkpoint.hasAllRows()
              && target.isPublished(snapshot.getToken(), checkpoint.getSummaries())) {
            return copy.finishCopy(checkpoint.getSummaries());
          }
          target.prepareDestination(true);
          if (!checkpoint.hasAllRows()) {
            copy.renewal.renewPin();
          }
          settings.log().accept("resuming at version " + snapshot.getToken().version());
        }
        return copy.copyRows(checkpoint.files());
      } catch (SnapshotTooOldException exception) {
        throw new TransferException(
            "the pin of the incomplete %s has expired or was ended (%s); discard it with --abandon, and start again"
                .formatted(target.getOperation(), exception.getMessage()),
            exception);
      } catch (IOException | DatabaseException exception) {
        throw TransferException.createInterruption(target.getOperation(), exception);
      }
    }
  }

  /**
   * Deletes the files of an unfinished copy, and releases its pin if the cluster is reachable.
   *
   * @param connector opens a session, which this method closes
   */
  static void abandonCopy(Supplier<Database> connector, CopyTarget target, Consumer<String> log)
      throws IOException {
    if (!Files.isDirectory(target.getWorkDirectory())) {
      throw new TransferException(
          "there is no incomplete %s: %s does not exist"
              .formatted(target.getOperation(), target.getWorkDirectory()));
    }
    try (WorkDirectory workDirectory = WorkDirectory.lockDirectory(target.getWorkDirectory())) {
      if (workDirectory.hasCheckpoint()) {
        WorkDirectory.Checkpoint checkpoint = workDirectory.readCheckpoint();
        releasePin(connector, SnapshotToken.parse(checkpoint.snapshotToken()), log);
        target.deleteUnpublishedFiles(checkpoint.files().size());
        workDirectory.deleteCheckpoint();
      } else {
        readReleaseToken(workDirectory).ifPresent(token -> releasePin(connector, token, log));
      }
    }
  }

  private static void releasePin(
      Supplier<Database> connector, SnapshotToken token, Consumer<String> log) {
    try (Database database = connector.get()) {
      releasePin(database, token, log);
    } catch (DatabaseException | IllegalArgumentException exception) {
      logRetainedPin(exception, log);
    }
  }

  private static void releasePin(Database database, SnapshotToken token, Consumer<String> log) {
    try {
      database.openSnapshot(token).release();
    } catch (DatabaseException | IllegalArgumentException exception) {
      logRetainedPin(exception, log);
    }
  }

  /** Names the pin of a run that has no checkpoint. A release ignores the token's version. */
  private static Optional<SnapshotToken> readReleaseToken(WorkDirectory workDirectory)
      throws IOException {
    return workDirectory
        .readRequestedPin()
        .map(pin -> new SnapshotToken(pin.clusterId(), pin.pinId(), /* version= */ 1));
  }

  private static WorkDirectory.Checkpoint loadCheckpoint(
      WorkDirectory workDirectory, CopyTarget target, TransferSettings settings)
      throws IOException {
    if (!settings.isResumeAllowed()) {
      throw TransferException.createUnfinishedRefusal(
          target.getWorkDirectory() + " belongs to an incomplete " + target.getOperation());
    }
    WorkDirectory.Checkpoint checkpoint = workDirectory.readCheckpoint();
    if (!checkpoint.selection().equals(target.getSelection())) {
      throw new TransferException(
          "the incomplete %s selects %s, not %s"
              .formatted(target.getOperation(), checkpoint.selection(), target.getSelection()));
    }
    return checkpoint;
  }

  /** Pins a snapshot, and stores the first checkpoint before any output file exists. */
  private static WorkDirectory.Checkpoint pinSnapshot(
      Database database,
      WorkDirectory workDirectory,
      CopyTarget target,
      Duration pinDuration,
      TransferSettings settings)
      throws IOException, InterruptedException {
    readReleaseToken(workDirectory).ifPresent(token -> releasePin(database, token, settings.log()));
    PinnedSnapshot snapshot =
        Retries.callWithRetries(settings, () -> requestPin(database, workDirectory, pinDuration));
    try {
      for (WriteJob job : Retries.callWithRetries(settings, () -> WriteJob.listJobs(snapshot))) {
        if (job.isRestore()) {
          throw new TransferException("the cluster has an " + job.describeJob());
        }
        settings.log().accept("warning: the snapshot includes an " + job.describeJob());
      }
      WorkDirectory.Checkpoint checkpoint =
          new WorkDirectory.Checkpoint(
              snapshot.getToken().toString(),
              target.getSelection(),
              target.createCursors(snapshot).stream()
                  .map(
                      cursors ->
                          new OutputFile.State(
                              FileSummary.EMPTY, cursors.stream().map(Object::toString).toList()))
                  .toList());
      workDirectory.writeCheckpoint(checkpoint);
      return checkpoint;
    } finally {
      if (!workDirectory.hasCheckpoint()) {
        snapshot.close();
      }
    }
  }

  /** Each call uses a new id, because the removal after a failed call may still be in flight. */
  private static PinnedSnapshot requestPin(
      Database database, WorkDirectory workDirectory, Duration pinDuration) {
    long pinId = new SecureRandom().nextLong();
    try {
      workDirectory.writeRequestedPin(
          new WorkDirectory.RequestedPin(database.getClusterMap().getClusterId(), pinId));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return ToolAccess.getAccess(database)
        .pinSnapshot(pinId, PinRenewal.computePinDuration(pinDuration));
  }

  private TransferResult copyRows(List<OutputFile.State> states)
      throws IOException, InterruptedException {
    try {
      for (OutputFile.State state : states) {
        boolean shouldStayOpen = files.size() < MAX_OPEN_FILE_COUNT;
        files.add(new OutputFile(target.getOutputFile(files.size()), state, shouldStayOpen));
      }
      return copyPages();
    } finally {
      for (OutputFile file : files) {
        file.close();
      }
    }
  }

  private TransferResult copyPages() throws IOException, InterruptedException {
    DurableFiles.syncDirectory(DurableFiles.getParent(target.getOutputFile(0)));
    try (Progress progress =
        new Progress(target.getOperation(), this::describeCompletion, settings.log())) {
      List<PageSequence> sequences = new ArrayList<>();
      for (OutputFile file : files) {
        file.getCursors()
            .forEach(cursor -> sequences.add(new PageSequence(file, cursor, progress)));
      }
      WorkerPool.runSequences(sequences, settings.parallelism(), this::runMaintenance);
    }
    List<FileSummary> summaries = writeCheckpoint().getSummaries();
    target.publishFiles(snapshot.getToken(), summaries, workDirectory.getTemporaryFile());
    return finishCopy(summaries);
  }

  /** Runs again if the process ends after the publication, and before it deletes the checkpoint. */
  private TransferResult finishCopy(List<FileSummary> summaries) throws IOException {
    DurableFiles.syncDirectory(DurableFiles.getParent(target.getWorkDirectory()));
    try {
      snapshot.release();
    } catch (DatabaseException exception) {
      logRetainedPin(exception, settings.log());
    }
    workDirectory.deleteCheckpoint();
    TransferResult result = FileSummary.createResult(summaries, snapshot.getToken());
    if (result.rowCount() == 0) {
      settings.log().accept("warning: the selection is empty: " + target.getSelection());
    }
    return result;
  }

  private String describeCompletion() {
    return files.stream().mapToInt(file -> file.getCursors().size()).sum() + " shard ranges remain";
  }

  private void runMaintenance() throws IOException {
    var _ = writeCheckpoint();
    renewal.renewPinIfDue();
  }

  private WorkDirectory.Checkpoint writeCheckpoint() throws IOException {
    List<OutputFile.State> states = new ArrayList<>();
    for (OutputFile file : files) {
      states.add(file.syncState());
    }
    WorkDirectory.Checkpoint checkpoint =
        new WorkDirectory.Checkpoint(snapshot.getToken().toString(), target.getSelection(), states);
    workDirectory.writeCheckpoint(checkpoint);
    return checkpoint;
  }

  private static void logRetainedPin(RuntimeException cause, Consumer<String> log) {
    log.accept("warning: the pin was not released, and will expire: " + cause.getMessage());
  }

  private final class PageSequence implements WorkerPool.StepSequence {
    private final OutputFile file;
    private final Progress progress;
    private EnumerationCursor cursor;

    PageSequence(OutputFile file, EnumerationCursor cursor, Progress progress) {
      this.file = file;
      this.cursor = cursor;
      this.progress = progress;
    }

    @Override
    public boolean runStep() throws IOException, InterruptedException {
      EnumerationPage page =
          Retries.callWithRetries(settings, () -> snapshot.readPage(cursor, PAGE_ROW_COUNT));
      List<Row> rows = new ArrayList<>(page.rows().size());
      long readBytes = 0;
      for (VersionedValue value : page.rows()) {
        Row row = new Row(value.key(), Objects.requireNonNull(value.typedValue()));
        readBytes += row.getSizeBytes();
        if (target.isIncluded(row.key())) {
          rows.add(row);
        }
      }
      long checksum = file.getSummary().checksum();
      EncodedPage encoded =
          rows.isEmpty()
              ? new EncodedPage(ByteBuffer.allocate(0), checksum)
              : target.encodeRows(rows, checksum);
      progress.addWork(rows.size(), encoded.bytes().remaining());
      file.appendPage(encoded, rows.size(), cursor, page.nextCursor());
      boolean hasNextPage = page.nextCursor().isPresent();
      // A page of deleted keys has no rows, but costs the node as much as a full one.
      throttle.waitForBatch(
          hasNextPage && page.rows().isEmpty() ? PAGE_ROW_COUNT : page.rows().size(), readBytes);
      cursor = page.nextCursor().orElse(cursor);
      return hasNextPage;
    }
  }
}
