package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeState;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.metadata.MembershipSettings;
import io.intervalkv.simulation.check.PlacementConvergence;
import io.intervalkv.simulation.check.ReplicaComparator;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedClient;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedDisk;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.network.FrameRule;
import io.intervalkv.simulation.network.Partition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
  void recoversFromADiscardedMoveOfAnotherShard() {
    discardDrains(List.of(listHosts(otherShard).getFirst()));

    assertThat(cluster.getNodes()).allMatch(SimulatedNode::isRecovered);
  }

  /** A target is the confirmed disk, so the two others wait for an operator after their restart. */
  @Test
  void servesAShardWhoseReplicasHaveAllMovedAfterARestart() {
    writeCounter(cluster.startClient(), otherShard, 1);
    discardDrains(listHosts(otherShard));

    cluster.getNodes().forEach(SimulatedNode::confirmDisk);

    assertRecovery(otherShard, 1);
  }

  @ParameterizedTest
  @CsvSource({
    "1,false,false",
    "2,false,false",
    "3,false,false",
    "3,false,true",
    "1,true,false",
    "3,true,false",
    "3,true,true"
  })
  void servesAShardWhoseMovesWereDiscardedInAPartition(
      int drainedCount, boolean areNodesAdded, boolean areSourcesLost) {
    List<SimulatedNode> sources = listHosts(otherShard).subList(0, drainedCount);
    Partition partition =
        discardInPartition(
            () -> {
              if (areNodesAdded) {
                sources.forEach(this::addReplacement);
              }
              sources.forEach(this::drainNode);
              writeCounter(cluster.startClient(), otherShard, 1);
            });
    if (areSourcesLost) {
      sources.forEach(SimulatedNode::loseMachine);
    }

    cluster.getNetwork().removePartition(partition);
    advanceSeconds(areSourcesLost ? 70 : 10);

    assertRecovery(otherShard, 1);
  }

  /** The discarded metadata shard keeps a leader, so no reply has the confirmed map's epoch. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void servesAMovedShardAfterTheMetadataShardHasMovedToo(boolean areNodesRestarted) {
    List<SimulatedNode> sources = List.copyOf(cluster.getNodes());
    Partition partition =
        discardInPartition(
            () -> {
              listHosts(otherShard).forEach(this::addReplacement);
              sources.forEach(source -> setNodeState(source, NodeState.DRAINING));
              cluster.waitUntil(
                  "the moves",
                  () ->
                      firstMap.getNodes().stream()
                          .allMatch(
                              node ->
                                  cluster
                                      .findLatestMap()
                                      .orElseThrow()
                                      .listHostedShards(node.nodeId())
                                      .isEmpty()));
              writeCounter(cluster.startClient(), otherShard, 1);
            });
    if (areNodesRestarted) {
      cluster.getNodes().forEach(SimulatedNode::cutPower);
      cluster.getNodes().forEach(SimulatedNode::start);
    }

    cluster.getNetwork().removePartition(partition);
    advanceSeconds(20);

    assertRecovery(otherShard, 1);
  }

  /** The moved replicas form a majority of the earlier history, which must not win. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsALaterCommitOfAConfirmedShardWhoseMajorityHasMoved(boolean hasSharedMember) {
    List<SimulatedNode> sources =
        hasSharedMember
            ? List.of(metadataHosts.getFirst(), metadataHosts.getLast())
            : metadataHosts;
    ShardInfo shard =
        firstMap.getDataShards().stream()
            .filter(candidate -> listHosts(candidate).containsAll(metadataHosts))
            .findFirst()
            .orElseThrow();
    FrameRule laterReports =
        cluster
            .getNetwork()
            .holdFrames(
                frame ->
                    frame.request() != null
                        && frame.request().request() instanceof Request.ReportVoters report
                        && report.shardId() == shard.shardId()
                        && report.generation() > Integer.MAX_VALUE);
    Partition partition =
        discardInPartition(
            () -> {
              sources.forEach(this::drainNode);
              cluster.waitUntil(
                  "the moves",
                  () ->
                      listHosts(cluster.findLatestMap().orElseThrow().getShard(shard.shardId()))
                          .stream()
                          .noneMatch(sources::contains));
            });
    SimulatedClient client = cluster.startClient();
    Partition clientPartition =
        new Partition(
            List.of(client.getMachine()),
            partition.targets(),
            /* isSymmetric= */ true,
            /* isLossy= */ true);
    cluster.getNetwork().addPartition(clientPartition);
    writeCounter(client, shard, 2);
    cluster.getNetwork().removePartition(partition);
    advanceSeconds(70);
    assertThat(listHosts(cluster.findLatestMap().orElseThrow().getShard(shard.shardId())))
        .containsAll(metadataHosts.subList(0, 2));

    laterReports.releaseFrames();
    advanceSeconds(5);

    assertRecovery(shard, 2);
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

  /** Returns the partition that separates the two confirmed nodes from the running others. */
  private Partition discardInPartition(Runnable changes) {
    List<SimulatedNode> confirmedNodes = metadataHosts.subList(0, 2);
    SimulatedNode victim = confirmedNodes.getFirst();
    confirmedNodes.getLast().cutPower();
    SimulatedDisk backup = victim.getDisk().copyBlocks();
    changes.run();
    advanceSeconds(2);

    victim.cutPower();
    Partition partition =
        new Partition(
            confirmedNodes.stream().map(SimulatedNode::getMachine).toList(),
            cluster.getNodes().stream()
                .filter(node -> !confirmedNodes.contains(node))
                .map(SimulatedNode::getMachine)
                .toList(),
            /* isSymmetric= */ true,
            /* isLossy= */ true);
    cluster.getNetwork().addPartition(partition);
    victim.replaceDisk(backup);
    confirmNodes(confirmedNodes);
    return partition;
  }

  private void addReplacement(SimulatedNode source) {
    SimulatedNode node = cluster.addNode(source.findMember(firstMap).orElseThrow().zone(), 2);
    cluster.waitUntil("the join", node::isRecovered);
  }

  private void assertRecovery(ShardInfo shard, long expectedValue) {
    assertThat(
            cluster.waitForResult(
                connectSession(cluster.startClient())
                    .beginTransaction()
                    .getCounterAsync(findKey(shard))))
        .hasValue(expectedValue);
    PlacementConvergence.waitForConvergence(cluster);
    new ReplicaComparator(cluster).waitForConvergence();
  }

  private void writeCounter(SimulatedClient client, ShardInfo shard, long value) {
    cluster.waitForResult(
        connectSession(client)
            .runTransactionAsync(
                transaction -> {
                  transaction.putCounter(findKey(shard), value);
                  return CompletableFuture.completedFuture(true);
                }));
  }

  private Database connectSession(SimulatedClient client) {
    return cluster.waitForResult(client.connect(DatabaseOptions.DEFAULT));
  }

  private static Key findKey(ShardInfo shard) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> Key.of("key" + index))
        .filter(key -> shard.range().contains(key.getHashPosition()))
        .findFirst()
        .orElseThrow();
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
