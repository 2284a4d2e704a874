package io.intervalkv.server.placement;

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
 */
public record ClusterCondition(
    Set<Integer> refusingNodeIds,
    Map<Integer, Integer> capacitiesByNodeId,
    Set<Integer> stalledShardIds) {
  /** No node has reported. */
  public static final ClusterCondition UNKNOWN = new ClusterCondition(Set.of(), Map.of(), Set.of());

  public ClusterCondition withRefusingNodes(Set<Integer> nodeIds) {
    return new ClusterCondition(nodeIds, capacitiesByNodeId, stalledShardIds);
  }

  int getCapacity(int nodeId) {
    return capacitiesByNodeId.getOrDefault(nodeId, Integer.MAX_VALUE);
  }
}
