package io.intervalkv.verification.check;

import io.intervalkv.verification.history.Attempt;
import io.intervalkv.verification.history.Attempt.Read;
import io.intervalkv.verification.history.Attempt.Write;
import io.intervalkv.verification.history.KeyNames;
import io.intervalkv.verification.history.ViolationKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Matches each read to a committed write, and checks freshness, atomicity, session order and
 * serializability. An attempt that did not commit is checked as a read-only transaction.
 */
final class ReadChecker {
  /** The read matches no known state of its key, which is reported as a violation or a gap. */
  private static final int INVALID = -1;

  /** The read found no value and reports no version, so it matches any absence of its key. */
  private static final int ANY_ABSENCE = -2;

  private static final int MAX_PRINTED_CYCLE_LENGTH = 12;

  private final History history;
  private final Findings findings;
  private final Map<String, KeyHistory> keys = new HashMap<>();
  private final KeyHistory unwrittenKey;

  /** Keys with a delete or a counter write whose outcome is unknown, which is reported as a gap. */
  private final Set<String> uncertainKeys = new HashSet<>();

  private final DependencyGraph graph;

  ReadChecker(History history, Findings findings) {
    this.history = history;
    this.findings = findings;
    this.graph = new DependencyGraph(3 * history.getAttempts().size());
    this.unwrittenKey = new KeyHistory("", List.of(), findings);
    Map<String, List<ResolvedAttempt>> writersByKey = new HashMap<>();
    for (ResolvedAttempt resolved : history.getAttempts()) {
      if (resolved.isCommitted()) {
        for (Write write : resolved.attempt.writes()) {
          writersByKey.computeIfAbsent(write.key(), _ -> new ArrayList<>()).add(resolved);
        }
      } else if (resolved.status == Attempt.Status.UNKNOWN) {
        resolved.attempt.writes().stream()
            .filter(write -> write.kind() != Attempt.WriteKind.PUT)
            .forEach(write -> uncertainKeys.add(write.key()));
      }
    }
    writersByKey.forEach((key, writers) -> keys.put(key, new KeyHistory(key, writers, findings)));
  }

  void checkReads() {
    for (KeyHistory key : keys.values()) {
      for (int position = 2; position <= key.getLastPosition(); position++) {
        graph.addEdge(key.getWriter(position - 1).index, key.getWriter(position).index);
      }
    }
    List<int[]> readPositions = history.getAttempts().stream().map(this::matchReads).toList();
    SessionOrder sessionOrder = new SessionOrder(history);
    RealTimeOrder realTimeOrder = new RealTimeOrder(history, findings);
    for (ResolvedAttempt reader : history.getAttempts()) {
      checkCommonVersion(
          reader,
          readPositions.get(reader.index),
          sessionOrder.getObservedVersion(reader.attempt),
          realTimeOrder.getAcknowledgedVersion(reader));
    }
    sessionOrder.addEdges(history, graph);
    findings.addCount("dependency_count", graph.getEdgeCount());
    if (checkAcyclic(ViolationKind.DEPENDENCY_CYCLE)) {
      realTimeOrder.addEdges(graph, 2 * history.getAttempts().size());
      checkAcyclic(ViolationKind.REAL_TIME_ORDER);
    }
  }

  private KeyHistory getKey(Read read) {
    return keys.getOrDefault(read.key(), unwrittenKey);
  }

  private int[] matchReads(ResolvedAttempt reader) {
    int[] positions = new int[reader.attempt.reads().size()];
    for (int index = 0; index < positions.length; index++) {
      Read read = reader.attempt.reads().get(index);
      KeyHistory key = getKey(read);
      int position = matchRead(reader, read, key);
      positions[index] = position;
      if (position < 0) {
        continue;
      }
      if (position > 0) {
        graph.addEdge(key.getWriter(position).index, reader.index);
      }
      if (position < key.getLastPosition()) {
        graph.addEdge(reader.index, key.getWriter(position + 1).index);
      }
      reader.maxReadVersion = Math.max(reader.maxReadVersion, key.getVersion(position));
      checkReportedVersions(reader, read, key, position);
      int confirmedPosition = key.findConfirmedPosition(reader.attempt.beginNanos());
      if (position < confirmedPosition) {
        reportMissedWrite(reader, read, key.getWriter(confirmedPosition));
      }
    }
    return positions;
  }

  private int matchRead(ResolvedAttempt reader, Read read, KeyHistory key) {
    if (read.isPresent() && read.writerId() != Read.COUNTER) {
      return matchValue(reader, read);
    }
    if (uncertainKeys.contains(read.key())) {
      return INVALID;
    }
    return read.isPresent() ? matchCounter(reader, read, key) : matchAbsence(reader, read, key);
  }

  private int matchCounter(ResolvedAttempt reader, Read read, KeyHistory key) {
    findings.addCount("counter_read_count", 1);
    int position = key.findPosition(read.validFrom());
    if (key.isAbsent(position) || key.getAmount(position) != read.amount()) {
      findings.addViolation(
          ViolationKind.WRONG_COUNTER,
          reader
              + " got "
              + read
              + ", but the committed writes add up to "
              + key.getAmount(position));
      return INVALID;
    }
    return position;
  }

  private int matchValue(ResolvedAttempt reader, Read read) {
    ResolvedAttempt writer = history.findAttempt(read.writerId());
    int writeIndex = writer == null ? -1 : writer.findWriteIndex(read.key());
    if (writer == null
        || writeIndex < 0
        || writer.attempt.writes().get(writeIndex).isDelete()
        || writer.attempt.writes().get(writeIndex).amount() != read.amount()) {
      findings.addViolation(
          ViolationKind.CORRUPT_VALUE, reader + " got " + read + ", which no attempt wrote");
      return INVALID;
    }
    if (!writer.isCommitted()) {
      findings.addViolation(ViolationKind.ABORTED_READ, reader + " got " + read + " of " + writer);
      return INVALID;
    }
    return writer.writePositions[writeIndex];
  }

  private int matchAbsence(ResolvedAttempt reader, Read read, KeyHistory key) {

    if (!key.hasDelete()) {
      return 0;
    }
    if (!read.hasVersions()) {
      return ANY_ABSENCE;
    }
    int position = key.findPosition(read.validFrom());
    if (!key.isAbsent(position)) {
      reportMissedWrite(reader, read, key.getWriter(position));
      return INVALID;
    }
    return position;
  }

  private void reportMissedWrite(ResolvedAttempt reader, Read read, ResolvedAttempt writer) {
    boolean isFinal = reader.attempt.workload().equals(Attempt.FINAL_READ);
    findings.addViolation(
        isFinal ? ViolationKind.LOST_WRITE : ViolationKind.STALE_READ,
        reader + " got " + read + " and missed " + writer);
  }

  private void checkReportedVersions(
      ResolvedAttempt reader, Read read, KeyHistory key, int position) {
    long version = key.getVersion(position);
    long nextVersion = key.getVersion(position + 1);
    // The record of a delete may have been discarded.
    boolean isWriteVersionCorrect =
        read.writeVersion() == version
            || read.writeVersion() == Read.NO_VERSION
            || (read.writeVersion() == 0 && !read.isPresent());
    if (read.hasVersions()
        && (!isWriteVersionCorrect
            || read.validFrom() < version
            || read.validThrough() >= nextVersion)) {
      findings.addViolation(
          ViolationKind.WRONG_VERSION,
          "%s got %s, but that state was written at %d and overwritten at %d"
              .formatted(reader, read, version, nextVersion));
    }
  }

  /**
   * Checks that one version explains all reads, and that it respects the session, the commit and
   * real time.
   */
  private void checkCommonVersion(
      ResolvedAttempt reader, int[] positions, long observedVersion, long acknowledgedVersion) {
    long overwriteVersion = Long.MAX_VALUE;
    long freshVersion = reader.maxReadVersion;
    List<KeyHistory> absentKeys = new ArrayList<>();
    for (int index = 0; index < positions.length; index++) {
      KeyHistory key = getKey(reader.attempt.reads().get(index));
      if (positions[index] == ANY_ABSENCE) {
        absentKeys.add(key);
        int confirmedPosition = key.findConfirmedPosition(reader.attempt.beginNanos());
        freshVersion = Math.max(freshVersion, key.getVersion(confirmedPosition));
      } else if (positions[index] != INVALID) {
        overwriteVersion = Math.min(overwriteVersion, key.getVersion(positions[index] + 1));
      }
    }
    checkRejection(reader, Math.max(freshVersion, observedVersion), overwriteVersion);
    Attempt.Snapshot snapshot = reader.attempt.snapshot();
    ViolationKind kind;
    if (findCommonAbsence(absentKeys, reader.maxReadVersion) >= overwriteVersion) {
      kind = ViolationKind.INCONSISTENT_READ;
    } else if (findCommonAbsence(absentKeys, freshVersion) >= overwriteVersion) {
      kind = ViolationKind.STALE_READ;
    } else if (findCommonAbsence(absentKeys, Math.max(freshVersion, observedVersion))
            >= overwriteVersion
        || (reader.isCommitted() && reader.version < observedVersion)) {
      kind = ViolationKind.SESSION_ORDER;
    } else if (reader.isCommitted()
        // Equal commit versions are legal here. The dependency graph shows whether they have an
        // order.
        && (reader.version > overwriteVersion
            || findCommonAbsence(absentKeys, Math.max(freshVersion, reader.version - 1))
                > reader.version)) {
      kind = ViolationKind.WRONG_VERSION;
    } else if (snapshot != null
        && snapshot.version() != Read.NO_VERSION
        && (snapshot.version() >= overwriteVersion
            || findCommonAbsence(
                    absentKeys,
                    Math.max(snapshot.version(), Math.max(freshVersion, observedVersion)))
                != snapshot.version())) {
      kind = ViolationKind.WRONG_VERSION;
    } else if (findCommonAbsence(absentKeys, Math.max(freshVersion, acknowledgedVersion))
            >= overwriteVersion
        || getReportedView(reader) < acknowledgedVersion) {
      kind = ViolationKind.REAL_TIME_ORDER;
    } else {
      return;
    }
    findings.addViolation(
        kind,
        "%s: version %d had been acknowledged, its session had observed version %d, and it read a write of version %d and a state that ended at %d: %s"
            .formatted(
                reader,
                acknowledgedVersion,
                observedVersion,
                reader.maxReadVersion,
                overwriteVersion,
                reader.attempt.reads()));
  }

  /** A rejected add needs a fresh state that excludes it, at a version that fits the reads. */
  private void checkRejection(ResolvedAttempt reader, long minVersion, long overwriteVersion) {
    Attempt.Rejection rejection = reader.attempt.rejection();
    if (rejection == null || uncertainKeys.contains(rejection.key())) {
      return;
    }
    findings.addCount("rejected_add_count", 1);
    KeyHistory key = keys.getOrDefault(rejection.key(), unwrittenKey);
    int firstPosition =
        Math.max(
            key.findPosition(minVersion), key.findConfirmedPosition(reader.attempt.beginNanos()));
    if (reader.findWriteIndex(rejection.key()) >= 0) {
      long delta = reader.getWrite(rejection.key()).amount();
      for (int position = firstPosition;
          key.getVersion(position) < overwriteVersion
              && (position == 0
                  || key.getWriter(position).attempt.beginNanos() < reader.attempt.endNanos());
          position++) {
        if (key.isAbsent(position)
            ? rejection.isAbsent()
            : !rejection.isAbsent()
                && Math.abs(key.getAmount(position) + delta) > KeyNames.COUNTER_BOUND) {
          return;
        }
      }
    }
    findings.addViolation(
        ViolationKind.UNJUSTIFIED_REJECTION,
        "%s got %s for %s, but the counter was %d"
            .formatted(reader, rejection, reader.attempt.writes(), key.getAmount(firstPosition)));
  }

  /** Returns the first version from {@code minVersion} on at which all keys are absent. */
  private static long findCommonAbsence(List<KeyHistory> absentKeys, long minVersion) {
    long version = minVersion;
    long previousVersion;
    do {
      previousVersion = version;
      for (KeyHistory key : absentKeys) {
        version = key.findNextAbsence(version);
      }
    } while (version != previousVersion);
    return version;
  }

  /**
   * Returns the highest version that precedes the attempt by its own report; infinite without one.
   */
  private static long getReportedView(ResolvedAttempt reader) {
    if (reader.isCommitted()) {
      return reader.version - 1;
    }
    Attempt.Snapshot snapshot = reader.attempt.snapshot();
    return snapshot == null || snapshot.version() == Read.NO_VERSION
        ? Long.MAX_VALUE
        : snapshot.version();
  }

  private boolean checkAcyclic(ViolationKind kind) {
    List<ResolvedAttempt> cycle =
        graph.findCycle().stream()
            .filter(vertex -> vertex < history.getAttempts().size())
            .map(history.getAttempts()::get)
            .toList();
    if (!cycle.isEmpty()) {
      findings.addViolation(
          kind,
          "each of %d attempts precedes the next, and the last precedes the first: %s"
              .formatted(cycle.size(), cycle.stream().limit(MAX_PRINTED_CYCLE_LENGTH).toList()));
    }
    return cycle.isEmpty();
  }
}
