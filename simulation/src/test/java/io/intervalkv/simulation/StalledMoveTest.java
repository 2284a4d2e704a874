package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeState;
import io.intervalkv.protocol.cluster.ReplicaMove;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.message.ReplicaStatus;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.metadata.MembershipSettings;
import io.intervalkv.server.peer.PeerFrame;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.cluster.SimulatedOperator;
import io.intervalkv.simulation.network.Partition;
import io.intervalkv.simulation.runtime.Scheduler;
import io.intervalkv.simulation.runtime.Trace;
import io.intervalkv.storage.engine.DiskSpace;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Moves without progress must not keep the limits on concurrent moves exhausted. */
class StalledMoveTest {
  private static final long DISK_BYTES = 1200L << 20;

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

    drainNode(cluster, 1);

    cluster.waitUntil("the end of the drain", () -> listShardIds(cluster, 1).isEmpty());
  }

  /** The shards of both the dead and the restarted node wait for a confirmation of its disk. */
  @Test
  void rebuildsBesideShardsWithoutALeader() {
    SimulatedCluster cluster =
        startClusterInZones(
            ClusterConfiguration.DEFAULT
                .withSize(7, 6)
                .withMembership(MembershipSettings.DEFAULT.withRebuildDelay(Duration.ofSeconds(4))),
            List.of("a", "a", "b", "b", "b", "c", "c"));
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

  @Test
  void keepsTheMoveOfAShardThatTheMetadataLeaderDoesNotReach() {
    SimulatedCluster cluster = startStalledMove();
    long generation = cluster.findLatestMap().orElseThrow().getShard(1).generation();

    blockLinks(cluster, 4, List.of(1, 2, 3, 6));
    cluster.getScheduler().advanceTime(Duration.ofSeconds(25));

    assertThat(cluster.findLeader(ClusterMap.METADATA_SHARD_ID)).contains(getNode(cluster, 4));
    assertThat(cluster.findLeader(1)).isPresent();
    assertThat(findMove(cluster)).map(ReplicaMove::isCancelled).contains(false);
    assertThat(cluster.findLatestMap().orElseThrow().getShard(1).generation())
        .isEqualTo(generation);
  }

  @Test
  void keepsTheMoveOfAShardOfWhichOnlyTheTargetAnswers() {
    SimulatedCluster cluster = startStalledMove();
    List.of(1, 2, 3, 6).forEach(nodeId -> getNode(cluster, nodeId).kill());
    cluster.getScheduler().advanceTime(Duration.ofSeconds(15));

    getNode(cluster, 6).start();

    cluster.getScheduler().advanceTime(Duration.ofSeconds(25));
    assertThat(findMove(cluster)).map(ReplicaMove::isCancelled).contains(false);
  }

  @Test
  void keepsTheMoveOfAShardOfWhichOnlyADownSourceAnswers() {
    assertMoveSurvivesIsolatedSource(/* isSourceDown= */ true);
  }

  @Test
  void keepsTheMoveOfAShardOfWhichOnlyTheIsolatedSourceAnswers() {
    assertMoveSurvivesIsolatedSource(/* isSourceDown= */ false);
  }

  private static void assertMoveSurvivesIsolatedSource(boolean isSourceDown) {
    SimulatedCluster cluster = startStalledMove();
    long generation = cluster.findLatestMap().orElseThrow().getShard(1).generation();

    blockLinks(cluster, 3, List.of(1, 2));
    if (isSourceDown) {
      // The source may report back for 15 s after the last exchange with a peer.
      cluster.getScheduler().advanceTime(Duration.ofSeconds(16));
      sendRequest(cluster, new Request.ReportNodeHealth(3, /* isDown= */ true));
    }
    blockLinks(cluster, 4, List.of(1, 2, 6));
    cluster.getScheduler().advanceTime(Duration.ofSeconds(25));

    cluster.waitUntil("a leader", () -> cluster.findLeader(1).isPresent());
    assertThat(cluster.findLatestMap().orElseThrow().getShard(1).generation())
        .isEqualTo(generation);
  }

  @Test
  void drainsBesideMovesOfWhichOnlyTheSourceRuns() {
    assertDrainEndsBesideDeadTarget(List.of(1, 2, 10));
  }

  @Test
  void drainsBesideMovesOfWhichNoMemberRuns() {
    assertDrainEndsBesideDeadTarget(List.of(1, 2, 3, 10));
  }

  /** Node 10 is the only target with space, and no member of the first moves' shards reaches it. */
  @Test
  void drainsIntoANodeBesideMovesThatDoNotReachIt() {
    SimulatedCluster cluster =
        startClusterInZones(
            ClusterConfiguration.DEFAULT.withSize(9, 6),
            List.of("a", "b", "c", "a", "b", "c", "a", "b", "c"));
    List.of(3, 6, 9).forEach(nodeId -> setFreeBytes(getNode(cluster, nodeId), DISK_BYTES / 6));
    cluster.addNode("c", 1);
    blockLinks(cluster, 10, List.of(1, 2, 3));
    cluster.getScheduler().advanceTime(Duration.ofSeconds(10));
    drainNode(cluster, 3);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(5));
    assertThat(listShardIds(cluster, 10)).hasSize(2).isSubsetOf(listShardIds(cluster, 3));

    drainNode(cluster, 6);

    cluster.waitUntil("the end of the drain", () -> listShardIds(cluster, 6).isEmpty());
    assertThat(listShardIds(cluster, 3)).hasSize(2);
  }

  /** The shards of nodes 1 to 3 move to node 10. Node 6 can drain into node 9 or node 10. */
  private static void assertDrainEndsBesideDeadTarget(List<Integer> deadNodeIds) {
    SimulatedCluster cluster =
        startClusterInZones(
            ClusterConfiguration.DEFAULT
                .withSize(9, 18)
                .withMembership(MembershipSettings.DEFAULT.withRebuildDelay(Duration.ofSeconds(4))),
            List.of("a", "b", "c", "a", "b", "c", "a", "b", "c"));
    addNodeWithEndlessCopies(cluster, "c");
    drainNode(cluster, 3);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(5));
    assertThat(listShardIds(cluster, 10)).hasSize(2).isSubsetOf(listShardIds(cluster, 3));
    deadNodeIds.forEach(nodeId -> getNode(cluster, nodeId).kill());

    drainNode(cluster, 6);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(60));

    assertThat(listShardIds(cluster, 6)).isEmpty();
  }

  @Test
  void keepsBalancingMovesBesideADrainWhoseTargetLacksSpace() {
    assertBalancingMovesSurvive(startRefusedDrain(), () -> {});
  }

  @Test
  void keepsBalancingMovesIfTheMetadataLeaderChangesAfterARefusal() {
    SimulatedCluster cluster = startRefusedDrain();
    SimulatedNode leader = cluster.findLeader(ClusterMap.METADATA_SHARD_ID).orElseThrow();
    assertBalancingMovesSurvive(
        cluster,
        () -> {
          leader.getLoops().getFirst().getProcess().pause(Duration.ofSeconds(1));
          cluster.waitUntil(
              "another metadata leader",
              () ->
                  cluster.getNodes().stream()
                      .anyMatch(
                          node ->
                              !node.equals(leader)
                                  && node.getReplicas().stream()
                                      .anyMatch(
                                          replica ->
                                              replica.shardId() == ClusterMap.METADATA_SHARD_ID
                                                  && replica.role() == ReplicaStatus.Role.LEADER)));
        });
  }

  private static void assertBalancingMovesSurvive(SimulatedCluster cluster, Runnable fault) {
    List<ShardInfo> shards = cluster.findLatestMap().orElseThrow().listHostedShards(5);

    fault.run();

    waitForReports(cluster);

    assertThat(cluster.findLatestMap().orElseThrow().listHostedShards(5)).containsAll(shards);
  }

  @Test
  void cancelsBalancingMovesOnceTheTargetOfADrainHasSpace() {
    SimulatedCluster cluster = startRefusedDrain();
    List<ShardInfo> shards = cluster.findLatestMap().orElseThrow().listHostedShards(5);

    setFreeBytes(getNode(cluster, 4), DISK_BYTES);
    waitForReports(cluster);

    assertThat(shards).anyMatch(shard -> hasShardChanged(cluster, shard));
  }

  @Test
  void cancelsBalancingMovesForARepeatedDrainOnlyOnceItsTargetHasSpace() {
    SimulatedCluster cluster = startRefusedDrain();
    List<ShardInfo> shards = cluster.findLatestMap().orElseThrow().listHostedShards(5);
    assertBalancingMovesSurvive(cluster, () -> drainNode(cluster, 1));

    setFreeBytes(getNode(cluster, 4), DISK_BYTES);
    drainNode(cluster, 1);
    waitForReports(cluster);

    assertThat(shards).anyMatch(shard -> hasShardChanged(cluster, shard));
  }

  @Test
  void cancelsBalancingMovesForARebuildWhoseTargetHasRefused() {
    SimulatedCluster cluster = startRefusedDrain();
    List<ShardInfo> shards = cluster.findLatestMap().orElseThrow().listHostedShards(5);

    getNode(cluster, 1).kill();
    sendRequest(cluster, new Request.ReportNodeHealth(1, /* isDown= */ true));
    setFreeBytes(getNode(cluster, 4), DISK_BYTES);
    waitForReports(cluster);

    assertThat(shards).anyMatch(shard -> hasShardChanged(cluster, shard));
  }

  private static boolean hasShardChanged(SimulatedCluster cluster, ShardInfo shard) {
    return cluster.findLatestMap().orElseThrow().getShard(shard.shardId()).generation()
        > shard.generation();
  }

  private static void setFreeBytes(SimulatedNode node, long freeBytes) {
    node.getDisk()
        .engines()
        .forEach(engine -> engine.setDiskSpace(new DiskSpace(freeBytes, DISK_BYTES)));
  }

  /**
   * Node 4 has no space for the replicas of the draining node 1, and node 5 is the target of
   * balancing moves.
   */
  private static SimulatedCluster startRefusedDrain() {
    SimulatedCluster cluster =
        SimulatedCluster.startCluster(1, ClusterConfiguration.DEFAULT.withSize(3, 12));
    cluster.getScheduler().advanceTime(Duration.ofSeconds(10));
    setFreeBytes(cluster.addNode(getNode(cluster, 1).getConfig().zone(), 1), DISK_BYTES / 6);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(5));
    drainNode(cluster, 1);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(5));

    addNodeWithEndlessCopies(cluster, getNode(cluster, 3).getConfig().zone());
    for (int stepCount = 0; stepCount < 6000 && listShardIds(cluster, 5).isEmpty(); stepCount++) {
      cluster.getScheduler().advanceTime(Duration.ofMillis(10));
    }
    assertThat(listShardIds(cluster, 5)).as("the balancing moves after 60 s").isNotEmpty();
    return cluster;
  }

  private static void waitForReports(SimulatedCluster cluster) {
    cluster.getScheduler().advanceTime(Duration.ofSeconds(2 * Request.ReportNode.VALIDITY_SECONDS));
  }

  private static void addNodeWithEndlessCopies(SimulatedCluster cluster, String zone) {
    SimulatedNode node = cluster.addNode(zone, 1);
    cluster
        .getNetwork()
        .holdFrames(
            frame ->
                frame.target().equals(node.getMachine())
                    && frame.message() instanceof PeerFrame.ShardFrame);
    cluster.waitUntil(
        "the join", () -> cluster.findLatestMap().orElseThrow().hasNode(cluster.getNodes().size()));
  }

  @Test
  void reportsANodeAsUpWhoseFormerPeersWereDrainedAndStopped() {
    SimulatedCluster cluster =
        startClusterInZones(
            ClusterConfiguration.DEFAULT
                .withSize(3, 1)
                .withMembership(MembershipSettings.DEFAULT.withRebuildDelay(Duration.ofSeconds(4))),
            List.of("a", "b", "c"));
    List.of("a", "b", "c").forEach(zone -> cluster.addNode(zone, 1));
    var partition =
        new Partition(
            List.of(getNode(cluster, 3).getMachine()),
            Stream.of(1, 2, 4, 5, 6).map(nodeId -> getNode(cluster, nodeId).getMachine()).toList(),
            /* isSymmetric= */ true,
            /* isLossy= */ true);
    cluster.getNetwork().addPartition(partition);
    cluster.waitUntil("the rebuild", () -> listShardIds(cluster, 3).isEmpty());
    for (int nodeId : List.of(1, 2)) {
      drainNode(cluster, nodeId);
      cluster.waitUntil("the end of the drain", () -> listShardIds(cluster, nodeId).isEmpty());
      cluster.getScheduler().advanceTime(Duration.ofSeconds(5));
      getNode(cluster, nodeId).kill();
    }

    cluster.getNetwork().removePartition(partition);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(60));

    assertThat(cluster.findLatestMap().orElseThrow().getNode(3).isDown()).isFalse();
  }

  /** Shard 1, on nodes 1 to 3, moves to node 6, which they do not reach. Node 4 leads shard 0. */
  private static SimulatedCluster startStalledMove() {
    SimulatedCluster cluster =
        startClusterInZones(
            ClusterConfiguration.DEFAULT.withSize(6, 2), List.of("a", "b", "c", "a", "b", "c"));
    cluster.getScheduler().advanceTime(Duration.ofSeconds(10));
    blockLinks(cluster, 6, List.of(1, 2, 3));
    drainNode(cluster, 3);
    cluster.waitUntil("the start of the move", () -> findMove(cluster).isPresent());
    assertThat(cluster.findLatestMap().orElseThrow().getShard(1).listMembers())
        .map(Endpoints::getNodeId)
        .containsExactlyInAnyOrder(1, 2, 3, 6);
    return cluster;
  }

  private static SimulatedCluster startClusterInZones(
      ClusterConfiguration configuration, List<String> zones) {
    SimulatedCluster cluster =
        new SimulatedCluster(new Scheduler(1, new Trace(null)), configuration);
    for (int index = 0; index < zones.size(); index++) {
      cluster.setZone(cluster.getNodes().get(index), zones.get(index));
    }
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.waitForResult(cluster.initializeCluster());
    cluster.waitUntilHealthy();
    return cluster;
  }

  private static void drainNode(SimulatedCluster cluster, int nodeId) {
    sendRequest(cluster, new Request.SetNodeState(nodeId, NodeState.DRAINING));
  }

  private static void sendRequest(SimulatedCluster cluster, Request.MembershipRequest request) {
    ClusterMap map = cluster.findLatestMap().orElseThrow();
    cluster.waitForResult(
        cluster.startClient().sendMembershipRequest(map, request, Duration.ofSeconds(5)));
  }

  private static void blockLinks(SimulatedCluster cluster, int nodeId, List<Integer> peerIds) {
    cluster
        .getNetwork()
        .addPartition(
            new Partition(
                List.of(getNode(cluster, nodeId).getMachine()),
                peerIds.stream().map(peerId -> getNode(cluster, peerId).getMachine()).toList(),
                /* isSymmetric= */ true,
                /* isLossy= */ true));
  }

  private static SimulatedNode getNode(SimulatedCluster cluster, int nodeId) {
    return cluster.getNodes().get(nodeId - 1);
  }

  private static Optional<ReplicaMove> findMove(SimulatedCluster cluster) {
    return cluster.findLatestMap().map(map -> map.getShard(1).move());
  }

  private static List<Integer> listShardIds(SimulatedCluster cluster, int nodeId) {
    return cluster.findLatestMap().orElseThrow().listHostedShards(nodeId).stream()
        .map(ShardInfo::shardId)
        .toList();
  }
}
