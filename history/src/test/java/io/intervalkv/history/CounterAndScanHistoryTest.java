package io.intervalkv.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.history.TransactionRecord.Add;
import io.intervalkv.history.TransactionRecord.Outcome;
import io.intervalkv.history.TransactionRecord.Read;
import io.intervalkv.history.TransactionRecord.Scan;
import io.intervalkv.history.TransactionRecord.Write;
import io.intervalkv.history.Violation.Kind;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each test builds a valid history, then adds a transaction that the checker must reject. */
class CounterAndScanHistoryTest {
  private static final long COUNTER_KEY = 1;

  private final History history = new History();
  private long lastId;
  private long time;
  private long sessionId;
  private boolean isSameSession;

  /** Adds a transaction that overlaps all others in time while {@link #time} is not advanced. */
  private long addTransaction(Outcome outcome, long version, Object... accesses) {
    sessionId += isSameSession ? 0 : 1;
    history.addTransaction(
        new TransactionRecord(
            ++lastId,
            sessionId,
            time,
            time + 1,
            outcome,
            version,
            selectAccesses(accesses, Read.class),
            selectAccesses(accesses, Write.class),
            selectAccesses(accesses, Add.class),
            selectAccesses(accesses, Scan.class)));
    return lastId;
  }

  private static <T> List<T> selectAccesses(Object[] accesses, Class<T> type) {
    return Arrays.stream(accesses).filter(type::isInstance).map(type::cast).toList();
  }

  private void addCommit(long version, Object... accesses) {
    addTransaction(Outcome.COMMITTED, version, accesses);
  }

  private long addReader(Object... accesses) {
    return addTransaction(Outcome.NOT_COMMITTED, 0, accesses);
  }

  private static Write createCounterPut(long value) {
    return new Write(COUNTER_KEY, value, true);
  }

  private static Add createAdd(long delta) {
    return new Add(COUNTER_KEY, delta, 0, 10);
  }

  private static Read createCounterRead(long writeVersion, long value) {
    return new Read(COUNTER_KEY, writeVersion, value, 0, true);
  }

  private void assertViolations(Kind... expectedKinds) {
    assertThat(HistoryChecker.findViolations(history, HistoryChecker.Options.DEFAULT))
        .extracting(Violation::kind)
        .containsExactly(expectedKinds);
  }

  @Test
  void sumsDeltasThatShareVersion() {
    addCommit(10, createCounterPut(5));
    addCommit(20, createAdd(-2));
    addCommit(20, createAdd(3));
    addReader(createCounterRead(20, 6));
    assertViolations();
    addReader(createCounterRead(20, 3));
    assertViolations(Kind.UNCOMMITTED_READ);
  }

  @Test
  void requiresBoundsInEveryOrderOfOneVersion() {
    addCommit(10, createCounterPut(0));
    addCommit(20, createAdd(3));
    addCommit(21, createAdd(-3));
    assertViolations();
    addCommit(30, createAdd(3));
    addCommit(30, createAdd(-3));
    assertViolations(Kind.BOUND_EXCEEDED);
  }

  @Test
  void rejectsOverflow() {
    addCommit(10, createCounterPut(Long.MIN_VALUE));
    addReader(createCounterRead(10, Long.MIN_VALUE));
    assertViolations();
    addCommit(20, new Add(COUNTER_KEY, -1, Long.MIN_VALUE, Long.MAX_VALUE));
    assertViolations(Kind.BOUND_EXCEEDED);
  }

  @Test
  void rejectsAddToByteStringAndAtVersionOfPut() {
    addCommit(10, new Write(COUNTER_KEY, 5));
    addCommit(20, createAdd(1));
    addCommit(30, createAdd(1));
    addCommit(30, createCounterPut(5));
    assertViolations(Kind.BOUND_EXCEEDED, Kind.DUPLICATE_VERSION);
  }

  @Test
  void rejectsReaderThatCommitsAboveAdd() {
    addCommit(10, createCounterPut(5));
    addCommit(30, createAdd(1));
    addCommit(25, createCounterRead(10, 5), new Write(2, 1));
    assertViolations();
    addCommit(20, createAdd(1));
    assertViolations(Kind.NOT_SERIALIZABLE);
  }

  @Test
  void requiresAddFailureAtVersionOfOtherReads() {
    addCommit(10, createCounterPut(1));
    addCommit(20, createAdd(-1), new Write(2, 7));
    history.addFailedAdd(addReader(new Read(2, 20, 7)), createAdd(-1));
    assertViolations();
    time = 5;
    addCommit(40, new Write(3, 7));
    addCommit(35, createAdd(1));
    history.addFailedAdd(addReader(new Read(3, 40, 7)), createAdd(-1));
    assertViolations(Kind.FALSE_ADD_FAILURE);
  }

  @Test
  void skipsCounterValuesThatDependOnUnknownAttempt() {
    addCommit(10, createCounterPut(0));
    long unknownId = addTransaction(Outcome.UNKNOWN, 0, createAdd(4));
    addCommit(30, createAdd(-1));
    addReader(createCounterRead(30, 3));
    assertViolations();
    history.addOutcomeReport(unknownId, 0);
    assertViolations(Kind.BOUND_EXCEEDED, Kind.UNCOMMITTED_READ);
  }

  @Test
  void rejectsPhantomOnlyInsideRangeAndBelowCommitVersion() {
    addCommit(10, new Write(2, 7));
    addCommit(30, new Scan(1, 3, List.of(new Read(2, 10, 7)), 0), new Write(9, 1));
    addCommit(20, new Write(4, 8));
    addCommit(31, new Write(1, 8));
    assertViolations();
    addCommit(20, new Write(3, 8));
    assertViolations(Kind.NOT_SERIALIZABLE);
  }

  @Test
  void rejectsScanWithoutCommonVersion() {
    addCommit(10, new Write(1, 7), new Write(2, 7));
    addReader(new Scan(1, 3, List.of(), 0));
    assertViolations();
    addReader(new Scan(1, 3, List.of(new Read(2, 10, 7)), 0));
    assertViolations(Kind.INCONSISTENT_READS);
  }

  @Test
  void letsSnapshotTransactionMissCommitsOfOtherSessionsOnly() {
    addCommit(10, new Write(1, 7));
    time = 5;
    history.markSnapshotTransaction(addReader(new Scan(1, 3, List.of(), time)));
    assertViolations();
    addReader(new Scan(1, 3, List.of(), time));
    assertViolations(Kind.STALE_READ);
    addCommit(20, new Write(9, 7));
    time = 10;
    isSameSession = true;
    history.markSnapshotTransaction(addReader(new Scan(1, 3, List.of(), time)));
    assertViolations(Kind.STALE_READ, Kind.SESSION_ORDER);
  }

  @Test
  void requiresPinnedReadsAtPinVersionAndPinAboveAcknowledgedCommits() {
    addCommit(10, new Write(1, 7));
    addCommit(20, new Write(2, 7));
    Scan scan = new Scan(1, 3, List.of(new Read(1, 10, 7)), 0);
    history.addPin(9, 0, 15);
    time = 5;
    history.markPinnedTransaction(addReader(scan), 15);
    assertViolations();
    history.markPinnedTransaction(addReader(scan), 20);
    history.addPin(9, time, 15);
    assertViolations(Kind.INCONSISTENT_READS, Kind.STALE_PIN);
  }
}
