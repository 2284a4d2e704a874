package io.intervalkv.backup;

import io.intervalkv.client.Database;
import io.intervalkv.client.EnumerationCursor;
import io.intervalkv.client.EnumerationPage;
import io.intervalkv.client.PinnedSnapshot;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.client.tooling.RestoreRun;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/** Deletes the rows of a cluster that an abandoned restore has locked. */
final class RowDeletion {
  private static final Duration PIN_DURATION = Duration.ofMinutes(10);

  private final Database database;
  private final RestoreRun run;
  private final TransferSettings settings;
  private final PinnedSnapshot snapshot;
  private final Progress progress;
  private final Throttle throttle;

  private RowDeletion(
      Database database,
      RestoreRun run,
      TransferSettings settings,
      PinnedSnapshot snapshot,
      Progress progress) {
    this.database = database;
    this.run = run;
    this.settings = settings;
    this.snapshot = snapshot;
    this.progress = progress;
    this.throttle = Throttle.createForWrites(database, settings);
  }

  static void deleteAllRows(Database database, RestoreRun run, TransferSettings settings)
      throws IOException, InterruptedException {
    try (PinnedSnapshot snapshot =
            Retries.callWithRetries(settings, () -> database.pinSnapshot(PIN_DURATION));
        Progress progress =
            new Progress("deletion", () -> "the cluster is locked", settings.log())) {
      PinRenewal renewal = new PinRenewal(snapshot, PIN_DURATION, settings.log());
      RowDeletion deletion = new RowDeletion(database, run, settings, snapshot, progress);
      WorkerPool.runSequences(
          snapshot.createCursorsForAllNamespaces().stream()
              .map(cursor -> deletion.new PageSequence(cursor))
              .toList(),
          settings.parallelism(),
          renewal::renewPinIfDue);
    }
  }

  private void deletePage(EnumerationPage page) throws InterruptedException {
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
          rows.forEach(row -> run.discardRow(transaction, row, snapshot.getToken().version()));
          return true;
        });
    progress.addWork(rows.size(), byteCount);
  }

  private final class PageSequence implements WorkerPool.StepSequence {
    private EnumerationCursor cursor;

    PageSequence(EnumerationCursor cursor) {
      this.cursor = cursor;
    }

    @Override
    public boolean runStep() throws InterruptedException {
      EnumerationPage page = Retries.callWithRetries(settings, () -> snapshot.readPage(cursor));
      deletePage(page);
      cursor = page.nextCursor().orElse(cursor);
      return page.nextCursor().isPresent();
    }
  }
}
