package io.intervalkv.simulation.workload;

import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.runtime.Draws;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * Gives the nodes of a run different clocks, and records when real-time order is in doubt. That is
 * the case only while a leader is not synchronized with the cluster time, as {@code status} shows.
 */
final class ClockSkew {
  private static final long MAX_SKEW_MICROS = TimeUnit.MINUTES.toMicros(10);

  /** The frequency error of an oscillator that the nodes must tolerate. */
  private static final int MAX_DRIFT_PPM = 150;

  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final SimulatedCluster cluster;
  private final HistoryRecorder recorder;

  /** Sets the clocks. Must precede the first event of the run. */
  ClockSkew(SimulatedCluster cluster, HistoryRecorder recorder, RandomGenerator random) {
    this.cluster = cluster;
    this.recorder = recorder;
    long skewMicros = Draws.drawLogUniform(random, 100, MAX_SKEW_MICROS);
    for (SimulatedNode node : cluster.getNodes()) {
      node.getMachine().setClockOffsetMicros(random.nextLong(skewMicros));
      node.getMachine().setDriftPpm(random.nextInt(-1, 2) * MAX_DRIFT_PPM);
    }
  }

  /** Polls the nodes until the end of the run. */
  void recordDoubtPeriods() {
    cluster.getScheduler().schedule(POLL_INTERVAL_NANOS, this::recordDoubtPeriods);
    if (cluster.getNodes().stream().anyMatch(SimulatedNode::isLeadingWithTimeInDoubt)) {
      long nowNanos = cluster.getScheduler().getNowNanos();
      cluster.getScheduler().getTrace().addCount("check.time_in_doubt_polls", 1);
      recorder
          .getHistory()
          .addDoubtPeriod(nowNanos - POLL_INTERVAL_NANOS, nowNanos + POLL_INTERVAL_NANOS);
    }
  }
}
