package io.intervalkv.server.placement;

import io.intervalkv.protocol.cluster.Endpoints;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;

/** Selects the preferred leaders, so that their counts per node, and then per loop, are even. */
public final class LeaderBalancer {
  private final Map<Integer, Integer> countsByNodeId = new HashMap<>();
  private final Map<Integer, Integer> countsByEndpoint = new HashMap<>();
  private final IntUnaryOperator ranks;

  private LeaderBalancer(IntUnaryOperator ranks) {
    this.ranks = ranks;
  }

  /**
   * Moves each shard's preferred leader to the front of its endpoints. A balanced input is not
   * changed.
   *
   * @param ranks by node id. A node leads only if no replica of the shard has a lower rank.
   */
  public static void balanceLeaders(List<List<Integer>> replicaLists, IntUnaryOperator ranks) {
    LeaderBalancer balancer = new LeaderBalancer(ranks);
    replicaLists.forEach(replicas -> balancer.countLeader(replicas.getFirst(), 1));
    boolean hasMovedLeader = true;
    while (hasMovedLeader) {
      hasMovedLeader = false;
      for (List<Integer> replicas : replicaLists) {
        for (int index = 1; index < replicas.size(); index++) {
          if (balancer.isImprovement(replicas.getFirst(), replicas.get(index))) {
            balancer.countLeader(replicas.getFirst(), -1);
            Collections.swap(replicas, 0, index);
            balancer.countLeader(replicas.getFirst(), 1);
            hasMovedLeader = true;
          }
        }
      }
    }
  }

  private void countLeader(int endpoint, int sign) {
    countsByNodeId.merge(Endpoints.getNodeId(endpoint), sign, Integer::sum);
    countsByEndpoint.merge(endpoint, sign, Integer::sum);
  }

  private boolean isImprovement(int source, int target) {
    int sourceNodeId = Endpoints.getNodeId(source);
    int targetNodeId = Endpoints.getNodeId(target);
    int rankDifference = ranks.applyAsInt(sourceNodeId) - ranks.applyAsInt(targetNodeId);
    if (rankDifference != 0) {
      return rankDifference > 0;
    }
    int nodeDifference =
        countsByNodeId.getOrDefault(sourceNodeId, 0) - countsByNodeId.getOrDefault(targetNodeId, 0);
    int loopDifference =
        countsByEndpoint.getOrDefault(source, 0) - countsByEndpoint.getOrDefault(target, 0);
    return nodeDifference > 1 || (nodeDifference == 1 && loopDifference > 1);
  }
}
