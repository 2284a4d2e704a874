package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.simulation.OpenLoad.Phase;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/**
 * A burst on sessions that share one loop, which represents the CPU of their machine. All times are
 * simulated, and only replies take CPU.
 */
class SharedClientCpuTest {
  /** With this cost, {@link #BASE_RATE} takes two thirds of the CPU. */
  private static final Duration FRAME_COST = Duration.ofNanos(160_000);

  private static final int BASE_RATE = 1000;

  @Test
  void recoversOneSessionWithinOneSecondOfABurst() {
    assertRecoveryAfterBurst(/* sessionCount= */ 1);
  }

  @Test
  void recoversManySessionsWithinOneSecondOfABurst() {
    assertRecoveryAfterBurst(/* sessionCount= */ 40);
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
