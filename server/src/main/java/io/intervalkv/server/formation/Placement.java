package io.intervalkv.server.formation;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.server.placement.LeaderBalancer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Assigns hash ranges, replicas and preferred leaders to the nodes of a new cluster.
 *
 * <p>The replicas form a table with one column per shard and one row per replica. The nodes, zone
 * by zone, fill the table in row-major order, each with one run of consecutive cells (McNaughton's
 * wrap-around rule). A run of at most {@code k * shardCount} cells meets each column at most {@code
 * k} times, so limits on the runs of nodes and zones keep a shard's replicas apart. A run overlaps
 * few runs of the other rows, so each node has few peers.
 */
public final class Placement {
  private Placement() {}

  /** Returns the map of epoch 1. {@code replicationFactor} must not exceed the node count. */
  public static ClusterMap createMap(
      long clusterId, List<NodeInfo> nodes, int shardCount, int replicationFactor) {
    if (shardCount < 1 || replicationFactor < 1 || replicationFactor > nodes.size()) {
      throw new IllegalArgumentException(
          "cannot assign shardCount=%d with replicationFactor=%d to %d nodes"
              .formatted(shardCount, replicationFactor, nodes.size()));
    }
    List<List<Integer>> columns = assignReplicas(nodes, shardCount, replicationFactor);
    Set<Integer> followerNodeIds =
        nodes.stream()
            .filter(NodeInfo::avoidsLeadership)
            .map(NodeInfo::nodeId)
            .collect(Collectors.toSet());
    List<Integer> metadataColumn = new ArrayList<>(columns.getLast());
    moveFollowersToEnd(metadataColumn, followerNodeIds);
    ShardInfo metadataShard =
        new ShardInfo(ClusterMap.METADATA_SHARD_ID, HashRange.EMPTY, metadataColumn);
    assignLeaders(columns, followerNodeIds);
    List<ShardInfo> shards = new ArrayList<>();
    for (int column = 0; column < shardCount; column++) {
      HashRange range =
          new HashRange(
              HashRange.SPACE_SIZE * column / shardCount,
              HashRange.SPACE_SIZE * (column + 1) / shardCount);
      shards.add(new ShardInfo(column + 1, range, columns.get(column)));
    }
    return new ClusterMap(clusterId, 1, nodes, metadataShard, shards);
  }

  /** Returns the endpoints of each column, in row order. */
  private static List<List<Integer>> assignReplicas(
      List<NodeInfo> nodes, int shardCount, int replicationFactor) {
    List<List<NodeInfo>> zones =
        List.copyOf(
            nodes.stream()
                .collect(Collectors.groupingBy(NodeInfo::zone, TreeMap::new, Collectors.toList()))
                .values());
    int[] zoneCellCounts = computeZoneCellCounts(zones, shardCount, replicationFactor);
    List<List<Integer>> columns = new ArrayList<>();
    for (int column = 0; column < shardCount; column++) {
      columns.add(new ArrayList<>());
    }
    int column = 0;
    for (int zoneIndex = 0; zoneIndex < zones.size(); zoneIndex++) {
      List<NodeInfo> zone = zones.get(zoneIndex);
      for (long cell = 0; cell < zoneCellCounts[zoneIndex]; cell++) {
        NodeInfo node = zone.get((int) (cell * zone.size() / zoneCellCounts[zoneIndex]));
        columns.get(column).add(Endpoints.createEndpoint(node.nodeId(), column % node.loopCount()));
        column = (column + 1) % shardCount;
      }
    }
    return columns;
  }

  /** Equalizes the cells per node, within the lowest feasible limit of replicas per zone. */
  private static int[] computeZoneCellCounts(
      List<List<NodeInfo>> zones, int shardCount, int replicationFactor) {
    int[] zoneSizes = zones.stream().mapToInt(List::size).toArray();
    int maxReplicasPerZone =
        IntStream.rangeClosed(1, replicationFactor)
            .filter(
                limit ->
                    Arrays.stream(zoneSizes).map(size -> Math.min(size, limit)).sum()
                        >= replicationFactor)
            .findFirst()
            .orElseThrow();
    int[] cellCounts = new int[zoneSizes.length];
    for (int cell = 0; cell < shardCount * replicationFactor; cell++) {
      int selectedZone =
          IntStream.range(0, zoneSizes.length)
              .filter(
                  zone ->
                      cellCounts[zone] < Math.min(zoneSizes[zone], maxReplicasPerZone) * shardCount)
              .boxed()
              .min(Comparator.comparingDouble(zone -> (double) cellCounts[zone] / zoneSizes[zone]))
              .orElseThrow();
      cellCounts[selectedZone]++;
    }
    return cellCounts;
  }

  private static void moveFollowersToEnd(List<Integer> column, Set<Integer> followerNodeIds) {
    column.sort(
        Comparator.comparing(endpoint -> followerNodeIds.contains(Endpoints.getNodeId(endpoint))));
  }

  /** Moves each column's preferred leader to its front. */
  private static void assignLeaders(List<List<Integer>> columns, Set<Integer> followerNodeIds) {
    // Columns with equal endpoints take consecutive turns. In column order, a loop count that is a
    // multiple of the replication factor would give some loops all leaders and others none.
    Map<List<Integer>, List<List<Integer>>> columnsByEndpoints = new LinkedHashMap<>();
    for (List<Integer> column : columns) {
      columnsByEndpoints.computeIfAbsent(List.copyOf(column), _ -> new ArrayList<>()).add(column);
    }

    int row = 0;
    for (List<List<Integer>> equalColumns : columnsByEndpoints.values()) {
      for (List<Integer> column : equalColumns) {
        Collections.rotate(column, -row++);
        moveFollowersToEnd(column, followerNodeIds);
      }
    }
    // Nodes of a small zone host more replicas, and have therefore received more leaders.
    LeaderBalancer.balanceLeaders(columns, nodeId -> followerNodeIds.contains(nodeId) ? 1 : 0);
  }
}
