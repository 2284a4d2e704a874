package io.intervalkv.server.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.message.Request;
import java.util.List;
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
}
