package io.intervalkv.server.time;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.server.formation.Placement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimeSourcesTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5, 1000})
  void formsAShallowTreeWithFewChildrenPerNode(int zoneCount) {
    List<NodeInfo> nodes =
        IntStream.rangeClosed(1, 1000)
            .mapToObj(id -> new NodeInfo(id, new NodeAddress("host", id), "z" + id % zoneCount, 1))
            .toList();
    ClusterMap map = Placement.createMap(1, nodes, 3, 3);
    List<Integer> hostIds = TimeSources.listHostIds(map);
    Map<Integer, TimeSources> sourcesById = new HashMap<>();
    nodes.forEach(
        node -> sourcesById.put(node.nodeId(), TimeSources.selectSources(map, node.nodeId())));

    Map<Integer, Integer> childCountsById = new HashMap<>();
    sourcesById.forEach(
        (nodeId, sources) -> {
          if (hostIds.contains(nodeId)) {
            assertThat(sources.nodeIds()).hasSize(2).isSubsetOf(hostIds).doesNotContain(nodeId);
            return;
          }
          int parentId = sources.nodeIds().getFirst();
          childCountsById.merge(parentId, 1, Integer::sum);
          assertThat(sources.depth())
              .isEqualTo(sourcesById.get(parentId).depth() + 1)
              .isLessThan(5);
          if (zoneCount == 3) {
            assertThat(map.getNode(parentId).zone()).isEqualTo(map.getNode(nodeId).zone());
          }
        });
    assertThat(childCountsById.values()).allMatch(count -> count < 2 * TimeSources.MAX_CHILD_COUNT);
  }
}
