package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.protocol.Key;
import io.intervalkv.simulation.OpenLoad.Phase;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedClient;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** What a node that leads all shards counts as its overload. All times are simulated. */
@ParameterizedClass
@ValueSource(ints = {1, 2, 3})
class AdmissionSignalsTest {
  private static final int SHARD_COUNT = 3;
  private static final Duration TIMEOUT = DatabaseOptions.DEFAULT.timeout();

  private final SimulatedCluster cluster;

  AdmissionSignalsTest(int seed) {
    cluster = OverloadTest.startSettledCluster(seed, ClusterConfiguration.DEFAULT.withWarmNodes());
  }

  /** More transactions arrive during the stall than the loop holds. */
  @Test
  void doesNotThrottleForStallOfAllDisks() {
    OpenLoad load = new OpenLoad(cluster, TIMEOUT, 25);
    load.runPhase(2500, 2);
    assertThat(listLeaders()).hasSize(1);

    Phase phase = load.startPhase(2500, 4, _ -> true);
    // The tasks that start or execute in these 20 ms take about 2 s longer.
    setDiskLatency(Duration.ofSeconds(4));
    cluster.getScheduler().advanceTime(Duration.ofMillis(20));
    setDiskLatency(ClusterConfiguration.DEFAULT.diskLatency());
    cluster.getScheduler().advanceTime(Duration.ofSeconds(6));

    assertThat(cluster.getServerEventCount("stalled_samples")).isPositive();
    assertThat(phase.committedCount).isEqualTo(phase.startedCount);
    assertThat(cluster.getServerEventCount("throttled_samples")).isZero();
  }

  /** Each queue is below its bound, but together they exceed the loop's bound on running reads. */
  @Test
  void doesNotThrottleForTheQueuesOfHotKeys() {
    OpenLoad load = new OpenLoad(cluster, TIMEOUT, 10);
    SimulatedClient client = cluster.startClient();
    for (int keyIndex = 0; keyIndex < 48; keyIndex++) {
      Database database = cluster.waitForResult(client.connect(DatabaseOptions.DEFAULT));
      Key key = Key.of("hot" + keyIndex);
      for (int index = 0; index < 220; index++) {
        client.getLoop().execute(() -> updateRepeatedly(database, key));
      }
    }
    assertThat(listLeaders()).hasSize(1);

    Phase phase = load.runPhase(750, 1);
    cluster.getScheduler().advanceTime(Duration.ofMillis(100));

    assertThat(cluster.getServerEventCount("intent_waits")).isGreaterThan(48 * 220);
    assertThat(phase.committedCount).isEqualTo(phase.startedCount);
    assertThat(cluster.getServerEventCount("throttled_samples")).isZero();
  }

  /** With a fifth of its core taken, the loop's CPU time never looks exhausted. */
  @Test
  void spreadsLeadersOfThrottlingLoopThatSharesItsCore() {
    for (SimulatedNode node : cluster.getNodes()) {
      node.getLoops().getFirst().setFrameCost(Duration.ofNanos(50_000));
      node.getLoops().getFirst().setPreemptedPercent(20);
    }
    OpenLoad load = new OpenLoad(cluster, TIMEOUT, 25);
    load.runPhase(800, 4);
    assertThat(listLeaders()).hasSize(1);

    Phase step = load.startPhase(3000, 3, _ -> true);
    cluster.getScheduler().advanceTime(Duration.ofMillis(600));
    assertThat(listLeaders()).hasSize(SHARD_COUNT);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(4));

    assertThat(step.committedCount).isEqualTo(step.startedCount);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failure only ends this caller.
  private static void updateRepeatedly(Database database, Key key) {
    database
        .runTransactionAsync(
            transaction ->
                transaction.getForUpdateAsync(key).thenRun(() -> transaction.put(key, new byte[1])))
        .thenRun(() -> updateRepeatedly(database, key));
  }

  private void setDiskLatency(Duration latency) {
    cluster.getNodes().forEach(node -> node.getMachine().setDiskLatencyNanos(latency.toNanos()));
  }

  private List<SimulatedNode> listLeaders() {
    return cluster.findLatestMap().orElseThrow().getDataShards().stream()
        .flatMap(shard -> cluster.findLeader(shard.shardId()).stream())
        .distinct()
        .toList();
  }
}
