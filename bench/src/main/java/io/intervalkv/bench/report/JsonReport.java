package io.intervalkv.bench.report;

import com.google.gson.GsonBuilder;
import io.intervalkv.bench.measurement.PerformanceSummary;
import io.intervalkv.bench.measurement.PerformanceSummary.CostPerCommit;
import io.intervalkv.bench.measurement.PerformanceSummary.Latency;
import io.intervalkv.bench.measurement.PerformanceSummary.RequestCounts;
import io.intervalkv.bench.measurement.PerformanceSummary.WorstWindow;
import io.intervalkv.bench.measurement.ServerMeasurements;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Builds one line of JSON from the parts that all workloads share. Scripts depend on the names. */
public final class JsonReport {
  private final Map<String, @Nullable Object> fields = new LinkedHashMap<>();

  public String formatFields() {
    return new GsonBuilder().disableHtmlEscaping().serializeNulls().create().toJson(fields);
  }

  public void addPerformance(PerformanceSummary performance) {
    addDecimal("committed_per_second", performance.getCommittedPerSecond());
    addDecimal("abort_ratio", performance.summarizeRun().abortRatio());
    addDecimal("failed_ratio", performance.summarizeRun().failedRatio());
    addDecimal("sold_out_ratio", performance.getSoldOutRatio());

    RequestCounts counts = performance.getRequestCounts();
    fields.put("request_count", counts.total());
    fields.put("committed_count", counts.committed());
    fields.put("sold_out_count", counts.soldOut());
    fields.put("failed_count", counts.failed());
    fields.put("unknown_count", counts.unknown());
    fields.put("shed_count", counts.shed());
    fields.put("failure_causes", performance.getFailureCounts());
    fields.put("abort_reasons", performance.getAbortCounts());
    addLatency("commit", performance.getCommitLatency());
    addLatency("end_to_end", performance.getEndToEndLatency());
    addLatency("generator_delay", performance.getGeneratorDelay());
    addWindow("worst_10s", performance.findWorstWindow(10));
    addWindow("worst_1s", performance.findWorstWindow(1));
    fields.put("committed_by_second", performance.getCommittedCountBySecond());
    fields.put("commit_p99_ms_by_second", performance.getCommitP99MillisBySecond());
  }

  public void addCost(PerformanceSummary performance, ServerMeasurements servers) {
    CostPerCommit cost = performance.computeCost(servers);
    addDecimal("server_cpu_us_per_commit", cost.serverCpuMicros());
    addDecimal("client_cpu_us_per_commit", cost.clientCpuMicros());
    addDecimal("server_allocated_bytes_per_commit", cost.serverAllocatedBytes());
    addDecimal("client_allocated_bytes_per_commit", cost.clientAllocatedBytes());
    fields.put("server_max_collector_pause_ms", servers.maxCollectorPauseMillis());
    addDecimal("server_packets_per_commit", cost.serverPackets());
    addDecimal("client_packets_per_commit", cost.clientPackets());
    addDecimal("packets_per_commit", cost.serverPackets() + cost.clientPackets());
    addDecimal("syncs_per_commit", cost.syncs());

    fields.put("election_count", servers.electionCount());
    fields.put("max_undecided_ms", servers.maxUndecidedMillis());
  }

  public void addViolations(long violationCount, List<String> descriptions) {
    fields.put("violation_count", violationCount);
    fields.put("violations", descriptions);
  }

  public void addLatency(String prefix, Latency latency) {
    addDecimal(prefix + "_p50_ms", latency.p50());
    addDecimal(prefix + "_p90_ms", latency.p90());
    addDecimal(prefix + "_p99_ms", latency.p99());
    addDecimal(prefix + "_p999_ms", latency.p999());
    addDecimal(prefix + "_max_ms", latency.max());
  }

  public void addWindow(String prefix, WorstWindow window) {
    addDecimal(prefix + "_commit_p99_ms", window.commitP99Millis());
    addDecimal(prefix + "_end_to_end_p99_ms", window.endToEndP99Millis());
    addDecimal(prefix + "_abort_ratio", window.abortRatio());
    addDecimal(prefix + "_failed_ratio", window.failedRatio());
    fields.put(prefix + "_limits_held", window.findExceededLimits().isEmpty());
  }

  public void addDecimal(String name, double value) {
    fields.put(name, Math.rint(value * 1e7) / 1e7);
  }

  public void addField(String name, @Nullable Object value) {
    fields.put(name, value);
  }
}
