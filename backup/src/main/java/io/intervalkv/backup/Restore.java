package io.intervalkv.backup;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseException;
import io.intervalkv.client.EnumerationCursor;
import io.intervalkv.client.EnumerationPage;
import io.intervalkv.client.PinnedSnapshot;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.protocol.Key;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;

/** Writes the rows of a backup into a cluster with any shard count. */
public final class Restore {
  private static final Duration EMPTINESS_PIN_DURATION = Duration.ofMinutes(10);
  private static final int EMPTINESS_PAGE_ROW_COUNT = 100;

  private Restore() {}

  /**
   * Verifies the whole backup, and then writes it.
   *
   * @param isOverwriteAllowed whether the cluster may hold rows; those that the backup lacks stay
   */
  public static TransferResult restoreBackup(
      Database database, Path directory, boolean isOverwriteAllowed, TransferSettings settings)
      throws IOException, InterruptedException {
    BackupReader reader = new BackupReader(directory, settings);
    Manifest manifest = reader.getManifest();
    WriteJob job = WriteJob.createRestore(directory, "the snapshot " + manifest.snapshotToken());
    // Also before the verification, which can take long.
    checkCluster(database, job, isOverwriteAllowed, settings);
    reader.verifyFiles();
    checkCluster(database, job, isOverwriteAllowed, settings);
    try {
      JobWriter writer = JobWriter.startJob(database, settings, job);
      reader.visitVerifiedBlocks(
          "restore",
          writer.readPositions(manifest.files().size()),
          (fileIndex, offset, block) ->
              writer.writeBatch(fileIndex, offset, block.endOffset(), block.rows()));
      writer.removeJob();
    } catch (IOException | DatabaseException exception) {
      throw TransferException.createInterruption("restore", exception);
    }
    return manifest.createResult();
  }

  /** Removes the record of the cluster's incomplete restore. Its rows stay. */
  public static void abandonRestore(Database database, Path directory, TransferSettings settings)
      throws InterruptedException {
    JobWriter.abandonJob(database, settings, WriteJob.createRestore(directory, ""));
  }

  private static void checkCluster(
      Database database, WriteJob job, boolean isOverwriteAllowed, TransferSettings settings)
      throws InterruptedException {
    if (JobWriter.findResumableJob(database, settings, job).isPresent() || isOverwriteAllowed) {
      return;
    }
    Optional<Key> key = Retries.callWithRetries(settings, () -> findAnyKey(database));
    if (key.isPresent()) {
      throw new TransferException(
          "the cluster is not empty: it has rows in the namespace \"%s\"; restore into a new cluster, or merge with --overwrite"
              .formatted(key.get().getNamespace()));
    }
  }

  private static Optional<Key> findAnyKey(Database database) {
    try (PinnedSnapshot snapshot = database.pinSnapshot(EMPTINESS_PIN_DURATION)) {
      Queue<EnumerationCursor> cursors = new ArrayDeque<>(snapshot.createCursorsForAllNamespaces());
      while (!cursors.isEmpty()) {
        EnumerationPage page = snapshot.readPage(cursors.remove(), EMPTINESS_PAGE_ROW_COUNT);
        for (VersionedValue row : page.rows()) {
          if (!WriteJob.isJobKey(row.key())) {
            return Optional.of(row.key());
          }
        }
        page.nextCursor().ifPresent(cursors::add);
      }
      return Optional.empty();
    }
  }
}
