package io.intervalkv.server.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.NodeState;
import io.intervalkv.protocol.cluster.ReplicaMove;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.message.Request;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementPlannerTest {
  @Test
  void convergesAfterRandomChanges() {
    for (int seed = 0; seed < 400; seed++) {
      RandomGenerator random = new SplittableRandom(seed);
      int zoneCount = random.nextInt(1, 7);
      Supplier<String> zones = () -> "zone" + random.nextInt(zoneCount);
      int replicationFactor = random.nextInt(1, 6);
      PlannedCluster cluster =
          new PlannedCluster(
              random,
              Stream.generate(zones).limit(replicationFactor + random.nextLong(8)).toList(),
              random.nextInt(1, 4),
              random.nextInt(1, 40),
              replicationFactor);
      for (int step = 0; step < 25; step++) {
        int nodeId = random.nextInt(1, cluster.map.getLastNodeId() + 1);
        switch (random.nextInt(6)) {
          case 0 -> cluster.addNode(zones.get(), random.nextInt(1, 4));
          case 1 ->
              cluster.applyRequest(new Request.ReportNodeHealth(nodeId, random.nextBoolean()));
          case 2 ->
              cluster.applyRequest(
                  new Request.SetNodeState(
                      nodeId, List.of(NodeState.values()).get(random.nextInt(3))));
          default -> cluster.runStep();
        }
      }
      cluster.runUntilStable();
      assertThat(cluster.map.getRemovedAddresses())
          .hasSize(cluster.map.getLastNodeId() - cluster.map.getNodes().size());
      for (ShardInfo shard : cluster.map.listAllShards()) {
        assertThat(shard.replicas()).as("seed %d", seed).hasSize(replicationFactor);
        assertThat(hasUsefulMove(cluster, shard)).as("seed %d, %s", seed, shard).isFalse();
        assertThat(cluster.getHost(shard.replicas().getFirst()).isAvailable())
            .as("seed %d, %s", seed, shard)
            .isEqualTo(shard.replicas().stream().anyMatch(id -> cluster.getHost(id).isAvailable()));
      }
    }
  }

  /** Tries every replacement of one replica. */
  private static boolean hasUsefulMove(PlannedCluster cluster, ShardInfo shard) {
    if (!new MapDraft(cluster.map).hasMajority(shard)) {
      return false;
    }
    for (int source : shard.replicas()) {
      for (NodeInfo target : cluster.map.getNodes()) {
        if (target.isAvailable()
            && !cluster.map.listHostedShards(target.nodeId()).contains(shard)) {
          ReplicaMove move =
              new ReplicaMove(source, Endpoints.createEndpoint(target.nodeId(), 0), false);
          long change =
              computeZoneCost(cluster, shard.withMove(move)) - computeZoneCost(cluster, shard);
          NodeInfo host = cluster.getHost(source);
          if (change < 0 || (change == 0 && !host.isAvailable()) || MapDraft.mayLoseZone(host)) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private static long computeZoneCost(PlannedCluster cluster, ShardInfo shard) {
    return cluster.countPerZone(shard.listPlannedReplicas()).stream()
        .mapToLong(count -> count * count)
        .sum();
  }

  @ParameterizedTest
  @CsvSource({
    "3, 3, 12, 3",
    "3, 1, 12, 1",
    "3, 6, 60, 3",
    "3, 27, 100, 3",
    "30, 30, 300, 3",
    "90, 1, 300, 3",
    "5, 4, 50, 9"
  })
  void balancesAddedNodesWithFewMovesAndPeers(
      int nodeCount, int addedCount, int shardCount, int zoneCount) {
    PlannedCluster cluster = createCluster(nodeCount, shardCount, zoneCount);
    for (int index = nodeCount; index < nodeCount + addedCount; index++) {
      cluster.addNode("zone" + index % zoneCount, 1);
    }
    cluster.runUntilStable();

    double meanLoad = 3.0 * shardCount / (nodeCount + addedCount);
    assertThat(cluster.countPerNode(false)).allMatch(load -> Math.abs(load - meanLoad) <= 2);
    assertThat(cluster.countPerNode(true)).allMatch(count -> Math.abs(count - meanLoad / 3) < 1.5);
    assertThat((double) cluster.moveCount).isLessThan(1.25 * meanLoad * addedCount);
    assertThat(cluster.summarizePeersPerLoop().getAverage()).isLessThanOrEqualTo(5);
  }

  @ParameterizedTest
  @CsvSource({"3, 12, 3", "7, 12, 7", "6, 1, 3", "90, 300, 3", "100, 333, 100", "82, 300, 3"})
  void leavesNewClusterUnchanged(int nodeCount, int shardCount, int zoneCount) {
    PlannedCluster cluster = createCluster(nodeCount, shardCount, zoneCount);
    cluster.runUntilStable();
    assertThat(cluster.moveCount).isZero();
  }

  @Test
  void restoresDisjointGroupsWheneverZonesAreEquallyLarge() {
    for (int seed = 0; seed < 150; seed++) {
      RandomGenerator random = new SplittableRandom(seed);
      int shardCount = random.nextInt(12, 60);
      PlannedCluster cluster = createCluster(3 * random.nextInt(2, 6), shardCount, 3);
      for (int round = 0; round < 3; round++) {
        boolean isGrowing = random.nextBoolean() || cluster.map.getNodes().size() < 9;
        for (String zone : List.of("zone0", "zone1", "zone2")) {
          List<NodeInfo> nodes =
              cluster.map.getNodes().stream().filter(node -> node.zone().equals(zone)).toList();
          if (isGrowing) {
            cluster.addNode(zone, 1);
          } else {
            cluster.applyRequest(
                new Request.SetNodeState(
                    nodes.get(random.nextInt(nodes.size())).nodeId(), NodeState.REMOVING));
          }
          for (int stepCount = random.nextInt(12); stepCount > 0; stepCount--) {
            cluster.runStep();
          }
        }
        cluster.runUntilStable();

        int groupCount = cluster.map.getNodes().size() / 3;
        assertThat(
                cluster.map.getDataShards().stream()
                    .map(shard -> Set.copyOf(shard.replicas()))
                    .distinct())
            .as("seed %d", seed)
            .hasSize(groupCount);
        assertThat(cluster.countPerNode(false))
            .allMatch(load -> Math.abs(load - (double) shardCount / groupCount) < 1);
      }
    }
  }

  @Test
  void keepsPeersWhenDeadNodesAreReplaced() {
    PlannedCluster cluster = createCluster(30, 100, 3);
    for (NodeInfo node : cluster.map.getNodes()) {
      cluster.applyRequest(new Request.ReportNodeHealth(node.nodeId(), true));
      cluster.runUntilStable();
      assertThat(cluster.applyRequest(new Request.SetNodeState(node.nodeId(), NodeState.REMOVING)))
          .isNull();
      cluster.addNode(node.zone(), 1);
      cluster.runUntilStable();
    }
    assertThat(cluster.map.getNodes()).hasSize(30).allMatch(node -> node.nodeId() > 30);
    assertThat(cluster.summarizePeersPerLoop().getAverage()).isLessThanOrEqualTo(3);
  }

  @Test
  void rebuildsDeadZoneElsewhereOnlyAfterRemoval() {
    PlannedCluster cluster = createCluster(3, 4, 3);
    cluster.addNode("zone0", 1);
    assertThat(cluster.applyRequest(new Request.SetNodeState(3, NodeState.REMOVING)))
        .contains("add a node in zone \"zone2\"");
    cluster.applyRequest(new Request.ReportNodeHealth(3, true));
    cluster.runUntilStable();
    assertThat(cluster.map.listHostedShards(3)).hasSize(5);

    assertThat(cluster.applyRequest(new Request.SetNodeState(3, NodeState.REMOVING))).isNull();
    cluster.runUntilStable();
    assertThat(cluster.map.hasNode(3)).isFalse();
    assertThat(cluster.applyRequest(new Request.SetNodeState(3, NodeState.REMOVING))).isNull();
    assertThat(cluster.applyRequest(new Request.SetNodeState(3, NodeState.ACTIVE)))
        .isEqualTo("node 3 was removed");
  }

  @Test
  void refusesDrainWhileTheOtherNodeOfTheZoneIsDown() {
    PlannedCluster cluster = createCluster(3, 4, 3);
    cluster.addNode("zone0", 1);
    cluster.addNode("zone1", 1);
    cluster.applyRequest(new Request.ReportNodeHealth(4, true));
    cluster.runUntilStable();
    assertThat(cluster.applyRequest(new Request.SetNodeState(1, NodeState.DRAINING)))
        .contains("would share a zone");
  }

  @Test
  void removesRebuiltNodeWhileAnotherIsDown() {
    PlannedCluster cluster = createCluster(3, 4, 3);
    cluster.addNode("zone0", 1);
    cluster.applyRequest(new Request.ReportNodeHealth(4, true));
    cluster.runUntilStable();
    cluster.applyRequest(new Request.ReportNodeHealth(3, true));
    assertThat(cluster.applyRequest(new Request.SetNodeState(4, NodeState.REMOVING))).isNull();
  }

  @Test
  void refusesUnknownNodesAndTooFewNodes() {
    PlannedCluster cluster = createCluster(3, 4, 1);
    assertThat(cluster.applyRequest(new Request.SetNodeState(4, NodeState.DRAINING)))
        .isEqualTo("the cluster has no node 4");
    assertThat(cluster.applyRequest(new Request.SetNodeState(1, NodeState.DRAINING)))
        .contains("2 active nodes would remain for 3 replicas");
    assertThat(cluster.map.getEpoch()).isEqualTo(1);
  }

  @Test
  void ignoresRepeatedJoinAndOutdatedMoveReport() {
    PlannedCluster cluster = createCluster(3, 4, 1);
    cluster.addNode("zone0", 1);
    MapDraft draft = new MapDraft(cluster.map);
    PlacementPlanner.planChanges(draft, 1);
    ClusterMap map = draft.buildMap();
    cluster.map = map;
    ShardInfo moving = map.listHostedShards(4).getFirst();

    cluster.applyRequest(new Request.AddNode(map.getNode(4)));
    cluster.applyRequest(new Request.ReportMove(moving.shardId(), moving.generation() - 1, true));

    assertThat(cluster.map).isSameAs(map);
  }

  private static PlannedCluster createCluster(int nodeCount, int shardCount, int zoneCount) {
    return new PlannedCluster(
        new SplittableRandom(1),
        IntStream.range(0, nodeCount).mapToObj(index -> "zone" + index % zoneCount).toList(),
        1,
        shardCount,
        3);
  }
}
