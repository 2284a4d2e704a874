package io.intervalkv.server.shard.replicated;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.MalformedDataException;
import java.util.Arrays;

/**
 * An immutable superset of some creation times, as a few intervals. With only a maximum, one id
 * from a client whose clock is far ahead would make the set contain every new id.
 */
public final class CreationTimeSet implements Encodable {
  static final CreationTimeSet EMPTY = new CreationTimeSet(new long[0]);
  private static final int MAX_INTERVAL_COUNT = 8;

  /** A time that is less than this above an interval extends it. */
  private static final long MAX_EXTENSION_MICROS = 1_000_000;

  /** The inclusive start and end of each interval, in ascending order. */
  private final long[] limits;

  private CreationTimeSet(long[] limits) {
    this.limits = limits;
  }

  public boolean containsTime(long micros) {
    int index = findInterval(micros);
    return index < limits.length && limits[index] <= micros;
  }

  public CreationTimeSet addTime(long micros) {
    if (containsTime(micros)) {
      return this;
    }
    int index = findInterval(micros);
    if (index > 0 && Long.compareUnsigned(micros - limits[index - 1], MAX_EXTENSION_MICROS) < 0) {
      long[] extended = limits.clone();
      extended[index - 1] = micros;
      return new CreationTimeSet(extended);
    }
    long[] inserted = Arrays.copyOf(limits, limits.length + 2);
    System.arraycopy(limits, index, inserted, index + 2, limits.length - index);
    inserted[index] = micros;
    inserted[index + 1] = micros;
    CreationTimeSet result = new CreationTimeSet(inserted);
    return inserted.length > 2 * MAX_INTERVAL_COUNT ? result.closeSmallestGap() : result;
  }

  /**
   * Joins the intervals that start before {@code micros}, which frees intervals for later times.
   */
  CreationTimeSet joinIntervalsBefore(long micros) {
    CreationTimeSet result = this;
    while (result.limits.length > 2 && result.limits[2] < micros) {
      result = result.closeGap(1);
    }
    return result;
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

  private CreationTimeSet closeSmallestGap() {
    int smallestIndex = 1;
    for (int index = 3; index < limits.length - 1; index += 2) {
      if (getRelativeGap(index) < getRelativeGap(smallestIndex)) {
        smallestIndex = index;
      }
    }
    return closeGap(smallestIndex);
  }

  /**
   * Divides by the distance from the first interval, so that the gap after the present stays open.
   */
  private double getRelativeGap(int endIndex) {
    double gapEndMicros = (double) limits[endIndex + 1];
    return (gapEndMicros - (double) limits[endIndex]) / (gapEndMicros - (double) limits[1]);
  }

  private CreationTimeSet closeGap(int endIndex) {
    long[] joined = Arrays.copyOf(limits, limits.length - 2);
    System.arraycopy(limits, endIndex + 2, joined, endIndex, joined.length - endIndex);
    return new CreationTimeSet(joined);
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
