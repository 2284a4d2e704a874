package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeState;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.network.Partition;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The default rebuild delay cancels no move during this test. */
class BrokenLinkDrainTest {
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(1, ClusterConfiguration.DEFAULT.withSize(3, 1));

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void finishesAfterEachReplicaHasPassedTheLeadershipOn(int nodeIndex) {
    SimulatedNode target = cluster.addNode("zone4", 1);
    cluster.waitUntil("the join", target::isRecovered);
    blockLink(cluster.getNodes().get(nodeIndex), target);
    Partition temporaryPartition = blockLink(cluster.getNodes().get(1 - nodeIndex), target);
    ClusterMap map = cluster.findLatestMap().orElseThrow();
    var request = new Request.SetNodeState(3, NodeState.DRAINING);
    cluster.waitForResult(
        cluster.startClient().sendMembershipRequest(map, request, Duration.ofSeconds(5)));
    cluster.getScheduler().advanceTime(Duration.ofSeconds(30));
    SimulatedNode source = cluster.getNodes().get(2);
    assertThat(source.getReplicas()).isNotEmpty();

    cluster.getNetwork().removePartition(temporaryPartition);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(30));

    assertThat(source.getReplicas()).isEmpty();
  }

  private Partition blockLink(SimulatedNode first, SimulatedNode second) {
    Partition partition =
        new Partition(List.of(first.getMachine()), List.of(second.getMachine()), true, true);
    cluster.getNetwork().addPartition(partition);
    return partition;
  }
}
