package io.intervalkv.history;

import io.intervalkv.history.TransactionRecord.Add;
import io.intervalkv.history.TransactionRecord.Outcome;
import io.intervalkv.history.TransactionRecord.Read;
import io.intervalkv.history.TransactionRecord.Scan;
import io.intervalkv.history.TransactionRecord.Write;
import io.intervalkv.history.Violation.Kind;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;

/** The state of each key at each version, which it derives from the committed writes and adds. */
final class WriteIndex {
  private record CommittedAdd(PackedTransaction transaction, Add add) {}

  private final HistoryChecker.Options options;
  private final BiConsumer<Kind, String> violationListener;
  private final Map<Long, KeyHistory> keyHistories = new HashMap<>();
  private final Set<Write> unknownWrites = new HashSet<>();
  private final Set<Long> keysWithUnknownWrites = new HashSet<>();

  /** Filled only if the history has a scan. */
  private final NavigableSet<Long> sortedKeys = new TreeSet<>();

  WriteIndex(HistoryChecker.Options options, BiConsumer<Kind, String> violationListener) {
    this.options = options;
    this.violationListener = violationListener;
  }

  /** Indexes {@code transactions}, which are in the order of their commit versions. */
  void indexTransactions(List<PackedTransaction> transactions) {
    Map<Long, List<CommittedAdd>> addsByKey = new TreeMap<>();
    long version = 0;
    // An attempt that did not commit has version 0, so all unknown ones precede the first add.
    for (PackedTransaction transaction : transactions) {
      if (transaction.commitVersion != version) {
        addsByKey.forEach(this::indexAdds);
        addsByKey.clear();
        version = transaction.commitVersion;
      }
      if (transaction.outcome == Outcome.UNKNOWN) {
        indexUnknownAttempt(transaction);
      } else if (transaction.outcome == Outcome.COMMITTED) {
        transaction.unpackWrites().forEach(write -> appendWrite(transaction, write));
        for (Add add : transaction.adds) {
          addsByKey
              .computeIfAbsent(add.key(), _ -> new ArrayList<>())
              .add(new CommittedAdd(transaction, add));
        }
      }
    }
    addsByKey.forEach(this::indexAdds);
    keyHistories.values().forEach(KeyHistory::propagateAcknowledgements);
    if (transactions.stream().anyMatch(transaction -> !transaction.scans.isEmpty())) {
      sortedKeys.addAll(keyHistories.keySet());
    }
  }

  void inferInitialRows(PackedTransaction transaction) {
    for (Read read : expandReads(transaction)) {
      if (read.writeVersion() <= options.maxInitialVersion() && !isPossibleUnknownWrite(read)) {
        getKeyHistory(read.key())
            .inferInitialRow(read.writeVersion(), read.valueId(), read.isCounter());
      }
    }
  }

  /** Returns the reads, the scanned rows, and an absent read for each other key of a scan. */
  List<Read> expandReads(PackedTransaction transaction) {
    List<Read> reads = transaction.unpackReads();
    for (Scan scan : transaction.scans) {
      reads.addAll(scan.rows());
      Set<Long> presentKeys = new HashSet<>();
      scan.rows().forEach(row -> presentKeys.add(row.key()));
      for (long key : sortedKeys.subSet(scan.firstKey(), true, scan.lastKey(), true)) {
        if (!presentKeys.contains(key)) {
          reads.add(new Read(key, 0, TransactionRecord.ABSENT, scan.startTime()));
        }
      }
    }
    return reads;
  }

  KeyHistory getKeyHistory(long key) {
    return keyHistories.computeIfAbsent(key, _ -> new KeyHistory());
  }

  boolean isPossibleUnknownWrite(Read read) {
    return (read.isCounter() && getKeyHistory(read.key()).hasUnknownCounterValues)
        || (!unknownWrites.isEmpty()
            && unknownWrites.contains(new Write(read.key(), read.valueId(), read.isCounter())));
  }

  /** Returns whether {@code key} may have had a state that its history lacks. */
  boolean hasUnknownState(long key) {
    return keysWithUnknownWrites.contains(key) || getKeyHistory(key).hasUnknownCounterValues;
  }

  private void indexUnknownAttempt(PackedTransaction transaction) {
    for (Write write : transaction.unpackWrites()) {
      unknownWrites.add(write);
      keysWithUnknownWrites.add(write.key());
      // After an unknown delete or byte string, no add commits until a put defines the value.
      getKeyHistory(write.key()).hasUnknownCounterValues |= write.isCounter();
    }
    transaction.adds.forEach(add -> getKeyHistory(add.key()).hasUnknownCounterValues = true);
  }

  private boolean appendWrite(PackedTransaction transaction, Write write) {
    KeyHistory key = getKeyHistory(write.key());
    int index = key.findIndex(transaction.commitVersion);
    if (key.getVersion(index) == transaction.commitVersion) {
      violationListener.accept(
          Kind.DUPLICATE_VERSION,
          "%s wrote key %s, which also has %s"
              .formatted(
                  transaction,
                  options.keyFormatter().apply(write.key()),
                  key.describeWrite(index)));
      return false;
    }
    key.appendWrite(transaction, write.valueId(), write.isCounter());
    return true;
  }

  /** Turns all adds to one key at one version into one write. */
  private void indexAdds(long keyNumber, List<CommittedAdd> adds) {
    KeyHistory key = getKeyHistory(keyNumber);
    PackedTransaction firstAdder = adds.getFirst().transaction;
    int index = key.findIndex(firstAdder.commitVersion);
    key.hasUnknownCounterValues |= index < 0 && options.maxInitialVersion() > 0;
    if (!key.hasUnknownCounterValues) {
      checkBounds(key, index, adds);
    }
    long value = key.getValueId(index);
    for (CommittedAdd committed : adds) {
      value += committed.add.delta();
    }
    if (appendWrite(firstAdder, new Write(keyNumber, value, true))) {
      adds.subList(1, adds.size()).forEach(committed -> key.shareLastWrite(committed.transaction));
    }
  }

  /** Adds that share a version have no order, so each must be allowed after any of the others. */
  private void checkBounds(KeyHistory key, int index, List<CommittedAdd> adds) {
    BigInteger lowest = BigInteger.valueOf(key.getValueId(index));
    BigInteger highest = lowest;
    for (CommittedAdd committed : adds) {
      lowest = lowest.add(BigInteger.valueOf(Math.min(committed.add.delta(), 0)));
      highest = highest.add(BigInteger.valueOf(Math.max(committed.add.delta(), 0)));
    }
    for (CommittedAdd committed : adds) {
      Add add = committed.add;
      if (!key.isCounter(index)
          || !add.isAllowedAt(lowest.subtract(BigInteger.valueOf(Math.min(add.delta(), 0))))
          || !add.isAllowedAt(highest.subtract(BigInteger.valueOf(Math.max(add.delta(), 0))))) {
        violationListener.accept(
            Kind.BOUND_EXCEEDED,
            "%s applied %s, one of %d adds of that version, to key %s, which was %s since %s"
                .formatted(
                    committed.transaction,
                    add,
                    adds.size(),
                    options.keyFormatter().apply(add.key()),
                    key.isCounter(index) ? key.getValueId(index) : "not a counter",
                    key.describeWrite(index)));
      }
    }
  }
}
