package io.intervalkv.verification.check;

import io.intervalkv.verification.history.Attempt;
import io.intervalkv.verification.history.Attempt.Status;

/** An attempt together with what the rest of the record says about it. */
final class ResolvedAttempt {
  static final long NEVER = Long.MAX_VALUE;

  final Attempt attempt;

  /** The vertex in the dependency graph. */
  final int index;

  /** For each write of a committed attempt, its position in the {@link KeyHistory}. */
  final int[] writePositions;

  /** The first definite answer: the client's own, or else that of an outcome query. */
  Status status;

  long version;

  /** The earliest time at which some client knew that the attempt had committed. */
  long confirmedNanos;

  /** The highest commit version among the writes that the attempt is known to have read. */
  long maxReadVersion;

  ResolvedAttempt(Attempt attempt, int index) {
    this.attempt = attempt;
    this.index = index;
    this.writePositions = new int[attempt.writes().size()];
    this.status = attempt.status();
    this.version = attempt.version();
    this.confirmedNanos = isCommitted() ? attempt.endNanos() : NEVER;
  }

  boolean isCommitted() {
    return status == Status.COMMITTED;
  }

  boolean isPinned() {
    Attempt.Snapshot snapshot = attempt.snapshot();
    return snapshot != null && snapshot.isPinned();
  }

  /** Returns the write to {@code key}, which must exist. */
  Attempt.Write getWrite(String key) {
    return attempt.writes().get(findWriteIndex(key));
  }

  /** Returns the index of the write to {@code key}, or -1. */
  int findWriteIndex(String key) {
    for (int writeIndex = 0; writeIndex < writePositions.length; writeIndex++) {
      if (attempt.writes().get(writeIndex).key().equals(key)) {
        return writeIndex;
      }
    }
    return -1;
  }

  @Override
  public String toString() {
    return "attempt %d (%s, session %d, %s to %s, %s%s%s)"
        .formatted(
            attempt.id(),
            attempt.workload(),
            attempt.session(),
            Findings.formatTime(attempt.beginNanos()),
            Findings.formatTime(attempt.endNanos()),
            status == attempt.status() ? "" : attempt.status() + " then ",
            status,
            isCommitted() ? " at version " + version : "");
  }
}
