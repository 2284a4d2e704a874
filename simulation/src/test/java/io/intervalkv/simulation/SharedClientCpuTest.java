package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.simulation.OpenLoad.Phase;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.runtime.SimulatedEventLoop;
import java.time.Duration;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A burst on sessions that share one loop, which represents the CPU of their machine. All times are
 * simulated, and only replies take CPU.
 */
class SharedClientCpuTest {
  /** With this cost, {@link #BASE_RATE} takes two thirds of the CPU. */
  private static final Duration FRAME_COST = Duration.ofNanos(160_000);

  private static final int BASE_RATE = 1000;
  private static final int STALLED_RATE = 800;

  @Test
  void recoversOneSessionWithinOneSecondOfABurst() {
    assertRecoveryAfterBurst(/* sessionCount= */ 1);
  }

  @Test
  void recoversManySessionsWithinOneSecondOfABurst() {
    assertRecoveryAfterBurst(/* sessionCount= */ 40);
  }

  /** The stalls leave the sessions an eighth more CPU time than they need. */
  @ParameterizedTest
  @CsvSource({"1, 80", "12, 400"})
  void refusesNothingOnAMachineThatIsStalledTwoFifthsOfTheTime(
      int sessionCount, int maxStallMillis) {
    SimulatedCluster cluster = SimulatedCluster.startCluster(1, ClusterConfiguration.DEFAULT);
    cluster.getNodes().forEach(node -> node.getMachine().setNetworkDelayNanos(12_000_000));
    OpenLoad load = new OpenLoad(cluster, DatabaseOptions.DEFAULT.timeout(), sessionCount);
    SimulatedEventLoop loop = load.getClient().getLoop();
    loop.setFrameCost(FRAME_COST);
    load.runPhase(STALLED_RATE, 2);

    Phase stalled = load.startPhase(STALLED_RATE, 6, _ -> true);
    RandomGenerator random = cluster.getScheduler().createRandom();
    while (stalled.startedCount < 6 * STALLED_RATE) {
      long stallNanos = random.nextLong(10_000_000, maxStallMillis * 1_000_000L);
      loop.pause(Duration.ofNanos(stallNanos));
      cluster.getScheduler().advanceTime(Duration.ofNanos(stallNanos * 5 / 2));
    }
    cluster.getScheduler().advanceTime(Duration.ofSeconds(1));

    assertThat(stalled.committedCount).isEqualTo(stalled.startedCount);
  }

  private static void assertRecoveryAfterBurst(int sessionCount) {
    SimulatedCluster cluster = SimulatedCluster.startCluster(1, ClusterConfiguration.DEFAULT);
    OpenLoad load = new OpenLoad(cluster, DatabaseOptions.DEFAULT.timeout(), sessionCount);
    load.getClient().getLoop().setFrameCost(FRAME_COST);
    load.runPhase(BASE_RATE, 2);

    load.runPhase(5 * BASE_RATE, 5);
    load.runPhase(BASE_RATE, 1);
    Phase recovered = load.runPhase(BASE_RATE, 1);
    load.runPhase(BASE_RATE, 1);

    assertThat(recovered.maxLatencyMillis).isLessThan(100);
    assertThat(recovered.committedCount).isEqualTo(recovered.startedCount);
  }
}
