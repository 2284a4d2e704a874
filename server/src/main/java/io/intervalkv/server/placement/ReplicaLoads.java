package io.intervalkv.server.placement;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.ShardInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The data replicas of each node and loop, as they will be once the running moves have ended. */
final class ReplicaLoads {
  private final Map<Integer, Integer> countsByNodeId = new HashMap<>();
  private final Map<Integer, Integer> countsByEndpoint = new HashMap<>();
  private final Map<Integer, Map<Integer, Integer>> sharedCountsByNodeId = new HashMap<>();
  private int totalCount;

  /**
   * @param sign 1 to add the shard, or -1 to subtract it
   */
  void countShard(ShardInfo shard, int sign) {
    if (shard.shardId() == ClusterMap.METADATA_SHARD_ID) {
      return;
    }
    List<Integer> replicas = shard.listPlannedReplicas();
    for (int endpoint : replicas) {
      totalCount += sign;
      countsByNodeId.merge(Endpoints.getNodeId(endpoint), sign, Integer::sum);
      countsByEndpoint.merge(endpoint, sign, Integer::sum);
      Map<Integer, Integer> sharedCounts =
          sharedCountsByNodeId.computeIfAbsent(Endpoints.getNodeId(endpoint), _ -> new HashMap<>());
      replicas.forEach(other -> sharedCounts.merge(Endpoints.getNodeId(other), sign, Integer::sum));
    }
  }

  int getTotalCount() {
    return totalCount;
  }

  int getNodeLoad(NodeInfo node) {
    return countsByNodeId.getOrDefault(node.nodeId(), 0);
  }

  int getLoopLoad(int endpoint) {
    return countsByEndpoint.getOrDefault(endpoint, 0);
  }

  /** Returns how many shards {@code node} shares with the replicas other than {@code source}. */
  int computeAffinity(ShardInfo shard, int source, NodeInfo node) {
    Map<Integer, Integer> sharedCounts = sharedCountsByNodeId.getOrDefault(node.nodeId(), Map.of());
    int affinity = 0;
    for (int endpoint : shard.replicas()) {
      affinity +=
          endpoint == source ? 0 : sharedCounts.getOrDefault(Endpoints.getNodeId(endpoint), 0);
    }
    return affinity;
  }
}
