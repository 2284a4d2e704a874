package io.intervalkv.server.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.cluster.NodeState;
import io.intervalkv.protocol.cluster.ReplicaMove;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.message.Request;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RefusingNodeTest {
  /** Equal zones are balanced by groups, which a refusing node leaves incomplete. */
  @Test
  void endsItsMovesAndRebuildsOnAnotherNode() {
    for (int seed = 0; seed < 100; seed++) {
      RandomGenerator random = new SplittableRandom(seed);
      PlannedCluster cluster =
          new PlannedCluster(random, List.of("zone0", "zone1", "zone2"), 2, 24, 3);
      int nodeCount = random.nextInt(7, 13);
      for (int index = 3; index < nodeCount; index++) {
        cluster.addNode("zone" + index % 3, 2);
        cluster.runStep();
      }
      cluster.refusingNodeIds.addAll(List.of(4, random.nextInt(2, 7)));
      cluster.runUntilStable();

      // Nodes 1, 4 and 7 share a zone.
      cluster.applyRequest(new Request.ReportNodeHealth(1, true));
      cluster.runUntilStable();

      assertThat(cluster.map.listHostedShards(1)).as("seed %d", seed).isEmpty();
    }
  }

  /** A move that only balances must not keep its shard from a later rebuild. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void cancelsADrainIntoADownNodeOnlyAfterItsTimeToReportBack(boolean isDraining) {
    PlannedCluster cluster =
        new PlannedCluster(new SplittableRandom(1), List.of("zone0", "zone1", "zone2"), 2, 24, 3);
    cluster.addNode("zone0", 2);
    if (isDraining) {
      cluster.applyRequest(new Request.SetNodeState(1, NodeState.DRAINING));
    }
    MapDraft draft = new MapDraft(cluster.map);
    List<ReplicaMove> moves = planMoves(draft, Set.of());

    MembershipChanges.applyRequest(draft, new Request.ReportNodeHealth(4, true));

    assertThat(planMoves(draft, Set.of(4)))
        .isEqualTo(
            moves.stream()
                .map(move -> new ReplicaMove(move.source(), move.target(), !isDraining))
                .toList());
    assertThat(planMoves(draft, Set.of())).isNotEmpty().allMatch(ReplicaMove::isCancelled);
  }

  private static List<ReplicaMove> planMoves(MapDraft draft, Set<Integer> refusingNodeIds) {
    PlacementPlanner.planChanges(
        draft,
        PlannedCluster.MAX_MOVES_PER_NODE,
        ClusterCondition.UNKNOWN.withRefusingNodes(refusingNodeIds));
    return draft.listShards().stream().map(ShardInfo::move).filter(Objects::nonNull).toList();
  }
}
