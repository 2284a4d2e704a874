package io.intervalkv.verification.check;

import io.intervalkv.verification.history.Attempt;
import io.intervalkv.verification.history.Attempt.Read;
import io.intervalkv.verification.history.KeyNames;
import io.intervalkv.verification.history.ViolationKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The states of one key. Position 0 is the initial absence, and position p follows write p. */
final class KeyHistory {
  private final String key;
  private final List<ResolvedAttempt> writers;
  private final long[] versions;
  private final long[] amounts;

  /** For each position, the earliest time at which it or a later position was confirmed. */
  private final long[] confirmedNanos;

  private final boolean hasDelete;

  /** Orders the committed {@code unorderedWriters}, and checks their versions against the order. */
  KeyHistory(String key, List<ResolvedAttempt> unorderedWriters, Findings findings) {
    this.key = key;
    this.hasDelete = unorderedWriters.stream().anyMatch(writer -> isDelete(writer, key));
    this.writers = orderWriters(key, unorderedWriters, findings);
    this.versions = new long[writers.size() + 1];
    this.amounts = new long[writers.size() + 1];
    this.confirmedNanos = new long[writers.size() + 1];
    for (int position = 1; position <= writers.size(); position++) {
      ResolvedAttempt writer = getWriter(position);
      writer.writePositions[writer.findWriteIndex(key)] = position;
      versions[position] = writer.version;
      Attempt.Write write = writer.getWrite(key);
      boolean isAdd = write.kind() == Attempt.WriteKind.ADD;
      amounts[position] = write.amount() + (isAdd ? amounts[position - 1] : 0);
      // Adds commute, so several may share a version. No read can see a part of them.
      boolean isLastOfVersion =
          position == writers.size() || getWriter(position + 1).version != writer.version;
      if (isAdd
          && (isAbsent(position - 1)
              || (isLastOfVersion && Math.abs(amounts[position]) > KeyNames.COUNTER_BOUND))) {
        findings.addViolation(
            ViolationKind.BOUND_EXCEEDED,
            writer
                + " applied "
                + write
                + " to "
                + (isAbsent(position - 1) ? "no counter" : amounts[position - 1]));
      }
      if (versions[position] < versions[position - 1] + (isAdd ? 0 : 1)) {
        findings.addViolation(
            ViolationKind.WRONG_VERSION,
            writer + " overwrote version " + versions[position - 1] + " of " + key);
      }
    }
    long earliestNanos = ResolvedAttempt.NEVER;
    for (int position = writers.size(); position > 0; position--) {
      earliestNanos = Math.min(earliestNanos, getWriter(position).confirmedNanos);
      confirmedNanos[position] = earliestNanos;
    }
    checkReadsOfOwnAdds(findings);
  }

  /** Such a read returns the attempt's delta plus the counter just below its commit version. */
  private void checkReadsOfOwnAdds(Findings findings) {
    for (ResolvedAttempt writer : writers) {
      Attempt.Write write = writer.getWrite(key);
      Long readAmount = write.readAmount();
      if (readAmount != null) {
        findings.addCount("own_add_read_count", 1);
        long previousAmount = amounts[findPosition(writer.version - 1)];
        if (readAmount != previousAmount + write.amount()) {
          findings.addViolation(
              ViolationKind.WRONG_COUNTER,
              writer + " made " + write + ", but the counter was " + previousAmount);
        }
      }
    }
  }

  /**
   * Follows the values that the writers read, which needs no reported version. A blind write, a
   * delete or a counter breaks that chain, and then the commit versions give the order.
   */
  private static List<ResolvedAttempt> orderWriters(
      String key, List<ResolvedAttempt> writers, Findings findings) {
    boolean hasDelete = writers.stream().anyMatch(writer -> isDelete(writer, key));
    Map<Long, ResolvedAttempt> successors = new HashMap<>();
    for (ResolvedAttempt writer : writers) {
      Optional<Read> read =
          writer.attempt.reads().stream().filter(each -> each.key().equals(key)).findFirst();
      if (read.isPresent()
          && read.get().writerId() != Read.COUNTER
          && (read.get().isPresent() || !hasDelete)) {
        ResolvedAttempt other = successors.put(read.get().writerId(), writer);
        if (other != null) {
          findings.addViolation(
              ViolationKind.LOST_UPDATE,
              other + " and " + writer + " both overwrote " + read.get());
        }
      }
    }
    List<ResolvedAttempt> chain = new ArrayList<>();
    for (ResolvedAttempt writer = successors.remove(Read.ABSENT);
        writer != null;
        writer = successors.remove(writer.attempt.id())) {
      chain.add(writer);
    }
    if (chain.size() == writers.size()) {
      findings.addCount("writes_ordered_by_data_count", writers.size());
      return chain;
    }
    findings.addCount("writes_ordered_by_version_count", writers.size());
    return writers.stream()
        .sorted(
            Comparator.<ResolvedAttempt>comparingLong(writer -> writer.version)
                .thenComparing(writer -> !hasRead(writer, key)))
        .toList();
  }

  private static boolean hasRead(ResolvedAttempt writer, String key) {
    return writer.getWrite(key).readAmount() != null
        || writer.attempt.reads().stream().anyMatch(read -> read.key().equals(key));
  }

  private static boolean isDelete(ResolvedAttempt writer, String key) {
    return writer.getWrite(key).isDelete();
  }

  int getLastPosition() {
    return writers.size();
  }

  boolean hasDelete() {
    return hasDelete;
  }

  ResolvedAttempt getWriter(int position) {
    return writers.get(position - 1);
  }

  long getAmount(int position) {
    return amounts[position];
  }

  boolean isAbsent(int position) {
    return position == 0 || isDelete(getWriter(position), key);
  }

  /** Returns the first version of the state at {@code position}; infinite after the last state. */
  long getVersion(int position) {
    return position < versions.length ? versions[position] : Long.MAX_VALUE;
  }

  /** Returns the position of the state at {@code version}. */
  int findPosition(long version) {
    return Math.max(0, SortedArrays.findLastAtMost(versions, version));
  }

  /** Returns the last position that some client knew to be committed before {@code timeNanos}. */
  int findConfirmedPosition(long timeNanos) {
    return Math.max(0, SortedArrays.findLastAtMost(confirmedNanos, timeNanos - 1));
  }

  /** Returns the first version from {@code version} on at which the key is absent, or infinity. */
  long findNextAbsence(long version) {
    int position = findPosition(version);
    while (position <= getLastPosition() && !isAbsent(position)) {
      position++;
    }
    return Math.max(version, getVersion(position));
  }
}
