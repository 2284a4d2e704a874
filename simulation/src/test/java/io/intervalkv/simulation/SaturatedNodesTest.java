package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Nodes with so little CPU that a commit outlasts the recovery delay. All times are simulated. */
class SaturatedNodesTest {
  private static final int NODE_COUNT = 9;
  private static final int RATE = 1000;

  private record Counts(long resolutionCount, long commitCount) {}

  @Test
  void resolvesFewVotesOfLiveClients() {
    List<Counts> counts =
        IntStream.rangeClosed(1, 20).mapToObj(SaturatedNodesTest::runSaturatedLoad).toList();

    assertThat(counts.stream().mapToLong(Counts::resolutionCount).sum())
        .isLessThan(counts.stream().mapToLong(Counts::commitCount).sum() / 3);
  }

  /** About one seed in eight fails, and each change of the protocol selects others. */
  @Test
  @ExpectedToFail(
      value = "Repeated elections make commits outlast the added recovery delay",
      withExceptions = AssertionError.class)
  void resolvesFewVotesOfLiveClientsThatBlockRequests() {
    for (int seed = 1; seed <= 100; seed++) {
      Counts counts = runSaturatedLoad(seed);
      assertThat(counts.resolutionCount()).as("seed %d", seed).isLessThan(counts.commitCount() / 3);
    }
  }

  private static Counts runSaturatedLoad(int seed) {
    SimulatedCluster cluster =
        SimulatedCluster.startCluster(
            seed,
            ClusterConfiguration.DEFAULT.withWarmNodes().withSize(NODE_COUNT, 4 * NODE_COUNT));
    OpenLoad load = new OpenLoad(cluster, DatabaseOptions.DEFAULT.timeout(), 12);
    load.setKeysPerTransaction(8);
    RandomGenerator random = cluster.getScheduler().createRandom();
    for (SimulatedNode node : cluster.getNodes()) {
      node.getLoops().getFirst().setFrameCost(Duration.ofNanos(random.nextLong(600_000, 900_000)));
    }
    load.runPhase(RATE, 3);
    long earlierCount = cluster.getServerEventCount("resolutions");

    OpenLoad.Phase phase = load.runPhase(RATE, 4);

    long resolutionCount = cluster.getServerEventCount("resolutions") - earlierCount;
    return new Counts(resolutionCount, phase.goodputCount);
  }
}
