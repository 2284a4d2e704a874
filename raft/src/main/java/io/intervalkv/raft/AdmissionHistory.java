package io.intervalkv.raft;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The admissions that one operating system process has had as one member. It outlives a restart of
 * the replica inside that process, so that the process still notices that it was replaced. It gives
 * no vote.
 */
public final class AdmissionHistory {
  /** The {@link Credential.Recovering#token} of each start. */
  private final Set<Long> tokens = new HashSet<>();

  // The term and the commit index at the latest admission, or 0 without one.
  private long term;
  private long commitIndex;

  void recordStart(long token) {
    tokens.add(token);
  }

  void recordAdmission(long admissionTerm, long admissionCommitIndex) {
    term = admissionTerm;
    commitIndex = admissionCommitIndex;
  }

  /** Returns whether another member's log has the latest admission; false if there was none. */
  boolean isInLog(LogPosition lastPosition, long logCommitIndex) {
    return commitIndex > 0
        && (logCommitIndex >= commitIndex
            || (lastPosition.term() >= term && lastPosition.index() >= commitIndex));
  }

  boolean isOfOtherProcess(@Nullable Admission admission) {
    return admission != null && !tokens.contains(admission.token());
  }
}
