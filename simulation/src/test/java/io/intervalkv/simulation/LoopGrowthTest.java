package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.ClusterStatus;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.raft.RaftMessage;
import io.intervalkv.server.peer.PeerFrame;
import io.intervalkv.simulation.check.PlacementConvergence;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedDisk;
import io.intervalkv.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that were created with one loop restart with three. Times are simulated. */
class LoopGrowthTest {
  private static final int LOOP_COUNT = 3;
  private static final List<String> STEP_COUNTER_NAMES =
      List.of(
          "loop_count_reports",
          "replicas_created",
          "move_learner_additions",
          "move_joint_entries",
          "move_leader_transfers",
          "move_joint_exits",
          "move_completion_reports",
          "replicas_deleted");

  static Stream<Arguments> listStepsAndNumbers() {
    return STEP_COUNTER_NAMES.stream()
        .flatMap(step -> Stream.of(1, 2, 3).map(number -> Arguments.of(step, number)));
  }

  @ParameterizedTest
  @MethodSource("listStepsAndNumbers")
  void spreadsReplicasAfterPowerLossOfAllNodesAtStep(String counterName, int nodeCount) {
    SimulatedCluster cluster = startCluster(nodeCount);
    Database database = connect(cluster);
    incrementAllShards(cluster, database, 0);
    restartWithMoreLoops(cluster, cluster.getNodes());
    waitForEvent(cluster, counterName);

    cluster.getNodes().forEach(SimulatedNode::cutPower);
    cluster.getNodes().forEach(SimulatedNode::start);

    ClusterMap map = PlacementConvergence.waitForConvergence(cluster);
    assertThat(map.getDataShards().stream().flatMap(shard -> shard.replicas().stream()))
        .hasSize(LOOP_COUNT * nodeCount)
        .doesNotHaveDuplicates();
    incrementAllShards(cluster, database, 1);
  }

  @ParameterizedTest
  @MethodSource("listStepsAndNumbers")
  void toleratesLossOfAnyNodeAtStep(String counterName, int lostNodeId) {
    SimulatedCluster cluster = startCluster(3);
    Database database = connect(cluster);
    incrementAllShards(cluster, database, 0);
    restartWithMoreLoops(cluster, cluster.getNodes());
    cluster.waitUntilHealthy();
    waitForEvent(cluster, counterName);

    cluster.getNodes().get(lostNodeId - 1).loseMachine();

    incrementAllShards(cluster, database, 1);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(5));
    incrementAllShards(cluster, database, 2);
  }

  @Test
  void reportsAllNodesAsReadyWhileTargetsAreEmpty() {
    SimulatedCluster cluster = startCluster(3);
    holdMovesToNewLoops(cluster);

    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      assertThat(cluster.getNodes().get(nodeId - 1).findReadinessError(nodeId)).isNull();
    }
  }

  @Test
  void reportsOneHealthyReplicaPerShardWhileTargetIsEmpty() {
    SimulatedCluster cluster = startCluster(3);
    Database database = connect(cluster);
    holdMovesToNewLoops(cluster);

    ClusterStatus status = cluster.waitForResult(database.getClusterStatusAsync());

    assertThat(status.getToleratedFailureCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void adoptsLoopCountOfMapOnOldOrEmptyDisk(boolean isEmpty) {
    SimulatedCluster cluster = startCluster(3);
    Database database = connect(cluster);
    SimulatedNode node = cluster.getNodes().getLast();
    SimulatedDisk disk = isEmpty ? node.createEmptyDisk() : node.getDisk().copyBlocks();
    restartWithMoreLoops(cluster, List.of(node));
    PlacementConvergence.waitForConvergence(cluster);
    incrementAllShards(cluster, database, 0);

    cluster.setLoopCount(node, 1);
    node.replaceDisk(disk);
    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getNodes().forEach(SimulatedNode::start);
    PlacementConvergence.waitForConvergence(cluster);

    assertThat(node.getLoops()).hasSize(LOOP_COUNT);
    cluster.getNodes().getFirst().loseMachine();
    incrementAllShards(cluster, database, 1);
  }

  private static SimulatedCluster startCluster(int nodeCount) {
    ClusterConfiguration defaults = ClusterConfiguration.DEFAULT;
    return SimulatedCluster.startCluster(
        1,
        new ClusterConfiguration(
            Collections.nCopies(nodeCount, 1),
            LOOP_COUNT,
            nodeCount,
            defaults.networkLatency(),
            defaults.diskLatency(),
            defaults.rowCacheBytes(),
            defaults.tuning()));
  }

  private static Database connect(SimulatedCluster cluster) {
    return cluster.waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT));
  }

  private static void restartWithMoreLoops(SimulatedCluster cluster, List<SimulatedNode> nodes) {
    for (SimulatedNode node : nodes) {
      cluster.setLoopCount(node, LOOP_COUNT);
      node.kill();
      node.start();
    }
  }

  private static void holdMovesToNewLoops(SimulatedCluster cluster) {
    restartWithMoreLoops(cluster, cluster.getNodes());
    cluster.waitUntilHealthy();
    cluster
        .getNetwork()
        .holdFrames(
            frame ->
                frame.message() instanceof PeerFrame.RaftFrame raftFrame
                    && raftFrame.message() instanceof RaftMessage.AppendRequest request
                    && request.entries().stream().anyMatch(entry -> entry.index() == 1));
    cluster.getScheduler().advanceTime(Duration.ofSeconds(3));
    assertThat(cluster.getNodes())
        .anyMatch(node -> node.getReplicas().size() > 1 + LOOP_COUNT && !node.isRecovered());
  }

  private static void waitForEvent(SimulatedCluster cluster, String counterName) {
    cluster.waitUntil(counterName, () -> cluster.getServerEventCount(counterName) > 0);
  }

  private static void incrementAllShards(
      SimulatedCluster cluster, Database database, int expectedValue) {
    for (ShardInfo shard : cluster.findLatestMap().orElseThrow().getDataShards()) {
      Key key = ScriptedClusterFixture.findKey(database, shard.shardId());
      byte[] value =
          cluster.waitForResult(
              database.runTransactionAsync(
                  transaction ->
                      transaction
                          .getAsync(key)
                          .thenApply(
                              stored -> {
                                transaction.put(key, new byte[] {(byte) (expectedValue + 1)});
                                return stored.orElse(new byte[1]);
                              })));
      assertThat(value).containsExactly(expectedValue);
    }
  }
}
