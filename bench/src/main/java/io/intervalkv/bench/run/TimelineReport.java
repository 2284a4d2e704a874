package io.intervalkv.bench.run;

import io.intervalkv.bench.measurement.PerformanceSummary.SecondSummary;
import java.util.List;
import java.util.Locale;

/** Formats a result as CSV, with one row for each measured second. */
public final class TimelineReport {
  private static final String HEADER =
      "unix_time,committed,aborts,failures,commit_p50_ms,commit_p99_ms,commit_max_ms,end_to_end_p50_ms,end_to_end_p99_ms,end_to_end_max_ms,elections,failover_ms\n";

  private TimelineReport() {}

  public static String formatResult(BenchmarkResult result) {
    StringBuilder text = new StringBuilder(HEADER);
    List<SecondSummary> seconds = result.performance().summarizeSeconds();
    for (int index = 0; index < seconds.size(); index++) {
      SecondSummary second = seconds.get(index);
      text.append(
          String.format(
              Locale.ROOT,
              "%d,%d,%d,%d,%.3f,%.3f,%.3f,%.3f,%.3f,%.3f,%d,%d\n",
              result.timeline().getMeasurementStartMillis() / 1000 + index,
              second.committedCount(),
              second.abortCount(),
              second.failureCount(),
              second.commit().p50(),
              second.commit().p99(),
              second.commit().max(),
              second.endToEnd().p50(),
              second.endToEnd().p99(),
              second.endToEnd().max(),
              result.servers().electionCountBySecond().get(index),
              result.stallBySecond().get(index).durationMillis()));
    }
    return text.toString();
  }
}
