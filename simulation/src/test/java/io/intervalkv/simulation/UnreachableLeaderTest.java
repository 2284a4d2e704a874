package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.Transaction;
import io.intervalkv.protocol.Key;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.network.FrameRule;
import io.intervalkv.simulation.runtime.Machine;
import io.intervalkv.simulation.runtime.Scheduler;
import io.intervalkv.simulation.runtime.Trace;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Blocks new connections to a node. The one with the lowest id opens all of its peers' itself. */
class UnreachableLeaderTest {
  private static final ClusterConfiguration CONFIGURATION =
      ClusterConfiguration.DEFAULT.withPreferredLeaders();

  private SimulatedCluster cluster = SimulatedCluster.startCluster(1, CONFIGURATION);

  @Test
  void servesAllShardsAfterARestart() {
    restartNode(1);
    advanceSeconds(60);

    assertThat(countLeaderships(1)).isPositive();
    readAllShards();
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void servesAllShardsAfterARestartBehindAFirewall(boolean hasDefaultConfiguration) {
    if (hasDefaultConfiguration) {
      cluster = SimulatedCluster.startCluster(1, ClusterConfiguration.DEFAULT);
    }
    blockPort(1);
    restartNode(1);
    advanceSeconds(60);

    readAllShards();
  }

  @Test
  void transfersNoLeadershipToANodeUntilItsPortOpens() {
    restartFirstNodeBehindFirewall();
    assertLeadersAreStable();
    assertThat(countLeaderships(1)).isZero();

    blockPort(1, cluster.listMachines().toArray(Machine[]::new));
    advanceSeconds(20);

    assertThat(countLeaderships(1)).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"3, 1", "3, 2", "3, 3", "5, 1", "5, 4"})
  void replacesALeaderWhosePortIsBlocked(int replicaCount, int nodeId) {
    cluster =
        SimulatedCluster.startCluster(
            1,
            new ClusterConfiguration(
                Collections.nCopies(replicaCount, 2),
                2 * replicaCount,
                replicaCount,
                CONFIGURATION.networkLatency(),
                CONFIGURATION.diskLatency(),
                CONFIGURATION.rowCacheBytes(),
                CONFIGURATION.tuning()));
    advanceSeconds(10);
    assertThat(countLeaderships(nodeId)).isPositive();

    blockPort(nodeId);

    readAllShardsWithRetries();
  }

  /**
   * A lost packet blocks the client's connection, and the follower's relay needs large ones too.
   */
  @Test
  void replacesALeaderWhoseLinkLosesLargePackets() {
    advanceSeconds(10);
    Database database = connectClient();
    Key key = ScriptedClusterFixture.findKey(database, 1);
    Transaction transaction = database.beginTransaction();
    transaction.put(key, new byte[2000]);
    cluster.waitForResult(transaction.commitAsync());
    advanceSeconds(1);
    SimulatedNode leader = cluster.findLeader(1).orElseThrow();
    Machine client = cluster.getRunningClients().getLast().getMachine();

    FrameRule _ =
        cluster
            .getNetwork()
            .holdFrames(
                frame ->
                    (frame.source().equals(leader.getMachine())
                            || frame.target().equals(leader.getMachine()))
                        && (frame.bytes().length > 1500 || frame.target().equals(client)));

    assertThat(cluster.waitForResult(database.beginTransaction().getAsync(key))).isPresent();
    advanceSeconds(30);
    assertThat(cluster.findLeader(1).orElseThrow()).isNotEqualTo(leader);
  }

  @Test
  void servesAllShardsAfterAColdStart() {
    blockPort(1);
    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getNodes().forEach(SimulatedNode::start);
    advanceSeconds(5);

    readAllShards();
    assertLeadersAreStable();
  }

  @ParameterizedTest
  @CsvSource({"2", "3"})
  void servesAllShardsAfterAnElectionWithTheBlockedNode(int failedNodeId) {
    restartFirstNodeBehindFirewall();
    advanceSeconds(10);

    getNode(failedNodeId).kill();
    advanceSeconds(1);

    assertThat(countLeaderships(1)).isZero();
    readAllShards();
    assertLeadersAreStable();
  }

  @Test
  void prefersSlowLeadersToTheBlockedNode() {
    restartFirstNodeBehindFirewall();
    advanceSeconds(10);
    Database database = connectClient();
    getNode(2).getMachine().setDiskLatencyNanos(Duration.ofMillis(25).toNanos());
    getNode(3).getMachine().setDiskLatencyNanos(Duration.ofMillis(25).toNanos());

    for (int index = 0; index < 100; index++) {
      var transaction = database.beginTransaction();
      transaction.put(Key.of("key" + index), new byte[1]);
      cluster.waitForResult(transaction.commitAsync());
      assertThat(countLeaderships(1)).isZero();
    }
  }

  @Test
  void keepsALeaderThatOneFollowerReaches() {
    blockPort(1, getNode(3).getMachine());
    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getNodes().forEach(SimulatedNode::start);
    advanceSeconds(10);

    readAllShards();

    assertLeadersAreStable();
    assertThat(countLeaderships(1)).isPositive();
  }

  @Test
  void keepsLeadersStableIfNoNodeAcceptsConnectionsOfItsPeers() {
    restartFirstNodeBehindFirewall();
    advanceSeconds(10);
    var client = cluster.startClient();
    blockPort(1, client.getMachine());
    blockPort(2);
    blockPort(3);
    Database database = cluster.waitForResult(client.connect(DatabaseOptions.DEFAULT));
    for (int round = 0; round < 5; round++) {
      tryReadAllShards(database);
    }
    long electionCount = countElections();

    for (int round = 0; round < 5; round++) {
      tryReadAllShards(database);
    }

    assertThat(countElections()).isEqualTo(electionCount);
  }

  @Test
  void returnsTheLeadershipsOfANodeWithoutOutboundConnections() {
    blockPort(1, getNode(1).getMachine(), getNode(2).getMachine());
    blockPort(2, getNode(1).getMachine(), getNode(2).getMachine());
    restartNode(3);
    advanceSeconds(20);
    long initialCount = countLeaderships(3);

    getNode(2).kill();
    advanceSeconds(10);
    getNode(2).start();
    advanceSeconds(30);

    assertThat(countLeaderships(3)).isEqualTo(initialCount).isEqualTo(1);
    assertLeadersAreStable();
  }

  @Test
  void replacesABlockedLeaderWithItsOnlyRunningPeer() {
    blockLeaderWithOneRunningPeer(/* isPeerAvoidingLeadership= */ false);

    readAllShardsWithRetries();
  }

  @Test
  void replacesABlockedLeaderWithAPeerThatAvoidsLeadership() {
    blockLeaderWithOneRunningPeer(/* isPeerAvoidingLeadership= */ true);

    readAllShardsWithRetries();
  }

  /** Blocks the port of node 1 while node 2 is dead. */
  private void blockLeaderWithOneRunningPeer(boolean isPeerAvoidingLeadership) {
    cluster = new SimulatedCluster(new Scheduler(1, new Trace(null)), CONFIGURATION);
    if (isPeerAvoidingLeadership) {
      cluster.setAvoidsLeadership(getNode(3));
    }
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.waitForResult(cluster.initializeCluster());
    cluster.waitUntilHealthy();
    advanceSeconds(10);
    getNode(2).kill();
    advanceSeconds(10);
    blockPort(1);
  }

  private SimulatedNode getNode(int nodeId) {
    return cluster.getNodes().get(nodeId - 1);
  }

  private void blockPort(int nodeId, Machine... allowedSources) {
    cluster.getNetwork().blockInboundConnections(getNode(nodeId).getMachine(), allowedSources);
  }

  private void restartNode(int nodeId) {
    getNode(nodeId).kill();
    getNode(nodeId).start();
  }

  private void restartFirstNodeBehindFirewall() {
    blockPort(1);
    getNode(1).kill();
    advanceSeconds(10);
    getNode(1).start();
    advanceSeconds(1);
  }

  private void advanceSeconds(int seconds) {
    cluster.getScheduler().advanceTime(Duration.ofSeconds(seconds));
  }

  private long countLeaderships(int nodeId) {
    return cluster.findLatestMap().orElseThrow().listAllShards().stream()
        .flatMap(shard -> cluster.findLeader(shard.shardId()).stream())
        .filter(getNode(nodeId)::equals)
        .count();
  }

  private long countElections() {
    return cluster.getServerEventCount("elections_won");
  }

  private void assertLeadersAreStable() {
    long electionCount = countElections();
    advanceSeconds(60);
    assertThat(countElections()).isEqualTo(electionCount);
  }

  private Database connectClient() {
    return cluster.waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT));
  }

  private void readAllShards() {
    assertThat(tryReadAllShards(connectClient())).as("all shards answer").isTrue();
  }

  private void readAllShardsWithRetries() {
    Database database = connectClient();
    long startNanos = cluster.getScheduler().getNowNanos();
    while (!tryReadAllShards(database)) {
      assertThat(Duration.ofNanos(cluster.getScheduler().getNowNanos() - startNanos))
          .isLessThan(Duration.ofSeconds(5));
      advanceSeconds(1);
    }
  }

  private boolean tryReadAllShards(Database database) {
    return cluster.waitForResult(
        CompletableFuture.allOf(
                database.getClusterMap().getDataShards().stream()
                    .map(shard -> ScriptedClusterFixture.findKey(database, shard.shardId()))
                    .map(key -> database.beginTransaction().getAsync(key))
                    .toArray(CompletableFuture<?>[]::new))
            .handle((_, error) -> error == null));
  }
}
