package io.intervalkv.admin;

import io.intervalkv.client.ClusterStatus;
import io.intervalkv.client.ClusterStatus.NodeReport;
import io.intervalkv.client.ClusterStatus.ShardHealth;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.message.CounterNames;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Decides from consecutive status samples whether a cluster has finished all repairs, replica moves
 * and leadership returns, so that the next node can be stopped.
 */
public final class ConvergenceCheck {
  /** A slow node never gets its leaderships back, so the wait for them is bounded. */
  public static final Duration DEFAULT_MAX_LEADER_DELAY = Duration.ofSeconds(60);

  /**
   * A node without replicas may be about to receive some. Otherwise no leader reports it as down,
   * so the wait for it is bounded too.
   */
  private static final Duration MAX_EMPTY_NODE_DELAY = Duration.ofSeconds(20);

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
    Optional<String> work =
        findUnreachableNode(status, node -> !status.map().listHostedShards(node.nodeId()).isEmpty())
            .or(() -> findReplicaWork(status));
    if (hadReplicaWork) {
      replicaWorkEndNanos = nowNanos;
    }
    hadReplicaWork = work.isPresent();
    if (!hadReplicaWork && nowNanos - replicaWorkEndNanos < MAX_EMPTY_NODE_DELAY.toNanos()) {
      work = findUnreachableNode(status, NodeInfo::isAvailable);
    }
    if (work.isPresent() || nowNanos - replicaWorkEndNanos >= maxLeaderDelay.toNanos()) {
      return work;
    }
    return Optional.of(countDisplacedLeaders(status))
        .filter(count -> count > 0)
        .map(count -> "shards that their preferred leader does not lead: " + count)
        .or(() -> findColdNode(status));
  }

  private static Optional<String> findUnreachableNode(
      ClusterStatus status, Predicate<NodeInfo> filter) {
    for (NodeReport report : status.nodes()) {
      NodeInfo node = report.node();
      if (report.status() == null && filter.test(node)) {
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
          "shards with a replica that has not caught up, or cannot reach another: "
              + unhealthyShardIds.size());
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

  private static Optional<String> findColdNode(ClusterStatus status) {
    return status.nodes().stream()
        .filter(
            report ->
                report.status() != null
                    && report.status().counters().getOrDefault(CounterNames.COLD_REPLICAS, 0L) > 0)
        .map(report -> "node %d is still warming up".formatted(report.node().nodeId()))
        .findFirst();
  }

  /**
   * On separate machines, leadership follows health, so any node of the preferred rank may lead.
   */
  private static long countDisplacedLeaders(ClusterStatus status) {
    return status.getShardHealth().stream()
        .filter(
            shard -> {
              ShardInfo info = status.map().getShard(shard.shardId());
              NodeInfo preferred = status.map().getHost(info.replicas().getFirst());
              return shard.leaderNodeId().stream()
                  .mapToObj(status.map()::getNode)
                  .noneMatch(
                      leader ->
                          status.map().hasSeparateMachines(info)
                              ? leader.getLeaderRank() <= preferred.getLeaderRank()
                              : leader.equals(preferred));
            })
        .count();
  }
}
