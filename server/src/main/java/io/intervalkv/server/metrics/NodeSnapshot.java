package io.intervalkv.server.metrics;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.message.CounterNames;
import io.intervalkv.protocol.message.LoopStatus;
import io.intervalkv.protocol.message.NodeStatus;
import io.intervalkv.protocol.message.ReplicaStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A copy of a node's state for monitoring.
 *
 * @param map null until the node's first loop has started
 * @param loopCount includes the loops that have not started
 */
public record NodeSnapshot(
    @Nullable ClusterMap map, int loopCount, NodeStatus status, TransactionMetrics metrics) {
  public NodeSnapshot withMap(@Nullable ClusterMap newMap) {
    return new NodeSnapshot(newMap, loopCount, status, metrics);
  }

  /**
   * Sorts the replicas by shard id. Of the two replicas of a move between this node's loops, it
   * keeps the leader, or else a healthy one.
   */
  public void mergeReplicas() {
    Comparator<ReplicaStatus> preference =
        Comparator.<ReplicaStatus, Boolean>comparing(replica -> replica.role().isHealthy())
            .thenComparingLong(ReplicaStatus::term)
            .thenComparing(replica -> replica.role() == ReplicaStatus.Role.LEADER);
    Map<Integer, ReplicaStatus> replicasByShardId = new TreeMap<>();
    for (ReplicaStatus replica : status.replicas()) {
      replicasByShardId.merge(replica.shardId(), replica, BinaryOperator.maxBy(preference));
    }
    status.replicas().clear();
    status.replicas().addAll(replicasByShardId.values());
  }

  /**
   * Returns the role of each replica that the map lists on this node, by shard id. While a leader
   * lags behind its own commits, all leaders of the node count as lagging.
   */
  public Map<Integer, ReplicaStatus.Role> getMemberRoles() {
    Map<Integer, ReplicaStatus.Role> roles = new TreeMap<>();
    if (map != null) {
      map.listAllShards().stream()
          .filter(
              shard ->
                  shard.replicas().stream()
                      .anyMatch(endpoint -> Endpoints.getNodeId(endpoint) == status.nodeId()))
          .forEach(shard -> roles.put(shard.shardId(), ReplicaStatus.Role.RECOVERING));
    }
    status.replicas().forEach(replica -> roles.replace(replica.shardId(), replica.role()));
    if (status.counters().getOrDefault(CounterNames.LAGGING_LEADERS, 0L) > 0) {
      roles.replaceAll(
          (_, role) -> role == ReplicaStatus.Role.LEADER ? ReplicaStatus.Role.LAGGING : role);
    }
    return roles;
  }

  /** Returns why the shards of this node could not yet lose another replica, or null. */
  public @Nullable String findReadinessError() {
    if (status.loops().size() < loopCount) {
      return "the node is starting, or has an empty data directory and waits for its cluster or for 'intervalkv init'";
    }
    if (status.loops().stream().anyMatch(LoopStatus::isStopping)) {
      return "the node is stopping";
    }
    List<Integer> stalledShardIds =
        status.replicas().stream()
            .filter(
                replica -> replica.role() == ReplicaStatus.Role.LEADER && !replica.isCommitting())
            .map(ReplicaStatus::shardId)
            .toList();
    if (!stalledShardIds.isEmpty()) {
      return "the node leads shards that do not commit: " + stalledShardIds;
    }
    Map<ReplicaStatus.Role, List<Integer>> shardIdsByRole = new TreeMap<>();
    getMemberRoles()
        .forEach(
            (shardId, role) -> {
              if (!role.isHealthy()) {
                shardIdsByRole.computeIfAbsent(role, _ -> new ArrayList<>()).add(shardId);
              }
            });
    if (!shardIdsByRole.isEmpty()) {
      return "replicas are not healthy: " + shardIdsByRole.toString().toLowerCase(Locale.ROOT);
    }
    long uncheckedCount = status.counters().getOrDefault(CounterNames.UNCHECKED_REPLICAS, 0L);
    return uncheckedCount == 0
        ? null
        : uncheckedCount + " replicas have not finished the restart check";
  }
}
