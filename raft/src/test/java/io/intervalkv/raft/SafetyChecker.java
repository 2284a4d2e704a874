package io.intervalkv.raft;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks the safety properties of Raft across all members and all of their restarts. */
final class SafetyChecker {
  private record CommittedEntry(LogEntry entry, long commitTerm, long stateHash) {}

  private final Map<Long, Integer> leaderIdsByTerm = new HashMap<>();
  private final Map<LogPosition, LogEntry> entriesByPosition = new HashMap<>();
  private final Map<LogPosition, Long> previousTermsByPosition = new HashMap<>();
  private final List<CommittedEntry> committedEntries = new ArrayList<>();

  long getCommittedCount() {
    return committedEntries.size();
  }

  LogEntry getCommittedEntry(long index) {
    return committedEntries.get((int) index - 1).entry();
  }

  int getElectionCount() {
    return leaderIdsByTerm.size();
  }

  /** Checks election safety, and that the leader's log covers the commits of earlier terms. */
  void checkElection(int leaderId, long term, long inheritedLastIndex) {
    Integer previousLeaderId = leaderIdsByTerm.put(term, leaderId);
    requireTrue(previousLeaderId == null, "second election won in term", term);
    for (long i = inheritedLastIndex; i < committedEntries.size(); i++) {
      requireTrue(
          committedEntries.get((int) i).commitTerm() >= term,
          "leader lacks committed index",
          i + 1);
    }
  }

  /** Checks that a position determines its entry and its predecessor, if that is given. */
  void checkLogMatching(LogEntry previous, LogEntry entry) {
    LogPosition position = entry.getPosition();
    LogEntry known = entriesByPosition.computeIfAbsent(position, _ -> entry);
    requireTrue(known.equals(entry), "two entries with one term at index", entry.index());
    if (previous != null) {
      long knownTerm = previousTermsByPosition.computeIfAbsent(position, _ -> previous.term());
      requireTrue(knownTerm == previous.term(), "two predecessors of index", entry.index());
    }
  }

  /** Checks that all state machines pass through the same states, and returns the next hash. */
  long checkAppliedEntry(LogEntry entry, long replicaTerm, long previousHash) {
    long stateHash = 31 * (31 * previousHash + entry.term()) + Arrays.hashCode(entry.payload());
    if (entry.index() == committedEntries.size() + 1) {
      committedEntries.add(new CommittedEntry(entry, replicaTerm, stateHash));
    }
    CommittedEntry committed = committedEntries.get((int) entry.index() - 1);
    requireTrue(
        committed.entry().equals(entry) && committed.stateHash() == stateHash,
        "state machines diverge at index",
        entry.index());
    return stateHash;
  }

  static void requireTrue(boolean condition, String violation, long value) {
    if (!condition) {
      throw new AssertionError(violation + "=" + value);
    }
  }
}
