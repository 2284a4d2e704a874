package io.intervalkv.server.shard.replicated;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.MalformedDataException;
import java.util.Arrays;

/**
 * A superset of some creation times, as a few intervals. With only a maximum, one id from a client
 * whose clock is far ahead would make the set contain every new id.
 */
public final class CreationTimeSet implements Encodable {
  private static final int MAX_INTERVAL_COUNT = 8;

  /** A time that is less than this above an interval extends it. */
  private static final long MAX_EXTENSION_MICROS = 1_000_000;

  /** The inclusive start and end of each interval, in ascending order. */
  private long[] limits;

  CreationTimeSet() {
    this(new long[0]);
  }

  private CreationTimeSet(long[] limits) {
    this.limits = limits;
  }

  public boolean containsTime(long micros) {
    int index = findInterval(micros);
    return index < limits.length && limits[index] <= micros;
  }

  public void addTime(long micros) {
    if (containsTime(micros)) {
      return;
    }
    int index = findInterval(micros);
    if (index > 0 && Long.compareUnsigned(micros - limits[index - 1], MAX_EXTENSION_MICROS) < 0) {
      limits[index - 1] = micros;
      return;
    }
    long[] inserted = Arrays.copyOf(limits, limits.length + 2);
    System.arraycopy(limits, index, inserted, index + 2, limits.length - index);
    inserted[index] = micros;
    inserted[index + 1] = micros;
    limits = inserted;
    if (limits.length > 2 * MAX_INTERVAL_COUNT) {
      closeSmallestGap();
    }
  }

  CreationTimeSet createCopy() {
    return new CreationTimeSet(limits.clone());
  }

  /**
   * Joins the intervals that start before {@code micros}, which frees intervals for later times.
   */
  void joinIntervalsBefore(long micros) {
    while (limits.length > 2 && limits[2] < micros) {
      closeGap(1);
    }
  }

  /**
   * Returns the index of the start of the first interval that does not end before {@code micros}.
   */
  private int findInterval(long micros) {
    int index = 0;
    while (index < limits.length && limits[index + 1] < micros) {
      index += 2;
    }
    return index;
  }

  private void closeSmallestGap() {
    int smallestIndex = 1;
    for (int index = 3; index < limits.length - 1; index += 2) {
      if (getRelativeGap(index) < getRelativeGap(smallestIndex)) {
        smallestIndex = index;
      }
    }
    closeGap(smallestIndex);
  }

  /**
   * Divides by the distance from the first interval, so that the gap after the present stays open.
   */
  private double getRelativeGap(int endIndex) {
    double gapEndMicros = (double) limits[endIndex + 1];
    return (gapEndMicros - (double) limits[endIndex]) / (gapEndMicros - (double) limits[1]);
  }

  private void closeGap(int endIndex) {
    long[] joined = Arrays.copyOf(limits, limits.length - 2);
    System.arraycopy(limits, endIndex + 2, joined, endIndex, joined.length - endIndex);
    limits = joined;
  }

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeVarLong(limits.length / 2);
    for (long limit : limits) {
      writer.writeLong(limit);
    }
  }

  static CreationTimeSet decode(BinaryReader reader) {
    int intervalCount = reader.readVarInt();
    if (intervalCount > MAX_INTERVAL_COUNT) {
      throw new MalformedDataException(
          "intervalCount=" + intervalCount + " exceeds " + MAX_INTERVAL_COUNT);
    }
    long[] limits = new long[2 * intervalCount];
    Arrays.setAll(limits, _ -> reader.readLong());
    return new CreationTimeSet(limits);
  }
}
