package io.intervalkv.server.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.message.Request;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A discarded map has added the nodes 4 to 6 to a cluster of three. */
class VoterReportTest {
  private final PlannedCluster cluster =
      new PlannedCluster(new SplittableRandom(1), List.of("a", "b", "c"), 1, 1, 3);
  private final List<NodeInfo> discardedNodes =
      IntStream.rangeClosed(4, 6)
          .mapToObj(id -> new NodeInfo(id, new NodeAddress("discarded", id), "a", 1))
          .toList();

  @Test
  void adoptsTheVotersWithTheirNodesAndIgnoresAnEarlierReport() {
    assertThat(reportVoters(20, 4, 5, 6)).isNull();
    ClusterMap map = cluster.map;
    assertThat(reportVoters(19, 1, 5, 6)).isNull();

    assertThat(cluster.map).isSameAs(map);
    assertThat(map.getShard(1).replicas()).map(Endpoints::getNodeId).containsExactly(4, 5, 6);
    assertThat(map.getNodes()).containsAll(discardedNodes);
    assertThat(map.getLastNodeId()).isEqualTo(6);
  }

  @Test
  void dropsOnlyAMinorityWhoseNodeIdsWereUsedAgain() {
    cluster.addNode("a", 1);
    List<Integer> replicas = cluster.map.getShard(1).replicas();

    assertThat(reportVoters(20, 4, 5, 6)).contains("lacks the nodes");
    assertThat(cluster.map.getShard(1).generation()).isZero();
    assertThat(reportVoters(20, 2, 3, 4)).isNull();
    assertThat(cluster.map.getShard(1).generation()).isEqualTo(21);
    assertThat(cluster.map.getShard(1).replicas()).isEqualTo(replicas);
  }

  @Test
  void adoptsAMajorityAfterTheConfirmedMapHasAddedANode() {
    MapDraft draft = new MapDraft(cluster.map);
    draft.raiseEpoch(1L << 40);
    cluster.map = draft.buildMap();
    cluster.addNode("a", 1);

    assertThat(reportVoters(20, 4, 5, 6)).isNull();
    assertThat(cluster.map.getNodes())
        .map(NodeInfo::nodeId)
        .containsExactly(1, 2, 3, 4, 5, 6, 1004);
    assertThat(cluster.map.getLastNodeId()).isEqualTo(1004);
  }

  private @Nullable String reportVoters(long generation, int... nodeIds) {
    List<Integer> voters =
        IntStream.of(nodeIds).mapToObj(id -> Endpoints.createEndpoint(id, 0)).toList();
    return cluster.applyRequest(new Request.ReportVoters(1, generation, voters, discardedNodes));
  }
}
