package io.intervalkv.bench.measurement;

import static io.intervalkv.bench.measurement.WindowStatistics.divideCounts;
import static io.intervalkv.bench.measurement.WindowStatistics.getPercentileMillis;

import io.intervalkv.bench.workload.Burst;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** The merged measurements of all processes. */
public final class PerformanceSummary {
  /** Percentiles of one latency, in milliseconds. */
  public record Latency(double p50, double p90, double p99, double p999, double max) {
    public static Latency summarizeHistogram(Histogram micros) {
      return new Latency(
          getPercentileMillis(micros, 50),
          getPercentileMillis(micros, 90),
          getPercentileMillis(micros, 99),
          getPercentileMillis(micros, 99.9),
          getPercentileMillis(micros, 100));
    }
  }

  /** For each limited quantity, its highest value in any window of one length. */
  public record WorstWindow(
      double commitP99Millis, double endToEndP99Millis, double abortRatio, double failedRatio) {
    /** Describes each limit that is exceeded. */
    public List<String> findExceededLimits() {
      List<String> limits = new ArrayList<>();
      if (commitP99Millis > 50) {
        limits.add("commit p99 <= 50 ms");
      }
      if (endToEndP99Millis > 100) {
        limits.add("end-to-end p99 <= 100 ms");
      }
      if (abortRatio >= 0.05) {
        limits.add("aborts < 5%");
      }
      if (failedRatio > 0.001) {
        limits.add("failures <= 0.1%");
      }
      return limits;
    }
  }

  /** Requests that were scheduled in the measured period, by result. */
  public record RequestCounts(
      long total, long committed, long soldOut, long failed, long unknown, long shed) {}

  /** Resource use for each commit that was acknowledged in the measured period. */
  public record CostPerCommit(
      double serverCpuMicros,
      double clientCpuMicros,
      double serverAllocatedBytes,
      double clientAllocatedBytes,
      double serverPackets,
      double clientPackets,
      double syncs) {}

  /**
   * The commits that were acknowledged in one second, and the requests that were scheduled in it.
   */
  public record SecondSummary(
      long committedCount, long abortCount, long failureCount, Latency commit, Latency endToEnd) {}

  private final ClientMeasurements clients;
  private final List<WindowStatistics> seconds;
  private final WindowStatistics total;

  public PerformanceSummary(List<ClientMeasurements> measurements) {
    clients = ClientMeasurements.mergeMeasurements(measurements);
    seconds = clients.seconds();
    total = WindowStatistics.mergeWindows(seconds);
  }

  /** Counts by acknowledgement time, so that a backlog that drains later does not add to it. */
  public double getCommittedPerSecond() {
    return divideCounts(total.acknowledgedCount, seconds.size());
  }

  public RequestCounts getRequestCounts() {
    return new RequestCounts(
        total.getRequestCount(),
        total.committedCount,
        total.soldOutCount,
        total.failedCount,
        total.unknownCount,
        total.shedCount);
  }

  public double getSoldOutRatio() {
    return divideCounts(total.soldOutCount, total.getRequestCount());
  }

  public double getHotWriteRatio() {
    return divideCounts(total.hotWriteCount, total.writeCount);
  }

  public double getHottestKeyCommitsPerSecond() {
    return divideCounts(total.hottestKeyCommitCount, seconds.size());
  }

  public Latency getCommitLatency() {
    return Latency.summarizeHistogram(total.commitMicros);
  }

  public Latency getEndToEndLatency() {
    return Latency.summarizeHistogram(total.endToEndMicros);
  }

  public Latency getGeneratorDelay() {
    return Latency.summarizeHistogram(total.generatorDelayMicros);
  }

  public Map<String, Long> getFailureCounts() {
    return clients.diagnostics().failureCounts();
  }

  public Map<String, Long> getAbortCounts() {
    return clients.diagnostics().abortCounts();
  }

  public RequestDiagnostics getDiagnostics() {
    return clients.diagnostics();
  }

  /** Returns one row for each second of the measured period. */
  public List<SecondSummary> summarizeSeconds() {
    return seconds.stream()
        .map(
            second ->
                new SecondSummary(
                    second.acknowledgedCount,
                    second.abortedAttemptCount,
                    second.getFailureCount(),
                    Latency.summarizeHistogram(second.commitMicros),
                    Latency.summarizeHistogram(second.endToEndMicros)))
        .toList();
  }

  public CostPerCommit computeCost(ServerMeasurements servers) {
    long commitCount = total.acknowledgedCount;
    return new CostPerCommit(
        divideCounts(servers.cpuMicros(), commitCount),
        divideCounts(clients.use().cpuMicros(), commitCount),
        divideCounts(servers.allocatedBytes(), commitCount),
        divideCounts(clients.use().allocatedBytes(), commitCount),
        divideCounts(servers.packetCount(), commitCount),
        divideCounts(clients.use().packetCount(), commitCount),
        divideCounts(servers.syncCount(), commitCount));
  }

  /** Returns the limited quantities of the whole measured period. */
  public WorstWindow summarizeRun() {
    return findWorstWindow(seconds.size());
  }

  /** Examines a window at every full second. A shorter run is one window. */
  public WorstWindow findWorstWindow(int windowSeconds) {
    int length = Math.min(windowSeconds, seconds.size());
    List<WindowStatistics> windows =
        IntStream.rangeClosed(length, seconds.size())
            .mapToObj(end -> WindowStatistics.mergeWindows(seconds.subList(end - length, end)))
            .toList();
    return summarizeWindows(windows);
  }

  private static WorstWindow summarizeWindows(List<WindowStatistics> windows) {
    return new WorstWindow(
        findMaximum(windows, WindowStatistics::getCommitP99Millis),
        findMaximum(windows, WindowStatistics::getEndToEndP99Millis),
        findMaximum(windows, WindowStatistics::getAbortRatio),
        findMaximum(windows, WindowStatistics::getFailedRatio));
  }

  /** Returns the commits per second that were acknowledged during {@code burst}. */
  public double computeBurstGoodput(Burst burst) {
    int startSecond = Burst.computeStartSecond(seconds.size());
    return divideCounts(
        WindowStatistics.mergeWindows(seconds.subList(startSecond, startSecond + burst.seconds()))
            .acknowledgedCount,
        burst.seconds());
  }

  /**
   * Returns the seconds from the end of {@code burst} until consecutive 1 s windows keep the
   * limits, or empty if none do.
   */
  public OptionalInt findRecoverySeconds(Burst burst) {
    int endSecond = Burst.computeStartSecond(seconds.size()) + burst.seconds();
    return IntStream.rangeClosed(0, seconds.size() - endSecond - Burst.RECOVERY_WINDOW_COUNT)
        .filter(
            delay ->
                summarizeWindows(
                        seconds.subList(
                            endSecond + delay, endSecond + delay + Burst.RECOVERY_WINDOW_COUNT))
                    .findExceededLimits()
                    .isEmpty())
        .findFirst();
  }

  public List<Double> getCommitP99MillisBySecond() {
    return seconds.stream().map(WindowStatistics::getCommitP99Millis).toList();
  }

  public List<Long> getCommittedCountBySecond() {
    return seconds.stream().map(second -> second.acknowledgedCount).toList();
  }

  private static double findMaximum(
      List<WindowStatistics> windows, ToDoubleFunction<WindowStatistics> quantity) {
    return windows.stream().mapToDouble(quantity).max().orElseThrow();
  }
}
