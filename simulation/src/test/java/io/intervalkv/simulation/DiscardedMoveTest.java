package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeState;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.metadata.MembershipSettings;
import io.intervalkv.simulation.check.PlacementConvergence;
import io.intervalkv.simulation.check.ReplicaComparator;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedDisk;
import io.intervalkv.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A false confirmation discards moves: from the logs of their shards, or from the map. */
class DiscardedMoveTest {
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1,
          ClusterConfiguration.DEFAULT
              .withSize(7, 4)
              .withMembership(MembershipSettings.DEFAULT.withRebuildDelay(Duration.ofSeconds(20))));
  private final ClusterMap firstMap = cluster.findLatestMap().orElseThrow();
  private final List<SimulatedNode> metadataHosts = listHosts(firstMap.getMetadataShard());

  /** It shares no node with the metadata shard. */
  private final ShardInfo otherShard =
      firstMap.getDataShards().stream()
          .filter(shard -> listHosts(shard).stream().noneMatch(metadataHosts::contains))
          .findFirst()
          .orElseThrow();

  @Test
  void recoversFromADiscardedMoveOfAConfirmedShard() {
    discardDrains(List.of(metadataHosts.getLast()));

    assertThat(cluster.getNodes()).allMatch(SimulatedNode::isRecovered);
  }

  @Test
  void keepsTheDataOfAShardWhoseReplicasHaveAllMoved() {
    ClusterMap discardedMap = discardDrains(listHosts(otherShard));

    assertThat(listHosts(discardedMap.getShard(otherShard.shardId())))
        .filteredOn(
            node ->
                node.getReplicas().stream()
                    .anyMatch(replica -> replica.shardId() == otherShard.shardId()))
        .isNotEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "The map does not learn a shard's membership, and keeps the move's source",
      withExceptions = AssertionError.class)
  void recoversFromADiscardedMoveOfAnotherShard() {
    discardDrains(List.of(listHosts(otherShard).getFirst()));

    assertThat(cluster.getNodes()).allMatch(SimulatedNode::isRecovered);
  }

  /**
   * The map survives on the other nodes, and only the logs lose the moves. Without its targets, a
   * shard needs further moves, also back to the source.
   */
  @ParameterizedTest
  @CsvSource({"true,false", "false,false", "false,true"})
  void repeatsAMoveThatOnlyTheMapRemembers(boolean isTargetReturning, boolean isSourceActive) {
    SimulatedNode victim = metadataHosts.get(0);
    SimulatedNode staleNode = metadataHosts.get(1);
    SimulatedNode source = metadataHosts.get(2);
    staleNode.cutPower();
    advanceSeconds(1);
    SimulatedDisk backup = victim.getDisk().copyBlocks();
    drainNode(source);
    advanceSeconds(2);
    List<SimulatedNode> targets =
        new ArrayList<>(listHosts(cluster.findLatestMap().orElseThrow().getMetadataShard()));
    targets.removeAll(metadataHosts);
    SimulatedNode target = targets.getFirst();

    target.cutPower();
    victim.replaceDisk(backup);
    confirmNodes(List.of(victim, staleNode));
    if (isSourceActive) {
      setNodeState(source, NodeState.ACTIVE);
    }
    if (isTargetReturning) {
      target.start();
    } else {
      target.loseMachine();
    }

    cluster.waitUntil(
        "a rebuild",
        () ->
            isTargetReturning
                || cluster
                    .findLatestMap()
                    .orElseThrow()
                    .listHostedShards(target.findMember(firstMap).orElseThrow().nodeId())
                    .isEmpty());
    PlacementConvergence.waitForConvergence(cluster);
    new ReplicaComparator(cluster).waitForConvergence();
  }

  private void drainNode(SimulatedNode node) {
    setNodeState(node, NodeState.DRAINING);
    cluster.waitUntil("the drain", () -> node.getReplicas().isEmpty());
  }

  private void setNodeState(SimulatedNode node, NodeState state) {
    ClusterMap map = cluster.findLatestMap().orElseThrow();
    Request.SetNodeState request =
        new Request.SetNodeState(node.findMember(map).orElseThrow().nodeId(), state);
    cluster.waitForResult(
        cluster.startClient().sendMembershipRequest(map, request, Duration.ofSeconds(10)));
  }

  private void confirmNodes(List<SimulatedNode> survivors) {
    survivors.forEach(SimulatedNode::start);
    advanceSeconds(5);
    survivors.forEach(SimulatedNode::confirmDisk);
    cluster.waitUntil("a metadata leader", () -> cluster.findLeader(0).isPresent());
    advanceSeconds(2);
  }

  /** Returns the last discarded map, once all nodes have run for a while. */
  private ClusterMap discardDrains(List<SimulatedNode> drainedNodes) {
    SimulatedNode victim = metadataHosts.get(0);
    SimulatedNode staleNode = metadataHosts.get(1);
    staleNode.cutPower();
    SimulatedDisk backup = victim.getDisk().copyBlocks();
    drainedNodes.forEach(this::drainNode);
    advanceSeconds(2);
    ClusterMap discardedMap = cluster.findLatestMap().orElseThrow();

    cluster.getNodes().forEach(SimulatedNode::cutPower);
    victim.replaceDisk(backup);
    confirmNodes(List.of(victim, staleNode));
    cluster.getNodes().forEach(SimulatedNode::start);
    advanceSeconds(20);
    return discardedMap;
  }

  private List<SimulatedNode> listHosts(ShardInfo shard) {
    return shard.replicas().stream()
        .map(endpoint -> cluster.getNodes().get(firstMap.getHost(endpoint).nodeId() - 1))
        .toList();
  }

  private void advanceSeconds(int seconds) {
    cluster.getScheduler().advanceTime(Duration.ofSeconds(seconds));
  }
}
