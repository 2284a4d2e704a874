package io.intervalkv.transport.routing;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import java.util.ArrayList;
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
    if (sourceNodeId == targetNodeId) {
      return;
    }
    List<ShardRoute> group = new ArrayList<>();
    for (ShardRoute route : routes) {
      if (route != redirectedRoute
          && route.getShardId() != ClusterMap.METADATA_SHARD_ID
          && route.findReplicaOnNode(sourceNodeId) != null
          && route.findReplicaOnNode(targetNodeId) != null) {
        if (Endpoints.getNodeId(route.getLeaderEndpoint()) != sourceNodeId) {
          return; // Otherwise each redirect of a busy group would visit all routes.
        }
        group.add(route);
      }
    }
    group.forEach(route -> route.presumeLeaderOnNode(targetNodeId, nowNanos));
  }
}
