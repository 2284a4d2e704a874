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
import io.intervalkv.server.replica.LeaderSelection.Successor;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Node 1 is the preferred leader. The first node of a selection is the present one. */
class LeaderSelectionTest {
  private final Set<Integer> saturatedNodeIds = new HashSet<>();
  private final Map<Integer, LeaderCriterion> failuresByNodeId = new HashMap<>();
  private int[] delaysMicros = {3000, 3000, 1000};
  private int[] longTermSchedulingMicros = {0, 0, 0};
  private int[] wakeupCostsNanos = {30_000, 30_000, 30_000};
  private int[] utilizationPercents = {0, 0, 0};
  private int[] leaderPercents = {34, 34, 34};
  private int successionOffset;
  private int takingOverNodeId;
  private Set<Integer> warmNodeIds = Set.of();
  private List<String> hosts = List.of("10.0.0.1", "10.0.0.2", "10.0.0.3");

  @Test
  void selectsHealthiestNodeOnSeparateMachines() {
    assertThat(selectSuccessor(2, 1, 3)).isEqualTo(createSuccessor(3, LeaderCriterion.HEALTH));
  }

  @ParameterizedTest
  @CsvSource({"127.0.0.1, 127.0.0.2, localhost", "a, A, b", "::1, 127.0.0.1, b"})
  void selectsPreferredLeaderIfNodesShareMachine(String first, String second, String third) {
    hosts = List.of(first, second, third);
    setWarmGroup(0, 0, 100);
    assertThat(selectNodeId(2, 1, 3)).isEqualTo(1);
    assertThat(selectNodeId(2, 3)).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"1700, 3, 1", "1800, 3, 3", "2400, 1, 1", "2500, 1, 3"})
  void selectsPreferredLeaderOnlyIfItIsHealthy(
      int preferredDelayMicros, int leaderNodeId, int expectedNodeId) {
    delaysMicros[0] = preferredDelayMicros;
    assertThat(selectNodeId(leaderNodeId, 4 - leaderNodeId)).isEqualTo(expectedNodeId);
  }

  @ParameterizedTest
  @CsvSource({"2400, 2", "2500, 3"})
  void leavesLeaderOnlyBeyondMargin(int leaderDelayMicros, int expectedNodeId) {
    delaysMicros[1] = leaderDelayMicros;
    assertThat(selectNodeId(2, 1, 3)).isEqualTo(expectedNodeId);
  }

  @Test
  void keepsLeaderWhoseTakeoverRaisesItsDelay() {
    setWarmGroup(0, 100, 0);
    delaysMicros[1] = 6000;
    takingOverNodeId = 2;
    assertThat(selectNodeId(2, 1, 3)).isEqualTo(2);
    takingOverNodeId = 0;
    assertThat(selectNodeId(2, 1, 3)).isNotEqualTo(2);
  }

  @Test
  void skipsNodeThatHasStalledUntilRecently() {
    longTermSchedulingMicros = new int[] {0, 0, 500};
    assertThat(selectNodeId(2, 3)).isEqualTo(2);
  }

  @Test
  void skipsHealthiestNodeIfItAvoidsLeadership() {
    failuresByNodeId.put(3, LeaderCriterion.RANK);
    assertThat(selectNodeId(2, 3)).isEqualTo(2);
    assertThat(selectSuccessor(3, 2)).isEqualTo(createSuccessor(2, LeaderCriterion.RANK));
  }

  @Test
  void skipsSaturatedNodeUnlessItIsPreferredOrTheOnlyOneToLead() {
    saturatedNodeIds.add(3);
    assertThat(selectNodeId(2, 3)).isEqualTo(2);

    delaysMicros[0] = 1000;
    saturatedNodeIds.add(1);
    assertThat(selectNodeId(2, 1, 3)).isEqualTo(1);

    failuresByNodeId.put(2, LeaderCriterion.RANK);
    assertThat(selectNodeId(2, 3)).isEqualTo(3);
  }

  @Test
  void keepsLeaderIfTransferIsExpensive() {
    failuresByNodeId.put(3, LeaderCriterion.CHEAP_TRANSFER);
    assertThat(selectNodeId(2, 3)).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"30, 30, 40, 3", "20, 40, 40, 2", "34, 34, 34, 1"})
  void gathersAllLeadersOnTheSameNode(int first, int second, int third, int expectedNodeId) {
    setWarmGroup(first, second, third);
    assertThat(List.of(selectNodeId(1, 2, 3), selectNodeId(2, 3, 1), selectNodeId(3, 2, 1)))
        .containsOnly(expectedNodeId);
  }

  @Test
  void gathersOnLargestShareWhileThatNodeWouldKeepIt() {
    setWarmGroup(0, 30, 70);
    delaysMicros[2] = 2400;
    assertThat(List.of(selectNodeId(2, 1, 3), selectNodeId(3, 1, 2))).containsOnly(3);

    delaysMicros[2] = 2500;
    assertThat(List.of(selectNodeId(2, 1, 3), selectNodeId(3, 1, 2))).containsOnly(2);
  }

  @Test
  void keepsLeaderThatOnlyItsOwnLoadDelays() {
    setWarmGroup(0, 100, 0);
    delaysMicros = new int[] {2200, 4600, 2200};
    utilizationPercents = new int[] {12, 60, 12};
    assertThat(selectNodeId(2, 1, 3)).isEqualTo(2);

    utilizationPercents[1] = 12;
    assertThat(selectNodeId(2, 1, 3)).isEqualTo(1);
  }

  @Test
  void movesGatheredLeadersToTheHealthierFollower() {
    setWarmGroup(0, 100, 0);
    delaysMicros = new int[] {1100, 3000, 1000};
    assertThat(selectNodeId(2, 1, 3)).isEqualTo(3);
  }

  @Test
  void keepsSlowLeaderThatIsNotSaturated() {
    setWarmGroup(0, 100, 0);
    utilizationPercents = new int[] {0, 75, 0};
    wakeupCostsNanos = new int[] {70_000, 70_000, 30_000};
    assertThat(selectNodeId(2, 1, 3)).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"38000, 1", "40000, 3"})
  void returnsShareToSaturatedNodeUnlessItIsSlow(int costNanos, int expectedNodeId) {
    setWarmGroup(0, 0, 100);
    saturatedNodeIds.add(1);
    wakeupCostsNanos[0] = costNanos;
    assertThat(selectNodeId(3, 1, 2)).isEqualTo(expectedNodeId);
  }

  @Test
  void spreadsOverHealthyNodesFirstIfLeaderIsSaturated() {
    setWarmGroup(0, 100, 0);
    saturatedNodeIds.add(2);
    assertThat(selectSuccessor(2, 3, 1)).isEqualTo(createSuccessor(1, LeaderCriterion.HEADROOM));

    delaysMicros[0] = 9000;
    assertThat(selectNodeId(2, 1, 3)).isEqualTo(3);

    saturatedNodeIds.add(3);
    assertThat(selectNodeId(3, 1, 2)).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"0, 2", "1, 3"})
  void dividesShareOfFailedNodeBetweenSaturatedSurvivors(int offset, int expectedNodeId) {
    setWarmGroup(0, 100, 0);
    successionOffset = offset;
    saturatedNodeIds.add(2);
    assertThat(selectNodeId(2, 3)).isEqualTo(expectedNodeId);

    saturatedNodeIds.add(3);
    assertThat(List.of(selectNodeId(2, 3), selectNodeId(3, 2))).containsOnly(expectedNodeId);
  }

  @Test
  void givesNewProcessOnlyItsShare() {
    setWarmGroup(0, 100, 0);
    warmNodeIds = Set.of(2, 3);
    assertThat(selectSuccessor(2, 1, 3)).isEqualTo(createSuccessor(1, LeaderCriterion.WARMUP));

    warmNodeIds = Set.of(1, 2);
    leaderPercents = new int[] {0, 30, 70};
    assertThat(selectNodeId(3, 1, 2)).isEqualTo(2);
  }

  private void setWarmGroup(int... newLeaderPercents) {
    warmNodeIds = Set.of(1, 2, 3);
    delaysMicros = new int[] {1000, 1000, 1000};
    leaderPercents = newLeaderPercents;
  }

  private int selectNodeId(int... candidateNodeIds) {
    Successor successor = selectSuccessor(candidateNodeIds);
    return successor == null ? candidateNodeIds[0] : Endpoints.getNodeId(successor.memberId());
  }

  private @Nullable Successor selectSuccessor(int... candidateNodeIds) {
    List<NodeInfo> nodes =
        IntStream.rangeClosed(1, 3)
            .mapToObj(
                nodeId ->
                    new NodeInfo(
                        nodeId,
                        new NodeAddress(hosts.get(nodeId - 1), 7400 + nodeId),
                        "zone" + nodeId,
                        1))
            .toList();
    List<Integer> replicas =
        IntStream.of(1, 2, 3).mapToObj(nodeId -> Endpoints.createEndpoint(nodeId, 0)).toList();
    ShardInfo shard = new ShardInfo(1, new HashRange(0, HashRange.SPACE_SIZE), replicas);
    return LeaderSelection.selectSuccessor(
        new ClusterMap(1, 1, nodes, new ShardInfo(0, HashRange.EMPTY, replicas), List.of(shard)),
        shard,
        successionOffset,
        IntStream.of(candidateNodeIds).mapToObj(this::createCandidate).toList(),
        FailureDetectionSettings.Leadership.DEFAULT);
  }

  private LeaderCandidate createCandidate(int nodeId) {
    LeaderCandidate candidate =
        new LeaderCandidate(
            Endpoints.createEndpoint(nodeId, 0),
            new NodeHealth(
                0,
                longTermSchedulingMicros[nodeId - 1],
                wakeupCostsNanos[nodeId - 1],
                0,
                delaysMicros[nodeId - 1],
                utilizationPercents[nodeId - 1],
                leaderPercents[nodeId - 1],
                saturatedNodeIds.contains(nodeId),
                warmNodeIds.contains(nodeId)));
    candidate.isTakingOver = nodeId == takingOverNodeId;
    LeaderCriterion failure = failuresByNodeId.get(nodeId);
    if (failure != null) {
      candidate.setFailed(failure, true);
    }
    return candidate;
  }

  private static Successor createSuccessor(int nodeId, LeaderCriterion criterion) {
    return new Successor(Endpoints.createEndpoint(nodeId, 0), criterion);
  }
}
