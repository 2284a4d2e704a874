package io.intervalkv.verification.check;

import io.intervalkv.verification.history.ViolationKind;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Collects the results of all checks. */
final class Findings {
  private static final int MAX_EXAMPLES_PER_KIND = 5;

  private final Map<ViolationKind, Long> violationCounts = new EnumMap<>(ViolationKind.class);
  private final List<String> examples = new ArrayList<>();
  private final List<String> gaps = new ArrayList<>();
  private final Map<String, Long> statistics = new TreeMap<>();

  void addViolation(ViolationKind kind, String detail) {
    if (violationCounts.merge(kind, 1L, Long::sum) <= MAX_EXAMPLES_PER_KIND) {
      examples.add(kind + ": " + detail);
    }
  }

  void addGap(String detail) {
    gaps.add(detail);
  }

  void addCount(String statistic, long count) {
    statistics.merge(statistic, count, Long::sum);
  }

  void addMaximum(String statistic, long value) {
    statistics.merge(statistic, value, Math::max);
  }

  long getStatistic(String statistic) {
    return statistics.getOrDefault(statistic, 0L);
  }

  Report createReport() {
    return new Report(violationCounts, examples, gaps, statistics);
  }

  static String formatTime(long nanos) {
    return String.format(Locale.ROOT, "%.6f s", nanos / 1e9);
  }
}
