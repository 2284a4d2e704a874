package io.intervalkv.history;

import static io.intervalkv.history.TransactionRecord.ABSENT;

import io.intervalkv.history.History.OutcomeReport;
import io.intervalkv.history.History.TokenSource;
import io.intervalkv.history.SessionOrder.Bound;
import io.intervalkv.history.TransactionRecord.Add;
import io.intervalkv.history.TransactionRecord.Outcome;
import io.intervalkv.history.TransactionRecord.Read;
import io.intervalkv.history.Violation.Kind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongFunction;

/**
 * Checks a {@link History} for every {@link Violation.Kind} in O(n log n) time. A scan counts as
 * one read per key in its range that any transaction wrote.
 *
 * <p>The commit versions claim a serial order, so no search is needed. A transaction that did not
 * commit is assigned the lowest version that its reads and its session allow, which constrains the
 * session's later transactions least.
 */
public final class HistoryChecker {
  /** Later violations are usually consequences of the first ones, and are not reported. */
  public static final int MAX_VIOLATION_COUNT = 1000;

  /**
   * What the checker may assume.
   *
   * @param hasGlobalClock whether times of different sessions are comparable, which the check for
   *     stale reads requires
   * @param maxInitialVersion each key may have one row at or below this version, and below its
   *     recorded writes, that was written before the history; 0 for a database that started empty
   * @param keyFormatter names a key in violations
   * @param maxClockSkew by how much the global clock may differ between two sessions
   */
  public record Options(
      boolean hasGlobalClock,
      long maxInitialVersion,
      LongFunction<String> keyFormatter,
      long maxClockSkew) {
    public static final Options DEFAULT = new Options(true, 0, Long::toString);

    public Options(
        boolean hasGlobalClock, long maxInitialVersion, LongFunction<String> keyFormatter) {
      this(hasGlobalClock, maxInitialVersion, keyFormatter, 0);
    }
  }

  private final History history;
  private final Options options;
  private final WriteIndex writes;
  private final SessionOrder sessionOrder = new SessionOrder();
  private final RealTimeOrder realTimeOrder;
  private final List<Violation> violations = new ArrayList<>();

  private HistoryChecker(History history, Options options) {
    this.history = history;
    this.options = options;
    this.realTimeOrder = new RealTimeOrder(history);
    this.writes = new WriteIndex(options, this::addViolation);
  }

  /** Returns the violations in {@code history}; an empty list if it is valid. */
  public static List<Violation> findViolations(History history, Options options) {
    HistoryChecker checker = new HistoryChecker(history, options);
    List<PackedTransaction> transactions = new ArrayList<>(history.transactions);
    transactions.forEach(checker::settleOutcome);
    transactions.sort(Comparator.comparingLong(transaction -> transaction.commitVersion));
    checker.writes.indexTransactions(transactions);
    transactions.sort(Comparator.comparingLong(transaction -> transaction.startTime));
    if (options.maxInitialVersion > 0) {
      transactions.forEach(checker.writes::inferInitialRows);
    }
    transactions.forEach(checker::checkTransaction);
    checker.checkPins();
    return checker.violations;
  }

  private void settleOutcome(PackedTransaction transaction) {
    for (OutcomeReport report :
        history.reportsByTransaction.getOrDefault(transaction.id, List.of())) {
      if (transaction.outcome == Outcome.UNKNOWN) {
        transaction.outcome = report.outcome();
        transaction.commitVersion = report.commitVersion();
      } else if (transaction.commitVersion != report.commitVersion()) {
        addViolation(
            Kind.OUTCOME_CHANGED,
            "%s was reported as %s, and as %s with commitVersion=%d"
                .formatted(
                    transaction, transaction.outcome, report.outcome(), report.commitVersion()));
      }
    }
  }

  /** A read whose value exists in the key's history. */
  private record MatchedRead(Read read, KeyHistory key) {
    long findValidVersion(long minVersion) {
      return key.findValidVersion(read.writeVersion(), minVersion);
    }
  }

  private void checkTransaction(PackedTransaction transaction) {
    List<MatchedRead> reads = matchReads(transaction);
    boolean isSnapshot = history.snapshotTransactionIds.contains(transaction.id);
    Long pinnedVersion = history.pinnedVersionsByTransaction.get(transaction.id);
    if (pinnedVersion != null) {
      checkPinnedReads(transaction, reads, pinnedVersion);
      if (!isSnapshot) {
        return;
      }
      checkRealTimeOrder(transaction, realTimeOrder.getBound(transaction), pinnedVersion);
    }
    boolean isFresh = !isSnapshot || history.freshTimesBySnapshot.containsKey(transaction.id);
    long freshVersion = options.hasGlobalClock && isFresh ? checkFreshness(transaction, reads) : 0;
    Bound bound = getSessionBound(transaction);
    sessionOrder.addBound(transaction.sessionId, transaction.startTime, bound);
    Add failedAdd = history.failedAddsByTransaction.get(transaction.id);
    if (failedAdd != null) {
      checkFailedAdd(transaction, reads, failedAdd, Math.max(freshVersion, bound.version()));
    }
    boolean isCommitted = transaction.outcome == Outcome.COMMITTED;
    if (isCommitted) {
      checkCommittedTransaction(transaction, reads, bound);
      checkRealTimeOrder(
          transaction, realTimeOrder.getBound(transaction), transaction.commitVersion - 1);
    }
    if (isCommitted && transaction.acknowledgementTime != TransactionRecord.NEVER) {
      Bound commitBound = new Bound(transaction.commitVersion, transaction.id);
      sessionOrder.addBound(transaction.sessionId, transaction.endTime, commitBound);
      realTimeOrder.addBound(transaction.endTime, commitBound);
    } else if (!reads.isEmpty()) {
      // A session that did not learn the commit version is bound only by what it read.
      checkCommonVersion(transaction, reads, bound, freshVersion);
    }
  }

  private List<MatchedRead> matchReads(PackedTransaction transaction) {
    List<MatchedRead> reads = new ArrayList<>();
    for (Read read : writes.expandReads(transaction)) {
      KeyHistory key = writes.getKeyHistory(read.key());
      int index = key.findIndex(read.writeVersion());
      boolean isMatched =
          read.writeVersion() == 0
              ? read.valueId() == ABSENT
                  && !read.isCounter()
                  && !writes.isPossibleUnknownWrite(read)
              : key.getVersion(index) == read.writeVersion()
                  && key.isCounter(index) == read.isCounter()
                  && (key.getValueId(index) == read.valueId()
                      || (read.isCounter() && key.hasUnknownCounterValues));
      if (isMatched) {
        reads.add(new MatchedRead(read, key));
      } else if (!writes.isPossibleUnknownWrite(read)) {
        addViolation(
            Kind.UNCOMMITTED_READ,
            "%s read %s, which no committed transaction wrote"
                .formatted(transaction, describeRead(read)));
      }
    }
    return reads;
  }

  private void checkPinnedReads(
      PackedTransaction transaction, List<MatchedRead> reads, long version) {
    for (MatchedRead match : reads) {
      if (match.findValidVersion(version) != version) {
        addViolation(
            Kind.INCONSISTENT_READS,
            "%s read %s at the pinned version %d, which has %s"
                .formatted(
                    transaction,
                    describeRead(match.read),
                    version,
                    match.key.describeWrite(match.key.findIndex(version))));
      }
    }
  }

  private void checkPins() {
    if (history.pins.isEmpty()) {
      return;
    }
    // The commits of all sessions, as if they were those of one.
    SessionOrder globalOrder = new SessionOrder();
    for (PackedTransaction transaction : history.transactions) {
      globalOrder.addBound(
          0, transaction.acknowledgementTime, new Bound(transaction.commitVersion, transaction.id));
    }
    for (History.Pin pin : history.pins) {
      checkRealTimeOrder(
          pin, realTimeOrder.getBound(pin.startTime(), pin.startTime()), pin.version());
      Bound sessionBound = sessionOrder.getBound(pin.sessionId(), pin.startTime());
      Bound globalBound = globalOrder.getBound(0, pin.startTime() - options.maxClockSkew);
      if (pin.version() < sessionBound.version()) {
        addViolation(Kind.SESSION_ORDER, pin + " started after " + describeBound(sessionBound));
      } else if (options.hasGlobalClock && pin.version() < globalBound.version()) {
        addViolation(
            Kind.STALE_PIN,
            "%s started after version %d of transaction %d was acknowledged"
                .formatted(pin, globalBound.version(), globalBound.transactionId()));
      }
    }
  }

  /** A failed add is a read of the counter, of which only the failure is known. */
  private void checkFailedAdd(
      PackedTransaction transaction, List<MatchedRead> reads, Add add, long minVersion) {
    KeyHistory key = writes.getKeyHistory(add.key());
    if (writes.hasUnknownState(add.key())) {
      return;
    }
    long version = minVersion;
    if (options.hasGlobalClock) {
      version =
          Math.max(
              version,
              key.getVersion(
                  key.findAcknowledgedIndex(transaction.startTime - options.maxClockSkew)));
    }
    long previousVersion;
    do {
      previousVersion = version;
      version = findCommonVersion(reads, key.findFailingVersion(add, version));
    } while (version != previousVersion && version != Long.MAX_VALUE);
    if (version == Long.MAX_VALUE) {
      addViolation(
          Kind.FALSE_ADD_FAILURE,
          "%s reported that %s fails on key %s, which is false at each version of its reads %s"
              .formatted(
                  transaction,
                  add,
                  options.keyFormatter.apply(add.key()),
                  reads.stream().map(match -> describeRead(match.read)).toList()));
    }
  }

  /** Returns the highest version of a write that was acknowledged before a read of its key. */
  private long checkFreshness(PackedTransaction transaction, List<MatchedRead> reads) {
    long freshVersion = 0;
    Long snapshotTime = history.freshTimesBySnapshot.get(transaction.id);
    for (MatchedRead match : reads) {
      long time = snapshotTime == null ? match.read.startTime() : snapshotTime;
      int index = match.key.findAcknowledgedIndex(time - options.maxClockSkew);
      if (index < 0) {
        continue;
      }
      if (match.findValidVersion(match.key.getVersion(index)) == Long.MAX_VALUE) {
        addViolation(
            Kind.STALE_READ,
            "%s read %s after %s was acknowledged"
                .formatted(transaction, describeRead(match.read), match.key.describeWrite(index)));
      } else {
        freshVersion = Math.max(freshVersion, match.key.getVersion(index));
      }
    }
    return freshVersion;
  }

  private Bound getSessionBound(PackedTransaction transaction) {
    Bound bound = sessionOrder.getBound(transaction.sessionId, transaction.startTime);
    TokenSource token = history.tokensByTransaction.get(transaction.id);
    Bound tokenBound =
        token == null ? Bound.NONE : sessionOrder.getBound(token.sessionId(), token.time());
    return tokenBound.version() > bound.version() ? tokenBound : bound;
  }

  private void checkCommittedTransaction(
      PackedTransaction transaction, List<MatchedRead> reads, Bound bound) {
    long commitVersion = transaction.commitVersion;
    for (MatchedRead match : reads) {
      // Transactions that share a version have no order, so another one's write of this key at
      // commitVersion is a conflict too.
      int index = match.key.findIndex(commitVersion);
      boolean isWrittenAtCommit = match.key.getVersion(index) == commitVersion;
      boolean isOwnWrite =
          isWrittenAtCommit && index >= 0 && match.key.getWriterId(index) == transaction.id;
      if ((isWrittenAtCommit && !isOwnWrite)
          || match.findValidVersion(commitVersion - 1) != commitVersion - 1) {
        addViolation(
            Kind.NOT_SERIALIZABLE,
            "%s read %s, but it is ordered after %s"
                .formatted(
                    transaction,
                    describeRead(match.read),
                    match.key.describeWrite(isOwnWrite ? index - 1 : index)));
      }
    }
    if (commitVersion <= bound.version()) {
      addViolation(
          Kind.SESSION_ORDER, "%s started after %s".formatted(transaction, describeBound(bound)));
    }
  }

  private void checkCommonVersion(
      PackedTransaction transaction, List<MatchedRead> reads, Bound bound, long freshVersion) {
    long version = findCommonVersion(reads, Math.max(freshVersion, bound.version()));
    if (version != Long.MAX_VALUE) {
      sessionOrder.addBound(
          transaction.sessionId, transaction.endTime, new Bound(version, transaction.id));
      Bound realTimeBound = realTimeOrder.getBound(transaction);
      long orderedVersion = findCommonVersion(reads, Math.max(version, realTimeBound.version()));
      if (orderedVersion == Long.MAX_VALUE) {
        reportRealTimeViolation(transaction, realTimeBound);
      } else {
        realTimeOrder.addBound(transaction.endTime, new Bound(orderedVersion, transaction.id));
      }
      return;
    }
    String prefix =
        transaction + " read " + reads.stream().map(match -> describeRead(match.read)).toList();
    if (findCommonVersion(reads, 0) == Long.MAX_VALUE) {
      addViolation(Kind.INCONSISTENT_READS, prefix + ", which have no common version");
    } else if (findCommonVersion(reads, bound.version()) == Long.MAX_VALUE) {
      addViolation(Kind.SESSION_ORDER, prefix + " after " + describeBound(bound));
    } else {
      addViolation(
          Kind.STALE_READ,
          prefix + " after version " + freshVersion + " of one of these keys was acknowledged");
    }
  }

  /** {@code subject} follows exactly the commits up to {@code visibleVersion}. */
  private void checkRealTimeOrder(Object subject, Bound bound, long visibleVersion) {
    if (visibleVersion < bound.version()) {
      reportRealTimeViolation(subject, bound);
    }
  }

  private void reportRealTimeViolation(Object subject, Bound bound) {
    addViolation(
        Kind.REAL_TIME_ORDER,
        "%s started after version %d of transaction %d was acknowledged, but is ordered before it"
            .formatted(subject, bound.version(), bound.transactionId()));
  }

  /** Returns the lowest version from {@code minVersion} at which all reads are valid. */
  private static long findCommonVersion(List<MatchedRead> reads, long minVersion) {
    long version = minVersion;
    long previousVersion;
    do {
      previousVersion = version;
      for (MatchedRead match : reads) {
        version = match.findValidVersion(version);
      }
    } while (version != previousVersion && version != Long.MAX_VALUE);
    return version;
  }

  private String describeRead(Read read) {
    return "key %s (%s, writeVersion=%d)"
        .formatted(
            options.keyFormatter.apply(read.key()),
            read.isCounter()
                ? "counter=" + read.valueId()
                : read.valueId() == ABSENT ? "absent" : "valueId=" + read.valueId(),
            read.writeVersion());
  }

  private static String describeBound(Bound bound) {
    return "its session had reached version %d in transaction %d"
        .formatted(bound.version(), bound.transactionId());
  }

  private void addViolation(Kind kind, String message) {
    if (violations.size() < MAX_VIOLATION_COUNT) {
      violations.add(new Violation(kind, message));
    }
  }
}
