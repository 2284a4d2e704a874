package io.intervalkv.simulation.workload;

import io.intervalkv.server.time.ClusterClock;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.runtime.SimulationFailure;
import io.intervalkv.simulation.runtime.Trace;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Checks that no node's lower bound of the cluster time is above another node's upper bound, and
 * records when real-time order is in doubt. Both have one exception: the time has stepped, or a
 * node has had no upper bound, and some node has not been synchronized since.
 */
final class ClusterTimeChecker {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final SimulatedCluster cluster;
  private final HistoryRecorder recorder;
  private final BooleanSupplier hasRawClockErrors;
  private final Trace trace;
  private long stepCount;
  private boolean isHoldoverInDoubt;

  ClusterTimeChecker(
      SimulatedCluster cluster, HistoryRecorder recorder, BooleanSupplier hasRawClockErrors) {
    this.cluster = cluster;
    this.recorder = recorder;
    this.hasRawClockErrors = hasRawClockErrors;
    this.trace = cluster.getScheduler().getTrace();
  }

  /** Polls the nodes until the end of the run. */
  void pollNodes() {
    cluster.getScheduler().schedule(POLL_INTERVAL_NANOS, this::pollNodes);
    List<ClusterClock> clocks =
        cluster.getNodes().stream().flatMap(node -> node.findClusterClock().stream()).toList();
    long previousStepCount = stepCount;
    stepCount = cluster.getServerEventCount("cluster_time_steps");
    isHoldoverInDoubt |=
        stepCount != previousStepCount
            || clocks.stream().anyMatch(clock -> clock.isUsable() && getUpperMicros(clock) == 0);
    isHoldoverInDoubt &= clocks.stream().anyMatch(clock -> clock.getLatestMicros() == 0);

    if (!isHoldoverInDoubt && !hasRawClockErrors.getAsBoolean()) {
      verifyBounds(clocks);
    }
    if (cluster.getNodes().stream().anyMatch(SimulatedNode::isLeadingWithTimeInDoubt)) {
      trace.addCount(isHoldoverInDoubt ? "check.time_in_doubt_polls" : "check.holdover_polls", 1);
      if (isHoldoverInDoubt) {
        long nowNanos = cluster.getScheduler().getNowNanos();
        recorder
            .getHistory()
            .addDoubtPeriod(nowNanos - POLL_INTERVAL_NANOS, nowNanos + POLL_INTERVAL_NANOS);
      }
    }
  }

  private void verifyBounds(List<ClusterClock> clocks) {
    long lowerMicros = clocks.stream().mapToLong(ClusterClock::getEarliestMicros).max().orElse(0);
    for (SimulatedNode node : cluster.getNodes()) {
      long upperMicros = node.findClusterClock().map(ClusterTimeChecker::getUpperMicros).orElse(0L);
      if (upperMicros > 0 && upperMicros < lowerMicros) {
        throw new SimulationFailure(
            "the upper bound of the cluster time on %s is %d microseconds below a lower bound"
                .formatted(node.getMachine(), lowerMicros - upperMicros));
      }
    }
  }

  private static long getUpperMicros(ClusterClock clock) {
    return Math.max(clock.getLatestMicros(), clock.getHoldoverMicros());
  }
}
