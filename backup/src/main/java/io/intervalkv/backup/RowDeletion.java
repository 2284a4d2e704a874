package io.intervalkv.backup;

import io.intervalkv.client.Database;
import io.intervalkv.client.EnumerationCursor;
import io.intervalkv.client.EnumerationPage;
import io.intervalkv.client.PinnedSnapshot;
import io.intervalkv.client.SnapshotTooOldException;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.client.tooling.RestoreRun;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/**
 * Deletes the rows of a cluster that an abandoned restore has locked. An almost full disk ends each
 * pin within seconds, so the deletion continues at its cursors in a later snapshot. That has no new
 * rows, because the shards serve this session only while it owns their lock.
 */
final class RowDeletion {
  private static final Duration PIN_DURATION = Duration.ofMinutes(10);

  private final Database database;
  private final RestoreRun run;
  private final TransferSettings settings;
  private final Progress progress;
  private final Throttle throttle;
  private volatile long lastProgressNanos = System.nanoTime();

  private RowDeletion(
      Database database, RestoreRun run, TransferSettings settings, Progress progress) {
    this.database = database;
    this.run = run;
    this.settings = settings;
    this.progress = progress;
    this.throttle = Throttle.createForWrites(database, settings);
  }

  static void deleteAllRows(Database database, RestoreRun run, TransferSettings settings)
      throws IOException, InterruptedException {
    try (Progress progress =
        new Progress("deletion", () -> "the cluster is locked", settings.log())) {
      RowDeletion deletion = new RowDeletion(database, run, settings, progress);
      List<EnumerationCursor> cursors =
          deletion.deleteWithNewPin(PinnedSnapshot::createCursorsForAllNamespaces);
      while (!cursors.isEmpty()) {
        List<EnumerationCursor> remainingCursors = cursors;
        cursors = deletion.deleteWithNewPin(_ -> remainingCursors);
      }
    }
  }

  /** Returns the cursors that were incomplete when the pin ended. */
  private List<EnumerationCursor> deleteWithNewPin(
      Function<PinnedSnapshot, List<EnumerationCursor>> cursorSource)
      throws IOException, InterruptedException {
    try (PinnedSnapshot snapshot =
        Retries.callWithRetries(settings, () -> database.pinSnapshot(PIN_DURATION))) {
      PinRenewal renewal = new PinRenewal(snapshot, PIN_DURATION, settings.log());
      List<PageSequence> sequences =
          cursorSource.apply(snapshot).stream()
              .map(cursor -> new PageSequence(snapshot, cursor))
              .toList();
      WorkerPool.runSequences(sequences, settings.parallelism(), () -> renewPin(renewal));
      return sequences.stream()
          .filter(sequence -> !sequence.isComplete)
          .map(sequence -> sequence.cursor)
          .toList();
    }
  }

  private static void renewPin(PinRenewal renewal) {
    try {
      renewal.renewPinIfDue();
    } catch (SnapshotTooOldException _) {
      // The next read of each affected shard fails too, and ends its sequence.
    }
  }

  private void deletePage(EnumerationPage page, long snapshotVersion) throws InterruptedException {
    List<VersionedValue> rows =
        page.rows().stream().filter(row -> !WriteJob.isJobKey(row.key())).toList();
    long byteCount =
        rows.stream()
            .map(row -> new Row(row.key(), Objects.requireNonNull(row.typedValue())))
            .mapToLong(Row::getSizeBytes)
            .sum();
    throttle.waitForBatch(rows.size(), byteCount);
    Retries.runTransaction(
        database,
        settings,
        transaction -> {
          rows.forEach(row -> run.discardRow(transaction, row, snapshotVersion));
          return true;
        });
    progress.addWork(rows.size(), byteCount);
    lastProgressNanos = System.nanoTime();
  }

  private final class PageSequence implements WorkerPool.StepSequence {
    private final PinnedSnapshot snapshot;
    private EnumerationCursor cursor;
    private boolean isComplete;

    PageSequence(PinnedSnapshot snapshot, EnumerationCursor start) {
      this.snapshot = snapshot;
      this.cursor =
          new EnumerationCursor(
              snapshot.getToken(), start.namespace(), start.hashRange(), start.lastKey());
    }

    @Override
    public boolean runStep() throws InterruptedException {
      EnumerationPage page;
      try {
        page = Retries.callWithRetries(settings, () -> snapshot.readPage(cursor));
      } catch (SnapshotTooOldException exception) {
        if (System.nanoTime() - lastProgressNanos >= settings.retryTimeout().toNanos()) {
          throw exception;
        }
        return false;
      }
      deletePage(page, snapshot.getToken().version());
      cursor = page.nextCursor().orElse(cursor);
      isComplete = page.nextCursor().isEmpty();
      return !isComplete;
    }
  }
}
