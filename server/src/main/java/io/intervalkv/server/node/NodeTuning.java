package io.intervalkv.server.node;

import io.intervalkv.raft.RaftSettings;
import io.intervalkv.server.metadata.MembershipSettings;
import io.intervalkv.server.peer.FailureDetectionSettings;
import io.intervalkv.server.replica.RepairSettings;
import io.intervalkv.server.request.RequestLimits;
import io.intervalkv.server.shard.ShardSettings;
import io.intervalkv.storage.state.StateStoreSettings;
import io.intervalkv.storage.wal.LogSettings;
import io.intervalkv.transport.diagnostics.SlowLog;
import java.time.Duration;

/**
 * The settings of a node that may differ between nodes and between restarts.
 *
 * @param maxReplayBytes the size of applied log entries per loop at which the state is flushed,
 *     which, with the write buffers, bounds the entries that a restart applies again
 * @param slowThreshold the duration from which a request appears in the {@link SlowLog}
 * @param entryBufferBytes the memory for the unapplied entries of all replicas of the node
 */
public record NodeTuning(
    RaftSettings raft,
    LogSettings log,
    StateStoreSettings stateStore,
    FailureDetectionSettings failureDetection,
    ShardSettings shard,
    RepairSettings repair,
    RequestLimits requestLimits,
    long maxReplayBytes,
    Duration slowThreshold,
    MembershipSettings membership,
    long entryBufferBytes) {
  private static final long MIN_BACKLOG_BYTES = 1 << 20;

  public static final NodeTuning DEFAULT =
      new NodeTuning(
          RaftSettings.DEFAULT,
          LogSettings.DEFAULT,
          StateStoreSettings.DEFAULT,
          FailureDetectionSettings.DEFAULT,
          ShardSettings.DEFAULT,
          RepairSettings.DEFAULT,
          RequestLimits.DEFAULT,
          256L << 20);

  public NodeTuning {
    if (failureDetection.tickInterval().toNanos() > raft.heartbeatIntervalNanos()) {
      throw new IllegalArgumentException(
          "tickInterval=%s exceeds heartbeatIntervalNanos=%d"
              .formatted(failureDetection.tickInterval(), raft.heartbeatIntervalNanos()));
    }
  }

  public NodeTuning(
      RaftSettings raft,
      LogSettings log,
      StateStoreSettings stateStore,
      FailureDetectionSettings failureDetection,
      ShardSettings shard,
      RepairSettings repair,
      RequestLimits requestLimits,
      long maxReplayBytes) {
    this(
        raft,
        log,
        stateStore,
        failureDetection,
        shard,
        repair,
        requestLimits,
        maxReplayBytes,
        SlowLog.DEFAULT_THRESHOLD,
        MembershipSettings.DEFAULT,
        Long.MAX_VALUE);
  }

  public NodeTuning withSlowThreshold(Duration newThreshold) {
    return new NodeTuning(
        raft,
        log,
        stateStore,
        failureDetection,
        shard,
        repair,
        requestLimits,
        maxReplayBytes,
        newThreshold,
        membership,
        entryBufferBytes);
  }

  public NodeTuning withBuffers(long newEntryBufferBytes, RequestLimits newRequestLimits) {
    return new NodeTuning(
        raft,
        log,
        stateStore,
        failureDetection,
        shard,
        repair,
        newRequestLimits,
        maxReplayBytes,
        slowThreshold,
        membership,
        newEntryBufferBytes);
  }

  public NodeTuning withShard(ShardSettings newShard) {
    return new NodeTuning(
        raft,
        log,
        stateStore,
        failureDetection,
        newShard,
        repair,
        requestLimits,
        maxReplayBytes,
        slowThreshold,
        membership,
        entryBufferBytes);
  }

  public NodeTuning withMembership(MembershipSettings newMembership) {
    return new NodeTuning(
        raft,
        log,
        stateStore,
        failureDetection,
        shard,
        repair,
        requestLimits,
        maxReplayBytes,
        slowThreshold,
        newMembership,
        entryBufferBytes);
  }

  /** Returns the settings of one of the node's {@code replicaCount} replicas. */
  RaftSettings limitRaftBuffers(int replicaCount) {
    long shareBytes = entryBufferBytes / replicaCount;
    return raft.withMemoryBounds(
        Math.clamp(shareBytes / 2, 1, raft.maxRetainedBytes()),
        (int) Math.min(raft.maxBacklogBytes(), Math.max(MIN_BACKLOG_BYTES, shareBytes)));
  }
}
