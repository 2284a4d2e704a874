package io.intervalkv.backup;

import io.intervalkv.client.Database;
import io.intervalkv.client.EnumerationCursor;
import io.intervalkv.client.EnumerationPage;
import io.intervalkv.client.PinnedSnapshot;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.protocol.Key;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Deletes the rows of one shard of a cluster that an abandoned restore has locked. */
final class RowDeletion implements WorkerPool.StepSequence {
  private static final Duration PIN_DURATION = Duration.ofMinutes(10);

  private final Database database;
  private final TransferSettings settings;
  private final PinnedSnapshot snapshot;
  private final Progress progress;
  private EnumerationCursor cursor;

  private RowDeletion(
      Database database,
      TransferSettings settings,
      PinnedSnapshot snapshot,
      Progress progress,
      EnumerationCursor cursor) {
    this.database = database;
    this.settings = settings;
    this.snapshot = snapshot;
    this.progress = progress;
    this.cursor = cursor;
  }

  static void deleteAllRows(Database database, TransferSettings settings)
      throws IOException, InterruptedException {
    try (PinnedSnapshot snapshot =
            Retries.callWithRetries(settings, () -> database.pinSnapshot(PIN_DURATION));
        Progress progress =
            new Progress("deletion", () -> "the cluster is locked", settings.log())) {
      PinRenewal renewal = new PinRenewal(snapshot, PIN_DURATION, settings.log());
      WorkerPool.runSequences(
          snapshot.createCursorsForAllNamespaces().stream()
              .map(cursor -> new RowDeletion(database, settings, snapshot, progress, cursor))
              .toList(),
          settings.parallelism(),
          renewal::renewPinIfDue);
    }
  }

  @Override
  public boolean runStep() throws InterruptedException {
    EnumerationPage page = Retries.callWithRetries(settings, () -> snapshot.readPage(cursor));
    List<Key> keys =
        page.rows().stream()
            .map(VersionedValue::key)
            .filter(key -> !WriteJob.isJobKey(key))
            .toList();
    Retries.runTransaction(
        database,
        settings,
        transaction -> {
          keys.forEach(key -> transaction.restoreRow(key, null));
          return true;
        });
    progress.addWork(keys.size(), keys.stream().mapToLong(Key::getSizeBytes).sum());
    cursor = page.nextCursor().orElse(cursor);
    return page.nextCursor().isPresent();
  }
}
