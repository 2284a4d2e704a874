package io.intervalkv.verification.check;

import io.intervalkv.verification.history.Attempt;
import io.intervalkv.verification.history.ViolationKind;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Checks the version of each pinned snapshot, backup and export. */
final class PinnedVersionChecker {
  private PinnedVersionChecker() {}

  /**
   * A pinned version includes all earlier commits, also those on keys that nobody reads from it.
   */
  static void checkPinnedVersions(History history, Findings findings) {
    List<ResolvedAttempt> commits =
        history.getAttempts().stream()
            .filter(ResolvedAttempt::isCommitted)
            .sorted(Comparator.comparingLong(commit -> commit.confirmedNanos))
            .toList();
    long[] confirmedNanos = commits.stream().mapToLong(commit -> commit.confirmedNanos).toArray();
    long[] maxVersions = commits.stream().mapToLong(commit -> commit.version).toArray();
    Arrays.parallelPrefix(maxVersions, Math::max);
    for (ResolvedAttempt reader : history.getAttempts()) {
      Attempt.Snapshot snapshot = reader.attempt.snapshot();
      if (snapshot == null) {
        continue;
      }
      findings.addCount(snapshot.isPinned() ? "pinned_snapshot_count" : "snapshot_count", 1);
      int index = SortedArrays.findLastAtMost(confirmedNanos, reader.attempt.beginNanos() - 1);
      if (snapshot.isPinned() && index >= 0 && snapshot.version() < maxVersions[index]) {
        findings.addViolation(
            ViolationKind.STALE_READ,
            reader + " got " + snapshot + " after a commit at version " + maxVersions[index]);
      }
    }
  }
}
