package io.intervalkv.protocol.cluster;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.MalformedDataException;

/** The unsigned 32-bit hash positions from {@code start} up to, but excluding, {@code end}. */
public record HashRange(long start, long end) implements Encodable {
  public static final long SPACE_SIZE = 1L << Integer.SIZE;
  public static final HashRange EMPTY = new HashRange(0, 0);

  public boolean contains(int hashPosition) {
    long position = Integer.toUnsignedLong(hashPosition);
    return position >= start && position < end;
  }

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeVarLong(start);
    writer.writeVarLong(end);
  }

  public static HashRange decode(BinaryReader reader) {
    HashRange range = new HashRange(reader.readVarLong(), reader.readVarLong());
    if (range.start < 0 || range.start > range.end || range.end > SPACE_SIZE) {
      throw new MalformedDataException("invalid " + range);
    }
    return range;
  }
}
