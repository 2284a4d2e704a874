package io.intervalkv.transport.routing;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import java.util.List;

/**
 * Applies one redirect to all shards of a group. A node that leads all of them passes them on
 * together, and each session would otherwise pay one redirect for each shard.
 */
final class LeaderGroups {
  private LeaderGroups() {}

  /**
   * Presumes that {@code targetNodeId} leads the other shards that it shares with {@code
   * sourceNodeId}, if the source was the presumed leader of all of them. A wrong presumption costs
   * one redirect, and is not passed on, because no reply has confirmed it.
   */
  static void followTransfer(
      List<ShardRoute> routes,
      ShardRoute redirectedRoute,
      int sourceNodeId,
      int targetNodeId,
      long nowNanos) {
    List<ShardRoute> group =
        routes.stream()
            .filter(route -> route != redirectedRoute)
            .filter(route -> route.getShardId() != ClusterMap.METADATA_SHARD_ID)
            .filter(route -> route.findReplicaOnNode(sourceNodeId) != null)
            .filter(route -> route.findReplicaOnNode(targetNodeId) != null)
            .toList();
    if (sourceNodeId != targetNodeId
        && group.stream()
            .allMatch(route -> Endpoints.getNodeId(route.getLeaderEndpoint()) == sourceNodeId)) {
      group.forEach(route -> route.presumeLeaderOnNode(targetNodeId, nowNanos));
    }
  }
}
