package io.intervalkv.bench.worker;

import io.intervalkv.bench.measurement.ClientMeasurements;
import io.intervalkv.bench.measurement.Timeline;
import io.intervalkv.bench.store.SessionSettings;
import io.intervalkv.bench.verification.HistoryPartition;
import io.intervalkv.bench.workload.Burst;
import io.intervalkv.bench.workload.OverloadedKeys;
import io.intervalkv.bench.workload.ReservationParameters;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The task of one client process.
 *
 * @param clientIndex unique among the processes with sessions; a {@link Role#DYING_SESSIONS} worker
 *     also uses all higher indexes
 * @param rate requests per second; ignored by a worker that generates no load
 * @param carrierCount the threads that run the virtual threads of blocking calls
 */
public record WorkerSettings(
    Role role,
    String connectString,
    ReservationParameters parameters,
    int clientIndex,
    SessionSettings sessions,
    int rate,
    Burst burst,
    int carrierCount,
    OverloadedKeys overloadedKeys,
    List<Integer> outageShardIds,
    HistoryPartition history) {
  /**
   * Starts the run.
   *
   * @param timeline on this machine's wall clock
   * @param coordinatorStartMillis the same start on the coordinator's, which selects the hot sets
   */
  public record Start(Timeline timeline, long coordinatorStartMillis) {}

  /**
   * The result of a {@link Role#MEASURED} worker.
   *
   * @param unaffected the requests that avoid the overloaded keys and the shards of the outage;
   *     null if there are none
   */
  public record LoadResult(
      ClientMeasurements all, @Nullable ClientMeasurements unaffected, OutageRecord outage) {
    public static LoadResult mergeResults(List<LoadResult> results) {
      List<ClientMeasurements> unaffected =
          results.stream().flatMap(result -> Stream.ofNullable(result.unaffected)).toList();
      return new LoadResult(
          ClientMeasurements.mergeMeasurements(results.stream().map(LoadResult::all).toList()),
          unaffected.isEmpty() ? null : ClientMeasurements.mergeMeasurements(unaffected),
          OutageRecord.mergeRecords(results.stream().map(LoadResult::outage).toList()));
    }
  }

  /** What the process does. */
  public enum Role {
    /** Generates load and measures it. */
    MEASURED,
    /** Generates load until it gets SIGKILL, so it logs each commit before it begins it. */
    KILLED,
    /** Opens short-lived sessions that die in the middle of a commit. */
    DYING_SESSIONS,
    /** Runs the proxy for the other processes of its machine, and measures its resource use. */
    PROXY
  }
}
