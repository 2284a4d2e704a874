package io.intervalkv.server.formation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.ShardInfo;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementTest {
  @ParameterizedTest
  @CsvSource({"1, 12", "2, 12", "3, 18", "4, 12", "6, 36"})
  void balancesLeadersOverAllLoopsOfThreeNodes(int loopCount, int shardCount) {
    ClusterMap map = Placement.createMap(1, createNodes(loopCount, 1, 1, 1), shardCount, 3);

    Map<Integer, Long> leaderCounts =
        map.getDataShards().stream()
            .collect(
                Collectors.groupingBy(shard -> shard.replicas().getFirst(), Collectors.counting()));
    assertThat(leaderCounts).hasSize(3 * loopCount);
    assertThat(leaderCounts.values()).containsOnly(shardCount / (3L * loopCount));
  }

  @Test
  void assignsNoLeaderToNodeThatAvoidsLeadership() {
    List<NodeInfo> nodes = createNodes(2, 1, 1, 1);
    NodeInfo first = nodes.getFirst();
    nodes.set(0, new NodeInfo(1, first.address(), first.zone(), 2, true));

    ClusterMap map = Placement.createMap(1, nodes, 12, 3);

    assertThat(nodes).map(node -> countLeaders(map, node)).containsExactly(0L, 6L, 6L);
    assertThat(findShards(map, first)).hasSize(12);
    assertThat(Endpoints.getNodeId(map.getMetadataShard().replicas().getFirst())).isNotEqualTo(1);
  }

  @Test
  void formsThirtyTriplesFromNinetyNodes() {
    ClusterMap map = Placement.createMap(1, createNodes(2, 30, 30, 30), 300, 3);

    assertThat(map.getDataShards().stream().map(PlacementTest::getNodeIds).distinct()).hasSize(30);
    for (ShardInfo shard : map.getDataShards()) {
      assertThat(shard.replicas().stream().map(Endpoints::getLoopIndex).distinct()).hasSize(1);
      assertThat(shard.range().end() - shard.range().start())
          .isBetween(HashRange.SPACE_SIZE / 300, HashRange.SPACE_SIZE / 300 + 1);
    }
    assertThat(map.getNodes()).allMatch(node -> Set.of(3L, 4L).contains(countLeaders(map, node)));
    assertThat(
            map.getNodes().stream()
                .collect(
                    Collectors.groupingBy(
                        NodeInfo::zone, Collectors.summingLong(node -> countLeaders(map, node))))
                .values())
        .containsOnly(100L);
  }

  @Test
  void keepsPeerSetsSmallAndLeadersBalancedWithUnevenZones() {
    ClusterMap map = Placement.createMap(1, createNodes(1, 30, 29, 23), 300, 3);

    for (NodeInfo node : map.getNodes()) {
      assertThat(
              findShards(map, node).stream()
                  .flatMap(shard -> getNodeIds(shard).stream())
                  .distinct())
          .hasSizeLessThanOrEqualTo(7);
      assertThat(countLeaders(map, node)).isBetween(2L, 5L);
    }
  }

  @Test
  void separatesAndBalancesReplicasForRandomTopologies() {
    SplittableRandom random = new SplittableRandom(1);
    for (int iteration = 0; iteration < 500; iteration++) {
      int[] zoneSizes = random.ints(random.nextInt(1, 7), 1, 8).toArray();
      List<NodeInfo> nodes = createNodes(random.nextInt(1, 5), zoneSizes);
      int replicationFactor = Math.min(nodes.size(), random.nextInt(1, 6));
      ClusterMap map = Placement.createMap(1, nodes, random.nextInt(1, 80), replicationFactor);

      for (ShardInfo shard : map.getDataShards()) {
        assertThat(getNodeIds(shard)).hasSize(replicationFactor);
        if (zoneSizes.length >= replicationFactor) {
          assertThat(getNodeIds(shard).stream().map(nodeId -> map.getNode(nodeId).zone()))
              .doesNotHaveDuplicates();
        }
      }
      boolean hasEqualZones = Arrays.stream(zoneSizes).distinct().count() == 1;
      nodes.stream()
          .collect(
              Collectors.groupingBy(
                  node -> hasEqualZones ? "all" : node.zone(),
                  Collectors.summarizingInt(node -> findShards(map, node).size())))
          .values()
          .forEach(counts -> assertThat(counts.getMax() - counts.getMin()).isLessThanOrEqualTo(1));
    }
  }

  /** Numbers the nodes across the zones, as addresses in a real deployment may be. */
  private static List<NodeInfo> createNodes(int loopCount, int... zoneSizes) {
    List<NodeInfo> nodes = new ArrayList<>();
    for (int rank = 0; rank < Arrays.stream(zoneSizes).max().orElseThrow(); rank++) {
      for (int zone = 0; zone < zoneSizes.length; zone++) {
        if (rank < zoneSizes[zone]) {
          int nodeId = nodes.size() + 1;
          nodes.add(new NodeInfo(nodeId, new NodeAddress("host", nodeId), "z" + zone, loopCount));
        }
      }
    }
    return nodes;
  }

  private static Set<Integer> getNodeIds(ShardInfo shard) {
    return shard.replicas().stream().map(Endpoints::getNodeId).collect(Collectors.toSet());
  }

  private static List<ShardInfo> findShards(ClusterMap map, NodeInfo node) {
    return map.getDataShards().stream()
        .filter(shard -> getNodeIds(shard).contains(node.nodeId()))
        .toList();
  }

  private static long countLeaders(ClusterMap map, NodeInfo node) {
    return map.getDataShards().stream()
        .filter(shard -> Endpoints.getNodeId(shard.replicas().getFirst()) == node.nodeId())
        .count();
  }
}
