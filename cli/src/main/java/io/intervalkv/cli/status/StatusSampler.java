package io.intervalkv.cli.status;

import io.intervalkv.client.ClusterStatus;
import io.intervalkv.client.status.ReplicaDetails;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;

/**
 * Tells an outage from a leadership transfer. Nodes answer at different times, so a shard whose
 * leader is moving may appear to have none. In an outage, the same shard is also unavailable in the
 * next sample.
 */
final class StatusSampler {
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(200);
  private static final int MAX_SAMPLE_COUNT = 10;

  private StatusSampler() {}

  /**
   * Returns the first sample that confirms an outage, or else the last in which all shards serve.
   */
  static ClusterStatus sampleStatus(Supplier<ClusterStatus> source) throws InterruptedException {
    ClusterStatus status = source.get();
    ClusterStatus result = status;
    for (int count = 1; count < MAX_SAMPLE_COUNT && hasUnsettledShard(status); count++) {
      List<Integer> previousShardIds = status.getUnavailableShardIds();
      Thread.sleep(SAMPLE_INTERVAL);
      status = source.get();
      if (!Collections.disjoint(previousShardIds, status.getUnavailableShardIds())) {
        return status;
      }
      if (status.isServing() || !result.isServing()) {
        result = status;
      }
    }
    return result;
  }

  private static boolean hasUnsettledShard(ClusterStatus status) {
    return status.getShardHealth().stream()
        .anyMatch(
            shard ->
                !shard.isServing()
                    || shard.replicas().stream().anyMatch(StatusSampler::isUnsettled));
  }

  /** An election, or one late ping between two replicas, lasts for milliseconds. */
  private static boolean isUnsettled(ClusterStatus.ReplicaHealth replica) {
    ReplicaDetails.Role role = replica.role();
    return role == ReplicaDetails.Role.CANDIDATE
        || (role != null && role.isHealthy() && !replica.isHealthy());
  }
}
