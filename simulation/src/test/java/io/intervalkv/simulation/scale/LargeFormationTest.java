package io.intervalkv.simulation.scale;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.message.ReplicaStatus;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Formation with more nodes than one node polls at a time. */
class LargeFormationTest {
  @ParameterizedTest
  @ValueSource(ints = {2, 10, 20})
  void wipedNodeFindsTheOnlyRunningHolderOfTheCluster(int holderIndex) {
    SimulatedCluster cluster =
        SimulatedCluster.startCluster(1, ClusterConfiguration.DEFAULT.withSize(21, 7));
    cluster.stopNodes();
    SimulatedNode wiped = cluster.getNodes().get(19);
    wiped.wipeDisk();
    wiped.start();
    cluster.getNodes().get(holderIndex).start();

    cluster.waitUntil("the wiped node to join", () -> !wiped.getReplicas().isEmpty());

    assertThat(wiped.getReplicas())
        .allMatch(replica -> replica.role() == ReplicaStatus.Role.RECOVERING);
  }
}
