package io.intervalkv.verification.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.verification.history.Attempt.Status;
import io.intervalkv.verification.history.Event;
import io.intervalkv.verification.history.ViolationKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RealTimeOrderTest {
  private static final long MILLISECOND_NANOS = 1_000_000;

  private final RecordBuilder record = new RecordBuilder();

  @Test
  void requiresOrderWithoutAnyGap() {
    addMissingParcel(5000);
    assertViolation(true);
  }

  @ParameterizedTest
  @CsvSource({"0, 4999, true", "5013, 6000, false", "5031, 6000, true"})
  void exemptsOnlyAttemptsThatOverlapADoubt(long beginMillis, long endMillis, boolean isViolation) {
    addMissingParcel(5000);
    record.addEvent(
        new Event.TimeDoubt(beginMillis * MILLISECOND_NANOS, endMillis * MILLISECOND_NANOS));
    assertViolation(isViolation);
  }

  /** The three attempts end at 5002, 5013 and 5030 ms. */
  @ParameterizedTest
  @CsvSource({"0, 0, true", "5020, 0, false", "0, 4000, true", "0, 6000, false"})
  void reportsAGapIfMostAttemptsOutsideFaultsAreExempt(
      long doubtBeginMillis, long repairMillis, boolean isGap) {
    addMissingParcel(5000);
    record.addEvent(new Event.TimeDoubt(doubtBeginMillis * MILLISECOND_NANOS, Long.MAX_VALUE));
    if (repairMillis > 0) {
      record.addEvent(new Event.Fault(0, "pause"));
      record.addEvent(new Event.Repair(repairMillis * MILLISECOND_NANOS));
    }

    assertThat(record.checkRecord().gaps())
        .filteredOn(gap -> gap.contains("exempt"))
        .hasSize(isGap ? 1 : 0);
  }

  @Test
  void ordersCommitAfterAnsweredOutcomeQuery() {
    long unknownId = record.addAttempt(Status.UNKNOWN, 0).addPut("x", 1).id;
    record.addEvent(new Event.OutcomeQuery(unknownId, 7, 9000, true, 20));
    record.addCommit(20).setTimes(5000, 6000).addPut("y", 1);
    assertViolation(false);
    record.addEvent(new Event.OutcomeQuery(unknownId, 7, 3000, true, 20));
    assertViolation(true);
  }

  /** The scan of the manifest begins 10 ms after the truck was closed, and misses a parcel. */
  private void addMissingParcel(long startMillis) {
    setMillis(record.addCommit(10), startMillis, startMillis + 30)
        .addInitialRead("truck")
        .addPut("parcel", 1);
    setMillis(record.addCommit(20), startMillis + 1, startMillis + 2).addPut("truck", 1);
    setMillis(record.addReader(), startMillis + 12, startMillis + 13).addInitialRead("parcel");
  }

  private static RecordBuilder.AttemptBuilder setMillis(
      RecordBuilder.AttemptBuilder attempt, long beginMillis, long endMillis) {
    return attempt.setTimes(beginMillis * MILLISECOND_NANOS, endMillis * MILLISECOND_NANOS);
  }

  private void assertViolation(boolean isExpected) {
    assertThat(record.checkRecord().violationCounts().keySet())
        .isSubsetOf(ViolationKind.REAL_TIME_ORDER)
        .hasSize(isExpected ? 1 : 0);
  }
}
