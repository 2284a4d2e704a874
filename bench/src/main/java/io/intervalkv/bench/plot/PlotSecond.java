package io.intervalkv.bench.plot;

import io.intervalkv.bench.measurement.PerformanceSummary;
import java.util.List;

/** The plotted quantities of one second. A latency is 0 if the second has no sample. */
public record PlotSecond(
    long committedCount,
    long abortCount,
    long failureCount,
    double commitP50Millis,
    double commitP99Millis,
    double endToEndP99Millis) {

  public static List<PlotSecond> summarizeSeconds(PerformanceSummary performance) {
    return performance.summarizeSeconds().stream()
        .map(
            second ->
                new PlotSecond(
                    second.committedCount(),
                    second.abortCount(),
                    second.failureCount(),
                    second.commit().p50(),
                    second.commit().p99(),
                    second.endToEnd().p99()))
        .toList();
  }

  double computeAbortPercent() {
    return computePercent(abortCount);
  }

  double computeFailurePercent() {
    return computePercent(failureCount);
  }

  private double computePercent(long count) {
    return count == 0 ? 0 : 100.0 * count / (count + committedCount);
  }
}
