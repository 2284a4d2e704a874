package io.intervalkv.simulation.workload;

import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.runtime.Draws;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** The constant differences between the wall clocks with which the nodes of a run start. */
final class ClockSkew {
  private final SimulatedCluster cluster;

  /** By how much the skew exceeds the nodes' {@code maxClockSkew}; zero in most runs. */
  private final Duration excess;

  /** Sets the clocks. Must precede the first event of the run. */
  ClockSkew(SimulatedCluster cluster, RandomGenerator random) {
    this.cluster = cluster;
    this.excess =
        Draws.drawChance(random, 0.2) ? Draws.drawDuration(random, 1, 100) : Duration.ZERO;
    long skewMicros =
        TimeUnit.MICROSECONDS.convert(
            cluster.getConfiguration().tuning().maxClockSkew().plus(excess));
    for (SimulatedNode node : cluster.getNodes()) {
      node.getMachine().setClockOffsetMicros(random.nextBoolean() ? skewMicros : 0);
    }
  }

  /** Returns the gap above which real-time order must hold; empty if a node's clock has jumped. */
  Optional<Duration> findMinOrderedGap() {
    return cluster.getNodes().stream().anyMatch(node -> node.getMachine().hasClockJumped())
        ? Optional.empty()
        : Optional.of(excess);
  }
}
