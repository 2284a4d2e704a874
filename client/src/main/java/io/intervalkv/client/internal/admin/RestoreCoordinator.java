package io.intervalkv.client.internal.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.intervalkv.client.Transaction;
import io.intervalkv.client.Value;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.client.internal.session.Replies;
import io.intervalkv.client.internal.session.Session;
import io.intervalkv.client.internal.transaction.IdempotencyRows;
import io.intervalkv.client.tooling.RestoreRefusedException;
import io.intervalkv.client.tooling.RestoreRun;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RestoreRecord;
import io.intervalkv.protocol.message.RestoreRecord.Phase;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Moves a cluster through the phases of a restore. A transition commits on the first data shard,
 * and is then copied to all. Each step starts from that shard's record, so any run can continue
 * after the death of another.
 */
final class RestoreCoordinator implements RestoreRun {
  /** Several times the prepare horizon, after which a delayed attempt cannot commit. */
  private static final long MAX_PREPARE_DELAY_MICROS = TimeUnit.MINUTES.toMicros(5);

  private final Session session;

  /** Drawn on the event loop, by the first step. */
  private volatile long runId = RestoreRecord.NO_RUN_ID;

  /** The latest record that {@link #joinWriting} has found on all shards. */
  private volatile RestoreRecord joinedRecord = RestoreRecord.INITIAL;

  RestoreCoordinator(Session session) {
    this.session = session;
  }

  @Override
  public CompletableFuture<RestoreRecord> checkCluster(String backupId, boolean isResumeAllowed) {
    return runStep(record -> checkRecord(record, backupId, isResumeAllowed));
  }

  @Override
  public CompletableFuture<RestoreRecord> beginWriting(
      String backupId, String path, boolean isResumeAllowed) {
    return runStep(
        record ->
            checkRecord(record, backupId, isResumeAllowed)
                .thenCompose(
                    ignored ->
                        isResumeAllowed && isCompleteRestore(record, backupId)
                            ? completedFuture(record)
                            : lockCluster(record, backupId, path)
                                .thenCompose(this::finishChecking)));
  }

  @Override
  public CompletableFuture<RestoreRecord> joinWriting(String backupId) {
    return runStep(
        record -> {
          if (record.phase() == Phase.COMPLETE && record.backupId().equals(backupId)) {
            // Its owner may not have unlocked all shards yet.
            return copyRecord(record);
          }
          if (record.phase() != Phase.WRITING || record.equals(joinedRecord)) {
            return completedFuture(record);
          }
          checkResumable(record, backupId, /* isResumeAllowed= */ true);
          runId = record.runId();
          return copyRecord(record).thenApply(copied -> joinedRecord = copied);
        });
  }

  @Override
  public CompletableFuture<RestoreRecord> beginDeleting() {
    return runStep(
        record ->
            switch (record.phase()) {
              case NONE, COMPLETE -> copyRecord(record);
              // The restore has written nothing, so any row belongs to an application.
              case CHECKING -> endChecking(record);
              case WRITING, DELETING -> changePhase(record, Phase.DELETING, 0);
            });
  }

  @Override
  public void discardRow(Transaction transaction, VersionedValue row, long snapshotVersion) {
    if (IdempotencyRows.isFence(row)) {
      return;
    }
    // The restore may have replaced a fence with this result.
    boolean needsFence =
        row.key().isIdempotencyRow()
            && snapshotVersion - row.writeVersion() < MAX_PREPARE_DELAY_MICROS;
    transaction.restoreRow(
        row.key(), needsFence ? new Value.Bytes(IdempotencyRows.createFenceValue()) : null);
  }

  @Override
  public CompletableFuture<RestoreRecord> unlockCluster() {
    return runStep(
        record -> {
          if (record.runId() != runId) {
            throw createTakeoverRefusal();
          }
          return switch (record.phase()) {
            case NONE, COMPLETE -> copyRecord(record);
            case CHECKING -> endChecking(record);
            case WRITING ->
                // The version of its snapshot covers the batches of all runs.
                EmptinessCheck.findAnyRow(session)
                    .thenCompose(check -> changePhase(record, Phase.COMPLETE, check.version()));
            case DELETING -> requireEmpty().thenCompose(version -> endDeleting(record, version));
          };
        });
  }

  @Override
  public void close() {
    session.submitTask(() -> session.getRouter().setRestoreRunId(RestoreRecord.NO_RUN_ID));
  }

  private CompletableFuture<RestoreRecord> endChecking(RestoreRecord record) {
    return record.isAwaitingBackup() ? copyRecord(record) : changePhase(record, Phase.NONE, 0);
  }

  /** A cluster that was formed for a restore stays locked for the next one. */
  private CompletableFuture<RestoreRecord> endDeleting(RestoreRecord record, long emptyVersion) {
    if (!session.getPublishedMap().isRestoreRequired()) {
      return changePhase(record, Phase.NONE, emptyVersion);
    }
    return commitRecord(
        new RestoreRecord(
            record.sequenceNumber() + 1,
            Phase.CHECKING,
            record.jobId(),
            runId,
            emptyVersion,
            "",
            ""));
  }

  private CompletableFuture<RestoreRecord> checkRecord(
      RestoreRecord record, String backupId, boolean isResumeAllowed) {
    if (record.isAwaitingBackup()) {
      return completedFuture(record);
    }
    if (record.isLocked()) {
      checkResumable(record, backupId, isResumeAllowed);
      return completedFuture(record);
    }
    // Its owner may have died before it had unlocked all shards.
    CompletableFuture<RestoreRecord> unlocked = copyRecord(record);
    return isResumeAllowed && isCompleteRestore(record, backupId)
        ? unlocked
        : unlocked.thenCompose(ignored -> requireEmpty()).thenApply(version -> record);
  }

  private CompletableFuture<RestoreRecord> lockCluster(
      RestoreRecord record, String backupId, String path) {
    if (record.isLocked() && !record.isAwaitingBackup()) {
      return changePhase(record, record.phase(), 0);
    }
    return commitRecord(
        new RestoreRecord(
            record.sequenceNumber() + 1,
            record.isAwaitingBackup() ? Phase.WRITING : Phase.CHECKING,
            /* jobId= */ runId,
            runId,
            record.minVersion(),
            backupId,
            path));
  }

  private void checkResumable(RestoreRecord record, String backupId, boolean isResumeAllowed) {
    String state = "the cluster has an incomplete restore of " + record.path();
    if (record.phase() == Phase.DELETING) {
      throw new RestoreRefusedException(
          state + ", which is being abandoned; finish that with --abandon");
    }
    if (!record.backupId().equals(backupId)) {
      throw new RestoreRefusedException(
          "%s, whose input was %s, not %s; resume it with that input, or delete its rows with --abandon"
              .formatted(state, record.backupId(), backupId));
    }
    if (!isResumeAllowed && record.runId() != runId) {
      throw new RestoreRefusedException(
          state + "; continue it with --resume, or delete its rows with --abandon");
    }
  }

  private static boolean isCompleteRestore(RestoreRecord record, String backupId) {
    return record.phase() == Phase.COMPLETE && record.backupId().equals(backupId);
  }

  /** An application may have committed between {@link #checkCluster} and the lock. */
  private CompletableFuture<RestoreRecord> finishChecking(RestoreRecord record) {
    if (record.phase() != Phase.CHECKING) {
      return completedFuture(record);
    }
    return EmptinessCheck.findAnyRow(session)
        .thenCompose(
            check ->
                changePhase(record, check.namespace() == null ? Phase.WRITING : Phase.NONE, 0)
                    .thenApply(
                        nextRecord -> {
                          checkEmpty(check);
                          return nextRecord;
                        }));
  }

  /** Returns a fresh version at which the cluster is empty. */
  private CompletableFuture<Long> requireEmpty() {
    return EmptinessCheck.findAnyRow(session)
        .thenApply(
            check -> {
              checkEmpty(check);
              return check.version();
            });
  }

  private static void checkEmpty(EmptinessCheck.Result check) {
    if (check.namespace() != null) {
      throw new RestoreRefusedException(
          "the cluster is not empty: it has rows in the namespace \"%s\"; restore into a new cluster"
              .formatted(check.namespace()));
    }
  }

  /** Applies {@code step} to the record of the first shard. */
  private CompletableFuture<RestoreRecord> runStep(
      Function<RestoreRecord, CompletableFuture<RestoreRecord>> step) {
    CompletableFuture<RestoreRecord> record =
        session
            .<Long>submitCall(
                result -> {
                  if (runId == RestoreRecord.NO_RUN_ID) {
                    runId = session.getLoop().getRandom().nextLong(1, Long.MAX_VALUE);
                  }
                  result.complete(runId);
                })
            .thenCompose(ignored -> sendToFirstShard(RestoreRecord.INITIAL));
    return session.wrapCall(record.thenCompose(step));
  }

  /** Makes this run the owner of the successor of {@code record}. */
  private CompletableFuture<RestoreRecord> changePhase(
      RestoreRecord record, Phase phase, long minVersion) {
    return commitRecord(
        new RestoreRecord(
            record.sequenceNumber() + 1,
            phase,
            record.jobId(),
            runId,
            Math.max(record.minVersion(), minVersion),
            record.backupId(),
            record.path()));
  }

  private CompletableFuture<RestoreRecord> commitRecord(RestoreRecord record) {
    return sendToFirstShard(record)
        .thenCompose(
            storedRecord -> {
              if (!storedRecord.equals(record)) {
                throw createTakeoverRefusal();
              }
              return copyRecord(record);
            });
  }

  private CompletableFuture<RestoreRecord> sendToFirstShard(RestoreRecord record) {
    int shardId = session.getPublishedMap().getDataShards().get(0).shardId();
    return sendRecord(shardId, record);
  }

  /** Offers {@code record} to one shard, and returns the record that it has afterwards. */
  private CompletableFuture<RestoreRecord> sendRecord(int shardId, RestoreRecord record) {
    return session.submitCall(
        result ->
            Replies.requestReply(
                session,
                "the restore",
                shardId,
                new Request.UpdateRestore(record),
                session.computeDeadlineNanos(),
                Reply.RestoreReply.class,
                reply -> result.complete(reply.record()),
                result::completeExceptionally));
  }

  /** Sends a committed record to all shards, and selects the run id that they then accept. */
  private CompletableFuture<RestoreRecord> copyRecord(RestoreRecord record) {
    long acceptedRunId = record.isLocked() ? runId : RestoreRecord.NO_RUN_ID;
    return CompletableFuture.allOf(
            session.listDataShardIds().stream()
                .map(shardId -> sendRecord(shardId, record))
                .toArray(CompletableFuture<?>[]::new))
        .thenCompose(
            ignored ->
                session.submitCall(
                    result -> {
                      session.getRouter().setRestoreRunId(acceptedRunId);
                      result.complete(record);
                    }));
  }

  private static RestoreRefusedException createTakeoverRefusal() {
    return new RestoreRefusedException(
        "another process has started, continued or abandoned a restore of this cluster");
  }
}
