package io.intervalkv.bench.run;

import io.intervalkv.bench.fault.FaultEvent;
import io.intervalkv.bench.measurement.ClientMachineLoad;
import io.intervalkv.bench.measurement.PerformanceSummary;
import io.intervalkv.bench.report.JsonReport;
import io.intervalkv.bench.report.LatencyBudgetReport;
import io.intervalkv.bench.verification.VerificationResult;
import io.intervalkv.bench.workload.Burst;
import java.util.List;
import java.util.OptionalInt;

/** The JSON form of a reservation run. Scripts depend on the field names. */
public final class ReservationJson {
  private final JsonReport report = new JsonReport();

  private ReservationJson() {}

  public static String formatResult(BenchmarkResult result) {
    ReservationJson formatter = new ReservationJson();
    JsonReport report = formatter.report;
    formatter.addSettings(result);
    report.addPerformance(result.performance());
    formatter.addDiagnostics(result);
    formatter.addOverload(result);
    report.addCost(result.performance(), result.servers());
    formatter.addVerification(result);
    return report.formatFields();
  }

  private void addSettings(BenchmarkResult result) {
    BenchmarkSettings settings = result.settings();
    report.addField("workload", "reservation");
    report.addField("nodes", result.nodeCount());
    report.addField("shards", result.shardCount());
    report.addField("keys", settings.keyCount());
    report.addField("keys_per_transaction", settings.keysPerTransaction());
    report.addField("measurement_start_unix_ms", result.timeline().getMeasurementStartMillis());
    report.addField("capacity", settings.capacity());
    report.addField("skew", settings.skew());
    report.addField("seed", settings.seed());
    report.addField("rate", settings.rate());
    report.addField("warmup_seconds", settings.warmupSeconds());
    report.addField("seconds", settings.seconds());
    report.addField("client_processes", result.clientProcessCount());
    report.addField("sessions", result.countSessions());
    report.addField("idempotency_keys", settings.sessions().hasIdempotencyKeys());
    report.addField("blocking", settings.sessions().isBlocking());
    report.addField("proxy", settings.sessions().hasProxy());
    report.addField("client_machines", settings.machine().machineCount());
    report.addDecimal("load_seconds", result.loadSeconds());
    report.addField("fault", settings.fault().toString());
    report.addField("failover_ms", result.findLongestStall().durationMillis());
    report.addField("failover_shard_id", result.findLongestStall().shardId());
    report.addField(
        "fault_events", result.faults().events().stream().map(FaultEvent::toString).toList());
    report.addField("fault_led_shard_count", result.faults().ledShardCount());
    report.addField("client_death_count", result.faults().sessionDeaths().getTotal());
    report.addField("client_deaths_by_step", result.faults().sessionDeaths().countsByKind());
    report.addField("round_trip_ms", settings.cluster().roundTripMillis());
    report.addField("update_mode", settings.updateMode().toString());
  }

  private void addDiagnostics(BenchmarkResult result) {
    new LatencyBudgetReport(result.performance().getDiagnostics()).addFields(report);
    report.addField("refusal_causes", result.performance().getDiagnostics().refusalCounts());
    report.addField("leading_nodes_by_second", result.servers().leadingNodeCountBySecond());
    List<ClientMachineLoad> machines = result.clientMachines();
    report.addField(
        "saturated_client_machine_count",
        machines.stream().filter(ClientMachineLoad::isSaturated).count());
    report.addField(
        "cpu_ratio_by_machine", machines.stream().map(ClientMachineLoad::cpuRatio).toList());
    report.addField(
        "busiest_thread_ratio_by_machine",
        machines.stream().map(ClientMachineLoad::busiestThreadRatio).toList());
    report.addField(
        "generator_delay_p99_ms_by_machine",
        machines.stream().map(ClientMachineLoad::generatorDelayP99Millis).toList());
    report.addField(
        "commit_p99_ms_by_machine",
        machines.stream().map(ClientMachineLoad::commitP99Millis).toList());
  }

  private void addOverload(BenchmarkResult result) {
    report.addDecimal("hot_write_ratio", result.performance().getHotWriteRatio());
    report.addDecimal(
        "hottest_key_commits_per_second", result.performance().getHottestKeyCommitsPerSecond());
    report.addField("overloaded_key_count", result.overloadedKeyCount());
    PerformanceSummary unaffected = result.unaffectedPerformance();
    if (unaffected != null) {
      report.addField("unaffected_request_count", unaffected.getRequestCounts().total());
      report.addWindow("unaffected", unaffected.summarizeRun());
    }
    if (unaffected != null && !result.settings().outageShardIds().isEmpty()) {
      PerformanceSummary.RequestCounts counts = unaffected.getRequestCounts();
      report.addField("unaffected_failure_count", counts.failed() + counts.unknown());
      report.addField("unaffected_held_key_failure_count", result.outage().countHeldKeyFailures());
      report.addField("unaffected_shed_count", counts.shed());
      report.addField("unaffected_failure_causes", unaffected.getFailureCounts());
      report.addField(
          "outage_unknown_counts_by_second", result.outage().countUnknownRequestsBySecond());
    }
    Burst burst = result.settings().burst();
    if (!burst.equals(Burst.NONE)) {
      report.addField("burst_rate", burst.rate());
      report.addField("burst_seconds", burst.seconds());
      report.addDecimal(
          "burst_committed_per_second", result.performance().computeBurstGoodput(burst));
      OptionalInt recoverySeconds = result.performance().findRecoverySeconds(burst);
      report.addField(
          "burst_recovery_seconds",
          recoverySeconds.isPresent() ? recoverySeconds.getAsInt() : null);
    }
  }

  private void addVerification(BenchmarkResult result) {
    VerificationResult verification = result.verification();
    report.addField("verified_shipment_id_count", verification.shipmentIdCount());
    report.addField("live_shipment_count", verification.liveShipmentCount());
    report.addField("queried_outcome_count", verification.unknownCount());
    report.addField("queried_outcome_committed_count", verification.unknownCommittedCount());
    report.addField("history_checked", verification.historyKeyRatio() > 0);
    report.addDecimal("history_key_ratio", verification.historyKeyRatio());
    report.addField("history_transaction_count", verification.historyTransactionCount());
    report.addField("equal_replica_shard_count", result.replicas().equalShardCount());
    report.addField("incompletely_compared_shard_ids", result.replicas().incompleteShardIds());
    report.addViolations(verification.violationCount(), verification.violationDescriptions());
    report.addField("limits_held", result.findExceededLimits().isEmpty());
    report.addField("exceeded_limits", result.findExceededLimits());
  }
}
