package io.intervalkv.verification.check;

import io.intervalkv.verification.history.Attempt.Read;
import io.intervalkv.verification.history.KeyNames;
import io.intervalkv.verification.history.ViolationKind;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Checks the invariants of {@link KeyNames} in what each attempt read, whatever its outcome. */
final class InvariantChecker {
  private InvariantChecker() {}

  static void checkInvariants(History history, Findings findings) {
    for (ResolvedAttempt reader : history.getAttempts()) {
      Map<String, Map<String, Read>> groups = new HashMap<>();
      for (Read read : reader.attempt.reads()) {
        if (KeyNames.hasInvariant(read.key())) {
          groups
              .computeIfAbsent(KeyNames.getGroup(read.key()), _ -> new TreeMap<>())
              .put(read.key(), read);
        }
      }
      groups.forEach((group, reads) -> checkGroup(reader, group, reads.values(), findings));
    }
  }

  private static void checkGroup(
      ResolvedAttempt reader, String group, Collection<Read> reads, Findings findings) {
    if (group.startsWith(KeyNames.SLOT_PREFIX)) {
      findings.addCount("booking_check_count", 1);
      if (reads.stream().filter(Read::isPresent).count() > KeyNames.BOOKING_CAPACITY) {
        findings.addViolation(ViolationKind.DOUBLE_BOOKING, reader + " got " + reads);
      }
    } else if (reads.size() == KeyNames.GROUP_SIZE) {
      findings.addCount("total_check_count", 1);
      if (reads.stream().mapToLong(Read::amount).sum() != 0) {
        findings.addViolation(ViolationKind.WRONG_TOTAL, reader + " got " + reads);
      }
    }
  }
}
