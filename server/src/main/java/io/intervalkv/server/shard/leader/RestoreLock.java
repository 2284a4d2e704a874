package io.intervalkv.server.shard.leader;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RestoreRecord;
import io.intervalkv.server.shard.concurrency.CommandLog;
import io.intervalkv.server.shard.concurrency.VersionBounds;
import io.intervalkv.server.shard.replicated.ShardCommand;
import io.intervalkv.server.statemachine.Responder;
import org.jspecify.annotations.Nullable;

/**
 * Gives a shard either to applications or to the one run that owns a restore. It uses the record at
 * the end of the leader's log, because a vote or a read barrier commits only after that record.
 */
final class RestoreLock {
  private static final Reply.Failure LOCKED =
      new Reply.Failure(
          ErrorCode.RESTORE_IN_PROGRESS,
          "the cluster refuses applications until its restore is complete; see 'intervalkv status'");
  private static final Reply.Failure NOT_OWNER =
      new Reply.Failure(
          ErrorCode.RESTORE_IN_PROGRESS,
          "another process has continued, finished or abandoned the restore");

  private final CommandLog log;
  private final VersionBounds bounds;
  private final boolean isRestoreRequired;
  private RestoreRecord record;

  RestoreLock(CommandLog log, VersionBounds bounds, RestoreRecord storedRecord, ClusterMap map) {
    this.isRestoreRequired = map.isRestoreRequired();
    this.log = log;
    this.bounds = bounds;
    this.record = storedRecord.applyInitialLock(map);
  }

  /** Returns the reason to refuse {@code request}, or null. Requests that end work always pass. */
  Reply.@Nullable Failure checkRequest(Request request, long runId) {
    Reply.Failure failure = checkAccess(runId);
    if (failure == null) {
      return null;
    }
    return switch (request) {
      case Request.Read _,
          Request.Scan _,
          Request.Enumerate _,
          Request.ReadFeed _,
          Request.Prepare _ ->
          failure;
      case Request.Pin pin when pin.durationMicros() > 0 -> failure;
      default -> null;
    };
  }

  /** Returns why the sender of {@code runId} cannot access rows now, or null. */
  Reply.@Nullable Failure checkAccess(long runId) {
    if (runId == RestoreRecord.NO_RUN_ID) {
      return record.isLocked() ? LOCKED : null;
    }
    return record.isLocked() && runId == record.runId() ? null : NOT_OWNER;
  }

  boolean isVoteAllowed(long runId) {
    return checkAccess(runId) == null && record.phase() != RestoreRecord.Phase.CHECKING;
  }

  /** See {@link RestoreRecord#minVersion}. */
  long getMinVersion() {
    return record.minVersion();
  }

  /** Also logs an unchanged record, whose commit proves that the reply is not stale. */
  void logRecord(RestoreRecord newRecord, Responder responder) {
    if (newRecord.sequenceNumber() > record.sequenceNumber()) {
      // The tool of release 0.3.0 unlocks after each abandonment. It copies only what it gets back.
      boolean isEmpty = record.isAwaitingBackup() || record.phase() == RestoreRecord.Phase.DELETING;
      record =
          isRestoreRequired && isEmpty && newRecord.phase() == RestoreRecord.Phase.NONE
              ? newRecord.withAwaitedBackup()
              : newRecord;
    }
    Reply reply = new Reply.RestoreReply(record);
    bounds.logBarrier(record.minVersion());
    log.appendCommand(new ShardCommand.SetRestore(record))
        .runAfterApplied(() -> responder.sendReply(reply));
  }
}
