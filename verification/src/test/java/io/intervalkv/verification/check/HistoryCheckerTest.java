package io.intervalkv.verification.check;

import static io.intervalkv.verification.history.ViolationKind.ABORTED_READ;
import static io.intervalkv.verification.history.ViolationKind.BOUND_EXCEEDED;
import static io.intervalkv.verification.history.ViolationKind.COMMIT_AFTER_FAILURE;
import static io.intervalkv.verification.history.ViolationKind.CORRUPT_VALUE;
import static io.intervalkv.verification.history.ViolationKind.DEPENDENCY_CYCLE;
import static io.intervalkv.verification.history.ViolationKind.DOUBLE_BOOKING;
import static io.intervalkv.verification.history.ViolationKind.DUPLICATE_COMMIT;
import static io.intervalkv.verification.history.ViolationKind.INCONSISTENT_READ;
import static io.intervalkv.verification.history.ViolationKind.LOST_UPDATE;
import static io.intervalkv.verification.history.ViolationKind.LOST_WRITE;
import static io.intervalkv.verification.history.ViolationKind.NODE_FAILURE;
import static io.intervalkv.verification.history.ViolationKind.OUTCOME_CHANGED;
import static io.intervalkv.verification.history.ViolationKind.OUTCOME_EXPIRED;
import static io.intervalkv.verification.history.ViolationKind.OWN_WRITE_MISSED;
import static io.intervalkv.verification.history.ViolationKind.REPLICA_MISMATCH;
import static io.intervalkv.verification.history.ViolationKind.SERVED_WITHOUT_MAJORITY;
import static io.intervalkv.verification.history.ViolationKind.SESSION_ORDER;
import static io.intervalkv.verification.history.ViolationKind.SLOW_RECOVERY;
import static io.intervalkv.verification.history.ViolationKind.SNAPSHOT_ABORTED;
import static io.intervalkv.verification.history.ViolationKind.SNAPSHOT_EXPIRED;
import static io.intervalkv.verification.history.ViolationKind.STALE_READ;
import static io.intervalkv.verification.history.ViolationKind.TIMEOUT_EXCEEDED;
import static io.intervalkv.verification.history.ViolationKind.UNDOCUMENTED_BEHAVIOR;
import static io.intervalkv.verification.history.ViolationKind.UNJUSTIFIED_REJECTION;
import static io.intervalkv.verification.history.ViolationKind.WRONG_COUNTER;
import static io.intervalkv.verification.history.ViolationKind.WRONG_PLACEMENT;
import static io.intervalkv.verification.history.ViolationKind.WRONG_REPLAY;
import static io.intervalkv.verification.history.ViolationKind.WRONG_ROWS;
import static io.intervalkv.verification.history.ViolationKind.WRONG_TOTAL;
import static io.intervalkv.verification.history.ViolationKind.WRONG_VERSION;
import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.verification.Verification;
import io.intervalkv.verification.check.RecordBuilder.AttemptBuilder;
import io.intervalkv.verification.history.Attempt;
import io.intervalkv.verification.history.Attempt.Read;
import io.intervalkv.verification.history.Attempt.Status;
import io.intervalkv.verification.history.Event;
import io.intervalkv.verification.history.KeyNames;
import io.intervalkv.verification.history.RecordFormat;
import io.intervalkv.verification.history.ViolationKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryCheckerTest {
  private static final long SECOND_NANOS = 1_000_000_000L;

  private final RecordBuilder record = new RecordBuilder();

  /** {@link RealTimeOrderTest} covers the only check that this exempts. */
  @BeforeEach
  void putTheTimeInDoubt() {
    record.addEvent(new Event.Fault(0, "no reference"));
    record.addEvent(new Event.TimeDoubt(0, Long.MAX_VALUE));
  }

  private void assertViolations(ViolationKind... expectedKinds) {
    Report report = record.checkRecord();
    assertThat(report.violationCounts().keySet())
        .as("%s", report.examples())
        .containsExactlyInAnyOrder(expectedKinds);
  }

  /** Returns the last of 200 consecutive updates of the key {@code x} in one session. */
  private AttemptBuilder addSerialUpdates() {
    AttemptBuilder previous = record.addCommit(1).addInitialRead("x").addPut("x", 1).setTimes(0, 1);
    for (int index = 2; index <= 200; index++) {
      previous =
          record
              .addCommit(index)
              .setSession(1)
              .setTimes(10L * index, 10L * index + 5)
              .addRead("x", previous)
              .addPut("x", index);
    }
    return previous;
  }

  private AttemptBuilder addFinalReader() {
    return record.addReader().setWorkload(Attempt.FINAL_READ).setTimes(9000, 9001);
  }

  /** Returns a backup at version 20, between two commits that each write a value and a counter. */
  private AttemptBuilder addBackup() {
    record.addCommit(10).addPut("x", 1).addCounterPut("count", 1);
    record.addCommit(30).addPut("x", 2).addDelta("count", 1);
    return record.addReader().setWorkload(Attempt.BACKUP).setSnapshot(20, true);
  }

  @Test
  void acceptsBackupWithTheRowsOfItsVersion() {
    addBackup().addBackupRow("x", 1, 1).addBackupRow("count", Read.COUNTER, 1);
    assertViolations();
  }

  @Test
  void detectsMissingRowInBackup() {
    addBackup().addBackupRow("x", Read.ABSENT, 0);
    assertViolations(WRONG_VERSION);
  }

  @Test
  void detectsLaterWritesInBackup() {
    addBackup().addBackupRow("x", 2, 2).addBackupRow("count", Read.COUNTER, 2);
    assertViolations(WRONG_VERSION, WRONG_COUNTER);
  }

  @Test
  void acceptsCompleteRecordAfterRoundTripThroughFile(@TempDir Path directory) throws IOException {
    AttemptBuilder last = addSerialUpdates();
    addFinalReader().addRead("x", last).setToken(1, 8000);
    addPlacement(1, "a", "b", "c");
    record.addEvent(new Event.RunEnd(true));
    Path file = directory.resolve("record.jsonl.gz");
    try (var writer = RecordFormat.createWriter(file)) {
      for (Event event : record.buildEvents()) {
        writer.write(RecordFormat.formatEvent(event) + "\n");
      }
    }
    assertThat(RecordFormat.readEvents(file)).isEqualTo(record.buildEvents());
    assertThat(Verification.checkRecord(file).isPassed()).isTrue();

    byte[] bytes = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(bytes, bytes.length / 2));
    assertThat(Verification.checkRecord(file).gaps()).anyMatch(gap -> gap.contains("truncated"));
  }

  @Test
  void reportsEachGapOfVacuousRecord() {
    record.addAttempt(Status.UNKNOWN, 0).addPut("x", 1);
    Report report = record.checkRecord();
    assertThat(report.isPassed()).isFalse();
    assertThat(String.join("\n", report.gaps()))
        .contains(
            "truncated", "committed_count=0", "still unknown", "no final read", "workload test");
  }

  @Test
  void rejectsLostAcknowledgedWrite() {
    AttemptBuilder last = addSerialUpdates();
    record.addCommit(300).addRead("x", last).addPut("x", 0).setTimes(3000, 3001);
    addFinalReader().addRead("x", last);
    assertViolations(LOST_WRITE);
  }

  @Test
  void rejectsCommittedOutcomeWithoutData() {
    AttemptBuilder unknown = record.addAttempt(Status.UNKNOWN, 0).addPut("x", 1);
    record.addEvent(new Event.OutcomeQuery(unknown.id, 1, 2000, true, 10));
    addFinalReader().addInitialRead("x");
    assertViolations(LOST_WRITE);
  }

  @Test
  void rejectsLostUpdate() {
    record.addCommit(10).addInitialRead("x").addPut("x", 1);
    record.addCommit(20).addInitialRead("x").addPut("x", 1);
    assertViolations(LOST_UPDATE, WRONG_VERSION, DEPENDENCY_CYCLE);
  }

  @Test
  void rejectsWriteSkewEvenAtEqualVersions() {
    record.addCommit(10).addInitialRead("x").addPut("y", 1);
    record.addCommit(10).addInitialRead("y").addPut("x", 1);
    assertViolations(DEPENDENCY_CYCLE);
  }

  @Test
  void rejectsPartialVisibilityInAbortedAttempt() {
    AttemptBuilder writer = record.addCommit(10).addPut("x", 1).addPut("y", 1);
    record.addAttempt(Status.ABORTED, 0).addRead("x", writer).addInitialRead("y");
    assertViolations(INCONSISTENT_READ, DEPENDENCY_CYCLE);
  }

  @Test
  void rejectsReadOfAbortedWrite() {
    AttemptBuilder unknown = record.addAttempt(Status.UNKNOWN, 0).addPut("x", 1);
    record.addEvent(new Event.OutcomeQuery(unknown.id, 1, 2000, false, 0));
    record.addReader().addRead("x", unknown);
    assertViolations(ABORTED_READ);
  }

  @Test
  void rejectsValueThatNoAttemptWrote() {
    record.addReader().addRead("x", Read.CORRUPT, 0, 1, 1);
    assertViolations(CORRUPT_VALUE);
  }

  @Test
  void rejectsCommitVersionsAgainstDataOrder() {
    AttemptBuilder first = record.addCommit(20).addInitialRead("x").addPut("x", 1);
    record.addCommit(10).addRead("x", first).addPut("x", 2);
    assertThat(record.checkRecord().examples())
        .anyMatch(example -> example.endsWith("overwrote version 20 of x"));
  }

  @Test
  void rejectsCommitVersionAfterOverwriteOfItsRead() {
    record.addCommit(10).addPut("x", 1);
    record.addCommit(20).addInitialRead("x").addPut("y", 1);
    assertViolations(WRONG_VERSION);
  }

  @Test
  void rejectsValidityRangeThatContainsWrite() {
    record.addCommit(10).addPut("x", 1);
    record.addReader().addRead("x", Read.ABSENT, 0, 0, 10);
    assertViolations(WRONG_VERSION);
  }

  @Test
  void rejectsWrongTotal() {
    AttemptBuilder writer = record.addCommit(10);
    AttemptBuilder reader = record.addReader();
    KeyNames.listKeys("account/0/").forEach(key -> reader.addRead(key, writer.addPut(key, 1)));
    assertViolations(WRONG_TOTAL);
  }

  @Test
  void rejectsDoubleBooking() {
    AttemptBuilder reader = record.addReader();
    for (String key : KeyNames.listKeys("slot/0#").subList(0, KeyNames.BOOKING_CAPACITY + 1)) {
      reader.addRead(key, record.addCommit(10).addPut(key, 1));
    }
    assertViolations(DOUBLE_BOOKING);
  }

  @Test
  void rejectsStaleReadAfterAcknowledgementInOtherSession() {
    record.addCommit(10).addPut("x", 1).setTimes(0, 5);
    record.addReader().addInitialRead("x").setTimes(4, 9);
    assertViolations();
    record.addReader().addInitialRead("x").setTimes(6, 9);
    assertViolations(STALE_READ);
  }

  @Test
  void rejectsReadOlderThanEarlierRead() {
    AttemptBuilder writer = record.addCommit(10).addPut("x", 1);
    record.addReader().addRead("x", writer).setTimes(0, 5);
    record.addReader().addInitialRead("x").setTimes(6, 9);
    assertViolations(STALE_READ);
  }

  @Test
  void rejectsResurrectionOfDeletedKey() {
    AttemptBuilder writer = record.addCommit(10).addPut("x", 1);
    record.addCommit(20).addDelete("x").setTimes(0, 5);
    record.addReader().addRead("x", writer).setTimes(6, 9);
    assertViolations(STALE_READ);
  }

  /** The returned reader misses a write to {@code y} that precedes a commit of session 1. */
  private AttemptBuilder addReaderBehindSession() {
    record.addCommit(10).addInitialRead("x").addPut("y", 1);
    record.addCommit(20).addPut("x", 1).setSession(1).setTimes(0, 5);
    return record.addReader().addInitialRead("y").setTimes(7, 9);
  }

  @Test
  void acceptsUnrelatedSessionsAgainstRealTime() {
    addReaderBehindSession();
    assertViolations();
  }

  @Test
  void rejectsReadBehindOwnSession() {
    addReaderBehindSession().setSession(1);
    assertViolations(SESSION_ORDER, DEPENDENCY_CYCLE);
  }

  @Test
  void rejectsReadBehindSessionToken() {
    addReaderBehindSession().setToken(1, 6);
    assertViolations(SESSION_ORDER, DEPENDENCY_CYCLE);
  }

  @Test
  void passesTokenOrderToSessionThroughAttemptThatObservedNothing() {
    addReaderBehindSession().setSession(2).setTimes(30, 1000);
    assertViolations();
    record.addAttempt(Status.ABORTED, 0).setSession(2).setTimes(10, 20).setToken(1, 6);
    assertViolations(DEPENDENCY_CYCLE);
  }

  @Test
  void rejectsAbsenceThatFitsNoVersion() {
    record.addCommit(10).addPut("x", 1);
    AttemptBuilder first = record.addCommit(20).addPut("y", 1);
    AttemptBuilder second = record.addCommit(30).addPut("y", 2);
    record.addCommit(40).addDelete("x");
    record.addReader().addRead("y", second).addUnversionedAbsence("x");
    assertViolations();
    record.addReader().addRead("y", first).addUnversionedAbsence("x");
    assertViolations(INCONSISTENT_READ);
  }

  @Test
  void rejectsChangedOutcome() {
    AttemptBuilder unknown = record.addAttempt(Status.UNKNOWN, 0).addPut("x", 1);
    record.addEvent(new Event.OutcomeQuery(unknown.id, 1, 2000, false, 0));
    record.addEvent(new Event.OutcomeQuery(unknown.id, 2, 3000, true, 10));
    assertViolations(OUTCOME_CHANGED);
  }

  @Test
  void rejectsOutcomeWithOtherVersion() {
    record.addEvent(
        new Event.OutcomeQuery(record.addCommit(10).addPut("x", 1).id, 1, 2000, true, 11));
    assertViolations(OUTCOME_CHANGED);
  }

  @Test
  void rejectsSecondCommitOfRequest() {
    record.addCommit(10).addPut("x", 1).setRequestId(7);
    record.addCommit(20).addPut("x", 1).setRequestId(7);
    assertViolations(DUPLICATE_COMMIT);
  }

  @Test
  void rejectsReadAndCommitWithoutMajority() {
    record.addEvent(new Event.Outage(100, 200, Set.of(RecordBuilder.SHARD_ID)));
    record.addCommit(10).addPut("x", 1).setTimes(99, 150);
    record.addCommit(20).addPut("x", 1).setTimes(150, 201);
    assertViolations();
    record.addCommit(30).addPut("x", 1).setTimes(110, 190);
    record.addReader().addInitialRead("y").setTimes(110, 190);
    assertThat(record.checkRecord().violationCounts())
        .isEqualTo(Map.of(SERVED_WITHOUT_MAJORITY, 2L));
  }

  @Test
  void rejectsSlowRecovery() {
    record.addEvent(new Event.ClientDeath("SIGKILL", 1, 0, 5 * SECOND_NANOS));
    assertViolations();
    record.addEvent(new Event.ClientDeath("SIGKILL", 2, 0, 5 * SECOND_NANOS + 1));
    assertViolations(SLOW_RECOVERY);
  }

  @Test
  void rejectsLateCallUnlessRecorderStalled() {
    record.addEvent(new Event.LateCall("commit", 0, 5 * SECOND_NANOS, 3 * SECOND_NANOS));
    assertViolations(TIMEOUT_EXCEEDED);
    record.addEvent(new Event.Stall(2 * SECOND_NANOS, 4 * SECOND_NANOS));
    assertViolations();
  }

  @Test
  void rejectsCounterThatDiffersFromItsAdds() {
    record.addCommit(10).addCounterPut("x", 1);
    record.addCommit(20).addDelta("x", 2);
    record.addCommit(20).addDelta("x", 3);
    record.addAttempt(Status.ABORTED, 0).addDelta("x", -1);
    record.addReader().addRead("x", Read.COUNTER, 6, 20, 20);
    assertViolations();
    record.addReader().addRead("x", Read.COUNTER, 5, 20, 20);
    assertViolations(WRONG_COUNTER);
  }

  @Test
  void rejectsAddBeyondBoundThatNobodyRead() {
    record.addCommit(10).addCounterPut("x", KeyNames.COUNTER_BOUND);
    record.addCommit(20).addDelta("x", 1);
    record.addCommit(30).addDelta("x", -1);
    assertViolations(BOUND_EXCEEDED);
  }

  @Test
  void rejectsBoundViolationFromStaleCounter() {
    record.addCommit(10).addCounterPut("x", KeyNames.COUNTER_BOUND).setTimes(0, 1);
    record.addCommit(20).addDelta("x", -1).setTimes(2, 5);
    record.addAttempt(Status.ABORTED, 0).addDelta("x", 1).setRejection("x", false).setTimes(4, 9);
    assertViolations();
    record.addAttempt(Status.ABORTED, 0).addDelta("x", 1).setRejection("x", false).setTimes(6, 9);
    assertViolations(UNJUSTIFIED_REJECTION);
  }

  @Test
  void rejectsBoundViolationThatContradictsReads() {
    record.addCommit(10).addCounterPut("x", 0);
    record.addCommit(20).addDelta("x", KeyNames.COUNTER_BOUND).addPut("y", 1);
    record
        .addAttempt(Status.ABORTED, 0)
        .addInitialRead("y")
        .addDelta("x", 1)
        .setRejection("x", false);
    assertViolations(UNJUSTIFIED_REJECTION);
  }

  @Test
  void rejectsPhantomBeforeCommit() {
    record.addCommit(10).addPut("x", 1);
    record.addCommit(30).addDelete("x");
    record.addCommit(20).addUnversionedAbsence("x").addPut("y", 1);
    assertViolations(WRONG_VERSION);
  }

  @Test
  void requiresFreshnessForEachReadOfSnapshot() {
    record.addCommit(10).addPut("x", 1).setTimes(0, 5);
    record.addReader().addInitialRead("y").addInitialRead("x").setSnapshot(9, false).setTimes(6, 9);
    assertViolations(STALE_READ);
  }

  @Test
  void rejectsSnapshotThatMissesWriteBelowItsVersion() {
    record.addCommit(10).addPut("x", 1);
    record.addReader().addUnversionedAbsence("x").setSnapshot(10, true);
    assertViolations(WRONG_VERSION);
  }

  @Test
  void rejectsPinBelowAcknowledgedCommit() {
    record.addCommit(10).addPut("x", 1).setTimes(0, 5);
    record.addReader().setSnapshot(9, true).setTimes(6, 9);
    assertViolations(STALE_READ);
  }

  @Test
  void rejectsEarlySnapshotExpiryOnlyWithSteadyClocks() {
    record.addEvent(new Event.Anomaly(0, SNAPSHOT_EXPIRED, "detail"));
    assertViolations();
    record.addEvent(new Event.RunEnd(true));
    assertViolations(SNAPSHOT_EXPIRED);
  }

  @Test
  void rejectsReplayOfOtherResult() {
    AttemptBuilder commit = record.addCommit(10).addPut("x", 1).setRequestId(7);
    AttemptBuilder duplicate = record.addAttempt(Status.ABORTED, 0).addPut("x", 1).setRequestId(7);
    record.addEvent(new Event.Response(7, commit.id, 10, true));
    assertViolations();
    record.addEvent(new Event.Response(7, duplicate.id, 10, true));
    assertViolations(WRONG_REPLAY);
  }

  @Test
  void rejectsReadOfOwnAddThatMissesConcurrentAdd() {
    record.addCommit(10).addCounterPut("x", 1);
    record.addCommit(20).addDelta("x", -1);
    record.addCommit(20).addDelta("x", 2).addReadOfOwnAdd("x", 3);
    assertViolations();
    record.addCommit(15).addDelta("x", 1);
    assertViolations(WRONG_COUNTER);
  }

  @Test
  void rejectsReadThatOmitsOwnAdd() {
    record.addCommit(10).addCounterPut("x", 1);
    record.addCommit(20).addDelta("x", 2).addReadOfOwnAdd("x", 1);
    assertViolations(WRONG_COUNTER);
  }

  @Test
  void rejectsGatewaySnapshotWithTwoVersions() {
    AttemptBuilder first = record.addCommit(10).addPut("x", 1).addPut("y", 1);
    AttemptBuilder second = record.addCommit(20).addPut("x", 2).addPut("y", 2);
    record.addReader().addRead("x", first).addRead("y", first).setSnapshot(Read.NO_VERSION, false);
    assertViolations();
    record.addReader().addRead("x", first).addRead("y", second).setSnapshot(Read.NO_VERSION, false);
    assertViolations(INCONSISTENT_READ, DEPENDENCY_CYCLE);
  }

  @Test
  void rejectsTheCommitOfAFencedAttemptButNotOfALaterOne() {
    AttemptBuilder commit = record.addCommit(10).addPut("x", 1).setRequestId(7);
    record.addEvent(new Event.Fence(7, commit.id + 1));
    assertViolations();
    record.addEvent(new Event.Fence(7, commit.id));
    assertViolations(COMMIT_AFTER_FAILURE);
  }

  @Test
  void rejectsAnyCommitOfARequestWhoseLastCallFailedDefinitely() {
    record.addCommit(10).addPut("x", 1).setRequestId(7);
    record.addEvent(new Event.Fence(8, Event.Fence.ALL_ATTEMPTS));
    assertViolations();
    record.addEvent(new Event.Fence(7, Event.Fence.ALL_ATTEMPTS));
    assertViolations(COMMIT_AFTER_FAILURE);
  }

  @Test
  void requiresExactlyTheIdempotencyKeysOfTheBackupAfterRestore() {
    AttemptBuilder commit = record.addCommit(10).addPut("x", 1).setRequestId(7);
    record.addEvent(new Event.RestoredResponse(7, commit.id, 10));
    record.addEvent(new Event.RestoredResponse(7, 0, 9));
    record.addEvent(new Event.RestoredResponse(8, 0, 10));
    assertViolations();
    record.addEvent(new Event.RestoredResponse(7, 0, 10));
    record.addEvent(new Event.RestoredResponse(7, commit.id, 9));
    assertThat(record.checkRecord().violationCounts()).isEqualTo(Map.of(WRONG_REPLAY, 2L));
  }

  private void addPlacement(long epoch, String... zones) {
    record.addEvent(new Event.Placement(epoch, Map.of(RecordBuilder.SHARD_ID, List.of(zones))));
  }

  @Test
  void rejectsPlacementWithFewerReplicas() {
    addPlacement(1, "a", "a", "b");
    addPlacement(2, "a", "b", "b");
    assertViolations();
    addPlacement(3, "a", "b");
    assertViolations(WRONG_PLACEMENT);
  }

  @Test
  void rejectsPlacementWithFewerZonesOnlyInTemporaryCluster() {
    addPlacement(1, "a", "b", "c");
    addPlacement(2, "a", "b", "b");
    assertViolations();
    assertThat(record.checkRecord().statistics()).containsEntry("shared_zone_count", 1L);
    record.addEvent(new Event.RunEnd(true));
    assertViolations(WRONG_PLACEMENT);
  }

  @Test
  void rejectsReplicasThatDiffer() {
    record.addEvent(new Event.ReplicaComparison(0, "equal"));
    record.addEvent(new Event.ReplicaComparison(4, "unreachable"));
    assertViolations();
    record.addEvent(new Event.ReplicaComparison(6, "mismatch"));
    assertViolations(REPLICA_MISMATCH);
  }

  @Test
  void reportsRecordedAnomalies() {
    ViolationKind[] kinds = {
      OWN_WRITE_MISSED,
      OUTCOME_EXPIRED,
      UNDOCUMENTED_BEHAVIOR,
      NODE_FAILURE,
      WRONG_ROWS,
      SNAPSHOT_ABORTED
    };
    Arrays.stream(kinds).forEach(kind -> record.addEvent(new Event.Anomaly(0, kind, "detail")));
    assertViolations(kinds);
  }
}
