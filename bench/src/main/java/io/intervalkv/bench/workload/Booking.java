package io.intervalkv.bench.workload;

/**
 * The plan of one shipment.
 *
 * @param resourceIndexes the distinct resources that the booking and its release read
 * @param takenMask bit {@code i} is set if the booking takes one unit from {@code
 *     resourceIndexes[i]}
 * @param releaseDelayNanos the time from the booking's arrival until its release is due, or {@link
 *     #NEVER_RELEASED}
 */
public record Booking(
    ShipmentId shipmentId, int[] resourceIndexes, int takenMask, long releaseDelayNanos) {
  public static final long NEVER_RELEASED = -1;

  public boolean isTaken(int position) {
    return (takenMask >> position & 1) != 0;
  }

  /** Returns the number of keys that the booking, or its release, writes. */
  public int getWriteCount() {
    return Integer.bitCount(takenMask) + 1;
  }

  /** Returns the same booking without the resources that it only reads. */
  Booking dropUntakenResources() {
    int[] takenIndexes = new int[Integer.bitCount(takenMask)];
    int takenCount = 0;
    for (int position = 0; position < resourceIndexes.length; position++) {
      if (isTaken(position)) {
        takenIndexes[takenCount++] = resourceIndexes[position];
      }
    }
    return new Booking(shipmentId, takenIndexes, (1 << takenCount) - 1, releaseDelayNanos);
  }

  public boolean isResourceTaken(int resourceIndex) {
    for (int position = 0; position < resourceIndexes.length; position++) {
      if (resourceIndexes[position] == resourceIndex) {
        return isTaken(position);
      }
    }
    return false;
  }

  public int countHotWrites(HotSet hotSet) {
    int hotWriteCount = 0;
    for (int position = 0; position < resourceIndexes.length; position++) {
      if (isTaken(position) && hotSet.contains(resourceIndexes[position])) {
        hotWriteCount++;
      }
    }
    return hotWriteCount;
  }
}
