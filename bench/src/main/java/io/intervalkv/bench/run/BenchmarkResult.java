package io.intervalkv.bench.run;

import io.intervalkv.admin.ReplicaComparison;
import io.intervalkv.bench.fault.DyingSessions;
import io.intervalkv.bench.fault.FaultEvent;
import io.intervalkv.bench.measurement.ClientMachineLoad;
import io.intervalkv.bench.measurement.PerformanceSummary;
import io.intervalkv.bench.measurement.ServerMeasurements;
import io.intervalkv.bench.measurement.ShardStalls;
import io.intervalkv.bench.measurement.Timeline;
import io.intervalkv.bench.verification.VerificationResult;
import io.intervalkv.bench.worker.OutageRecord;
import io.intervalkv.bench.workload.OverloadedKeys;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The measurements and the verification of one run.
 *
 * @param nodeCount from the cluster's map, so it is also right with {@code --connect}
 * @param clientProcessCount the measured processes of all machines
 * @param unaffectedPerformance of the requests that avoid the {@link OverloadedKeys} and the shards
 *     of the outage; null if there are none
 * @param clientMachines by machine index
 * @param stallBySecond the longest stall that began in each measured second
 */
public record BenchmarkResult(
    BenchmarkSettings settings,
    int nodeCount,
    int shardCount,
    int clientProcessCount,
    double loadSeconds,
    Timeline timeline,
    PerformanceSummary performance,
    int overloadedKeyCount,
    @Nullable PerformanceSummary unaffectedPerformance,
    OutageRecord outage,
    List<ShardStalls.Stall> stallBySecond,
    List<ClientMachineLoad> clientMachines,
    ServerMeasurements servers,
    FaultResult faults,
    ReplicaComparison.Result replicas,
    VerificationResult verification) {
  /**
   * What was injected.
   *
   * @param ledShardCount the data shards that the faulted nodes led
   * @param sessionDeaths sessions that died in the middle of a commit
   */
  public record FaultResult(
      List<FaultEvent> events, int ledShardCount, DyingSessions.DeathCounts sessionDeaths) {}

  public ShardStalls.Stall findLongestStall() {
    return Collections.max(
        stallBySecond, Comparator.comparingInt(ShardStalls.Stall::durationMillis));
  }

  /** Describes each limit that the whole run exceeded. */
  public List<String> findExceededLimits() {
    List<String> limits = new ArrayList<>(performance.summarizeRun().findExceededLimits());
    if (performance.getSoldOutRatio() >= 0.01) {
      limits.add("sold out < 1%");
    }
    if (settings.fault().isMaintenance()
        && faults.events().getLast().seconds() > timeline.seconds()) {
      limits.add("all steps end within --seconds");
    }
    if (verification.violationCount() > 0) {
      limits.add("no violation");
    }
    return limits;
  }

  /** Returns the sessions of the measured processes of all machines. */
  int countSessions() {
    return Objects.requireNonNullElse(settings.sessions().totalCount(), clientProcessCount);
  }
}
