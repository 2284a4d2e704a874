package io.intervalkv.simulation.workload;

import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.runtime.Draws;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** Gives the nodes of a run different clocks. */
final class ClockSkew {
  private static final long MAX_SKEW_MICROS = TimeUnit.MINUTES.toMicros(10);

  /** The frequency error of an oscillator that the nodes must tolerate. */
  private static final int MAX_DRIFT_PPM = 150;

  private ClockSkew() {}

  /** Must precede the first event of the run. */
  static void setClocks(SimulatedCluster cluster, RandomGenerator random) {
    long skewMicros = Draws.drawLogUniform(random, 100, MAX_SKEW_MICROS);
    for (SimulatedNode node : cluster.getNodes()) {
      node.getMachine().setClockOffsetMicros(random.nextLong(skewMicros));
      node.getMachine().setDriftPpm(random.nextInt(-1, 2) * MAX_DRIFT_PPM);
    }
  }
}
