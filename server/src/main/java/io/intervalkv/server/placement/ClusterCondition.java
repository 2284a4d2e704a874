package io.intervalkv.server.placement;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What the planner knows beyond the cluster map, from the reports of the nodes.
 *
 * @param refusingNodeIds the nodes whose incoming moves end. One that is down may still report
 *     back, and so keeps its replicas and its incoming drains and rebuilds.
 * @param capacitiesByNodeId how many further replicas fit on each node that has reported. Another
 *     node may be a target too, but a drain into it cancels no balancing move.
 * @param stalledShardIds the shards that no node has reported as their leader. Their moves keep
 *     their copies, but count toward no limit, and none starts.
 * @param unreachedShardIdsByNodeId the shards whose moves to each node make no progress. They block
 *     only further moves between the same nodes.
 */
public record ClusterCondition(
    Set<Integer> refusingNodeIds,
    Map<Integer, Integer> capacitiesByNodeId,
    Set<Integer> stalledShardIds,
    Map<Integer, List<Integer>> unreachedShardIdsByNodeId) {
  /** No node has reported. */
  public static final ClusterCondition UNKNOWN =
      new ClusterCondition(Set.of(), Map.of(), Set.of(), Map.of());

  public ClusterCondition withRefusingNodes(Set<Integer> nodeIds) {
    return new ClusterCondition(
        nodeIds, capacitiesByNodeId, stalledShardIds, unreachedShardIdsByNodeId);
  }

  boolean isUnreached(int nodeId, int shardId) {
    return unreachedShardIdsByNodeId.getOrDefault(nodeId, List.of()).contains(shardId);
  }

  int getCapacity(int nodeId) {
    return capacitiesByNodeId.getOrDefault(nodeId, Integer.MAX_VALUE);
  }
}
