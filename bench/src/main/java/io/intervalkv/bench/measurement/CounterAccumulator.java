package io.intervalkv.bench.measurement;

import io.intervalkv.protocol.message.CounterNames;
import java.util.HashMap;
import java.util.Map;

/** Sums the increases of the nodes' counters, which begin at 0 again when a node restarts. */
final class CounterAccumulator {
  private final Map<Integer, Map<String, Long>> lastCountersByNode = new HashMap<>();
  private final Map<String, Long> totals = new HashMap<>();

  /** The first sample of a node is its baseline. */
  void addSample(int nodeId, Map<String, Long> counters) {
    Map<String, Long> lastCounters = lastCountersByNode.put(nodeId, counters);
    if (lastCounters == null) {
      return;
    }
    // One counter decides for all: a small one, such as the election count, may pass its earlier
    // value between two samples.
    boolean hasRestarted =
        counters.getOrDefault(CounterNames.CPU_MICROS, 0L)
            < lastCounters.getOrDefault(CounterNames.CPU_MICROS, 0L);
    counters.forEach(
        (name, value) -> {
          long increase = value - lastCounters.getOrDefault(name, 0L);
          // A node that restarts inside its process, as after a long pause, keeps its CPU time.
          totals.merge(name, hasRestarted || increase < 0 ? value : increase, Long::sum);
        });
  }

  long getTotal(String counterName) {
    return totals.getOrDefault(counterName, 0L);
  }
}
