package io.intervalkv.verification.check;

import io.intervalkv.verification.history.Event;
import io.intervalkv.verification.history.Event.TimeDoubt;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The order of each attempt after those that were acknowledged to any session before it began. An
 * attempt is exempt if it overlaps a {@link TimeDoubt}. Its reads must still be fresh. Outside
 * injected faults, a conclusive record has at most half of its attempts exempt.
 */
final class RealTimeOrder {
  private record Acknowledgement(ResolvedAttempt resolved, long timeNanos) {}

  private final List<Acknowledgement> acknowledgements;
  private final long[] maxVersions;

  /** For each attempt, the index of the last acknowledgement that it must follow, or -1. */
  private final int[] predecessorIndexes;

  /** Requires {@link ResolvedAttempt#maxReadVersion}. */
  RealTimeOrder(History history, Findings findings) {
    acknowledgements =
        history.getAttempts().stream()
            .filter(resolved -> getAcknowledgementNanos(resolved) != ResolvedAttempt.NEVER)
            .map(resolved -> new Acknowledgement(resolved, getAcknowledgementNanos(resolved)))
            .sorted(Comparator.comparingLong(Acknowledgement::timeNanos))
            .toList();
    maxVersions =
        acknowledgements.stream()
            .map(Acknowledgement::resolved)
            .mapToLong(resolved -> Math.max(resolved.version, resolved.maxReadVersion))
            .toArray();
    Arrays.parallelPrefix(maxVersions, Math::max);
    long[] timesNanos = acknowledgements.stream().mapToLong(Acknowledgement::timeNanos).toArray();
    List<TimeDoubt> doubts = history.getEvents(TimeDoubt.class);
    predecessorIndexes =
        history.getAttempts().stream()
            .mapToInt(
                resolved ->
                    isExempt(resolved, doubts)
                        ? -1
                        : SortedArrays.findLastAtMost(
                            timesNanos, resolved.attempt.beginNanos() - 1))
            .toArray();
    reportStrictness(history, findings);
    limitExemptions(history, doubts, findings);
  }

  private static void limitExemptions(History history, List<TimeDoubt> doubts, Findings findings) {
    TreeMap<Long, Boolean> hasFaultByTime = new TreeMap<>(Map.of(Long.MIN_VALUE, false));
    history
        .getEvents(Event.Fault.class)
        .forEach(fault -> hasFaultByTime.put(fault.beginNanos(), true));
    history
        .getEvents(Event.Repair.class)
        .forEach(repair -> hasFaultByTime.put(repair.timeNanos(), false));
    List<ResolvedAttempt> attempts =
        history.getAttempts().stream()
            .filter(
                resolved ->
                    !hasFaultByTime
                        .headMap(resolved.attempt.endNanos(), true)
                        .lastEntry()
                        .getValue())
            .toList();
    long exemptCount = attempts.stream().filter(resolved -> isExempt(resolved, doubts)).count();
    findings.addCount("real_time_exempt_without_fault_count", exemptCount);
    if (2 * exemptCount > attempts.size()) {
      findings.addGap(
          "%d of %d attempts outside injected faults are exempt from real-time order, because a leader was not synchronized"
              .formatted(exemptCount, attempts.size()));
    }
  }

  private static boolean isExempt(ResolvedAttempt resolved, List<TimeDoubt> doubts) {
    return doubts.stream()
        .anyMatch(
            doubt ->
                doubt.beginNanos() <= resolved.attempt.endNanos()
                    && doubt.endNanos() >= resolved.attempt.beginNanos());
  }

  private static long getAcknowledgementNanos(ResolvedAttempt resolved) {
    if (resolved.isCommitted()) {
      return resolved.confirmedNanos;
    }
    return resolved.attempt.reads().isEmpty() ? ResolvedAttempt.NEVER : resolved.attempt.endNanos();
  }

  /** The count and the gaps show how strict the check was. */
  private void reportStrictness(History history, Findings findings) {
    long[] gapsNanos =
        history.getAttempts().stream()
            .filter(resolved -> predecessorIndexes[resolved.index] >= 0)
            .mapToLong(
                resolved ->
                    resolved.attempt.beginNanos()
                        - acknowledgements.get(predecessorIndexes[resolved.index]).timeNanos())
            .sorted()
            .toArray();
    findings.addCount("real_time_ordered_count", gapsNanos.length);
    if (gapsNanos.length > 0) {
      findings.addMaximum("median_real_time_gap_micros", gapsNanos[gapsNanos.length / 2] / 1000);
    }
  }

  /** Returns the highest version that was acknowledged before {@code resolved} began. */
  long getAcknowledgedVersion(ResolvedAttempt resolved) {
    int index = predecessorIndexes[resolved.index];
    return index < 0 ? 0 : maxVersions[index];
  }

  /**
   * Adds the order to {@code graph}, as a chain of one vertex per acknowledgement from {@code
   * firstVertex}.
   */
  void addEdges(DependencyGraph graph, int firstVertex) {
    for (int index = 0; index < acknowledgements.size(); index++) {
      graph.addEdge(acknowledgements.get(index).resolved().index, firstVertex + index);
      if (index > 0) {
        graph.addEdge(firstVertex + index - 1, firstVertex + index);
      }
    }
    for (int index = 0; index < predecessorIndexes.length; index++) {
      if (predecessorIndexes[index] >= 0) {
        graph.addEdge(firstVertex + predecessorIndexes[index], index);
      }
    }
  }
}
