package io.intervalkv.bench.run;

import com.google.gson.GsonBuilder;
import io.intervalkv.bench.fault.FaultEvent;
import io.intervalkv.bench.measurement.PerformanceSummary;
import io.intervalkv.bench.measurement.PerformanceSummary.CostPerCommit;
import io.intervalkv.bench.measurement.PerformanceSummary.Latency;
import io.intervalkv.bench.measurement.PerformanceSummary.RequestCounts;
import io.intervalkv.bench.measurement.PerformanceSummary.WorstWindow;
import io.intervalkv.bench.measurement.ServerMeasurements;
import io.intervalkv.bench.verification.VerificationResult;
import io.intervalkv.bench.workload.Burst;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** Formats a result as one line of JSON. Scripts depend on the field names. */
public final class JsonReport {
  private final Map<String, @Nullable Object> fields = new LinkedHashMap<>();

  public static String formatResult(BenchmarkResult result) {
    JsonReport report = new JsonReport();
    report.addSettings(result);
    report.addPerformance(result.performance());
    report.addOverload(result);
    report.addCost(result.performance(), result.servers());
    report.addVerification(result);
    return report.formatFields();
  }

  public static String formatResult(HotKeyBenchmark.Result result) {
    JsonReport report = new JsonReport();
    HotKeyBenchmark.Settings settings = result.settings();
    report.fields.put("workload", "hot-key");
    report.fields.put("update_mode", settings.updateMode().toString());
    report.fields.put("rate", settings.rate());
    report.fields.put("clients", settings.clientCount());
    report.fields.put("seconds", settings.seconds());
    report.fields.put("round_trip_ms", settings.cluster().roundTripMillis());
    report.addPerformance(result.performance());
    report.addCost(result.performance(), result.servers());
    report.fields.put("final_value", result.finalValue());
    report.addViolations(result.violations().size(), result.violations());
    return report.formatFields();
  }

  public String formatFields() {
    return new GsonBuilder().disableHtmlEscaping().serializeNulls().create().toJson(fields);
  }

  private void addOverload(BenchmarkResult result) {
    addDecimal("hot_write_ratio", result.performance().getHotWriteRatio());
    fields.put("overloaded_key_count", result.overloadedKeyCount());
    PerformanceSummary unaffected = result.unaffectedPerformance();
    if (unaffected != null) {
      fields.put("unaffected_request_count", unaffected.getRequestCounts().total());
      addWindow("unaffected", unaffected.summarizeRun());
    }
    Burst burst = result.settings().burst();
    if (!burst.equals(Burst.NONE)) {
      fields.put("burst_rate", burst.rate());
      fields.put("burst_seconds", burst.seconds());
      addDecimal("burst_committed_per_second", result.performance().computeBurstGoodput(burst));
      OptionalInt recoverySeconds = result.performance().findRecoverySeconds(burst);
      fields.put(
          "burst_recovery_seconds",
          recoverySeconds.isPresent() ? recoverySeconds.getAsInt() : null);
    }
  }

  private void addSettings(BenchmarkResult result) {
    BenchmarkSettings settings = result.settings();
    fields.put("workload", "reservation");
    fields.put("nodes", result.nodeCount());
    fields.put("shards", result.shardCount());
    fields.put("keys", settings.keyCount());
    fields.put("keys_per_transaction", settings.keysPerTransaction());
    fields.put("measurement_start_unix_ms", result.timeline().getMeasurementStartMillis());
    fields.put("capacity", settings.capacity());
    fields.put("skew", settings.skew());
    fields.put("seed", settings.seed());
    fields.put("rate", settings.rate());
    fields.put("warmup_seconds", settings.warmupSeconds());
    fields.put("seconds", settings.seconds());
    fields.put("client_processes", result.clientProcessCount());
    fields.put("client_machines", settings.machine().machineCount());
    addDecimal("load_seconds", result.loadSeconds());
    fields.put("fault", settings.fault().toString());
    fields.put("failover_ms", result.findLongestStall().durationMillis());
    fields.put("failover_shard_id", result.findLongestStall().shardId());
    fields.put(
        "fault_events", result.faults().events().stream().map(FaultEvent::toString).toList());
    fields.put("fault_led_shard_count", result.faults().ledShardCount());
    fields.put("client_death_count", result.faults().sessionDeaths().getTotal());
    fields.put("client_deaths_by_step", result.faults().sessionDeaths().countsByKind());
    fields.put("round_trip_ms", settings.cluster().roundTripMillis());
    fields.put("update_mode", settings.updateMode().toString());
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
    addDecimal("server_packets_per_commit", cost.serverPackets());
    addDecimal("client_packets_per_commit", cost.clientPackets());
    addDecimal("packets_per_commit", cost.serverPackets() + cost.clientPackets());
    addDecimal("syncs_per_commit", cost.syncs());

    fields.put("election_count", servers.electionCount());
    fields.put("max_undecided_ms", servers.maxUndecidedMillis());
  }

  private void addVerification(BenchmarkResult result) {
    VerificationResult verification = result.verification();
    fields.put("verified_shipment_id_count", verification.shipmentIdCount());
    fields.put("live_shipment_count", verification.liveShipmentCount());
    fields.put("queried_outcome_count", verification.unknownCount());
    fields.put("queried_outcome_committed_count", verification.unknownCommittedCount());
    fields.put("history_checked", verification.historyKeyRatio() > 0);
    addDecimal("history_key_ratio", verification.historyKeyRatio());
    fields.put("history_transaction_count", verification.historyTransactionCount());
    fields.put("equal_replica_shard_count", result.replicas().equalShardCount());
    fields.put("incompletely_compared_shard_ids", result.replicas().incompleteShardIds());
    addViolations(verification.violationCount(), verification.violationDescriptions());
    fields.put("limits_held", result.findExceededLimits().isEmpty());
    fields.put("exceeded_limits", result.findExceededLimits());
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

  private void addWindow(String prefix, WorstWindow window) {
    addDecimal(prefix + "_commit_p99_ms", window.commitP99Millis());
    addDecimal(prefix + "_end_to_end_p99_ms", window.endToEndP99Millis());
    addDecimal(prefix + "_abort_ratio", window.abortRatio());
    addDecimal(prefix + "_failed_ratio", window.failedRatio());
    fields.put(prefix + "_limits_held", window.findExceededLimits().isEmpty());
  }

  public void addDecimal(String name, double value) {
    fields.put(name, Math.rint(value * 1e7) / 1e7);
  }

  public void addField(String name, Object value) {
    fields.put(name, value);
  }
}
