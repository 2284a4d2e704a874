package io.intervalkv.history;

import io.intervalkv.history.TransactionRecord.Outcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * The input of {@link HistoryChecker}: everything that clients observed, added in any order. It
 * takes about 100 bytes per transaction, 32 per read and 16 per write. Not thread-safe.
 */
public final class History {
  record OutcomeReport(Outcome outcome, long commitVersion) {}

  record TokenSource(long sessionId, long time) {}

  record Pin(long sessionId, long startTime, long version) {}

  record Acknowledgement(long transactionId, long time, long commitVersion) {}

  final List<Acknowledgement> acknowledgements = new ArrayList<>();
  final Map<Long, Long> freshTimesBySnapshot = new HashMap<>();
  boolean isRealTimeOrderRequired;

  /** The end of each period in which real-time order is in doubt, by its start. */
  final NavigableMap<Long, Long> doubtPeriods = new TreeMap<>();

  final List<Pin> pins = new ArrayList<>();
  final Set<Long> snapshotTransactionIds = new HashSet<>();
  final Map<Long, Long> pinnedVersionsByTransaction = new HashMap<>();
  final Map<Long, TransactionRecord.Add> failedAddsByTransaction = new HashMap<>();
  final List<PackedTransaction> transactions = new ArrayList<>();
  final Map<Long, List<OutcomeReport>> reportsByTransaction = new HashMap<>();
  final Map<Long, TokenSource> tokensByTransaction = new HashMap<>();

  public void addTransaction(TransactionRecord transaction) {
    transactions.add(new PackedTransaction(transaction));
  }

  /**
   * Adds the answer to an outcome query. It settles an {@link Outcome#UNKNOWN} attempt, and must
   * agree with every other answer.
   *
   * @param commitVersion 0 if the attempt did not commit
   */
  public void addOutcomeReport(long transactionId, long commitVersion) {
    reportsByTransaction
        .computeIfAbsent(transactionId, _ -> new ArrayList<>(1))
        .add(
            new OutcomeReport(
                commitVersion > 0 ? Outcome.COMMITTED : Outcome.NOT_COMMITTED, commitVersion));
  }

  /**
   * Declares that a transaction began with a token that was taken after {@code tokenTime}. Its
   * session keeps the token.
   */
  public void addSessionToken(long transactionId, long sourceSessionId, long tokenTime) {
    tokensByTransaction.put(transactionId, new TokenSource(sourceSessionId, tokenTime));
  }

  /** Declares a snapshot transaction: it keeps session order, but its reads need not be fresh. */
  public void markSnapshotTransaction(long transactionId) {
    snapshotTransactionIds.add(transactionId);
  }

  /**
   * Declares that each read of a snapshot includes the commits that were acknowledged before {@code
   * time}.
   */
  public void markFreshSnapshot(long transactionId, long time) {
    freshTimesBySnapshot.put(transactionId, time);
  }

  /**
   * Declares that an outcome query or an idempotent replay had reported a commit at {@code time}.
   */
  public void addAcknowledgement(long transactionId, long time, long commitVersion) {
    acknowledgements.add(new Acknowledgement(transactionId, time, commitVersion));
  }

  /** Requires each transaction to follow all that were acknowledged before it started. */
  public void requireRealTimeOrder() {
    isRealTimeOrderRequired = true;
  }

  /**
   * Exempts from real-time order the transactions that overlap this period. Their versions still
   * bind later transactions, and their reads must be fresh. Periods must be added in order.
   */
  public void addDoubtPeriod(long startTime, long endTime) {
    doubtPeriods.put(startTime, endTime);
  }

  /** Adds a pinned snapshot that a session began to create after {@code startTime}. */
  public void addPin(long sessionId, long startTime, long version) {
    pins.add(new Pin(sessionId, startTime, version));
  }

  /**
   * Declares that all reads and scans of a transaction are at {@code version}. Unless it is a
   * snapshot transaction, it has no session order, because it reads an earlier pin.
   */
  public void markPinnedTransaction(long transactionId, long version) {
    pinnedVersionsByTransaction.put(transactionId, version);
  }

  /** Adds the report that {@code add} violates its bounds, or that its key is not a counter. */
  public void addFailedAdd(long transactionId, TransactionRecord.Add add) {
    failedAddsByTransaction.put(transactionId, add);
  }

  public int getTransactionCount() {
    return transactions.size();
  }
}
