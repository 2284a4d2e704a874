package io.intervalkv.cli.status;

import io.intervalkv.client.ClusterStatus;
import io.intervalkv.client.status.ReplicaDetails;
import java.time.Duration;
import java.util.Collections;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Hides leadership transfers. Nodes answer at different times, so a shard whose leader is moving
 * may appear to have none. A real outage is still there in the next sample.
 */
final class StatusSampler {
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(200);
  private static final int MAX_SAMPLE_COUNT = 10;

  private StatusSampler() {}

  static ClusterStatus sampleStatus(Supplier<ClusterStatus> source) throws InterruptedException {
    ClusterStatus status = source.get();
    Set<Integer> shardIds = findUnsettledShardIds(status);
    for (int sampleCount = 1;
        sampleCount < MAX_SAMPLE_COUNT && !shardIds.isEmpty();
        sampleCount++) {
      Thread.sleep(SAMPLE_INTERVAL);
      Set<Integer> previousShardIds = shardIds;
      status = source.get();
      shardIds = findUnsettledShardIds(status);
      if (!Collections.disjoint(previousShardIds, shardIds)) {
        break;
      }
    }
    return status;
  }

  private static Set<Integer> findUnsettledShardIds(ClusterStatus status) {
    return status.getShardHealth().stream()
        .filter(
            shard ->
                !shard.isServing()
                    || shard.replicas().stream().anyMatch(StatusSampler::isUnsettled))
        .map(ClusterStatus.ShardHealth::shardId)
        .collect(Collectors.toSet());
  }

  /** An election, or one late ping between two replicas, lasts for milliseconds. */
  private static boolean isUnsettled(ClusterStatus.ReplicaHealth replica) {
    ReplicaDetails.Role role = replica.role();
    return role == ReplicaDetails.Role.CANDIDATE
        || (role != null && role.isHealthy() && !replica.isHealthy());
  }
}
