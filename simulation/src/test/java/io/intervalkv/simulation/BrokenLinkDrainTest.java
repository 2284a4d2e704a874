package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeState;
import io.intervalkv.protocol.message.CounterNames;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.peer.PeerFrame;
import io.intervalkv.server.placement.MembershipChanges;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.network.Partition;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The default rebuild delay cancels no move during this test. */
class BrokenLinkDrainTest {
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(1, ClusterConfiguration.DEFAULT.withSize(3, 1));

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void finishesAfterEachReplicaHasPassedTheLeadershipOn(int partitionIndex) {
    SimulatedNode target = addTarget();
    List<Partition> partitions =
        cluster.getNodes().subList(0, 2).stream().map(node -> blockLink(node, target)).toList();
    startBlockedDrain();

    cluster.getNetwork().removePartition(partitions.get(partitionIndex));
    cluster.getScheduler().advanceTime(Duration.ofSeconds(30));

    assertThat(cluster.getNodes().get(2).getReplicas()).isEmpty();
  }

  @Test
  void keepsItsLeadersWhileTheTargetIsDead() {
    addTarget().cutPower();
    startBlockedDrain();
    long transferCount = cluster.getServerEventCount(CounterNames.LEADERSHIP_TRANSFERS);

    cluster.getScheduler().advanceTime(Duration.ofSeconds(15));

    assertThat(cluster.getServerEventCount(CounterNames.LEADERSHIP_TRANSFERS))
        .isEqualTo(transferCount);
  }

  @Test
  void keepsTheMovesOfATargetThatReportsBack() {
    SimulatedNode target = addTarget();
    cluster
        .getNetwork()
        .holdFrames(
            frame ->
                frame.target().equals(target.getMachine())
                    && frame.message() instanceof PeerFrame.ShardFrame);
    blockLink(cluster.getNodes().getFirst(), target);
    startBlockedDrain();

    sendRequest(new Request.ReportNodeHealth(4, /* isDown= */ true));
    cluster.getScheduler().advanceTime(Duration.ofSeconds(10));

    assertThat(cluster.getServerEventCount("node_up_reports")).isPositive();
    assertThat(cluster.getServerEventCount("move_learner_removals")).isZero();
  }

  @Test
  void isBlockedWithACauseWhileOnlyTheSourceReachesTheTarget() {
    SimulatedNode target = addTarget();
    Partition partition = blockLink(cluster.getNodes().getFirst(), target);
    blockLink(cluster.getNodes().get(1), target);
    startBlockedDrain();

    sendRequest(new Request.ReportNodeHealth(4, /* isDown= */ true));
    cluster.getScheduler().advanceTime(Duration.ofSeconds(30));

    ClusterMap map = cluster.findLatestMap().orElseThrow();
    assertThat(map.getNode(4).isDown()).isTrue();
    assertThat(map.listHostedShards(4)).isEmpty();
    assertThat(MembershipChanges.findEvacuationError(map, 3, NodeState.DRAINING, List.of()))
        .contains("2 active nodes would remain");

    cluster.getNetwork().removePartition(partition);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(30));
    assertThat(cluster.getNodes().get(2).getReplicas()).isEmpty();
  }

  private SimulatedNode addTarget() {
    SimulatedNode target = cluster.addNode("zone4", 1);
    cluster.waitUntil("the join", target::isRecovered);
    return target;
  }

  /** Drains node 3 into node 4, which must not be able to catch up. */
  private void startBlockedDrain() {
    sendRequest(new Request.SetNodeState(3, NodeState.DRAINING));
    cluster.getScheduler().advanceTime(Duration.ofSeconds(30));
    assertThat(cluster.getNodes().get(2).getReplicas()).isNotEmpty();
  }

  private void sendRequest(Request.MembershipRequest request) {
    ClusterMap map = cluster.findLatestMap().orElseThrow();
    cluster.waitForResult(
        cluster.startClient().sendMembershipRequest(map, request, Duration.ofSeconds(5)));
  }

  private Partition blockLink(SimulatedNode first, SimulatedNode second) {
    Partition partition =
        new Partition(List.of(first.getMachine()), List.of(second.getMachine()), true, true);
    cluster.getNetwork().addPartition(partition);
    return partition;
  }
}
