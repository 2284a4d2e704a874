package io.intervalkv.bench.operations;

import io.intervalkv.bench.measurement.PerformanceSummary;
import io.intervalkv.bench.report.JsonReport;
import io.intervalkv.bench.report.TextReport;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The measurements and the verification of one run. */
public record OperationsResult(List<Row> rows, long violationCount, List<String> violations) {
  /**
   * The calls of one case.
   *
   * @param valueBytes 0 for an operation without a value
   */
  public record Row(
      Operation operation,
      int valueBytes,
      String interfaceName,
      long callCount,
      PerformanceSummary.Latency latency) {

    private Map<String, Object> createJsonFields() {
      Map<String, Object> fields = new LinkedHashMap<>();
      fields.put("operation", operation.toString());
      fields.put("value_bytes", valueBytes);
      fields.put("interface", interfaceName);
      fields.put("call_count", callCount);
      fields.put("p50_ms", latency.p50());
      fields.put("p99_ms", latency.p99());
      fields.put("max_ms", latency.max());
      return fields;
    }
  }

  public String formatJson() {
    JsonReport report = new JsonReport();
    report.addField("workload", "operations");
    report.addField("cases", rows.stream().map(Row::createJsonFields).toList());
    report.addViolations(violationCount, violations);
    return report.formatFields();
  }

  public String formatText() {
    TextReport report = new TextReport();
    report.addLine(
        "Operation",
        "%11s  %-13s%7s%10s%10s",
        "Value bytes",
        "Interface",
        "Calls",
        "p50 ms",
        "p99 ms");
    for (Row row : rows) {
      report.addLine(
          row.operation().toString(),
          "%,11d  %-13s%,7d%10.2f%10.2f",
          row.valueBytes(),
          row.interfaceName(),
          row.callCount(),
          row.latency().p50(),
          row.latency().p99());
    }
    report.addViolations(violationCount, violations);
    return report.formatLines();
  }
}
