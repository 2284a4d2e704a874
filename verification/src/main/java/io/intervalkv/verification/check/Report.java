package io.intervalkv.verification.check;

import io.intervalkv.verification.history.ViolationKind;
import java.util.List;
import java.util.Map;

/**
 * The result of checking a record.
 *
 * @param examples the first few violations of each kind
 * @param gaps why the record proves too little, even if it has no violation
 * @param statistics how much evidence the checks had
 */
public record Report(
    Map<ViolationKind, Long> violationCounts,
    List<String> examples,
    List<String> gaps,
    Map<String, Long> statistics) {

  public long getViolationCount() {
    return violationCounts.values().stream().mapToLong(Long::longValue).sum();
  }

  public boolean isPassed() {
    return violationCounts.isEmpty() && gaps.isEmpty();
  }
}
