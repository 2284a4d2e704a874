package io.intervalkv.bench.measurement;

import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/**
 * Counts and latency histograms of the requests that were scheduled in one time window. Windows and
 * processes are combined by adding these, never by combining percentiles. Not thread-safe.
 */
public final class WindowStatistics {
  /** Gives percentiles that are at most 1% too high. */
  private static final int SIGNIFICANT_DIGIT_COUNT = 2;

  final Histogram commitMicros = new Histogram(SIGNIFICANT_DIGIT_COUNT);
  final Histogram endToEndMicros = new Histogram(SIGNIFICANT_DIGIT_COUNT);
  final Histogram generatorDelayMicros = new Histogram(SIGNIFICANT_DIGIT_COUNT);
  long committedCount;
  long soldOutCount;
  long failedCount;
  long unknownCount;
  long shedCount;
  long abortedAttemptCount;
  long writeCount;
  long hotWriteCount;
  long hottestKeyCommitCount;

  /** Commits that were acknowledged in this window, whenever they were scheduled. */
  long acknowledgedCount;

  public static WindowStatistics mergeWindows(List<WindowStatistics> windows) {
    WindowStatistics total = new WindowStatistics();
    windows.forEach(total::addWindow);
    return total;
  }

  void addWindow(WindowStatistics other) {
    commitMicros.add(other.commitMicros);
    endToEndMicros.add(other.endToEndMicros);
    generatorDelayMicros.add(other.generatorDelayMicros);
    committedCount += other.committedCount;
    soldOutCount += other.soldOutCount;
    failedCount += other.failedCount;
    unknownCount += other.unknownCount;
    shedCount += other.shedCount;
    abortedAttemptCount += other.abortedAttemptCount;
    writeCount += other.writeCount;
    hotWriteCount += other.hotWriteCount;
    hottestKeyCommitCount += other.hottestKeyCommitCount;
    acknowledgedCount += other.acknowledgedCount;
  }

  void addCommitCall(long durationNanos) {
    commitMicros.recordValue(TimeUnit.NANOSECONDS.toMicros(durationNanos));
  }

  /** Adds a request. Both durations begin at its scheduled arrival. */
  void addResult(RequestResult result, long generatorDelayNanos, long endToEndNanos) {
    generatorDelayMicros.recordValue(TimeUnit.NANOSECONDS.toMicros(generatorDelayNanos));
    // A shed request ends at once, and would lower the percentiles of an overloaded run.
    if (result.status() != RequestResult.Status.SHED) {
      endToEndMicros.recordValue(TimeUnit.NANOSECONDS.toMicros(endToEndNanos));
    }
    int abortedCount = result.attemptCount();
    switch (result.status()) {
      case COMMITTED -> {
        committedCount++;
        abortedCount--;
      }
      case SOLD_OUT -> {
        soldOutCount++;
        abortedCount--;
      }
      case FAILED -> failedCount++;
      case UNKNOWN -> unknownCount++;
      case SHED -> shedCount++;
    }
    abortedAttemptCount += abortedCount;
  }

  /** Describes a window of {@code seconds} in one line. */
  public String formatProgress(int seconds) {
    return String.format(
        Locale.ROOT,
        "%,7d commits/s, commit p50 %.1f p99 %.1f ms, end-to-end p99 %.1f ms, generator p99 %.1f ms, %.2f%% aborted, %,d failed",
        committedCount / seconds,
        getPercentileMillis(commitMicros, 50),
        getCommitP99Millis(),
        getEndToEndP99Millis(),
        getPercentileMillis(generatorDelayMicros, 99),
        100 * getAbortRatio(),
        getFailureCount());
  }

  long getRequestCount() {
    return committedCount + soldOutCount + getFailureCount();
  }

  long getFailureCount() {
    return failedCount + unknownCount + shedCount;
  }

  /** Sold-out attempts are left out of the divisor, where they would hide aborts. */
  double getAbortRatio() {
    return divideCounts(abortedAttemptCount, abortedAttemptCount + committedCount);
  }

  double getFailedRatio() {
    return divideCounts(getFailureCount(), getRequestCount());
  }

  double getCommitP99Millis() {
    return getPercentileMillis(commitMicros, 99);
  }

  double getEndToEndP99Millis() {
    return getPercentileMillis(endToEndMicros, 99);
  }

  static double getPercentileMillis(Histogram micros, double percentile) {
    return micros.getValueAtPercentile(percentile) / 1000.0;
  }

  /** Returns 0 if {@code divisor} is 0, because JSON has no NaN. */
  static double divideCounts(long dividend, long divisor) {
    return divisor == 0 ? 0 : (double) dividend / divisor;
  }
}
