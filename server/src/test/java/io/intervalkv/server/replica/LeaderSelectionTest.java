package io.intervalkv.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.server.peer.FailureDetectionSettings;
import io.intervalkv.server.peer.NodeHealth;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Node 1 is the preferred leader, and node 2 the present one. */
class LeaderSelectionTest {
  private static final List<String> SEPARATE_HOSTS = List.of("10.0.0.1", "10.0.0.2", "10.0.0.3");

  private final NodeHealth[] health = {createHealth(3000), createHealth(3000), createHealth(1000)};
  private List<String> hosts = SEPARATE_HOSTS;
  private int avoidingNodeId;
  private boolean isSendingSnapshot;

  @Test
  void selectsHealthiestNodeOnSeparateMachines() {
    assertThat(selectNodeId(2, 1, 3)).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({"127.0.0.1, 127.0.0.2, localhost", "a, A, b", "::1, 127.0.0.1, b"})
  void selectsPreferredLeaderIfNodesShareMachine(String first, String second, String third) {
    hosts = List.of(first, second, third);
    assertThat(selectNodeId(2, 1, 3)).isEqualTo(1);
    assertThat(selectNodeId(2, 3)).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"1600, 3, 1", "1700, 3, 3", "2200, 1, 1", "2300, 1, 3"})
  void selectsPreferredLeaderOnlyIfItIsHealthy(
      int preferredDelayMicros, int leaderNodeId, int expectedNodeId) {
    health[0] = createHealth(preferredDelayMicros);
    assertThat(selectNodeId(leaderNodeId, 4 - leaderNodeId)).isEqualTo(expectedNodeId);
  }

  @ParameterizedTest
  @CsvSource({"2200, 2", "2300, 3"})
  void leavesLeaderOnlyBeyondMargin(int leaderDelayMicros, int expectedNodeId) {
    health[1] = createHealth(leaderDelayMicros);
    health[2] = createHealth(1000);
    assertThat(selectNodeId(2, 1, 3)).isEqualTo(expectedNodeId);
  }

  @Test
  void skipsHealthiestNodeIfItAvoidsLeadership() {
    avoidingNodeId = 3;
    assertThat(selectNodeId(2, 3)).isEqualTo(2);
    assertThat(selectNodeId(3, 2)).isEqualTo(2);
  }

  @Test
  void skipsOverloadedNodeUnlessItIsPreferredOrTheOnlyOneToLead() {
    health[2] = new NodeHealth(0, 0, 1000, true);
    assertThat(selectNodeId(2, 1, 3)).isEqualTo(2);

    health[0] = health[2];
    assertThat(selectNodeId(2, 1, 3)).isEqualTo(1);

    avoidingNodeId = 2;
    assertThat(selectNodeId(2, 3)).isEqualTo(3);
  }

  @Test
  void keepsLeaderThatSendsSnapshot() {
    isSendingSnapshot = true;
    assertThat(selectNodeId(2, 3)).isEqualTo(2);
  }

  private static NodeHealth createHealth(int delayMicros) {
    return new NodeHealth(0, 0, delayMicros, false);
  }

  private int selectNodeId(int... candidateNodeIds) {
    List<NodeInfo> nodes =
        IntStream.rangeClosed(1, 3)
            .mapToObj(
                nodeId ->
                    new NodeInfo(
                        nodeId,
                        new NodeAddress(hosts.get(nodeId - 1), 7400 + nodeId),
                        "zone" + nodeId,
                        1,
                        nodeId == avoidingNodeId))
            .toList();
    List<Integer> replicas = listEndpoints(1, 2, 3);
    ShardInfo shard = new ShardInfo(1, new HashRange(0, HashRange.SPACE_SIZE), replicas);
    ClusterMap map =
        new ClusterMap(1, 1, nodes, new ShardInfo(0, HashRange.EMPTY, replicas), List.of(shard));
    return Endpoints.getNodeId(
        LeaderSelection.selectLeader(
            map,
            shard,
            listEndpoints(candidateNodeIds),
            isSendingSnapshot,
            endpoint -> health[Endpoints.getNodeId(endpoint) - 1],
            FailureDetectionSettings.Leadership.DEFAULT));
  }

  private static List<Integer> listEndpoints(int... nodeIds) {
    return IntStream.of(nodeIds).mapToObj(nodeId -> Endpoints.createEndpoint(nodeId, 0)).toList();
  }
}
