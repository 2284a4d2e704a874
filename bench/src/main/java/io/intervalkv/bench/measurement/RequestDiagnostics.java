package io.intervalkv.bench.measurement;

import io.intervalkv.transport.diagnostics.TransactionTrace;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Why the requests of a period were slow, aborted or failed. Not thread-safe.
 *
 * @param failureCounts the number of failed requests for each exception class
 * @param refusalCounts the number of refused requests for each cause
 * @param abortCounts the number of aborted attempts for each reason
 */
public record RequestDiagnostics(
    Map<String, Long> failureCounts,
    Map<String, Long> refusalCounts,
    Map<String, Long> abortCounts,
    LatencyBudget commitBudget,
    LatencyBudget endToEndBudget) {
  RequestDiagnostics() {
    this(
        new TreeMap<>(),
        new TreeMap<>(),
        new TreeMap<>(),
        new LatencyBudget(),
        new LatencyBudget());
  }

  void addResult(RequestResult result, long endToEndNanos) {
    if (!result.failureCause().isEmpty()) {
      failureCounts.merge(result.failureCause(), 1L, Long::sum);
    }
    if (!result.refusalCause().isEmpty()) {
      refusalCounts.merge(result.refusalCause(), 1L, Long::sum);
    }
    TransactionTrace.Budget budget = result.budget();
    if (budget != null) {
      endToEndBudget.addSample(budget, Math.max(0, endToEndNanos - budget.durations().sumNanos()));
    }
  }

  static RequestDiagnostics mergeDiagnostics(List<RequestDiagnostics> parts) {
    RequestDiagnostics total = new RequestDiagnostics();
    for (RequestDiagnostics part : parts) {
      addCounts(total.failureCounts, part.failureCounts);
      addCounts(total.refusalCounts, part.refusalCounts);
      addCounts(total.abortCounts, part.abortCounts);
      total.commitBudget.addBudget(part.commitBudget);
      total.endToEndBudget.addBudget(part.endToEndBudget);
    }
    return total;
  }

  private static void addCounts(Map<String, Long> target, Map<String, Long> source) {
    source.forEach((cause, count) -> target.merge(cause, count, Long::sum));
  }
}
