package io.intervalkv.bench.verification;

import io.intervalkv.bench.verification.LoggedRequest.ObservedRead;
import io.intervalkv.bench.workload.Booking;
import io.intervalkv.bench.workload.ReservationParameters;
import io.intervalkv.bench.workload.ShipmentId;
import io.intervalkv.history.History;
import io.intervalkv.history.HistoryChecker;
import io.intervalkv.history.TransactionRecord;
import io.intervalkv.history.TransactionRecord.Add;
import io.intervalkv.history.TransactionRecord.Outcome;
import io.intervalkv.history.TransactionRecord.Read;
import io.intervalkv.history.TransactionRecord.Write;
import io.intervalkv.history.Violation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * Translates logged requests for the {@link HistoryChecker}, with only the keys of one part of a
 * {@link HistoryPartition}. A resource's value id is its capacity.
 */
final class ReservationHistory {
  private static final long SHIPMENT_VALUE_ID = 0;
  private static final long LOAD_SESSION_ID = Integer.MAX_VALUE;

  private final History history = new History();
  private final ReservationParameters parameters;
  private final LongPredicate isCheckedKey;
  private final BitSet usedCounters = new BitSet();

  ReservationHistory(ReservationParameters parameters, LongPredicate isCheckedKey) {
    this.isCheckedKey = isCheckedKey;
    this.parameters = parameters;
  }

  /** Adds a request whose outcome is settled. {@code commitVersion} is 0 if it did not commit. */
  void addRequest(LoggedRequest entry, long commitVersion) {
    if (entry.reads().isEmpty() && !(parameters.hasCounters() && commitVersion > 0)) {
      return;
    }
    Booking booking = entry.request().booking();
    boolean isRelease = entry.request().isRelease();
    List<Read> reads = new ArrayList<>();
    List<Write> writes = new ArrayList<>();
    List<Add> adds = new ArrayList<>();
    for (int position = 0; position < booking.resourceIndexes().length; position++) {
      int resourceIndex = booking.resourceIndexes()[position];
      if (!isCheckedKey.test(resourceIndex)) {
        continue;
      }
      if (parameters.hasCounters()) {
        usedCounters.set(resourceIndex);
        adds.add(new Add(resourceIndex, isRelease ? 1 : -1, 0, Long.MAX_VALUE));
        continue;
      }
      ObservedRead read = entry.reads().get(position);
      reads.add(new Read(resourceIndex, read.writeVersion(), read.capacity()));
      if (booking.isTaken(position)) {
        writes.add(new Write(resourceIndex, read.capacity() + (isRelease ? 1L : -1L)));
      }
    }
    ShipmentId shipmentId = booking.shipmentId();
    long shipmentKey = HistoryPartition.encodeShipmentKey(shipmentId);
    if (isCheckedKey.test(shipmentKey)) {
      if (isRelease) {
        reads.add(new Read(shipmentKey, entry.reads().getLast().writeVersion(), SHIPMENT_VALUE_ID));
      }
      writes.add(new Write(shipmentKey, isRelease ? TransactionRecord.ABSENT : SHIPMENT_VALUE_ID));
    }
    history.addTransaction(
        new TransactionRecord(
            history.getTransactionCount(),
            entry.getSessionId(),
            entry.startNanos(),
            entry.outcome() == LoggedRequest.Outcome.UNKNOWN
                ? TransactionRecord.NEVER
                : entry.endNanos(),
            commitVersion > 0 ? Outcome.COMMITTED : Outcome.NOT_COMMITTED,
            commitVersion,
            reads,
            commitVersion > 0 ? writes : List.of(),
            commitVersion > 0 ? adds : List.of(),
            List.of()));
  }

  int getTransactionCount() {
    return history.getTransactionCount();
  }

  List<Violation> findViolations(long loadVersion, long maxClockSkewNanos) {
    if (parameters.hasCounters()) {
      // No request reads a counter, so the checker can only know its values from the load.
      List<Write> writes =
          usedCounters.stream()
              .mapToObj(index -> new Write(index, parameters.capacity(), true))
              .toList();
      history.addTransaction(
          new TransactionRecord(
              history.getTransactionCount(),
              LOAD_SESSION_ID,
              0,
              0,
              Outcome.COMMITTED,
              loadVersion,
              List.of(),
              writes));
    }
    return HistoryChecker.findViolations(
        history,
        new HistoryChecker.Options(
            true,
            parameters.hasCounters() ? 0 : loadVersion,
            HistoryPartition::formatKey,
            maxClockSkewNanos));
  }
}
