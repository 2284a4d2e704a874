package io.intervalkv.history;

import static io.intervalkv.history.TransactionRecord.ABSENT;
import static io.intervalkv.history.TransactionRecord.NEVER;
import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.history.HistoryChecker.Options;
import io.intervalkv.history.TransactionRecord.Outcome;
import io.intervalkv.history.TransactionRecord.Read;
import io.intervalkv.history.TransactionRecord.Write;
import io.intervalkv.history.Violation.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class HistoryCheckerTest {
  private static final long X = 101;
  private static final long Y = 102;

  private final History history = new History();
  private Options options = Options.DEFAULT;

  /** Adds a transaction that is concurrent with all others. Version 0 means not committed. */
  private long addConcurrent(long version, Object... accesses) {
    return addTransaction(0, 0, 1000, version, accesses);
  }

  private long addTransaction(
      long sessionId, long startTime, long endTime, long version, Object... accesses) {
    long id = history.getTransactionCount() + 1L;
    history.addTransaction(
        new TransactionRecord(
            id,
            sessionId,
            startTime,
            endTime,
            version > 0 ? Outcome.COMMITTED : Outcome.NOT_COMMITTED,
            version,
            filterAccesses(accesses, Read.class),
            filterAccesses(accesses, Write.class)));
    return id;
  }

  private long addUnknown(Write... writes) {
    long id = history.getTransactionCount() + 1L;
    history.addTransaction(
        new TransactionRecord(id, 1, 0, 1, Outcome.UNKNOWN, 0, List.of(), List.of(writes)));
    return id;
  }

  private static <T> List<T> filterAccesses(Object[] accesses, Class<T> type) {
    return Arrays.stream(accesses).filter(type::isInstance).map(type::cast).toList();
  }

  private void assertViolations(Kind... expectedKinds) {
    assertThat(
            HistoryChecker.findViolations(history, options).stream()
                .map(Violation::kind)
                .distinct())
        .containsExactly(expectedKinds);
  }

  @Test
  void rejectsLostUpdateAndNamesTransactionsAndKey() {
    addConcurrent(10, new Write(X, 1));
    addConcurrent(20, new Read(X, 10, 1), new Write(X, 2));
    addConcurrent(30, new Read(X, 10, 1), new Write(X, 3));
    assertViolations(Kind.NOT_SERIALIZABLE);
    assertThat(HistoryChecker.findViolations(history, options).getFirst().message())
        .contains("transaction 3", "key 101", "version 20 of transaction 2");
  }

  @Test
  void rejectsWriteSkew() {
    addConcurrent(20, new Read(X, 0, ABSENT), new Write(Y, 1));
    addConcurrent(30, new Read(Y, 0, ABSENT), new Write(X, 2));
    assertViolations(Kind.NOT_SERIALIZABLE);
  }

  @Test
  void rejectsWriteSkewAtOneVersion() {
    addConcurrent(20, new Read(X, 0, ABSENT), new Write(Y, 1));
    addConcurrent(20, new Read(Y, 0, ABSENT), new Write(X, 2));
    assertViolations(Kind.NOT_SERIALIZABLE);
  }

  @Test
  void rejectsCommitBelowVersionThatWasRead() {
    addConcurrent(20, new Write(X, 1));
    addConcurrent(10, new Read(X, 20, 1), new Write(Y, 2));
    assertViolations(Kind.NOT_SERIALIZABLE);
  }

  @Test
  void acceptsSharedVersionOnlyWithoutConflict() {
    addConcurrent(10, new Write(X, 1));
    addConcurrent(10, new Write(Y, 2));
    assertViolations();
    addConcurrent(10, new Write(Y, 3));
    assertViolations(Kind.DUPLICATE_VERSION);
  }

  @Test
  void rejectsFracturedRead() {
    addConcurrent(10, new Write(X, 1), new Write(Y, 1));
    addConcurrent(20, new Write(X, 2), new Write(Y, 2));
    addConcurrent(0, new Read(X, 10, 1), new Read(Y, 20, 2));
    assertViolations(Kind.INCONSISTENT_READS);
  }

  @Test
  void rejectsDirtyRead() {
    addConcurrent(0, new Write(X, 1));
    addConcurrent(0, new Read(X, 10, 1));
    assertViolations(Kind.UNCOMMITTED_READ);
  }

  @Test
  void rejectsWrongValueAtCommittedVersion() {
    addConcurrent(10, new Write(X, 1));
    addConcurrent(0, new Read(X, 10, 2));
    assertViolations(Kind.UNCOMMITTED_READ);
  }

  @Test
  void rejectsValueWithoutVersion() {
    addConcurrent(0, new Read(X, 0, 2));
    assertViolations(Kind.UNCOMMITTED_READ);
  }

  @Test
  void acceptsCollectedTombstoneOnlyWhileKeyIsAbsent() {
    addConcurrent(10, new Write(X, 1), new Write(Y, 1));
    addConcurrent(20, new Write(X, ABSENT));
    addConcurrent(30, new Write(X, 3), new Write(Y, 3));
    addConcurrent(0, new Read(X, 0, ABSENT), new Read(Y, 10, 1));
    addConcurrent(25, new Read(X, 0, ABSENT), new Write(103, 1));
    assertViolations();
    addConcurrent(0, new Read(X, 0, ABSENT), new Read(Y, 30, 3));
    assertViolations(Kind.INCONSISTENT_READS);
  }

  @Test
  void rejectsStaleReadOnlyWithGlobalClock() {
    addTransaction(1, 0, 1, 10, new Write(X, 1));
    addTransaction(1, 2, 3, 20, new Write(X, 2));
    addTransaction(2, 0, 9, 0, new Read(X, 10, 1, 3));
    assertViolations();
    addTransaction(2, 0, 9, 0, new Read(X, 10, 1, 4));
    assertViolations(Kind.STALE_READ);
    options = new Options(false, 0, Long::toString);
    assertViolations();
  }

  @Test
  void rejectsLostWrite() {
    addTransaction(1, 0, 1, 10, new Write(X, 1));
    addTransaction(2, 2, 3, 0, new Read(X, 0, ABSENT));
    assertViolations(Kind.STALE_READ);
  }

  @Test
  void rejectsReadThatRegressesInSession() {
    addConcurrent(10, new Write(X, 1));
    addConcurrent(20, new Write(X, 2));
    addTransaction(1, 0, 1, 0, new Read(X, 20, 2));
    addTransaction(2, 2, 3, 0, new Read(X, 10, 1));
    assertViolations();
    addTransaction(1, 2, 3, 0, new Read(X, 10, 1));
    assertViolations(Kind.SESSION_ORDER);
  }

  @Test
  void rejectsCommitThatRegressesInSession() {
    addTransaction(1, 0, 5, 20, new Write(X, 1));
    addTransaction(1, 1, 6, 15, new Write(Y, 2));
    assertViolations();
    addTransaction(1, 7, 8, 18, new Write(Y, 3));
    assertViolations(Kind.SESSION_ORDER);
  }

  @Test
  void carriesSessionOrderThroughToken() {
    addTransaction(1, 0, 1, 20, new Write(X, 1));
    long id = addTransaction(2, 3, 4, 10, new Write(Y, 2));
    assertViolations();
    history.addSessionToken(id, 1, 2);
    assertViolations(Kind.SESSION_ORDER);
  }

  @Test
  void keepsTokenOfTransactionWithoutReadsInItsSession() {
    addTransaction(1, 0, 1, 20, new Write(X, 1));
    history.addSessionToken(addTransaction(2, 3, 4, 0), 1, 2);
    history.markSnapshotTransaction(addTransaction(2, 5, 6, 0, new Read(X, 0, ABSENT)));
    assertViolations(Kind.SESSION_ORDER);
  }

  @Test
  void rejectsStaleReadOfFreshSnapshot() {
    addTransaction(1, 0, 1, 20, new Write(X, 1));
    long id = addTransaction(2, 5, 6, 0, new Read(X, 0, ABSENT));
    history.markSnapshotTransaction(id);
    assertViolations();
    history.markFreshSnapshot(id, 2);
    assertViolations(Kind.STALE_READ);
  }

  @Test
  void rejectsReaderThatOnlyFitsBeforeAnAcknowledgedCommit() {
    addTransaction(1, 0, 30, 10, new Read(X, 0, ABSENT), new Write(Y, 1));
    addTransaction(2, 1, 2, 20, new Write(X, 2));
    addTransaction(3, 12, 13, 0, new Read(Y, 0, ABSENT));
    assertViolations();
    history.requireRealTimeOrder();
    history.addDoubtPeriod(3, 11);
    history.addDoubtPeriod(31, 40);
    assertViolations(Kind.REAL_TIME_ORDER);
    history.addDoubtPeriod(11, 12);
    assertViolations();
  }

  @Test
  void ordersCommitAfterAcknowledgedRead() {
    history.requireRealTimeOrder();
    addConcurrent(20, new Write(X, 1));
    addTransaction(1, 5, 6, 20, new Write(Y, 2));
    assertViolations();
    addTransaction(2, 3, 4, 0, new Read(X, 20, 1));
    assertViolations(Kind.REAL_TIME_ORDER);
  }

  @Test
  void ordersCommitAfterAnsweredOutcomeQuery() {
    history.requireRealTimeOrder();
    history.addAcknowledgement(addConcurrent(20, new Write(X, 1)), 4, 20);
    addTransaction(1, 5, 6, 10, new Write(Y, 2));
    assertViolations(Kind.REAL_TIME_ORDER);
  }

  @Test
  void rejectsChangedOutcome() {
    long id = addUnknown(new Write(X, 1));
    history.addOutcomeReport(id, 0);
    assertViolations();
    history.addOutcomeReport(id, 10);
    assertViolations(Kind.OUTCOME_CHANGED);
  }

  @Test
  void rejectsChangedCommitVersion() {
    history.addOutcomeReport(addConcurrent(10, new Write(X, 1)), 11);
    assertViolations(Kind.OUTCOME_CHANGED);
  }

  @Test
  void acceptsReadOfUnknownWriteUntilItIsReportedAborted() {
    long id = addUnknown(new Write(X, 1));
    addConcurrent(0, new Read(X, 10, 1));
    assertViolations();
    history.addOutcomeReport(id, 0);
    assertViolations(Kind.UNCOMMITTED_READ);
  }

  @Test
  void doesNotTreatSettledCommitAsAcknowledged() {
    history.addOutcomeReport(addUnknown(new Write(X, 1)), 10);
    addTransaction(1, 2, 3, 0, new Read(X, 0, ABSENT));
    addTransaction(1, 4, NEVER, 0, new Read(X, 10, 1));
    assertViolations();
  }

  @Test
  void acceptsOneInitialRowPerKey() {
    options = new Options(true, 9, Long::toString);
    addConcurrent(10, new Read(X, 5, 7), new Write(X, 1));
    assertViolations();
    addConcurrent(0, new Read(X, 6, 8));
    assertViolations(Kind.UNCOMMITTED_READ);
  }

  @Test
  void acceptsSerialExecutionsAndRejectsEachWithOneOutdatedRead() {
    for (int seed = 0; seed < 100; seed++) {
      assertThat(HistoryChecker.findViolations(generateHistory(seed, 500, 8, -1), options))
          .isEmpty();
      assertThat(HistoryChecker.findViolations(generateHistory(seed, 500, 8, 100 + seed), options))
          .isNotEmpty();
    }
  }

  @Test
  void acceptsLargeHistory() {
    assertThat(HistoryChecker.findViolations(generateHistory(1, 200_000, 1000, -1), options))
        .isEmpty();
  }

  /** From transaction {@code firstFaultyId} on, one read returns an overwritten value. */
  private static History generateHistory(
      long seed, int transactionCount, int keyCount, long firstFaultyId) {
    SplittableRandom random = new SplittableRandom(seed);
    History generated = new History();
    Map<Long, Read> currentRows = new HashMap<>();
    Map<Long, Read> previousRows = new HashMap<>();
    boolean isFaultPending = firstFaultyId >= 0;
    for (long id = 1; id <= transactionCount; id++) {
      boolean isCommitted = random.nextInt(4) > 0;
      List<Read> reads = new ArrayList<>();
      List<Write> writes = new ArrayList<>();
      for (long key : random.longs(3, 0, keyCount).distinct().toArray()) {
        Read current = currentRows.getOrDefault(key, new Read(key, 0, ABSENT));
        Read previous = previousRows.get(key);
        if (isFaultPending
            && id >= firstFaultyId
            && isCommitted
            && previous != null
            && previous.valueId() != ABSENT) {
          isFaultPending = false;
          reads.add(previous);
        } else if (random.nextBoolean()) {
          reads.add(
              current.valueId() == ABSENT && random.nextBoolean()
                  ? new Read(key, 0, ABSENT)
                  : current);
        }
        if (random.nextBoolean()) {
          Write write = new Write(key, random.nextInt(4) == 0 ? ABSENT : id);
          writes.add(write);
          if (isCommitted) {
            previousRows.put(key, current);
            currentRows.put(key, new Read(key, id, write.valueId()));
          }
        }
      }
      generated.addTransaction(
          new TransactionRecord(
              id,
              random.nextInt(3),
              id - random.nextInt(5),
              id + random.nextInt(5),
              isCommitted ? Outcome.COMMITTED : Outcome.NOT_COMMITTED,
              isCommitted ? id : 0,
              reads,
              writes));
    }
    return generated;
  }
}
