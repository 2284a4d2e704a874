package io.intervalkv.server.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.cluster.ReplicaMove;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.message.Request;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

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

  @Test
  void cancelsMovesToADownNodeOnlyAfterItsTimeToReportBack() {
    PlannedCluster cluster =
        new PlannedCluster(new SplittableRandom(1), List.of("zone0", "zone1", "zone2"), 2, 24, 3);
    cluster.addNode("zone0", 2);
    MapDraft draft = new MapDraft(cluster.map);
    List<ReplicaMove> moves = planMoves(draft, Set.of());

    MembershipChanges.applyRequest(draft, new Request.ReportNodeHealth(4, true));

    assertThat(planMoves(draft, Set.of(4))).isEqualTo(moves).noneMatch(ReplicaMove::isCancelled);
    assertThat(planMoves(draft, Set.of())).isNotEmpty().allMatch(ReplicaMove::isCancelled);
  }

  private static List<ReplicaMove> planMoves(MapDraft draft, Set<Integer> refusingNodeIds) {
    PlacementPlanner.planChanges(draft, PlannedCluster.MAX_MOVES_PER_NODE, refusingNodeIds);
    return draft.listShards().stream().map(ShardInfo::move).filter(Objects::nonNull).toList();
  }
}
