package io.intervalkv.server.shard.leader;

import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.shard.concurrency.KeyHolder;
import io.intervalkv.server.shard.concurrency.VersionBounds;
import io.intervalkv.server.shard.replicated.ShardStateMachine;
import io.intervalkv.server.statemachine.LoopContext;
import io.intervalkv.server.time.TimeReading;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Provides what all kinds of reads need: a version, a barrier, waits for writers, and the last
 * check.
 */
final class ReadCoordinator {
  private static final long STALL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final LoopContext loopContext;
  private final int shardId;
  private final ShardStateMachine stateMachine;
  private final VersionBounds bounds;
  private final RestoreLock restoreLock;
  private final RecoveryService recovery;

  ReadCoordinator(
      LoopContext loopContext,
      int shardId,
      ShardStateMachine stateMachine,
      VersionBounds bounds,
      RestoreLock restoreLock,
      RecoveryService recovery) {
    this.loopContext = loopContext;
    this.shardId = shardId;
    this.stateMachine = stateMachine;
    this.bounds = bounds;
    this.restoreLock = restoreLock;
    this.recovery = recovery;
  }

  long selectVersion(long sessionVersion, long atVersion) {
    return atVersion == Request.Read.LATEST
        ? bounds.computeFreshVersion(sessionVersion)
        : atVersion;
  }

  /**
   * Returns whether a version query that has got no answer from {@code silentShardIds} may have
   * missed a decided commit of this shard above {@code version}.
   */
  boolean mayHaveMissedCommit(long version, List<Integer> silentShardIds) {
    return silentShardIds.contains(shardId)
        || bounds.getForeignVersions().hasCommitAbove(version, silentShardIds);
  }

  /**
   * Returns whether all latest reads are marked as in doubt. Only sessions of format 6 use that
   * mark, and it makes them run the version query that later sessions always run.
   */
  boolean isVersionQueryRequired() {
    return loopContext.getClusterMap().getFormat().activeVersion() >= FormatRange.VERSION_7;
  }

  /** See {@link LoopContext#readClusterTime}. */
  TimeReading readClusterTime() {
    return loopContext.readClusterTime();
  }

  /** See {@link LoopContext#isTimeDisproved}. */
  boolean isTimeDisproved(TimeReading reading) {
    return loopContext.isTimeDisproved(reading);
  }

  /** Returns whether a committed entry binds all later leaders to a promise of {@code version}. */
  boolean isCovered(long version) {
    return version <= getCoveredVersion();
  }

  long getCoveredVersion() {
    return stateMachine.getMaxVersion();
  }

  /** The commit of the barrier proves leadership, and binds later leaders to the promise. */
  void waitForBarrier(long version, Runnable callback) {
    bounds.logBarrier(version).runAfterApplied(callback);
  }

  /** Returns whether {@code writer} has been undecided for so long that recovery has begun. */
  boolean isOverdue(KeyHolder writer) {
    return writer.isRecoveryDue(loopContext.getEventLoop().getMonotonicNanos());
  }

  /** Returns whether recovery has failed to decide {@code writer} for longer than a failover. */
  boolean isStalled(KeyHolder writer) {
    return writer.isRecoveryDue(loopContext.getEventLoop().getMonotonicNanos() - STALL_DELAY_NANOS);
  }

  void waitForDecision(KeyHolder writer, KeyHolder.DecisionWaiter waiter) {
    recovery.waitForDecision(writer, waiter);
  }

  long getGcVersion() {
    return stateMachine.getBounds().gcVersion();
  }

  /**
   * Returns a refusal if garbage collection or a restore has passed {@code version}, or a restore
   * has locked the shard for the sender of {@code restoreRunId}.
   */
  Reply.@Nullable Failure checkReadable(long version, long restoreRunId) {
    Reply.Failure refusal = restoreLock.checkAccess(restoreRunId);
    long minVersion = Math.max(getGcVersion(), restoreLock.getMinVersion());
    if (refusal != null || version >= minVersion) {
      return refusal;
    }
    countEvent("reads_below_gc_version");
    return new Reply.Failure(
        ErrorCode.SNAPSHOT_TOO_OLD,
        "version "
            + version
            + " is below the oldest readable version "
            + minVersion
            + bounds.getEarlyCollection().describeCause(version));
  }

  void countEvent(String counterName) {
    loopContext.countEvent(counterName);
  }
}
