package io.intervalkv.bench.documents;

import io.intervalkv.bench.measurement.PerformanceSummary;
import io.intervalkv.bench.measurement.ServerMeasurements;
import io.intervalkv.bench.measurement.Timeline;
import io.intervalkv.bench.report.JsonReport;
import io.intervalkv.bench.report.TextReport;
import java.util.List;

/**
 * The measurements and the verification of one run.
 *
 * @param valueBytes the sum of the sizes of all documents
 * @param loadSeconds 0 if the data was reused
 * @param updates also holds the resource use of the client processes
 * @param verifiedGroupCount the updated groups that were read again after the run
 * @param verifiedDocumentCount the documents that a pass over the whole dataset has read, or 0
 */
public record DocumentResult(
    DocumentSettings settings,
    int documentCount,
    long valueBytes,
    double loadSeconds,
    Timeline timeline,
    PerformanceSummary updates,
    PerformanceSummary reads,
    ServerMeasurements servers,
    int verifiedGroupCount,
    long verifiedDocumentCount,
    double verificationSeconds,
    long violationCount,
    List<String> violations) {

  public String formatJson() {
    JsonReport report = new JsonReport();
    report.addField("workload", "documents");
    report.addField("dataset", settings.datasetIndex());
    report.addField("keys", documentCount);
    report.addField("data_bytes", valueBytes);
    report.addField("rate", settings.rate());
    report.addField("update_percent", settings.updatePercent());
    report.addField("seed", settings.seed());
    report.addField("seconds", settings.seconds());
    report.addField("measurement_start_unix_ms", timeline.getMeasurementStartMillis());
    report.addDecimal("load_seconds", loadSeconds);
    report.addPerformance(updates);
    report.addDecimal("reads_per_second", reads.getCommittedPerSecond());
    report.addDecimal("read_abort_ratio", reads.summarizeRun().abortRatio());
    report.addDecimal("read_failed_ratio", reads.summarizeRun().failedRatio());
    report.addField("read_failure_causes", reads.getFailureCounts());
    report.addLatency("read", reads.getEndToEndLatency());
    report.addCost(updates, servers);
    report.addField("verified_group_count", verifiedGroupCount);
    report.addField("verified_document_count", verifiedDocumentCount);
    report.addDecimal("verification_seconds", verificationSeconds);
    report.addViolations(violationCount, violations);
    return report.formatFields();
  }

  public String formatText() {
    TextReport report = new TextReport();
    report.addLine(
        "Workload",
        "documents on %,d keys with %,d MB, %,d requests/s (%d%% updates) for %d s, seed %d",
        documentCount,
        valueBytes / 1_000_000,
        settings.rate(),
        settings.updatePercent(),
        settings.seconds(),
        settings.seed());
    if (loadSeconds > 0) {
      report.addLine(
          "Loaded", "in %.1f s, %,.0f MB/s", loadSeconds, valueBytes / loadSeconds / 1e6);
    }
    report.addPerformance(updates);
    report.addLine(
        "Reads",
        "%,.1f/s, %.3f%% failed",
        reads.getCommittedPerSecond(),
        100 * reads.summarizeRun().failedRatio());
    report.addLatency("Read", reads.getEndToEndLatency());
    report.addLine("Elections", "%,d", servers.electionCount());
    report.addLine(
        "Verified",
        "every read; then %,d updated groups and %,d of all documents, in %.1f s",
        verifiedGroupCount,
        verifiedDocumentCount,
        verificationSeconds);
    report.addViolations(violationCount, violations);
    return report.formatLines();
  }
}
