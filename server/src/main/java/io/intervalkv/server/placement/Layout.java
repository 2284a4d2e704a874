package io.intervalkv.server.placement;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeInfo;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * The replicas of each shard once the running moves, and the steps passed to {@link #applyStep},
 * have ended. The counts omit the metadata shard, which is small.
 */
final class Layout {
  /** The replacement of the replica at the endpoint {@code source} by one on {@code target}. */
  record Step(int shardId, int source, NodeInfo target, boolean isGroupMove) {
    Step(int shardId, int source, NodeInfo target) {
      this(shardId, source, target, false);
    }

    /** A shard has one loop index on all nodes with equal loop counts, so loops have few peers. */
    int getTargetEndpoint() {
      return Endpoints.createEndpoint(
          target.nodeId(), Math.max(0, shardId - 1) % target.loopCount());
    }
  }

  private final MapDraft draft;
  private final Map<Integer, List<Integer>> replicasByShardId = new HashMap<>();
  private final Map<Integer, Set<Integer>> shardIdsByNodeId = new HashMap<>();
  private final Map<Integer, Integer> countsByEndpoint = new HashMap<>();
  private final Map<Integer, Map<Integer, Integer>> sharedCountsByNodeId = new HashMap<>();

  Layout(MapDraft draft) {
    this.draft = draft;
    draft.listShards().forEach(shard -> putReplicas(shard.shardId(), shard.listPlannedReplicas()));
  }

  void applyStep(Step step) {
    List<Integer> replicas = getReplicas(step.shardId);
    countReplicas(step.shardId, replicas, -1);
    putReplicas(
        step.shardId,
        replicas.stream().map(id -> id == step.source ? step.getTargetEndpoint() : id).toList());
  }

  private void putReplicas(int shardId, List<Integer> replicas) {
    replicasByShardId.put(shardId, replicas);
    countReplicas(shardId, replicas, 1);
  }

  private void countReplicas(int shardId, List<Integer> replicas, int sign) {
    if (shardId == ClusterMap.METADATA_SHARD_ID) {
      return;
    }
    for (int endpoint : replicas) {
      int nodeId = Endpoints.getNodeId(endpoint);
      Set<Integer> shardIds = shardIdsByNodeId.computeIfAbsent(nodeId, _ -> new TreeSet<>());
      if (sign > 0) {
        shardIds.add(shardId);
      } else {
        shardIds.remove(shardId);
      }
      countsByEndpoint.merge(endpoint, sign, Integer::sum);
      Map<Integer, Integer> sharedCounts =
          sharedCountsByNodeId.computeIfAbsent(nodeId, _ -> new HashMap<>());
      replicas.forEach(
          other ->
              sharedCounts.merge(
                  Endpoints.getNodeId(other),
                  sign,
                  (count, change) -> count + change == 0 ? null : count + change));
    }
  }

  List<Integer> getReplicas(int shardId) {
    return Objects.requireNonNull(replicasByShardId.get(shardId));
  }

  Set<Integer> getShardIds(NodeInfo node) {
    return shardIdsByNodeId.getOrDefault(node.nodeId(), Set.of());
  }

  int getLoad(NodeInfo node) {
    return getShardIds(node).size();
  }

  /** Returns by how many replicas the loop of the source is fuller than that of the target. */
  int compareLoops(Step step) {
    return countsByEndpoint.getOrDefault(step.source, 0)
        - countsByEndpoint.getOrDefault(step.getTargetEndpoint(), 0);
  }

  /** Returns the endpoint of the shard's replica on {@code node}, or {@link Endpoints#NONE}. */
  int findReplica(int shardId, NodeInfo node) {
    for (int endpoint : getReplicas(shardId)) {
      if (Endpoints.getNodeId(endpoint) == node.nodeId()) {
        return endpoint;
      }
    }
    return Endpoints.NONE;
  }

  /** Returns a negative number if a move to {@code zone} separates the shard's replicas better. */
  int compareZones(int shardId, int source, String zone) {
    String sourceZone = draft.getHost(source).zone();
    int difference = 0;
    for (int endpoint : getReplicas(shardId)) {
      if (endpoint != source) {
        String otherZone = draft.getHost(endpoint).zone();
        difference += (otherZone.equals(zone) ? 1 : 0) - (otherZone.equals(sourceZone) ? 1 : 0);
      }
    }
    return difference;
  }

  boolean hasCommonPeer(NodeInfo first, NodeInfo second) {
    return !Collections.disjoint(getSharedCounts(first).keySet(), getSharedCounts(second).keySet());
  }

  private Map<Integer, Integer> getSharedCounts(NodeInfo node) {
    return sharedCountsByNodeId.getOrDefault(node.nodeId(), Map.of());
  }

  /**
   * Returns how many shards {@code node} shares with each replica that the step leaves in place.
   */
  IntStream streamSharedCounts(Step step, NodeInfo node) {
    Map<Integer, Integer> sharedCounts = getSharedCounts(node);
    return getReplicas(step.shardId).stream()
        .filter(endpoint -> endpoint != step.source)
        .mapToInt(endpoint -> sharedCounts.getOrDefault(Endpoints.getNodeId(endpoint), 0));
  }
}
