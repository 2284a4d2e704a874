package io.intervalkv.verification.check;

import io.intervalkv.verification.history.Attempt;
import io.intervalkv.verification.history.Event;
import io.intervalkv.verification.history.ViolationKind;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Checks that shards refuse requests when they must, and that calls and recovery end in time. */
final class AvailabilityChecker {
  private static final long TIMEOUT_SLACK_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long RECOVERY_LIMIT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private AvailabilityChecker() {}

  static void checkOutages(History history, Findings findings) {
    TreeMap<Long, Event.Outage> outages = new TreeMap<>();
    history
        .getEvents(Event.Outage.class)
        .forEach(outage -> outages.put(outage.beginNanos(), outage));
    for (ResolvedAttempt resolved : history.getAttempts()) {
      Attempt attempt = resolved.attempt;
      Map.Entry<Long, Event.Outage> entry = outages.floorEntry(attempt.beginNanos());
      if (entry == null || attempt.endNanos() > entry.getValue().endNanos()) {
        continue;
      }
      findings.addCount("attempts_during_outage_count", 1);
      Set<Integer> shardIds = entry.getValue().shardIds();
      boolean hasRead =
          attempt.reads().stream().anyMatch(read -> shardIds.contains(read.shardId()));
      boolean hasWritten =
          attempt.status() == Attempt.Status.COMMITTED
              && attempt.writes().stream().anyMatch(write -> shardIds.contains(write.shardId()));
      if (hasRead || hasWritten) {
        findings.addViolation(
            ViolationKind.SERVED_WITHOUT_MAJORITY,
            resolved + (hasWritten ? " committed" : " read") + " during " + entry.getValue());
      }
    }
  }

  static void checkTimeLimits(History history, Findings findings) {
    List<Event.Stall> stalls = history.getEvents(Event.Stall.class);
    findings.addCount(
        "recorder_stall_ms",
        TimeUnit.NANOSECONDS.toMillis(
            stalls.stream().mapToLong(stall -> stall.endNanos() - stall.beginNanos()).sum()));
    for (Event.LateCall call : history.getEvents(Event.LateCall.class)) {
      long excessNanos =
          getRunningNanos(call.beginNanos(), call.endNanos(), stalls) - call.timeoutNanos();
      findings.addMaximum("max_timeout_excess_ms", TimeUnit.NANOSECONDS.toMillis(excessNanos));
      if (excessNanos > TIMEOUT_SLACK_NANOS) {
        findings.addViolation(ViolationKind.TIMEOUT_EXCEEDED, call.toString());
      }
    }
    for (Event.ClientDeath death : history.getEvents(Event.ClientDeath.class)) {
      long recoveryNanos = getRunningNanos(death.availableNanos(), death.endNanos(), stalls);
      findings.addCount("client_death_count", 1);
      findings.addMaximum("max_recovery_ms", TimeUnit.NANOSECONDS.toMillis(recoveryNanos));
      if (recoveryNanos > RECOVERY_LIMIT_NANOS) {
        findings.addViolation(ViolationKind.SLOW_RECOVERY, death.toString());
      }
    }
  }

  /** Returns the length of an interval without the stalls of the recording process. */
  private static long getRunningNanos(long beginNanos, long endNanos, List<Event.Stall> stalls) {
    long runningNanos = endNanos - beginNanos;
    for (Event.Stall stall : stalls) {
      runningNanos -=
          Math.max(
              0, Math.min(endNanos, stall.endNanos()) - Math.max(beginNanos, stall.beginNanos()));
    }
    return runningNanos;
  }
}
