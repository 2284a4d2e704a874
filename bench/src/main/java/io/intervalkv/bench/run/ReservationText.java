package io.intervalkv.bench.run;

import io.intervalkv.bench.measurement.ClientMachineLoad;
import io.intervalkv.bench.measurement.PerformanceSummary;
import io.intervalkv.bench.measurement.PerformanceSummary.CostPerCommit;
import io.intervalkv.bench.report.LatencyBudgetReport;
import io.intervalkv.bench.report.TextReport;
import io.intervalkv.bench.verification.VerificationResult;
import io.intervalkv.bench.workload.Burst;
import java.util.Collections;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;

/** The text form of a reservation run. */
public final class ReservationText {
  private static final int MAX_REFUSAL_LINE_COUNT = 10;

  private final TextReport report = new TextReport();

  private ReservationText() {}

  public static String formatResult(BenchmarkResult result) {
    ReservationText formatter = new ReservationText();
    TextReport report = formatter.report;
    formatter.addSettings(result);
    report.addPerformance(result.performance());
    report.addLine(
        "Hot set",
        "%.1f%% of the writes; the hottest key committed %,.1f/s",
        100 * result.performance().getHotWriteRatio(),
        result.performance().getHottestKeyCommitsPerSecond());
    formatter.addDiagnostics(result);
    formatter.addOverload(result);
    formatter.addCost(result);
    report.addLine(
        "Replicas",
        "equal checksums in %d shards; %d shards incompletely compared",
        result.replicas().equalShardCount(),
        result.replicas().incompleteShardIds().size());
    formatter.addVerification(result.verification());
    List<String> exceededLimits = result.findExceededLimits();
    report.addLine(
        "Limits",
        "%s",
        exceededLimits.isEmpty() ? "held" : "NOT held: " + String.join(", ", exceededLimits));
    return report.formatLines();
  }

  private void addSettings(BenchmarkResult result) {
    BenchmarkSettings settings = result.settings();
    report.addLine(
        "Workload",
        "reservation with %s on %,d keys, capacity %,d, skew %s, seed %d",
        settings.updateMode(),
        settings.keyCount(),
        settings.capacity(),
        settings.skew(),
        settings.seed());
    report.addLine(
        "Load",
        "%,d requests/s for %d s, after a warm-up of %d s",
        settings.rate(),
        settings.seconds(),
        settings.warmupSeconds());
    report.addLine(
        "Cluster",
        "%d nodes, %d shards, %d client processes%s, %,d %s sessions%s",
        result.nodeCount(),
        result.shardCount(),
        result.clientProcessCount(),
        settings.machine().machineCount() == 1
            ? ""
            : " on " + settings.machine().machineCount() + " machines",
        result.countSessions(),
        describeSessions(settings.sessions()),
        settings.sessions().hasProxy() ? " through a proxy" : "");
    result.faults().events().forEach(event -> report.addLine("Fault", "%s", event));
  }

  private static String describeSessions(SessionFlags sessions) {
    if (sessions.gateway() != null) {
      return "gateway";
    }
    return sessions.isBlocking() ? "blocking" : "asynchronous";
  }

  private void addDiagnostics(BenchmarkResult result) {
    new LatencyBudgetReport(result.performance().getDiagnostics()).addLines(report);
    result.performance().getDiagnostics().refusalCounts().entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(MAX_REFUSAL_LINE_COUNT)
        .forEach(entry -> report.addLine("Refused", "%,d: %s", entry.getValue(), entry.getKey()));
    IntSummaryStatistics leaders =
        result.servers().leadingNodeCountBySecond().stream()
            .mapToInt(count -> count)
            .summaryStatistics();
    if (leaders.getCount() > 0) {
      report.addLine(
          "Leading nodes",
          "%.1f on average, from %d to %d",
          leaders.getAverage(),
          leaders.getMin(),
          leaders.getMax());
    }
    List<ClientMachineLoad> machines = result.clientMachines();
    ClientMachineLoad busiest =
        Collections.max(machines, Comparator.comparingDouble(ClientMachineLoad::getMaxRatio));
    report.addLine(
        "Client machines",
        "%d of %d saturated; machine %d used %.0f%% of its CPUs, and its thread '%s' %.0f%% of one",
        machines.stream().filter(ClientMachineLoad::isSaturated).count(),
        machines.size(),
        machines.indexOf(busiest),
        100 * busiest.cpuRatio(),
        busiest.busiestThreadName(),
        100 * busiest.busiestThreadRatio());
    if (machines.size() > 1) {
      ClientMachineLoad slowest =
          Collections.max(machines, Comparator.comparingDouble(ClientMachineLoad::commitP99Millis));
      report.addLine(
          "",
          "machine %d had the highest commit p99, %.1f ms, with a generator delay p99 of %.1f ms",
          machines.indexOf(slowest),
          slowest.commitP99Millis(),
          slowest.generatorDelayP99Millis());
    }
  }

  private void addOverload(BenchmarkResult result) {
    PerformanceSummary unaffected = result.unaffectedPerformance();
    if (unaffected != null) {
      boolean hasOutage = !result.settings().outageShardIds().isEmpty();
      report.addLine(
          "Overloaded keys",
          "%,d; %,d requests avoid them%s",
          result.overloadedKeyCount(),
          unaffected.getRequestCounts().total(),
          hasOutage ? " and the shards of the outage" : "");
      report.addWindow("Those requests", unaffected.summarizeRun());
      if (hasOutage) {
        report.addLine(
            "Their failures",
            "%,d, of which %,d needed a key held since the outage began",
            unaffected.getRequestCounts().failed() + unaffected.getRequestCounts().unknown(),
            result.outage().countHeldKeyFailures());
      }
    }
    Burst burst = result.settings().burst();
    if (!burst.equals(Burst.NONE)) {
      OptionalInt recoverySeconds = result.performance().findRecoverySeconds(burst);
      report.addLine(
          "Burst",
          "%,.1f of %,d requests/s committed for %d s; the limits %s",
          result.performance().computeBurstGoodput(burst),
          burst.rate(),
          burst.seconds(),
          recoverySeconds.isPresent()
              ? "held again after " + recoverySeconds.getAsInt() + " s"
              : "did not hold again");
    }
  }

  private void addCost(BenchmarkResult result) {
    CostPerCommit cost = result.performance().computeCost(result.servers());
    report.addLine(
        "CPU per commit",
        "%.0f us on servers, %.0f us on clients",
        cost.serverCpuMicros(),
        cost.clientCpuMicros());
    report.addLine(
        "Heap per commit",
        "%,.0f bytes on servers, %,.0f on clients; servers' collectors paused for at most %,d ms",
        cost.serverAllocatedBytes(),
        cost.clientAllocatedBytes(),
        result.servers().maxCollectorPauseMillis());
    report.addLine(
        "I/O per commit",
        "%.2f packets from servers, %.2f from clients, %.2f syncs",
        cost.serverPackets(),
        cost.clientPackets(),
        cost.syncs());
    report.addLine(
        "Recovery",
        "%d elections; votes were undecided for at most %,d ms",
        result.servers().electionCount(),
        result.servers().maxUndecidedMillis());
    report.addLine(
        "Failover",
        "a shard with outstanding requests committed none for at most %,d ms",
        result.findLongestStall().durationMillis());
  }

  private void addVerification(VerificationResult verification) {
    report.addLine(
        "Verified",
        "%,d resources, %,d shipment ids (%,d live), %,d unknown outcomes (%,d committed)",
        verification.resourceCount(),
        verification.shipmentIdCount(),
        verification.liveShipmentCount(),
        verification.unknownCount(),
        verification.unknownCommittedCount());
    if (verification.historyKeyRatio() == 0) {
      report.addLine("History", "not checked (see --check-history)");
    } else {
      report.addLine(
          "History",
          "checked for %.2f%% of the keys, %,d transactions",
          100 * verification.historyKeyRatio(),
          verification.historyTransactionCount());
    }
    report.addViolations(verification.violationCount(), verification.violationDescriptions());
  }
}
