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
import java.util.List;
import java.util.Optional;

/**
 * Gives an empty cluster with any shard count the state of a backup. Meanwhile its nodes serve only
 * the session {@code database}, which must have no other user.
 */
public final class Restore {
  private static final String AWAITING_ADVICE =
      "the cluster was formed with init --for-restore, and stays locked until a restore completes";

  private Restore() {}

  /** Verifies the whole backup, and then writes it. Several machines divide both steps. */
  public static TransferResult restoreBackup(
      Database database, ObjectStore store, TransferSettings settings)
      throws IOException, InterruptedException {
    return restoreBackup(database, new BackupSource(store), settings);
  }

  /** Restores the state that {@code source} selects, instead of the latest one. */
  public static TransferResult restoreBackup(
      Database database, BackupSource source, TransferSettings settings)
      throws IOException, InterruptedException {
    try (BackupReader reader = new BackupReader(source, settings);
        RestoreRun run = ToolAccess.getAccess(database).createRestoreRun()) {
      if (settings.machine().isCoordinator()) {
        coordinateRestore(database, run, reader, source.store().getLocation(), settings);
      } else if (!new RestoreShare(database, reader, settings).joinRestore(run)) {
        checkEarlierRestore(database, reader, settings);
      }
      return reader.createResult();
    } catch (TransferException exception) {
      throw convertLockRefusal(exception);
    }
  }

  private static void coordinateRestore(
      Database database,
      RestoreRun run,
      BackupReader reader,
      String path,
      TransferSettings settings)
      throws IOException, InterruptedException {
    String backupId = reader.computeBackupId();
    boolean isResumeAllowed = settings.isResumeAllowed();
    Retries.awaitWithRetries(settings, () -> run.checkCluster(backupId, isResumeAllowed));
    // The lock precedes the verification, during which the cluster would answer as an empty one.
    RestoreShare share = new RestoreShare(database, reader, settings);
    try {
      RestoreRecord record =
          Retries.awaitWithRetries(
              settings, () -> run.beginWriting(backupId, path, isResumeAllowed));
      BatchWriter writer = createWriter(database, settings, record);
      boolean wasComplete = record.phase() == Phase.COMPLETE;
      if (!wasComplete) {
        share.writeFiles(writer);
        share.waitForAllFiles(writer);
        Retries.awaitWithRetries(settings, run::unlockCluster);
      }
      writer.deleteProgress();
      if (wasComplete) {
        checkEarlierRestore(database, reader, settings);
      }
      deleteJobRow(database, settings);
    } catch (IOException | DatabaseException exception) {
      throw TransferException.createInterruption("restore", exception);
    }
  }

  private static void checkEarlierRestore(
      Database database, BackupReader reader, TransferSettings settings)
      throws IOException, InterruptedException {
    reader.verifyFiles(MachineShare.SINGLE);
    requireRestoredRows(new RowComparison(database, settings), reader);
    settings.log().accept("the restore was already complete, so nothing was written");
  }

  /** Deletes the rows of the cluster's incomplete restore; see {@link RestoreRun#unlockCluster}. */
  public static void abandonRestore(Database database, TransferSettings settings)
      throws IOException, InterruptedException {
    try (RestoreRun run = ToolAccess.getAccess(database).createRestoreRun()) {
      RestoreRecord record = Retries.awaitWithRetries(settings, run::beginDeleting);
      if (record.isAwaitingBackup()) {
        throw new TransferException(
            "the cluster has no incomplete restore, and no row was deleted; " + AWAITING_ADVICE);
      }
      if (record.phase() == Phase.DELETING) {
        RowDeletion.deleteAllRows(database, run, settings);
      }
      createWriter(database, settings, record).deleteProgress();
      boolean hadJobRow = deleteJobRow(database, settings);
      if (record.phase() == Phase.DELETING) {
        if (Retries.awaitWithRetries(settings, run::unlockCluster).isAwaitingBackup()) {
          settings.log().accept(AWAITING_ADVICE);
        }
      } else if (!hadJobRow && (record.phase() == Phase.COMPLETE || record.sequenceNumber() == 0)) {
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
        MachineShare.SINGLE,
        new long[reader.getFileCount()],
        (fileIndex, block) -> {
          List<Row> rows =
              block.rows().stream().filter(row -> !row.key().isInReservedNamespace()).toList();
          requireRestoredBatch(
              comparison, new Batch(fileIndex, block.offset(), block.endOffset(), rows));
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
