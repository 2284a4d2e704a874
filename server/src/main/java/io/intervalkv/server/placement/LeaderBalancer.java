package io.intervalkv.server.placement;

import io.intervalkv.protocol.cluster.Endpoints;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;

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
      hasMovedLeader = balancer.swapLeaders(replicaLists) || balancer.shiftLeaders(replicaLists);
    }
  }

  private boolean swapLeaders(List<List<Integer>> replicaLists) {
    boolean hasMovedLeader = false;
    for (List<Integer> replicas : replicaLists) {
      for (int index = 1; index < replicas.size(); index++) {
        if (isImprovement(replicas.getFirst(), replicas.get(index))) {
          moveLeader(replicas, index);
          hasMovedLeader = true;
        }
      }
    }
    return hasMovedLeader;
  }

  /** Passes a leadership along a chain of nodes, between two that share no suitable shard. */
  private boolean shiftLeaders(List<List<Integer>> replicaLists) {
    Map<Integer, List<List<Integer>>> shardsByLeader =
        replicaLists.stream()
            .collect(
                Collectors.groupingBy(
                    replicas -> Endpoints.getNodeId(replicas.getFirst()),
                    TreeMap::new,
                    Collectors.toList()));
    List<Integer> nodeIds = new ArrayList<>(shardsByLeader.keySet());
    nodeIds.sort(Comparator.comparingInt(nodeId -> -getNodeCount(nodeId)));
    // A node that was reached from a fuller one leads to no node that is empty enough.
    Set<Integer> visitedIds = new HashSet<>();
    for (int nodeId : nodeIds) {
      if (visitedIds.add(nodeId)
          && shiftLeader(nodeId, getNodeCount(nodeId) - 2, shardsByLeader, visitedIds)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Searches breadth-first from {@code firstId} for a node with at most {@code maxCount} leaders.
   */
  private boolean shiftLeader(
      int firstId,
      int maxCount,
      Map<Integer, List<List<Integer>>> shardsByLeader,
      Set<Integer> visitedIds) {
    record Link(List<Integer> replicas, int index) {}
    Map<Integer, Link> linksByNodeId = new HashMap<>();
    ArrayDeque<Integer> queue = new ArrayDeque<>(List.of(firstId));
    while (!queue.isEmpty()) {
      int nodeId = queue.remove();
      if (getNodeCount(nodeId) <= maxCount) {
        for (Link link; (link = linksByNodeId.get(nodeId)) != null; ) {
          nodeId = Endpoints.getNodeId(link.replicas.getFirst());
          moveLeader(link.replicas, link.index);
        }
        return true;
      }
      for (List<Integer> replicas : shardsByLeader.getOrDefault(nodeId, List.of())) {
        for (int index = 1; index < replicas.size(); index++) {
          int nextId = Endpoints.getNodeId(replicas.get(index));
          if (ranks.applyAsInt(nextId) == ranks.applyAsInt(nodeId) && visitedIds.add(nextId)) {
            linksByNodeId.put(nextId, new Link(replicas, index));
            queue.add(nextId);
          }
        }
      }
    }
    return false;
  }

  private void moveLeader(List<Integer> replicas, int index) {
    countLeader(replicas.getFirst(), -1);
    Collections.swap(replicas, 0, index);
    countLeader(replicas.getFirst(), 1);
  }

  private int getNodeCount(int nodeId) {
    return countsByNodeId.getOrDefault(nodeId, 0);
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
    int nodeDifference = getNodeCount(sourceNodeId) - getNodeCount(targetNodeId);
    int loopDifference =
        countsByEndpoint.getOrDefault(source, 0) - countsByEndpoint.getOrDefault(target, 0);
    return nodeDifference > 1 || (nodeDifference == 1 && loopDifference > 1);
  }
}
