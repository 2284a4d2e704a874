package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.protocol.Key;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Restarts the node with the lowest id, which opens all connections to its peers. */
class UnreachableLeaderTest {
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(1, ClusterConfiguration.DEFAULT);
  private final SimulatedNode node = cluster.getNodes().getFirst();

  @Test
  void servesAllShardsAfterARestart() {
    restartNodeAndReadShards();
  }

  @Test
  @ExpectedToFail(
      value = "the node leads again, and neither clients nor relays can connect to it",
      withExceptions = AssertionError.class)
  void servesAllShardsAfterARestartBehindAFirewall() {
    cluster.getNetwork().blockInboundConnections(node.getMachine());
    restartNodeAndReadShards();
  }

  private void restartNodeAndReadShards() {
    node.kill();
    node.start();
    cluster.getScheduler().advanceTime(Duration.ofSeconds(60));
    Database database =
        cluster.waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT));
    for (var shard : database.getClusterMap().getDataShards()) {
      Key key = ScriptedClusterFixture.findKey(database, shard.shardId());
      assertThatCode(() -> cluster.waitForResult(database.beginTransaction().getAsync(key)))
          .doesNotThrowAnyException();
    }
  }
}
