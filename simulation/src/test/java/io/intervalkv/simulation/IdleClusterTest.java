package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.message.CounterNames;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Failure detection while loops tick at their idle interval. All times are simulated. */
class IdleClusterTest {
  private static final Key KEY = Key.of("key");

  private SimulatedCluster cluster = SimulatedCluster.startCluster(1, ClusterConfiguration.DEFAULT);

  @ParameterizedTest
  @ValueSource(ints = {0, 200, 900, 1700, 3400})
  void firstRequestAfterPowerLossFailsOverInTime(int delayMillis) {
    Database database = connectAndWaitUntilIdle();
    findLeader(database).cutPower();
    cluster.getScheduler().advanceTime(Duration.ofMillis(delayMillis));

    assertThat(measureReadMillis(database)).isLessThan(130);
  }

  @Test
  void replacesLeaderWithoutAnyRequest() {
    Database database = connectAndWaitUntilIdle();
    SimulatedNode leader = findLeader(database);
    leader.cutPower();
    cluster.getScheduler().advanceTime(Duration.ofSeconds(5));

    assertThat(findLeader(database)).isNotEqualTo(leader);
  }

  /** With 7 nodes, the peers of a loop have further peers that receive no request. */
  @ParameterizedTest
  @ValueSource(ints = {3, 7})
  void holdsNoElectionWhileLoopsAlternateBetweenIdleAndActive(int nodeCount) {
    cluster =
        SimulatedCluster.startCluster(1, ClusterConfiguration.DEFAULT.withSize(nodeCount, 12));
    Database database = connectAndWaitUntilIdle();
    long electionCount = cluster.getServerEventCount(CounterNames.ELECTIONS_WON);

    for (int pauseMillis = 940; pauseMillis < 1600; pauseMillis += 11) {
      assertThat(measureReadMillis(database)).isLessThan(20);
      cluster.getScheduler().advanceTime(Duration.ofMillis(pauseMillis));
    }

    assertThat(cluster.getServerEventCount(CounterNames.ELECTIONS_WON)).isEqualTo(electionCount);
  }

  private Database connectAndWaitUntilIdle() {
    Database database =
        cluster.waitForResult(cluster.startClient().connect(DatabaseOptions.DEFAULT));
    measureReadMillis(database);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(25));
    return database;
  }

  private SimulatedNode findLeader(Database database) {
    return cluster
        .findLeader(database.getClusterMap().findShard(KEY.getHashPosition()).shardId())
        .orElseThrow();
  }

  private long measureReadMillis(Database database) {
    long startNanos = cluster.getScheduler().getNowNanos();
    cluster.waitForResult(database.runTransactionAsync(transaction -> transaction.getAsync(KEY)));
    return TimeUnit.NANOSECONDS.toMillis(cluster.getScheduler().getNowNanos() - startNanos);
  }
}
