package io.intervalkv.server.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.NodeState;
import io.intervalkv.protocol.cluster.ReplicaMove;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.formation.Placement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs the planner on a map whose moves end in random order, and checks each step. */
final class PlannedCluster {
  static final int MAX_MOVES_PER_NODE = 2;

  private final RandomGenerator random;
  ClusterMap map;
  int moveCount;
  final Set<Integer> refusingNodeIds = new HashSet<>();

  PlannedCluster(
      RandomGenerator random,
      List<String> zones,
      int loopCount,
      int shardCount,
      int replicationFactor) {
    this.random = random;
    List<NodeInfo> nodes = new ArrayList<>();
    zones.forEach(zone -> nodes.add(createNode(nodes.size() + 1, zone, loopCount)));
    map = Placement.createMap(1, nodes, shardCount, replicationFactor);
  }

  private static NodeInfo createNode(int nodeId, String zone, int loopCount) {
    return new NodeInfo(nodeId, new NodeAddress("host", nodeId), zone, loopCount);
  }

  void addNode(String zone, int loopCount) {
    applyRequest(new Request.AddNode(createNode(map.getLastNodeId() + 1, zone, loopCount)));
  }

  /** Returns the refusal, or null. */
  @Nullable String applyRequest(Request.MembershipRequest request) {
    MapDraft draft = new MapDraft(map);
    String refusal = MembershipChanges.applyRequest(draft, request);
    map = draft.buildMap();
    return refusal;
  }

  /** Plans once, ends some moves, and returns whether anything was left to do. */
  boolean runStep() {
    ClusterMap previous = map;
    MapDraft draft = new MapDraft(map);
    PlacementPlanner.planChanges(
        draft, MAX_MOVES_PER_NODE, ClusterCondition.UNKNOWN.withRefusingNodes(refusingNodeIds));
    map = draft.buildMap();
    boolean isActive = map.getEpoch() > previous.getEpoch();
    draft = new MapDraft(map);
    Map<Integer, Integer> incomingCounts = new HashMap<>();
    for (ShardInfo shard : map.listAllShards()) {
      ReplicaMove move = shard.move();
      if (move == null) {
        continue;
      }
      if (previous.getShard(shard.shardId()).move() == null) {
        moveCount++;
        checkNewMove(shard, move);
        assertThat(incomingCounts.merge(Endpoints.getNodeId(move.target()), 1, Integer::sum))
            .isLessThanOrEqualTo(MAX_MOVES_PER_NODE);
      }
      isActive = true;
      if (random.nextInt(3) > 0) {
        MembershipChanges.applyRequest(
            draft,
            new Request.ReportMove(
                shard.shardId(),
                shard.generation(),
                !move.isCancelled() || random.nextInt(4) == 0));
      }
    }
    map = draft.buildMap();
    return isActive;
  }

  void runUntilStable() {
    for (int stepCount = 0; runStep(); stepCount++) {
      assertThat(stepCount).as("steps of the planner").isLessThan(5000);
    }
  }

  private void checkNewMove(ShardInfo shard, ReplicaMove move) {
    NodeInfo source = getHost(move.source());
    assertThat(getHost(move.target()).isAvailable()).isTrue();
    assertThat(Endpoints.getNodeId(move.target())).isNotIn(refusingNodeIds);
    assertThat(shard.listMembers()).map(Endpoints::getNodeId).doesNotHaveDuplicates();
    if (!source.isDown() || source.state() != NodeState.REMOVING) {
      List<Long> before = countPerZone(shard.replicas());
      List<Long> after = countPerZone(shard.listPlannedReplicas());
      assertThat(after.size()).isGreaterThanOrEqualTo(before.size());
      assertThat(Collections.max(after)).isLessThanOrEqualTo(Collections.max(before));
    }
  }

  NodeInfo getHost(int endpoint) {
    return map.getHost(endpoint);
  }

  List<Long> countPerZone(List<Integer> endpoints) {
    return List.copyOf(
        endpoints.stream()
            .collect(Collectors.groupingBy(id -> getHost(id).zone(), Collectors.counting()))
            .values());
  }

  /** Returns the counts of data replicas, or of preferred leaders, of the available nodes. */
  List<Integer> countPerNode(boolean isLeadersOnly) {
    Map<Integer, Integer> counts = new TreeMap<>();
    map.getNodes().stream()
        .filter(NodeInfo::isAvailable)
        .forEach(node -> counts.put(node.nodeId(), 0));
    for (ShardInfo shard : map.getDataShards()) {
      for (int endpoint : isLeadersOnly ? shard.replicas().subList(0, 1) : shard.replicas()) {
        counts.computeIfPresent(Endpoints.getNodeId(endpoint), (_, count) -> count + 1);
      }
    }
    return List.copyOf(counts.values());
  }

  IntSummaryStatistics summarizePeersPerLoop() {
    Map<Integer, Set<Integer>> membersByEndpoint = new HashMap<>();
    for (ShardInfo shard : map.getDataShards()) {
      shard
          .replicas()
          .forEach(
              id ->
                  membersByEndpoint
                      .computeIfAbsent(id, _ -> new HashSet<>())
                      .addAll(shard.replicas()));
    }
    return membersByEndpoint.values().stream()
        .mapToInt(members -> members.size() - 1)
        .summaryStatistics();
  }
}
