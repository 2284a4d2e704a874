package io.intervalkv.client.tooling;

import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.message.RestoreRecord;
import java.util.concurrent.CompletableFuture;

/**
 * Locks a cluster for a tool that restores a backup. While this run owns the restore, nodes serve
 * only its session, which must therefore have no other user. Each step can be repeated after a
 * {@link DatabaseUnavailableException}, and fails with {@link RestoreRefusedException} if the
 * cluster's state excludes it. Run one step at a time.
 */
public interface RestoreRun extends AutoCloseable {
  /** Holds the progress of restores and imports. A cluster with no other rows is empty. */
  String PROGRESS_NAMESPACE = Key.TRANSFER_NAMESPACE;

  /** Fails if {@link #beginWriting} would be refused now. Locks nothing. */
  CompletableFuture<RestoreRecord> checkCluster(String backupId, boolean isResumeAllowed);

  /**
   * Locks an empty cluster, or with {@code isResumeAllowed} takes over the restore of {@code
   * backupId} from its owner.
   *
   * @return a record in the phase {@code WRITING}, or {@code COMPLETE} if the resumed restore was
   *     complete
   */
  CompletableFuture<RestoreRecord> beginWriting(
      String backupId, String path, boolean isResumeAllowed);

  /**
   * Returns the cluster's record. In the phase {@code WRITING}, nodes then serve this session too,
   * until the restore has another owner. A restore of {@code backupId} is returned as {@code
   * COMPLETE} only after all shards are unlocked. Call no other step of this run.
   */
  CompletableFuture<RestoreRecord> joinWriting(String backupId);

  /**
   * Takes over an incomplete restore to abandon it.
   *
   * @return a record in the phase {@code DELETING}, in which the caller must discard all rows. In
   *     any other phase, no row belongs to a restore.
   */
  CompletableFuture<RestoreRecord> beginDeleting();

  /**
   * Discards {@code row}, which a snapshot at {@code snapshotVersion} has returned in the phase
   * {@code DELETING}. It leaves a fence wherever a delayed attempt may depend on one.
   */
  void discardRow(Transaction transaction, VersionedValue row, long snapshotVersion);

  /**
   * Returns the cluster to applications, after the caller has written or deleted all rows. After a
   * deletion, a cluster that was formed for a restore waits for another one instead.
   */
  CompletableFuture<RestoreRecord> unlockCluster();

  /** Makes the session an ordinary one again. The cluster of an incomplete restore stays locked. */
  @Override
  void close();
}
