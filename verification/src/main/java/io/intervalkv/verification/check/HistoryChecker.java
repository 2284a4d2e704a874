package io.intervalkv.verification.check;

import io.intervalkv.verification.history.Attempt;
import io.intervalkv.verification.history.Attempt.Status;
import io.intervalkv.verification.history.Coverage;
import io.intervalkv.verification.history.Event;
import io.intervalkv.verification.history.ViolationKind;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Checks a record against all guarantees, in O(n log n) time for n reads and writes. */
public final class HistoryChecker {
  private static final Set<String> COPY_WORKLOADS =
      Set.of(Attempt.BACKUP, Attempt.RESTORE, Attempt.EXPORT, Attempt.IMPORT);

  private HistoryChecker() {}

  public static Report checkEvents(List<Event> events) {
    History history = new History(events);
    Findings findings = new Findings();
    boolean hasSteadyClocks = history.isTemporaryCluster();
    for (Event.Anomaly anomaly : history.getEvents(Event.Anomaly.class)) {
      if (anomaly.kind() == ViolationKind.SNAPSHOT_EXPIRED && !hasSteadyClocks) {
        // Retention is measured by the nodes' clocks, which may affect availability.
        findings.addCount("early_snapshot_expiry_count", 1);
        continue;
      }
      findings.addViolation(
          anomaly.kind(),
          "at " + Findings.formatTime(anomaly.timeNanos()) + ": " + anomaly.detail());
    }
    OutcomeChecker.resolveOutcomes(history, findings);
    new ReadChecker(history, findings).checkReads();
    PinnedVersionChecker.checkPinnedVersions(history, findings);
    InvariantChecker.checkInvariants(history, findings);
    AvailabilityChecker.checkOutages(history, findings);
    AvailabilityChecker.checkTimeLimits(history, findings);
    ReplicaChecker.checkPlacements(history, findings);
    ReplicaChecker.checkComparisons(history, findings);
    checkCoverage(history, findings);
    return findings.createReport();
  }

  /** A record without commits or final reads has no violation, but must not pass. */
  private static void checkCoverage(History history, Findings findings) {
    Set<String> writtenKeys = new HashSet<>();
    Set<String> finalKeys = new HashSet<>();
    Coverage coverage = new Coverage();
    long unresolvedCount = 0;
    long warmUpEndNanos =
        history.getEvents(Event.WarmUpEnd.class).stream()
            .mapToLong(Event.WarmUpEnd::timeNanos)
            .max()
            .orElse(0);
    for (ResolvedAttempt resolved : history.getAttempts()) {
      Attempt attempt = resolved.attempt;
      findings.addCount(attempt.status().name().toLowerCase(Locale.ROOT) + "_count", 1);
      findings.addCount("read_count", attempt.reads().size());
      coverage.addAttempt(attempt, resolved.isCommitted(), warmUpEndNanos);
      attempt.writes().forEach(write -> writtenKeys.add(write.key()));
      if (attempt.workload().equals(Attempt.FINAL_READ)) {
        attempt.reads().forEach(read -> finalKeys.add(read.key()));
      }
      if (COPY_WORKLOADS.contains(attempt.workload())) {
        findings.addCount(
            (attempt.snapshot() == null ? "abandoned_" : "") + attempt.workload() + "_count", 1);
      } else if (attempt.workload().startsWith(Attempt.GATEWAY_PREFIX)) {
        findings.addCount(
            "gateway_" + attempt.status().name().toLowerCase(Locale.ROOT) + "_count", 1);
      }
      if (resolved.status == Status.UNKNOWN) {
        unresolvedCount++;
      } else if (attempt.status() == Status.UNKNOWN && resolved.isCommitted()) {
        findings.addCount("unknown_then_committed_count", 1);
      }
    }
    findings.addCount("final_key_count", finalKeys.size());
    findings.addCount("fault_count", history.getEvents(Event.Fault.class).size());
    if (history.getEvents(Event.RunEnd.class).isEmpty()) {
      findings.addGap("the record is truncated, so its violations may be due to missing events");
    }
    if (unresolvedCount > 0) {
      findings.addGap(unresolvedCount + " outcomes are still unknown");
    }
    writtenKeys.removeAll(finalKeys);
    if (!writtenKeys.isEmpty()) {
      findings.addGap(writtenKeys.size() + " written keys have no final read");
    }
    coverage.listGaps().forEach(findings::addGap);
  }
}
