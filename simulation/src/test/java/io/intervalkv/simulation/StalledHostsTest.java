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
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Delays that the load does not cause start no throttling. All times are simulated. */
@ParameterizedClass
@ValueSource(ints = {1, 2, 3, 4})
class StalledHostsTest {
  /** With this cost, {@link #RATE} takes about a third of each node's CPU. */
  private static final Duration FRAME_COST = Duration.ofNanos(50_000);

  private static final int RATE = 2000;
  private static final int SESSION_COUNT = 25;

  private final SimulatedCluster cluster;
  private final OpenLoad load;
  private final RandomGenerator random;

  StalledHostsTest(int seed) {
    cluster = SimulatedCluster.startCluster(seed, ClusterConfiguration.DEFAULT);
    random = cluster.getScheduler().createRandom();
    cluster.getNodes().forEach(node -> node.getLoops().getFirst().setFrameCost(FRAME_COST));
    load = new OpenLoad(cluster, DatabaseOptions.DEFAULT.timeout(), SESSION_COUNT);
    load.runPhase(RATE, 1);
  }

  @Test
  void doesNotThrottleWhileAllHostsStallRepeatedly() {
    cluster.getNodes().forEach(node -> stallRepeatedly(node.getLoops().getFirst()));
    stallRepeatedly(load.getClient().getLoop());

    assertNoThrottling(load.runPhase(RATE, 8));
  }

  /** No clock of a node shows this pause, whose backlog arrives as one burst. */
  @Test
  void doesNotThrottleTheBurstAfterAPauseOfAllClients() {
    load.runPhase(RATE, 1);

    load.getClient().getLoop().pause(Duration.ofMillis(120));

    assertNoThrottling(load.runPhase(RATE, 1));
  }

  @Test
  void doesNotThrottleAfterTheLatencyOfAllDisksRises() {
    cluster.getNodes().forEach(node -> node.getMachine().setDiskLatencyNanos(60_000_000));

    assertNoThrottling(load.runPhase(RATE / 4, 3));
  }

  @Test
  void doesNotThrottleAfterTheLatencyOfAllLinksRises() {
    cluster.getNodes().forEach(node -> node.getMachine().setNetworkDelayNanos(20_000_000));

    assertNoThrottling(load.runPhase(RATE / 4, 3));
  }

  private void assertNoThrottling(Phase phase) {
    cluster.getScheduler().advanceTime(Duration.ofSeconds(2));
    assertThat(phase.committedCount).isEqualTo(phase.startedCount);
    assertThat(cluster.getServerEventCount("throttled_samples")).isZero();
  }

  /** Stops {@code loop} for a fifth of the time, in stalls of 2 to 50 ms. */
  private void stallRepeatedly(SimulatedEventLoop loop) {
    long stallNanos = random.nextLong(2_000_000, 50_000_000);
    loop.pause(Duration.ofNanos(stallNanos));
    long runNanos = (long) (104e6 * random.nextExponential());
    cluster.getScheduler().schedule(stallNanos + runNanos, () -> stallRepeatedly(loop));
  }
}
