package io.intervalkv.simulation;

import java.util.SortedMap;
import java.util.TreeMap;

/** The totals of many seeds. Thread-safe. */
public final class SimulationReport {
  private record Coverage(long eventCount, long seedCount) {
    Coverage add(Coverage other) {
      return new Coverage(eventCount + other.eventCount, seedCount + other.seedCount);
    }
  }

  private final SortedMap<String, Coverage> coverageByCounter = new TreeMap<>();
  private long seedCount;
  private long failureCount;
  private long combinedHash;

  synchronized void addResult(SimulationResult result) {
    seedCount++;
    failureCount += result.failure() == null ? 0 : 1;
    combinedHash += result.traceHash();
    result
        .counters()
        .forEach(
            (name, count) ->
                coverageByCounter.merge(
                    name, new Coverage(count, count > 0 ? 1 : 0), Coverage::add));
  }

  public synchronized long getFailureCount() {
    return failureCount;
  }

  public synchronized long getEventCount(String counterName) {
    return coverageByCounter.getOrDefault(counterName, new Coverage(0, 0)).eventCount;
  }

  /** Returns a table of how often, and in how many seeds, each event occurred. */
  public synchronized String formatCoverage() {
    StringBuilder table =
        new StringBuilder("%-48s %14s %8s%n".formatted("event", "count", "seeds"));
    coverageByCounter.forEach(
        (name, coverage) ->
            table.append(
                "%-48s %14d %8d%n".formatted(name, coverage.eventCount, coverage.seedCount)));
    return table.toString();
  }

  /** Returns one line. Its hash does not depend on the order in which the seeds finished. */
  public synchronized String formatSummary() {
    return "%d of %d seeds passed; trace hash %016x"
        .formatted(seedCount - failureCount, seedCount, combinedHash);
  }
}
