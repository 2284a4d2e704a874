package io.intervalkv.client;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.message.NodeStatus;
import io.intervalkv.protocol.message.ReplicaStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * What the nodes reported at about one time.
 *
 * @param nodes one report for each node of {@code map}, in the same order
 */
public record ClusterStatus(ClusterMap map, List<NodeReport> nodes) {
  /** Has exactly one of {@code status} and {@code error}. */
  public record NodeReport(NodeInfo node, @Nullable NodeStatus status, @Nullable String error) {}

  /**
   * The health of one shard.
   *
   * @param leaderNodeId empty if no reachable replica serves as the leader
   * @param healthyReplicaCount the leader and the followers that are in contact with one
   */
  public record ShardHealth(
      int shardId, OptionalInt leaderNodeId, int healthyReplicaCount, int replicaCount) {
    /** Returns how many more replicas may fail without the loss of the majority. */
    public int getToleratedFailureCount() {
      return leaderNodeId.isEmpty() ? 0 : Math.max(0, healthyReplicaCount - replicaCount / 2 - 1);
    }
  }

  public ClusterStatus {
    nodes = List.copyOf(nodes);
  }

  /** Returns the health of the metadata shard, followed by that of each data shard. */
  public List<ShardHealth> getShardHealth() {
    Map<Integer, Integer> healthyCounts = new HashMap<>();
    Map<Integer, Long> leaderTerms = new HashMap<>();
    Map<Integer, OptionalInt> leaderNodeIds = new HashMap<>();
    for (NodeReport report : nodes) {
      NodeStatus status = report.status();
      for (ReplicaStatus replica : status == null ? List.<ReplicaStatus>of() : status.replicas()) {
        boolean isLeader = replica.role() == ReplicaStatus.Role.LEADER;
        if (isLeader || replica.role() == ReplicaStatus.Role.FOLLOWER) {
          healthyCounts.merge(replica.shardId(), 1, Integer::sum);
        }
        if (isLeader && replica.term() > leaderTerms.getOrDefault(replica.shardId(), -1L)) {
          leaderTerms.put(replica.shardId(), replica.term());
          leaderNodeIds.put(replica.shardId(), OptionalInt.of(report.node().nodeId()));
        }
      }
    }
    List<ShardInfo> shards = new ArrayList<>(List.of(map.getMetadataShard()));
    shards.addAll(map.getDataShards());
    return shards.stream()
        .map(
            shard ->
                new ShardHealth(
                    shard.shardId(),
                    leaderNodeIds.getOrDefault(shard.shardId(), OptionalInt.empty()),
                    healthyCounts.getOrDefault(shard.shardId(), 0),
                    shard.replicas().size()))
        .toList();
  }

  /** Returns the shards, the metadata shard included, that have no serving leader. */
  public List<Integer> getLeaderlessShardIds() {
    return getShardHealth().stream()
        .filter(shard -> shard.leaderNodeId().isEmpty())
        .map(ShardHealth::shardId)
        .toList();
  }

  /** Returns whether every shard has a serving leader. */
  public boolean isServing() {
    return getLeaderlessShardIds().isEmpty();
  }

  /** Returns how many more nodes, whichever they are, may fail while every shard keeps serving. */
  public int getToleratedFailureCount() {
    return getShardHealth().stream()
        .mapToInt(ShardHealth::getToleratedFailureCount)
        .min()
        .orElse(0);
  }
}
