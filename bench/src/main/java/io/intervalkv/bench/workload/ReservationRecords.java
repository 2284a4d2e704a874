package io.intervalkv.bench.workload;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * Encodes the workload's values. A resource is the run id, its index, the remaining capacity and
 * incompressible padding. A shipment is the list of the resources that it took one unit from.
 */
public final class ReservationRecords {
  public static final int RESOURCE_BYTES = 256;

  private static final int INDEX_OFFSET = Long.BYTES;
  private static final int CAPACITY_OFFSET = INDEX_OFFSET + Integer.BYTES;

  private ReservationRecords() {}

  public static byte[] encodeResource(long runId, int resourceIndex, int remainingCapacity) {
    byte[] value = new byte[RESOURCE_BYTES];
    // Equals the output of nextBytes, which is slower because it stores single bytes.
    ByteBuffer padding = ByteBuffer.wrap(value).order(ByteOrder.LITTLE_ENDIAN);
    for (SplittableRandom random = new SplittableRandom(resourceIndex); padding.hasRemaining(); ) {
      padding.putLong(random.nextLong());
    }
    ByteBuffer.wrap(value).putLong(runId).putInt(resourceIndex).putInt(remainingCapacity);
    return value;
  }

  /** Returns whether every byte except the capacity is as it was loaded. */
  public static boolean isIntactResource(byte[] value, long runId, int resourceIndex) {
    return value.length == RESOURCE_BYTES
        && Arrays.equals(value, encodeResource(runId, resourceIndex, getRemainingCapacity(value)));
  }

  /**
   * Returns the record that a stored value stands for in this run. With reused data, the record of
   * an earlier run stands for a full resource, so that a run needs neither a load nor a baseline to
   * be verified.
   */
  public static byte[] adoptResource(byte[] storedValue, ReservationParameters parameters) {
    if (!parameters.isDataReused()
        || storedValue.length != RESOURCE_BYTES
        || ByteBuffer.wrap(storedValue).getLong() == parameters.runId()) {
      return storedValue;
    }
    byte[] value = storedValue.clone();
    ByteBuffer.wrap(value)
        .putLong(parameters.runId())
        .putInt(CAPACITY_OFFSET, parameters.capacity());
    return value;
  }

  public static int getRemainingCapacity(byte[] resourceValue) {
    return ByteBuffer.wrap(resourceValue).getInt(CAPACITY_OFFSET);
  }

  /** Returns a copy of {@code resourceValue} whose capacity differs by {@code delta}. */
  public static byte[] addCapacity(byte[] resourceValue, int delta) {
    byte[] value = resourceValue.clone();
    ByteBuffer.wrap(value).putInt(CAPACITY_OFFSET, getRemainingCapacity(value) + delta);
    return value;
  }

  public static byte[] encodeShipment(Booking booking) {
    ByteBuffer buffer = ByteBuffer.allocate(Integer.bitCount(booking.takenMask()) * Integer.BYTES);
    for (int position = 0; position < booking.resourceIndexes().length; position++) {
      if (booking.isTaken(position)) {
        buffer.putInt(booking.resourceIndexes()[position]);
      }
    }
    return buffer.array();
  }

  /** Returns the indexes of the resources that a shipment took from. */
  public static int[] decodeShipment(byte[] shipmentValue) {
    int[] resourceIndexes = new int[shipmentValue.length / Integer.BYTES];
    ByteBuffer.wrap(shipmentValue).asIntBuffer().get(resourceIndexes);
    return resourceIndexes;
  }
}
