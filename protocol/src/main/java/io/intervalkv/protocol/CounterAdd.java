package io.intervalkv.protocol;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;

/**
 * Adds {@code delta} to a counter, provided that the result is from {@code min} through {@code
 * max}.
 */
public record CounterAdd(long delta, long min, long max) implements Encodable {
  /** Returns whether adding to {@code value} keeps the bounds, without an overflow. */
  public boolean isAllowedAt(long value) {
    long result = value + delta;
    boolean isOverflow = ((value ^ result) & (delta ^ result)) < 0;
    return !isOverflow && result >= min && result <= max;
  }

  @Override
  public String toString() {
    return "CounterAdd[min=" + min + ", max=" + max + "]";
  }

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeLong(delta);
    writer.writeLong(min);
    writer.writeLong(max);
  }

  public static CounterAdd decode(BinaryReader reader) {
    return new CounterAdd(reader.readLong(), reader.readLong(), reader.readLong());
  }
}
