package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeState;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.metadata.MembershipSettings;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.cluster.SimulatedOperator;
import io.intervalkv.simulation.network.Partition;
import io.intervalkv.simulation.runtime.Scheduler;
import io.intervalkv.simulation.runtime.Trace;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Moves without progress must not keep the limits on concurrent moves exhausted. */
class StalledMoveTest {
  @Test
  void drainsBesideBalancingMovesBehindABrokenLink() {
    SimulatedCluster cluster =
        SimulatedCluster.startCluster(1, ClusterConfiguration.DEFAULT.withSize(3, 12));
    cluster.getScheduler().advanceTime(Duration.ofSeconds(10));
    List<SimulatedNode> founders = List.copyOf(cluster.getNodes());
    SimulatedNode unreachableNode = cluster.addNode(founders.get(2).getConfig().zone(), 1);
    cluster
        .getNetwork()
        .addPartition(
            new Partition(
                List.of(founders.get(1).getMachine()),
                List.of(unreachableNode.getMachine()),
                true,
                true));
    cluster.getScheduler().advanceTime(Duration.ofSeconds(10));
    cluster.addNode(founders.getFirst().getConfig().zone(), 1);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(10));
    ClusterMap map = cluster.findLatestMap().orElseThrow();
    assertThat(map.getDataShards()).filteredOn(shard -> shard.move() != null).hasSize(2);

    var drain = new Request.SetNodeState(1, NodeState.DRAINING);
    cluster.waitForResult(
        cluster.startClient().sendMembershipRequest(map, drain, Duration.ofSeconds(5)));

    cluster.waitUntil("the end of the drain", () -> listShardIds(cluster, 1).isEmpty());
  }

  /** The shards of both the dead and the restarted node wait for a confirmation of its disk. */
  @Test
  void rebuildsBesideShardsWithoutALeader() {
    SimulatedCluster cluster =
        new SimulatedCluster(
            new Scheduler(1, new Trace(null)),
            ClusterConfiguration.DEFAULT
                .withSize(7, 6)
                .withMembership(
                    MembershipSettings.DEFAULT.withRebuildDelay(Duration.ofSeconds(4))));
    List<String> zones = List.of("a", "a", "b", "b", "b", "c", "c");
    for (int index = 0; index < zones.size(); index++) {
      cluster.setZone(cluster.getNodes().get(index), zones.get(index));
    }
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.waitForResult(cluster.initializeCluster());
    cluster.waitUntilHealthy();
    List<Integer> blockedShardIds =
        listShardIds(cluster, 1).stream().filter(listShardIds(cluster, 3)::contains).toList();
    assertThat(blockedShardIds.size()).isBetween(2, listShardIds(cluster, 1).size() - 1);

    cluster.getNodes().getFirst().cutPower();
    cluster.getNodes().get(2).kill();
    cluster.getNodes().get(2).start();

    cluster.waitUntil(
        "the rebuild of the shards with a leader",
        () -> listShardIds(cluster, 1).equals(blockedShardIds));
    new SimulatedOperator(cluster).confirmDisksPeriodically(Duration.ofMillis(100));
    cluster.waitUntil("the rebuild of all shards", () -> listShardIds(cluster, 1).isEmpty());
  }

  private static List<Integer> listShardIds(SimulatedCluster cluster, int nodeId) {
    return cluster.findLatestMap().orElseThrow().listHostedShards(nodeId).stream()
        .map(ShardInfo::shardId)
        .toList();
  }
}
