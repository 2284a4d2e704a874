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

  /** The term of the entry at {@link #commitIndex}. */
  private long entryTerm;

  private long incarnation;

  void recordStart(long token) {
    tokens.add(token);
  }

  /**
   * @param commitPosition one at which the log names {@code admittedIncarnation}
   */
  void recordAdmission(long admittedIncarnation, long admissionTerm, LogPosition commitPosition) {
    incarnation = admittedIncarnation;
    term = admissionTerm;
    commitIndex = commitPosition.index();
    entryTerm = commitPosition.term();
  }

  /** Returns whether the latest admission is known to be part of the history of {@code logTerm}. */
  boolean isInHistory(long logTerm) {
    return HistoryNumbers.isSameHistory(entryTerm, logTerm);
  }

  boolean isBeforeHistory(long logTerm) {
    return entryTerm < logTerm && !isInHistory(logTerm);
  }

  /** Returns whether another member's log has the latest admission; false if there was none. */
  boolean isInLog(LogPosition lastPosition, long logCommitIndex) {
    return commitIndex > 0
        && isInHistory(lastPosition.term())
        && (logCommitIndex >= commitIndex
            || (lastPosition.term() >= term && lastPosition.index() >= commitIndex));
  }

  /**
   * Returns whether {@code admission}, in a log of any history, directly follows the latest one.
   * Indexes and terms do not show that in another history.
   */
  boolean isDirectSuccessor(@Nullable Admission admission) {
    return commitIndex > 0
        && admission != null
        && admission.incarnation() == Admission.deriveIncarnation(incarnation, admission.token());
  }

  boolean isOfOtherProcess(@Nullable Admission admission) {
    return admission != null && !tokens.contains(admission.token());
  }
}
