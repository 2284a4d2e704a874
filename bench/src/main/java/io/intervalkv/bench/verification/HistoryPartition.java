package io.intervalkv.bench.verification;

import io.intervalkv.bench.workload.Booking;
import io.intervalkv.bench.workload.ShipmentId;

/**
 * Divides the keys into parts by a hash, of which machine {@code i} checks part {@code i}. Leaving
 * keys out of a valid history leaves it valid, so every violation in a part is one of the run.
 *
 * @param partCount 1 for a check of the whole history; 0 for none
 * @param checkedPartCount the parts that have a machine
 * @param salt selects other keys in each run
 */
public record HistoryPartition(int partCount, int checkedPartCount, long salt) {
  public static final HistoryPartition NONE = new HistoryPartition(0, 0, 0);
  public static final HistoryPartition WHOLE = new HistoryPartition(1, 1, 0);

  static final int UNCHECKED = -1;

  public double getCheckedKeyRatio() {
    return partCount == 0 ? 0 : (double) checkedPartCount / partCount;
  }

  /** Returns whether the history check needs what the requests of {@code booking} have read. */
  public boolean hasCheckedKey(Booking booking) {
    for (int resourceIndex : booking.resourceIndexes()) {
      if (findMachine(resourceIndex) != UNCHECKED) {
        return true;
      }
    }
    return findMachine(encodeShipmentKey(booking.shipmentId())) != UNCHECKED;
  }

  /** Returns the index of the machine that checks {@code key}, or {@link #UNCHECKED}. */
  int findMachine(long key) {
    // The finalizer of SplitMix64. Hot resources have indexes at a fixed stride.
    long hash = key + salt;
    hash = (hash ^ hash >>> 30) * 0xBF58476D1CE4E5B9L;
    hash = (hash ^ hash >>> 27) * 0x94D049BB133111EBL;
    int partIndex = (int) Math.unsignedMultiplyHigh(hash, partCount);
    return partIndex < checkedPartCount ? partIndex : UNCHECKED;
  }

  /** A resource's key is its index, and shipments have negative keys. */
  static long encodeShipmentKey(ShipmentId shipmentId) {
    return ~((long) shipmentId.clientIndex() << Integer.SIZE | shipmentId.sequence());
  }

  static String formatKey(long key) {
    return key >= 0
        ? "resource " + key
        : new ShipmentId((int) (~key >>> Integer.SIZE), (int) ~key).toString();
  }
}
