package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.ScanQuery;
import io.intervalkv.client.Transaction;
import io.intervalkv.protocol.Key;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.runtime.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sessions that exchange no token, while one node receives the frames of the others 8 ms late. */
class RealTimeOrderTest {
  private static final int TRIAL_COUNT = 20;

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1, ClusterConfiguration.DEFAULT.withLatency(Duration.ofNanos(200_000)));
  private final Database database = connectSession();
  private final List<Key> keys =
      List.of(
          ScriptedClusterFixture.findKey(database, 1), ScriptedClusterFixture.findKey(database, 2));

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void abortsParcelThatTheManifestOfClosedTruckLacks(int delayedShardId) {
    Machine delayedMachine = cluster.findLeader(delayedShardId).orElseThrow().getMachine();
    cluster
        .getNodes()
        .forEach(
            node ->
                node.getMachine()
                    .setOneWayDelayNanos(delayedMachine, Duration.ofMillis(8).toNanos()));
    cluster.getScheduler().advanceTime(Duration.ofSeconds(2));
    Database dispatcher = connectSession();
    Database auditor = connectSession();
    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      byte[] sort = {(byte) trial};
      Key truckKey = keys.get(0).withSort(sort);
      Transaction load = database.beginTransaction();
      assertThat(cluster.waitForResult(load.getAsync(truckKey))).isEmpty();

      assertThat(commitPut(dispatcher.beginTransaction(), truckKey))
          .isInstanceOf(CommitResult.Committed.class);
      assertThat(
              cluster
                  .waitForResult(auditor.beginTransaction().scanAsync(ScanQuery.of(keys.get(1))))
                  .rows())
          .isEmpty();

      assertThat(commitPut(load, keys.get(1).withSort(sort)))
          .isInstanceOf(CommitResult.Aborted.class);
    }
  }

  private CommitResult commitPut(Transaction transaction, Key key) {
    transaction.put(key, ScriptedClusterFixture.VALUE);
    return cluster.waitForResult(transaction.commitAsync());
  }

  private Database connectSession() {
    return cluster.waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT));
  }
}
