package io.intervalkv.verification.history;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One line of a record. All times are nanoseconds since the start of the run, on one monotonic
 * clock. A begin time is taken before the call and an end time after it.
 */
public sealed interface Event
    permits Attempt,
        Event.OutcomeQuery,
        Event.Response,
        Event.Fence,
        Event.RestoredResponse,
        Event.Placement,
        Event.ReplicaComparison,
        Event.Fault,
        Event.Repair,
        Event.Outage,
        Event.ClientDeath,
        Event.LateCall,
        Event.Stall,
        Event.TimeDoubt,
        Event.WarmUpEnd,
        Event.Anomaly,
        Event.RunEnd {

  /** An answer of {@code getOutcome}. {@code version} is 0 unless the attempt committed. */
  record OutcomeQuery(long attemptId, int session, long endNanos, boolean isCommitted, long version)
      implements Event {}

  /** What a call with an idempotency key returned: the id and the version of an attempt. */
  record Response(long requestId, long attemptId, long version, boolean isReplayed)
      implements Event {}

  /**
   * A call with an idempotency key reported that its request has not committed.
   *
   * @param attemptId an attempt whose body had run before that call began, or {@link #ALL_ATTEMPTS}
   *     if the call was the request's last, and began after all others had ended
   */
  record Fence(long requestId, long attemptId) implements Event {
    public static final long ALL_ATTEMPTS = 0;
  }

  /**
   * What a call with an idempotency key returned in a cluster that was restored from a backup.
   *
   * @param attemptId the replayed result, or 0 if the body ran
   */
  record RestoredResponse(long requestId, long attemptId, long backupVersion) implements Event {}

  /** From a cluster map: for each shard, the zone of each node that holds one of its replicas. */
  record Placement(long epoch, Map<Integer, List<String>> zonesByShardId) implements Event {}

  /** The result of {@code status --verify-replicas}. */
  record ReplicaComparison(int exitCode, String output) implements Event {}

  /** The start of an injected fault. */
  record Fault(long beginNanos, String description) implements Event {}

  /** All injected faults have ended, and the cluster has recovered from them. */
  record Repair(long timeNanos) implements Event {}

  /** Throughout this interval, each listed shard certainly had no running majority. */
  record Outage(long beginNanos, long endNanos, Set<Integer> shardIds) implements Event {}

  /**
   * A client died while it committed.
   *
   * @param availableNanos the time of the death, or the later time since which the shards of its
   *     keys served without interruption
   * @param endNanos when another session had written all its keys, or stopped trying
   */
  record ClientDeath(String cause, int session, long availableNanos, long endNanos)
      implements Event {}

  /** A call that took longer than its timeout, or that had not returned at {@code endNanos}. */
  record LateCall(String method, long beginNanos, long endNanos, long timeoutNanos)
      implements Event {}

  /** The recording process did not run, so this interval does not count against a time limit. */
  record Stall(long beginNanos, long endNanos) implements Event {}

  /**
   * Earlier attempts ran one at a time, so they do not show that a workload succeeds under load.
   */
  record WarmUpEnd(long timeNanos) implements Event {}

  /**
   * Between these times, a leader has reported that it is not synchronized with the cluster time.
   */
  record TimeDoubt(long beginNanos, long endNanos) implements Event {}

  /** A violation that is evident without the rest of the record. */
  record Anomaly(long timeNanos, ViolationKind kind, String detail) implements Event {}

  /**
   * The last event of a record that is not truncated.
   *
   * @param isTemporaryCluster if so, no node's clock jumped, and each zone always had a live node
   */
  record RunEnd(boolean isTemporaryCluster) implements Event {}
}
