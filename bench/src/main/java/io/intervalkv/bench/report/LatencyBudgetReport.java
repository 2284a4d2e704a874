package io.intervalkv.bench.report;

import io.intervalkv.bench.measurement.LatencyBudget;
import io.intervalkv.bench.measurement.RequestDiagnostics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The stages of the median and of the slowest 1%, for the commit and end to end. */
public final class LatencyBudgetReport {
  /** The text omits a stage that is below this in all columns. */
  private static final double MIN_PRINTED_MILLIS = 0.005;

  private final Map<String, LatencyBudget.Summary> summaries = new LinkedHashMap<>();

  public LatencyBudgetReport(RequestDiagnostics diagnostics) {
    summaries.put("commit_median", diagnostics.commitBudget().summarizeMedian());
    summaries.put("commit_slowest", diagnostics.commitBudget().summarizeTail());
    summaries.put("end_to_end_median", diagnostics.endToEndBudget().summarizeMedian());
    summaries.put("end_to_end_slowest", diagnostics.endToEndBudget().summarizeTail());
  }

  public void addFields(JsonReport report) {
    Map<String, Object> fields = new LinkedHashMap<>();
    summaries.forEach(
        (name, summary) -> {
          Map<String, Object> column = new LinkedHashMap<>();
          column.put("sample_count", summary.sampleCount());
          column.put("total_ms", summary.totalMillis());
          column.put("stages_ms", summary.stageMillis());
          column.put("slowest_nodes", summary.nodeShares());
          fields.put(name, column);
        });
    report.addField("latency_budget", fields);
  }

  /** Adds nothing if no request was sampled. */
  public void addLines(TextReport report) {
    List<LatencyBudget.Summary> columns = List.copyOf(summaries.values());
    if (columns.getLast().nodeShares().isEmpty()) {
      return;
    }
    report.addLine(
        "Budget, mean ms",
        "%14s%14s%14s%14s",
        "commit p50",
        "slowest 1%",
        "total p50",
        "slowest 1%");
    for (String stage : columns.getFirst().stageMillis().keySet()) {
      Function<LatencyBudget.Summary, Double> getter =
          summary -> summary.stageMillis().getOrDefault(stage, 0.0);
      if (columns.stream().anyMatch(summary -> getter.apply(summary) >= MIN_PRINTED_MILLIS)) {
        addRow(report, stage, "%14.2f", getter);
      }
    }
    addRow(report, "sum", "%14.2f", LatencyBudget.Summary::totalMillis);
    addRow(report, "samples", "%,14d", LatencyBudget.Summary::sampleCount);
    report.addLine(
        "Slowest nodes",
        "the slowest 1%% of the commits waited for %s",
        columns.get(1).nodeShares().entrySet().stream()
            .map(
                entry ->
                    String.format(
                        Locale.ROOT, "node %d (%.0f%%)", entry.getKey(), 100 * entry.getValue()))
            .collect(Collectors.joining(", ")));
  }

  private void addRow(
      TextReport report, String label, String format, Function<LatencyBudget.Summary, ?> getter) {
    report.addLine(
        " " + label, format.repeat(4), summaries.values().stream().map(getter).toArray());
  }
}
