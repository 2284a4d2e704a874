package io.intervalkv.verification.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Whether the attempts of a run prove enough. Thread-safe. */
public final class Coverage {
  /** The warm-up, which has no faults and no concurrency, contributes up to half of these. */
  private static final int MIN_COMMIT_COUNT = 200;

  private final Map<String, Boolean> hasSuccessByWorkload = new TreeMap<>();
  private long commitCount;

  /**
   * @param isCommitted may also be true for an attempt whose status is unknown
   */
  public synchronized void addAttempt(Attempt attempt, boolean isCommitted, long warmUpEndNanos) {
    commitCount += attempt.status() == Attempt.Status.COMMITTED ? 1 : 0;
    hasSuccessByWorkload.merge(
        attempt.workload().startsWith(Attempt.GATEWAY_PREFIX) ? "gateway" : attempt.workload(),
        attempt.beginNanos() >= warmUpEndNanos && (isCommitted || !attempt.reads().isEmpty()),
        Boolean::logicalOr);
  }

  public synchronized List<String> listGaps() {
    List<String> gaps = new ArrayList<>();
    if (commitCount < MIN_COMMIT_COUNT) {
      gaps.add("committed_count=" + commitCount + " is below " + MIN_COMMIT_COUNT);
    }
    hasSuccessByWorkload.forEach(
        (workload, hasSuccess) -> {
          if (!hasSuccess && !workload.endsWith(Attempt.PROBE_SUFFIX)) {
            gaps.add("no read or commit of the workload " + workload + " succeeded");
          }
        });
    return gaps;
  }
}
