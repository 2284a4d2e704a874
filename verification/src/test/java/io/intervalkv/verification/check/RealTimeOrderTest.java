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
  private static final long OFFSET_MICROS = 1_800_000_000_000_000L;
  private static final long MAX_CLOCK_SKEW_MICROS = 250;

  private final RecordBuilder record = new RecordBuilder();

  @ParameterizedTest
  @CsvSource({"0, true", "10249, true", "10250, false"})
  void requiresOrderForGapsAboveTheExcessOfStatedSkew(long skewMicros, boolean isViolation) {
    addMissingParcel(5000);
    addClockBounds(0, 9000, -1_000_000, 1_000_000);
    record.addEvent(new Event.StatedClockSkew(skewMicros));
    assertViolation(isViolation);
  }

  @ParameterizedTest
  @CsvSource({"0, true", "9249, true", "9250, false"})
  void requiresOrderForGapsAboveTheExcessOfMeasuredSkew(long skewMicros, boolean isViolation) {
    addMissingParcel(5000);
    addClockBounds(0, 9000, -500, 500);
    addClockBounds(0, 9000, skewMicros - 500, skewMicros + 500);
    assertViolation(isViolation);
  }

  @ParameterizedTest
  @CsvSource({"1500, true", "2500, false", "7000, false", "8500, true", "9500, false"})
  void requiresNoOrderUntilTheClocksPassAnEarlierJumpOrWithoutSamples(
      long startMillis, boolean isViolation) {
    addMissingParcel(startMillis);
    addClockBounds(0, 9000, -500, 500);
    addClockBounds(2000, 3000, 0, 5_000_000);
    assertViolation(isViolation);
  }

  @Test
  void ordersCommitAfterAnsweredOutcomeQuery() {
    record.addEvent(new Event.StatedClockSkew(0));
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

  private void addClockBounds(long beginMillis, long endMillis, long minMicros, long maxMicros) {
    record.addEvent(
        new Event.ClockBounds(
            beginMillis * MILLISECOND_NANOS,
            endMillis * MILLISECOND_NANOS,
            OFFSET_MICROS + minMicros,
            OFFSET_MICROS + maxMicros,
            MAX_CLOCK_SKEW_MICROS));
  }

  private void assertViolation(boolean isExpected) {
    assertThat(record.checkRecord().violationCounts().keySet())
        .isSubsetOf(ViolationKind.REAL_TIME_ORDER)
        .hasSize(isExpected ? 1 : 0);
  }
}
