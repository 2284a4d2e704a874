package io.intervalkv.admin;

import io.intervalkv.client.ClusterStatus;
import io.intervalkv.client.ClusterStatus.NodeReport;
import io.intervalkv.client.ClusterStatus.ShardHealth;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeInfo;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * Decides from consecutive status samples whether a cluster has finished all repairs, replica moves
 * and leadership returns, so that the next node can be stopped.
 */
public final class ConvergenceCheck {
  /** A slow node never gets its leaderships back, so the wait for them is bounded. */
  public static final Duration DEFAULT_MAX_LEADER_DELAY = Duration.ofSeconds(60);

  private final Duration maxLeaderDelay;
  private boolean hadReplicaWork = true;
  private long replicaWorkEndNanos;

  /**
   * @param maxLeaderDelay how long to wait for the preferred leaders once all replicas are in order
   */
  public ConvergenceCheck(Duration maxLeaderDelay) {
    this.maxLeaderDelay = maxLeaderDelay;
  }

  /** Returns what has yet to happen, or empty once the cluster has converged. */
  public Optional<String> findPendingWork(ClusterStatus status, long nowNanos) {
    Optional<String> work = findUnreachableNode(status).or(() -> findReplicaWork(status));
    if (hadReplicaWork) {
      replicaWorkEndNanos = nowNanos;
    }
    hadReplicaWork = work.isPresent();
    if (hadReplicaWork || nowNanos - replicaWorkEndNanos >= maxLeaderDelay.toNanos()) {
      return work;
    }
    return Optional.of(countDisplacedLeaders(status))
        .filter(count -> count > 0)
        .map(count -> "shards that their preferred leader does not lead: " + count);
  }

  /** A node without replicas matters only if it is about to receive some. */
  private static Optional<String> findUnreachableNode(ClusterStatus status) {
    for (NodeReport report : status.nodes()) {
      NodeInfo node = report.node();
      if (report.status() == null
          && (node.isAvailable() || !status.map().listHostedShards(node.nodeId()).isEmpty())) {
        return Optional.of(
            "node %d (%s) is unreachable: %s"
                .formatted(node.nodeId(), node.address(), report.error()));
      }
    }
    return Optional.empty();
  }

  private static Optional<String> findReplicaWork(ClusterStatus status) {
    ClusterMap map = status.map();
    List<Integer> unhealthyShardIds =
        status.getShardHealth().stream()
            .filter(shard -> !shard.isHealthy())
            .map(ShardHealth::shardId)
            .toList();
    if (!unhealthyShardIds.isEmpty()) {
      return Optional.of(
          "shards with a replica that has not caught up: " + unhealthyShardIds.size());
    }
    long moveCount = map.listAllShards().stream().filter(shard -> shard.move() != null).count();
    if (moveCount > 0) {
      return Optional.of("replica moves in progress: " + moveCount);
    }
    return map.getNodes().stream()
        .filter(node -> !node.isAvailable() && !map.listHostedShards(node.nodeId()).isEmpty())
        .map(node -> "node %d still has replicas to move".formatted(node.nodeId()))
        .findFirst();
  }

  private static long countDisplacedLeaders(ClusterStatus status) {
    return status.getShardHealth().stream()
        .filter(
            shard -> {
              int preferredId = status.map().getShard(shard.shardId()).replicas().getFirst();
              return !shard.leaderNodeId().equals(OptionalInt.of(Endpoints.getNodeId(preferredId)));
            })
        .count();
  }
}
