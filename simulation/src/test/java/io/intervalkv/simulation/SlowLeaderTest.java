package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.simulation.OpenLoad.Phase;
import io.intervalkv.simulation.cluster.ClusterConfiguration;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.runtime.SimulatedEventLoop;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each leader of one shard is saturated for two seconds, as after a takeover. All times are
 * simulated.
 */
class SlowLeaderTest {
  private static final int SLOW_SHARD_RATE = 400;

  /** With this cost, the leader serves clearly less than {@link #SLOW_SHARD_RATE}. */
  private static final Duration SLOW_FRAME_COST = Duration.ofNanos(800_000);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void servesTheBacklogAndDelaysNoOtherTransaction(int seed) {
    SimulatedCluster cluster =
        SimulatedCluster.startCluster(
            seed, ClusterConfiguration.DEFAULT.withSize(9, 3).withPreferredLeaders());
    OpenLoad load = new OpenLoad(cluster, DatabaseOptions.DEFAULT.timeout(), 16);
    List<SimulatedEventLoop> loops =
        cluster.getNodes().stream()
            .filter(node -> node.getReplicas().stream().anyMatch(replica -> replica.shardId() == 1))
            .map(node -> node.getLoops().getFirst())
            .toList();
    Phase slow = load.startPhase(SLOW_SHARD_RATE, 4, shardId -> shardId == 1);
    Phase others = load.startPhase(2 * SLOW_SHARD_RATE, 4, shardId -> shardId != 1);

    cluster.getScheduler().advanceTime(Duration.ofSeconds(1));
    loops.forEach(loop -> loop.setFrameCost(SLOW_FRAME_COST));
    cluster.getScheduler().advanceTime(Duration.ofSeconds(2));
    loops.forEach(loop -> loop.setFrameCost(Duration.ZERO));
    cluster.getScheduler().advanceTime(Duration.ofMillis(1100));

    assertThat(cluster.getServerEventCount("throttled_samples")).isPositive();
    assertThat(slow.committedCount).isEqualTo(slow.startedCount);
    assertThat(others.committedCount).isEqualTo(others.startedCount);
    assertThat(others.maxLatencyMillis).isLessThan(100);
  }
}
