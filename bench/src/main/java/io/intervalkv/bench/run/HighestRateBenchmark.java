package io.intervalkv.bench.run;

import io.intervalkv.bench.cluster.CpuList;
import io.intervalkv.bench.cluster.InstrumentedCluster;
import io.intervalkv.bench.fault.Fault;
import io.intervalkv.bench.measurement.PerformanceSummary.WorstWindow;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/** Repeats the reservation benchmark on one cluster, at the rates of a {@link RateSearch}. */
public final class HighestRateBenchmark {
  /** Creates the settings of one run. */
  public interface SettingsFactory {
    /** A run with a positive {@code runIndex} needs another seed, and can reuse the data. */
    BenchmarkSettings createSettings(ClusterSelection cluster, int rate, int runIndex);
  }

  private HighestRateBenchmark() {}

  /**
   * Returns the last run at the highest rate within the limits, or the first with a violation.
   *
   * @param firstSettings select the cluster and the first rate
   * @param progress receives one line of text for each run
   */
  public static BenchmarkResult findHighestRate(
      BenchmarkSettings firstSettings, SettingsFactory factory, Consumer<String> progress)
      throws IOException, InterruptedException {
    if (firstSettings.fault() != Fault.NONE || firstSettings.machine().machineCount() > 1) {
      throw new IllegalArgumentException(
          "--find-rate cannot be used with --fault or --machine-count");
    }
    // A search that needs a much lower rate has another problem than the load.
    int minRate = Math.max(firstSettings.clientProcessCount(), firstSettings.rate() / 10);
    RateSearch search = new RateSearch(firstSettings.rate(), minRate, BenchmarkSettings.MAX_RATE);
    try (InstrumentedCluster cluster = firstSettings.cluster().startIfTemporary(progress)) {
      ClusterSelection runningCluster =
          new ClusterSelection(
              firstSettings.cluster().getConnectString(cluster),
              firstSettings.cluster().nodeCount(),
              firstSettings.cluster().shardCount(),
              0,
              CpuList.INHERITED,
              null,
              /* hasTls= */ false);
      for (int runIndex = 0; !search.isExhausted(); runIndex++) {
        BenchmarkResult result =
            ReservationBenchmark.runBenchmark(
                    factory.createSettings(runningCluster, search.getNextRate(), runIndex), _ -> {})
                .orElseThrow();
        if (cluster != null) {
          // Reports a node that has crashed, which the other replicas would hide.
          cluster.waitUntilServing();
        }
        progress.accept(describeRun(result));
        search.recordRun(result.findExceededLimits().isEmpty());
        if (result.verification().violationCount() > 0) {
          return result;
        }
        if (search.isConfirmed()) {
          progress.accept("Highest rate within the limits: %,d/s".formatted(search.getNextRate()));
          return result;
        }
      }
    }
    throw new IOException("no rate down to %,d/s keeps the limits".formatted(minRate));
  }

  private static String describeRun(BenchmarkResult result) {
    WorstWindow run = result.performance().summarizeRun();
    List<String> exceededLimits = result.findExceededLimits();
    return String.format(
        Locale.ROOT,
        "%,d/s: %,.0f committed/s, commit p99 %.1f ms, end-to-end p99 %.1f ms, %.2f%% aborted,"
            + " %.0f us of server CPU per commit; %s",
        result.settings().rate(),
        result.performance().getCommittedPerSecond(),
        run.commitP99Millis(),
        run.endToEndP99Millis(),
        100 * run.abortRatio(),
        result.performance().computeCost(result.servers()).serverCpuMicros(),
        exceededLimits.isEmpty() ? "held" : "NOT held: " + String.join(", ", exceededLimits));
  }
}
