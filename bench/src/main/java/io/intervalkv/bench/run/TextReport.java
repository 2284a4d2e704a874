package io.intervalkv.bench.run;

import io.intervalkv.bench.measurement.PerformanceSummary;
import io.intervalkv.bench.measurement.PerformanceSummary.CostPerCommit;
import io.intervalkv.bench.measurement.PerformanceSummary.Latency;
import io.intervalkv.bench.measurement.PerformanceSummary.RequestCounts;
import io.intervalkv.bench.measurement.PerformanceSummary.WorstWindow;
import io.intervalkv.bench.verification.VerificationResult;
import io.intervalkv.bench.workload.Burst;
import java.util.List;
import java.util.Locale;
import java.util.OptionalInt;

/** Formats a result for a terminal. */
public final class TextReport {
  private final StringBuilder text = new StringBuilder();

  public static String formatResult(BenchmarkResult result) {
    TextReport report = new TextReport();
    report.addSettings(result);
    report.addPerformance(result.performance());
    report.addLine(
        "Hot set", "%.1f%% of the writes", 100 * result.performance().getHotWriteRatio());
    report.addOverload(result);
    report.addCost(result);
    report.addLine(
        "Replicas",
        "equal checksums in %d shards; %d shards incompletely compared",
        result.replicas().equalShardCount(),
        result.replicas().incompleteShardIds().size());
    report.addVerification(result.verification());
    List<String> exceededLimits = result.findExceededLimits();
    report.addLine(
        "Limits",
        "%s",
        exceededLimits.isEmpty() ? "held" : "NOT held: " + String.join(", ", exceededLimits));
    return report.formatLines();
  }

  public static String formatResult(HotKeyBenchmark.Result result) {
    TextReport report = new TextReport();
    HotKeyBenchmark.Settings settings = result.settings();
    report.addLine(
        "Workload",
        "hot-key with %s, %s for %d s",
        settings.updateMode(),
        settings.clientCount() > 0
            ? settings.clientCount() + " clients"
            : settings.rate() + " requests/s",
        settings.seconds());
    report.addPerformance(result.performance());
    report.addLine("Verified", "the final value is %,d", result.finalValue());
    report.addViolations(result.violations().size(), result.violations());
    return report.formatLines();
  }

  private void addOverload(BenchmarkResult result) {
    PerformanceSummary unaffected = result.unaffectedPerformance();
    if (unaffected != null) {
      addLine(
          "Overloaded keys",
          "%,d; %,d requests avoid them",
          result.overloadedKeyCount(),
          unaffected.getRequestCounts().total());
      addWindow("Those requests", unaffected.summarizeRun());
    }
    Burst burst = result.settings().burst();
    if (!burst.equals(Burst.NONE)) {
      OptionalInt recoverySeconds = result.performance().findRecoverySeconds(burst);
      addLine(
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

  private void addSettings(BenchmarkResult result) {
    BenchmarkSettings settings = result.settings();
    addLine(
        "Workload",
        "reservation with %s on %,d keys, capacity %,d, skew %s, seed %d",
        settings.updateMode(),
        settings.keyCount(),
        settings.capacity(),
        settings.skew(),
        settings.seed());
    addLine(
        "Load",
        "%,d requests/s for %d s, after a warm-up of %d s",
        settings.rate(),
        settings.seconds(),
        settings.warmupSeconds());
    addLine(
        "Cluster",
        "%d nodes, %d shards, %d client processes%s",
        result.nodeCount(),
        result.shardCount(),
        result.clientProcessCount(),
        settings.machine().machineCount() == 1
            ? ""
            : " on " + settings.machine().machineCount() + " machines");
    result.faults().events().forEach(event -> addLine("Fault", "%s", event));
  }

  public void addPerformance(PerformanceSummary performance) {
    RequestCounts counts = performance.getRequestCounts();
    WorstWindow run = performance.summarizeRun();
    addLine(
        "Committed",
        "%,.1f/s (%,d of %,d requests)",
        performance.getCommittedPerSecond(),
        counts.committed(),
        counts.total());
    addLine("Aborted", "%.2f%% of the attempts", 100 * run.abortRatio());
    performance.getAbortCounts().forEach((reason, count) -> addLine("", "%,d %s", count, reason));
    addLine(
        "Failed",
        "%.3f%% of the requests (%,d refused or timed out, %,d unknown, %,d shed)",
        100 * run.failedRatio(),
        counts.failed(),
        counts.unknown(),
        counts.shed());
    performance.getFailureCounts().forEach((cause, count) -> addLine("", "%,d %s", count, cause));
    addLine("Sold out", "%.2f%% of the requests", 100 * performance.getSoldOutRatio());
    addLatency("Commit", performance.getCommitLatency());
    addLatency("End to end", performance.getEndToEndLatency());
    addLatency("Generator delay", performance.getGeneratorDelay());
    addWindow("Worst 10 s", performance.findWorstWindow(10));
    addWindow("Worst 1 s", performance.findWorstWindow(1));
  }

  private void addCost(BenchmarkResult result) {
    CostPerCommit cost = result.performance().computeCost(result.servers());
    addLine(
        "CPU per commit",
        "%.0f us on servers, %.0f us on clients",
        cost.serverCpuMicros(),
        cost.clientCpuMicros());
    addLine(
        "I/O per commit",
        "%.2f packets from servers, %.2f from clients, %.2f syncs",
        cost.serverPackets(),
        cost.clientPackets(),
        cost.syncs());
    addLine(
        "Recovery",
        "%d elections; votes were undecided for at most %,d ms",
        result.servers().electionCount(),
        result.servers().maxUndecidedMillis());
    addLine(
        "Failover",
        "a shard with outstanding requests committed none for at most %,d ms",
        result.findLongestStall().durationMillis());
  }

  private void addVerification(VerificationResult verification) {
    addLine(
        "Verified",
        "%,d resources, %,d shipment ids (%,d live), %,d unknown outcomes (%,d committed)",
        verification.resourceCount(),
        verification.shipmentIdCount(),
        verification.liveShipmentCount(),
        verification.unknownCount(),
        verification.unknownCommittedCount());
    if (verification.historyKeyRatio() == 0) {
      addLine("History", "not checked (see --check-history)");
    } else {
      addLine(
          "History",
          "checked for %.2f%% of the keys, %,d transactions",
          100 * verification.historyKeyRatio(),
          verification.historyTransactionCount());
    }
    addViolations(verification.violationCount(), verification.violationDescriptions());
  }

  public void addViolations(long violationCount, List<String> descriptions) {
    addLine("Violations", "%,d", violationCount);
    descriptions.forEach(description -> addLine("", "%s", description));
  }

  public void addLatency(String label, Latency latency) {
    addLine(
        label,
        "p50 %.2f, p90 %.2f, p99 %.2f, p99.9 %.2f, max %.2f ms",
        latency.p50(),
        latency.p90(),
        latency.p99(),
        latency.p999(),
        latency.max());
  }

  private void addWindow(String label, WorstWindow window) {
    addLine(
        label,
        "commit p99 %.1f ms, end-to-end p99 %.1f ms, %.2f%% aborted, %.3f%% failed (limits %s)",
        window.commitP99Millis(),
        window.endToEndP99Millis(),
        100 * window.abortRatio(),
        100 * window.failedRatio(),
        window.findExceededLimits().isEmpty() ? "held" : "not held");
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation's library is not a dependency.
  public void addLine(String label, String format, Object... arguments) {
    text.append("%-17s%s\n".formatted(label, String.format(Locale.ROOT, format, arguments)));
  }

  public String formatLines() {
    return text.toString();
  }
}
