package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.runtime.Scheduler;
import io.intervalkv.simulation.runtime.Trace;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The last of three nodes has {@code --avoid-leadership}. Times are simulated. */
class AvoidedLeadershipTest {
  private static final int SHARD_COUNT = 4;

  private final Scheduler scheduler = new Scheduler(1, new Trace(null));
  private final SimulatedCluster cluster =
      new SimulatedCluster(scheduler, ClusterConfiguration.DEFAULT.withSize(3, SHARD_COUNT));
  private final List<SimulatedNode> nodes = cluster.getNodes();

  /** Each stall is shorter than the election timeout, like those of a cold JVM. */
  @Test
  void keepsLeadersOnTwoNodesThatStall() {
    startLoad(nodes.subList(2, 3));

    for (int stallCount = 0; stallCount < 60; stallCount++) {
      for (SimulatedNode node : nodes.subList(0, 2)) {
        node.getLoops().getFirst().pause(Duration.ofMillis(45));
      }
      scheduler.advanceTime(Duration.ofMillis(50));
      assertThat(countLedShards(nodes.getLast())).isZero();
    }
  }

  @Test
  void leavesAHungDiskAlthoughTheOtherNodeStalls() {
    startLoad(nodes.subList(2, 3));
    nodes.getFirst().getMachine().setDiskLatencyNanos(Duration.ofSeconds(10).toNanos());

    for (int stallCount = 0; stallCount < 8; stallCount++) {
      nodes.get(1).getLoops().getFirst().pause(Duration.ofMillis(45));
      scheduler.advanceTime(Duration.ofMillis(50));
    }

    assertThat(countLedShards(nodes.getFirst())).isZero();
  }

  @Test
  void leavesAStallingNodeIfBothOthersAvoidLeadership() {
    startLoad(nodes.subList(1, 3));

    FailoverTest.injectFault(cluster, nodes.getFirst(), FailoverTest.Fault.SLOW_CPU);
    scheduler.advanceTime(Duration.ofMillis(250));

    assertThat(countLedShards(nodes.getFirst())).isZero();
  }

  @Test
  void leavesNodeThatAvoidsLeadershipWhileAllDisksAreSlow() {
    startLoad(nodes.subList(2, 3));
    for (SimulatedNode node : nodes.subList(0, 2)) {
      cluster.waitForResult(node.drainLeaderships());
    }
    for (SimulatedNode node : nodes.subList(0, 2)) {
      node.kill();
      node.start();
      scheduler.advanceTime(Duration.ofSeconds(1));
    }
    assertThat(countLedShards(nodes.getLast())).isEqualTo(SHARD_COUNT);

    nodes.forEach(node -> node.getMachine().setDiskLatencyNanos(Duration.ofMillis(100).toNanos()));
    scheduler.advanceTime(Duration.ofSeconds(20));

    assertThat(countLedShards(nodes.getLast())).isZero();
  }

  private void startLoad(List<SimulatedNode> avoidingNodes) {
    avoidingNodes.forEach(cluster::setAvoidsLeadership);
    nodes.forEach(SimulatedNode::start);
    cluster.waitForResult(cluster.initializeCluster());
    cluster.waitUntilHealthy();
    new ReservationLoad(cluster, 200).measurePeriod(Duration.ofSeconds(6));
    assertThat(countLedShards(nodes.getFirst())).isPositive();
    assertThat(countLedShards(nodes.getLast())).isZero();
  }

  private long countLedShards(SimulatedNode node) {
    return IntStream.rangeClosed(1, SHARD_COUNT)
        .filter(shardId -> cluster.findLeader(shardId).filter(node::equals).isPresent())
        .count();
  }
}
