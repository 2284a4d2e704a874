package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.Transaction;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes 1 and 2 of 4 stop, so each other loop has shards with and without a majority. */
class LeaderlessShardTest {
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(1, ClusterConfiguration.DEFAULT.withSize(4, 12));

  @ParameterizedTest
  @ValueSource(ints = {0, 8, 40})
  void readsHealthyShardsWhileCommitsWaitForALeader(int commitCountPerSession) {
    List<Database> writers = Stream.generate(this::connectSession).limit(60).toList();
    Database reader = connectSession();
    List<Key> healthyKeys = listShardKeys(reader, /* hasMajority= */ true);
    List<Key> unavailableKeys = listShardKeys(reader, /* hasMajority= */ false);
    cluster.getNodes().subList(0, 2).forEach(SimulatedNode::kill);
    for (Database writer : writers) {
      for (int index = 0; index < commitCountPerSession; index++) {
        Transaction transaction = writer.beginTransaction();
        transaction.put(unavailableKeys.get(index % unavailableKeys.size()), new byte[1]);
        var _ = transaction.commitAsync();
      }
    }
    cluster.getScheduler().advanceTime(Duration.ofSeconds(1));

    for (int step = 0; step < 60; step++) {
      var reads = healthyKeys.stream().map(key -> reader.beginTransaction().getAsync(key)).toList();
      cluster.getScheduler().advanceTime(Duration.ofMillis(50));
      assertThat(reads)
          .as("the reads of step %d", step)
          .isNotEmpty()
          .allMatch(read -> read.isDone() && !read.isCompletedExceptionally());
    }
  }

  @Test
  void writesAHealthyKeyAfterACommitOfASessionThatHasSeenTheOutage() {
    assertHealthyKeyStaysWritable(/* readsUnavailableKey= */ true);
  }

  @Test
  void writesAHealthyKeyAfterACommitOfASessionThatHasNotSeenTheOutage() {
    assertHealthyKeyStaysWritable(/* readsUnavailableKey= */ false);
  }

  private void assertHealthyKeyStaysWritable(boolean readsUnavailableKey) {
    Database writer = connectSession();
    Database otherWriter = connectSession();
    Key healthyKey = listShardKeys(writer, /* hasMajority= */ true).getFirst();
    Key unavailableKey = listShardKeys(writer, /* hasMajority= */ false).getFirst();
    cluster.getNodes().subList(0, 2).forEach(SimulatedNode::kill);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(8));
    if (readsUnavailableKey) {
      var _ = writer.beginTransaction().getAsync(unavailableKey);
    }
    cluster.getScheduler().advanceTime(Duration.ofSeconds(3));
    Transaction transaction = writer.beginTransaction();
    cluster.waitForResult(transaction.getAsync(healthyKey));
    transaction.put(healthyKey, new byte[1]);
    transaction.put(unavailableKey, new byte[1]);
    var _ = transaction.commitAsync();
    cluster.getScheduler().advanceTime(Duration.ofSeconds(3));

    var update =
        otherWriter.runTransactionAsync(
            other ->
                other
                    .getForUpdateAsync(healthyKey)
                    .thenRun(() -> other.put(healthyKey, new byte[1])));
    cluster.waitUntil("the end of the update", update::isDone);

    assertThat(update).isCompleted();
  }

  private static List<Key> listShardKeys(Database database, boolean hasMajority) {
    return database.getClusterMap().getDataShards().stream()
        .filter(
            shard ->
                hasMajority
                    == (shard.replicas().stream().filter(id -> Endpoints.getNodeId(id) > 2).count()
                        == 2))
        .map(shard -> ScriptedClusterFixture.findKey(database, shard.shardId()))
        .toList();
  }

  private Database connectSession() {
    return cluster.waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT));
  }
}
