package io.intervalkv.backup;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseException;
import io.intervalkv.client.ReadView;
import io.intervalkv.client.RestoreInProgressException;
import io.intervalkv.client.tooling.RestoreRun;
import io.intervalkv.client.tooling.ToolAccess;
import io.intervalkv.protocol.message.RestoreRecord;
import io.intervalkv.protocol.message.RestoreRecord.Phase;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * Gives an empty cluster with any shard count the state of a backup. Meanwhile its nodes serve only
 * the session {@code database}, which must have no other user.
 */
public final class Restore {
  private Restore() {}

  /** Verifies the whole backup, and then writes it. */
  public static TransferResult restoreBackup(
      Database database, Path directory, TransferSettings settings)
      throws IOException, InterruptedException {
    BackupReader reader = new BackupReader(directory, settings);
    String backupId = reader.getManifest().computeBackupId();
    String path = WriteJob.formatPath(directory);
    boolean isResumeAllowed = settings.isResumeAllowed();
    try (RestoreRun run = ToolAccess.getAccess(database).createRestoreRun()) {
      // Also before the verification, which can take long.
      Retries.awaitWithRetries(settings, () -> run.checkCluster(backupId, isResumeAllowed));
      reader.verifyFiles();
      try {
        RestoreRecord record =
            Retries.awaitWithRetries(
                settings, () -> run.beginWriting(backupId, path, isResumeAllowed));
        BatchWriter writer = createWriter(database, settings, record);
        boolean wasComplete = record.phase() == Phase.COMPLETE;
        if (!wasComplete) {
          writeBlocks(reader, writer);
          Retries.awaitWithRetries(settings, run::unlockCluster);
        }
        writer.deleteProgress();
        if (wasComplete) {
          requireRestoredRows(new RowComparison(database, settings), reader);
          settings.log().accept("the restore was already complete, so nothing was written");
        }
        deleteJobRow(database, settings);
      } catch (IOException | DatabaseException exception) {
        throw TransferException.createInterruption("restore", exception);
      }
    } catch (TransferException exception) {
      throw convertLockRefusal(exception);
    }
    return reader.getManifest().createResult();
  }

  /** Deletes the rows of the cluster's incomplete restore, and unlocks the cluster. */
  public static void abandonRestore(Database database, TransferSettings settings)
      throws IOException, InterruptedException {
    try (RestoreRun run = ToolAccess.getAccess(database).createRestoreRun()) {
      RestoreRecord record = Retries.awaitWithRetries(settings, run::beginDeleting);
      if (record.phase() == Phase.DELETING) {
        RowDeletion.deleteAllRows(database, run, settings);
        Retries.awaitWithRetries(settings, run::unlockCluster);
      }
      createWriter(database, settings, record).deleteProgress();
      boolean hadJobRow = deleteJobRow(database, settings);
      if (!hadJobRow && (record.phase() == Phase.COMPLETE || record.sequenceNumber() == 0)) {
        throw new TransferException(
            "the cluster has no incomplete restore, and no row was deleted");
      }
    } catch (DatabaseException exception) {
      throw TransferException.createIncompleteAbandonment("restore", exception);
    } catch (TransferException exception) {
      throw convertLockRefusal(exception);
    }
  }

  /**
   * Throws unless each row of an application has the backup's value. The recorded completion may be
   * that of an earlier restore, because a run that dies before its lock leaves no record. Rows in
   * reserved namespaces expire, so they are not compared.
   */
  private static void requireRestoredRows(RowComparison comparison, BackupReader reader)
      throws IOException, InterruptedException {
    reader.visitVerifiedBlocks(
        "comparison",
        new long[reader.getManifest().files().size()],
        (fileIndex, offset, block) -> {
          List<Row> rows =
              block.rows().stream().filter(row -> !row.key().isInReservedNamespace()).toList();
          requireRestoredBatch(comparison, new Batch(fileIndex, offset, block.endOffset(), rows));
        });
  }

  private static void requireRestoredBatch(RowComparison comparison, Batch batch)
      throws InterruptedException {
    try {
      comparison.checkBatch(batch, Restore::checkRestoredRows);
    } catch (ReadMeter.ReadLimitException _) {
      List<Row> rows = batch.rows();
      requireRestoredBatch(comparison, batch.withRows(rows.subList(0, rows.size() / 2)));
      requireRestoredBatch(comparison, batch.withRows(rows.subList(rows.size() / 2, rows.size())));
    }
  }

  private static void checkRestoredRows(ReadView view, Batch batch) {
    RowComparison.findDifference(view, batch, /* allowsOtherValues= */ false)
        .ifPresent(
            difference -> {
              throw new TransferException(
                  "the cluster has no incomplete restore, and nothing was written; an earlier restore of this backup is complete, but %s; to restore it again, omit --resume, and use an empty cluster"
                      .formatted(difference));
            });
  }

  /** A shard refuses a restore only if another run owns its lock, or has removed it. */
  private static TransferException convertLockRefusal(TransferException exception) {
    return exception.getCause() instanceof RestoreInProgressException
        ? new TransferException(
            "another process has started, continued, finished or abandoned a restore of this cluster",
            exception)
        : exception;
  }

  static BatchWriter createWriter(
      Database database, TransferSettings settings, RestoreRecord record) {
    return new BatchWriter(database, settings, Long.toHexString(record.jobId()));
  }

  private static void writeBlocks(BackupReader reader, BatchWriter writer)
      throws IOException, InterruptedException {
    reader.visitVerifiedBlocks(
        "restore",
        writer.readPositions(reader.getManifest().files().size()),
        (fileIndex, offset, block) -> writeBlock(writer, fileIndex, offset, block));
  }

  static void writeBlock(BatchWriter writer, int fileIndex, long offset, BlockFormat.Block block)
      throws InterruptedException {
    writer.writeBatch(
        new Batch(fileIndex, offset, block.endOffset(), block.rows()),
        List.of(),
        transaction -> block.rows().forEach(row -> transaction.restoreRow(row.key(), row.value())));
  }

  /** Deletes the row that marks an incomplete restore of release 0.1.0; returns if it existed. */
  private static boolean deleteJobRow(Database database, TransferSettings settings)
      throws InterruptedException {
    return Retries.runTransaction(
        database,
        settings,
        transaction -> {
          Optional<WriteJob> job =
              WriteJob.listJobs(transaction).stream().filter(WriteJob::isRestore).findFirst();
          job.ifPresent(restore -> transaction.restoreRow(restore.getKey(), null));
          return job.isPresent();
        });
  }
}
