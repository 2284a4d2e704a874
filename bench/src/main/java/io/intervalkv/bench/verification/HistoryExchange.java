package io.intervalkv.bench.verification;

import io.intervalkv.bench.machine.ClockOffset;
import io.intervalkv.bench.machine.MachineGroup;
import io.intervalkv.bench.workload.Booking;
import io.intervalkv.bench.workload.ReservationParameters;
import io.intervalkv.protocol.codec.BinaryReader;
import java.io.IOException;
import java.util.BitSet;

/**
 * Brings each request to the machines that check one of its keys, and checks this machine's part.
 */
final class HistoryExchange {
  private final MachineGroup group;
  private final int machineIndex;
  private final HistoryPartition partition;
  private final ClockOffset clockOffset;
  private final ReservationHistory history;
  private final Outboxes outboxes;
  private final BitSet destinations = new BitSet();

  /**
   * @param clockOffset measured before the first request
   */
  HistoryExchange(
      MachineGroup group,
      ReservationParameters parameters,
      HistoryPartition partition,
      ClockOffset clockOffset) {
    this.group = group;
    this.machineIndex = group.getSettings().machineIndex();
    this.partition = partition;
    this.clockOffset = clockOffset;
    this.history =
        new ReservationHistory(parameters, key -> partition.findMachine(key) == machineIndex);
    this.outboxes = new Outboxes(group);
  }

  /** Adds a request whose outcome is settled. {@code commitVersion} is 0 if it did not commit. */
  void addRequest(LoggedRequest localEntry, long commitVersion) {
    Booking booking = localEntry.request().booking();
    if (!partition.hasCheckedKey(booking)) {
      return;
    }
    destinations.clear();
    addDestination(HistoryPartition.encodeShipmentKey(booking.shipmentId()));
    for (int resourceIndex : booking.resourceIndexes()) {
      addDestination(resourceIndex);
    }
    LoggedRequest entry = localEntry.shiftTimes(clockOffset.nanos());
    for (int index = -1; (index = destinations.nextSetBit(index + 1)) >= 0; ) {
      if (index == machineIndex) {
        history.addRequest(entry, commitVersion);
      } else {
        entry.encode(outboxes.getWriter(index));
        outboxes.getWriter(index).writeLong(commitVersion);
      }
    }
  }

  /** Is collective. Returns the number of transactions in this machine's part. */
  int checkHistory(long loadVersion, Violations violations)
      throws IOException, InterruptedException {
    // The clocks of two machines may be wrong in opposite directions.
    long maxClockSkewNanos =
        2 * group.findMaximum(clockOffset.computeMaxErrorUntil(group.measureClockOffset()));
    outboxes.exchangeRecords(this::addRemoteRequest);
    int transactionCount = history.getTransactionCount();
    history
        .findViolations(loadVersion, maxClockSkewNanos)
        .forEach(violation -> violations.addViolation(violation.toString()));
    return transactionCount;
  }

  private void addRemoteRequest(BinaryReader reader) {
    history.addRequest(LoggedRequest.decode(reader), reader.readLong());
  }

  private void addDestination(long key) {
    int index = partition.findMachine(key);
    if (index != HistoryPartition.UNCHECKED) {
      destinations.set(index);
    }
  }
}
