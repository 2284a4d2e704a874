package io.intervalkv.verification.load;

import io.intervalkv.client.ClusterStatus;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.verification.history.Attempt;
import io.intervalkv.verification.history.Attempt.Status;
import io.intervalkv.verification.history.Event;
import io.intervalkv.verification.history.KeyNames;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Measures how long the keys of a dead client stay blocked. */
final class RecoveryProbes {
  private static final Duration PROBE_TIMEOUT = Duration.ofMillis(700);
  private static final long MAX_PROBE_NANOS = TimeUnit.SECONDS.toNanos(15);

  private RecoveryProbes() {}

  /**
   * Writes the keys of a dead client. After each failure it writes other keys of the same
   * partitions; if that fails too, the cause is an outage, and the time limit starts again.
   */
  static void probeKeys(Session session, String cause, int sessionNumber) {
    Recorder recorder = session.getRecorder();
    List<String> keys = VictimProcess.listKeys(sessionNumber);
    List<String> controlKeys =
        keys.stream().map(key -> key + KeyNames.SORT_SEPARATOR + "control").toList();
    long deathNanos = recorder.getNanos();
    long availableNanos = deathNanos;
    while (!tryUpdate(session, "recovery", keys)) {
      if (!tryUpdate(session, "control", controlKeys) || hasIsolatedReplica(session)) {
        availableNanos = recorder.getNanos();
      }
      if (recorder.getNanos() - deathNanos > MAX_PROBE_NANOS) {
        break;
      }
      Threads.sleep(Duration.ofMillis(20));
    }
    recorder.record(
        new Event.ClientDeath(cause, sessionNumber, availableNanos, recorder.getNanos()));
  }

  private static boolean tryUpdate(Session session, String workload, List<String> keys) {
    return session.runOnce(createUpdate(workload, PROBE_TIMEOUT, keys)).status()
        == Status.COMMITTED;
  }

  static Request<RecordedTransaction> createUpdate(
      String workload, Duration timeout, List<String> keys) {
    return new Request<>(
        workload + Attempt.PROBE_SUFFIX, timeout, transaction -> transaction.incrementAll(keys));
  }

  /** Detects a partition between nodes that this client reaches, which can block recovery. */
  private static boolean hasIsolatedReplica(Session session) {
    ClusterStatus status = session.getDatabase().getClusterStatus();
    Set<Integer> reachableNodeIds =
        status.nodes().stream()
            .filter(report -> report.error() == null)
            .map(report -> report.node().nodeId())
            .collect(Collectors.toSet());
    return status.getShardHealth().stream()
        .anyMatch(
            shard ->
                shard.healthyReplicaCount()
                    < status.map().getShard(shard.shardId()).replicas().stream()
                        .map(Endpoints::getNodeId)
                        .filter(reachableNodeIds::contains)
                        .count());
  }
}
