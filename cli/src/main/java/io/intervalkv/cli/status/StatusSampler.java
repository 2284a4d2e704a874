package io.intervalkv.cli.status;

import io.intervalkv.client.ClusterStatus;
import io.intervalkv.client.status.ReplicaDetails;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * Hides leadership transfers and elections. Nodes answer at different times, so a shard whose
 * leader is moving may appear to have none. A real outage outlasts {@link #SETTLING_TIMEOUT}.
 */
final class StatusSampler {
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(200);
  private static final Duration SETTLING_TIMEOUT = Duration.ofSeconds(2);

  private StatusSampler() {}

  static ClusterStatus sampleStatus(Supplier<ClusterStatus> source) throws InterruptedException {
    ClusterStatus status = source.get();
    long deadlineNanos = System.nanoTime() + SETTLING_TIMEOUT.toNanos();
    while (hasUnsettledShard(status) && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(SAMPLE_INTERVAL);
      status = source.get();
    }
    return status;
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
