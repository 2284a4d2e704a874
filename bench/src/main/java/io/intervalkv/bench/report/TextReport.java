package io.intervalkv.bench.report;

import io.intervalkv.bench.measurement.PerformanceSummary;
import io.intervalkv.bench.measurement.PerformanceSummary.Latency;
import io.intervalkv.bench.measurement.PerformanceSummary.RequestCounts;
import io.intervalkv.bench.measurement.PerformanceSummary.WorstWindow;
import java.util.List;
import java.util.Locale;

/** Builds labeled lines for a terminal from the parts that all workloads share. */
public final class TextReport {
  private final StringBuilder text = new StringBuilder();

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

  public void addWindow(String label, WorstWindow window) {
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
