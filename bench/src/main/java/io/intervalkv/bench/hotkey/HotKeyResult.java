package io.intervalkv.bench.hotkey;

import io.intervalkv.bench.measurement.PerformanceSummary;
import io.intervalkv.bench.measurement.ServerMeasurements;
import io.intervalkv.bench.measurement.Timeline;
import io.intervalkv.bench.report.JsonReport;
import io.intervalkv.bench.report.TextReport;
import java.util.List;

/** The measurements and the verification of one run. */
public record HotKeyResult(
    HotKeyBenchmark.Settings settings,
    Timeline timeline,
    PerformanceSummary performance,
    ServerMeasurements servers,
    long finalValue,
    List<String> violations) {

  public String formatJson() {
    JsonReport report = new JsonReport();

    report.addField("workload", "hot-key");
    report.addField("update_mode", settings.updateMode().toString());
    report.addField("rate", settings.rate());
    report.addField("clients", settings.clientCount());
    report.addField("seconds", settings.seconds());
    report.addField("round_trip_ms", settings.cluster().roundTripMillis());
    report.addPerformance(performance);
    report.addCost(performance, servers);
    report.addField("final_value", finalValue);
    report.addViolations(violations.size(), violations);
    return report.formatFields();
  }

  public String formatText() {
    TextReport report = new TextReport();

    report.addLine(
        "Workload",
        "hot-key with %s, %s for %d s",
        settings.updateMode(),
        settings.clientCount() > 0
            ? settings.clientCount() + " clients"
            : settings.rate() + " requests/s",
        settings.seconds());
    report.addPerformance(performance);
    report.addLine("Verified", "the final value is %,d", finalValue);
    report.addViolations(violations.size(), violations);
    return report.formatLines();
  }
}
