package io.intervalkv.storage.wal;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;

/**
 * How far a log is durable. It covers every entry, term and vote, so a disk whose position is below
 * one that was reported earlier is an old disk. Opening a log does not advance it.
 */
public record DurablePosition(long incarnation, long batchSequence)
    implements Comparable<DurablePosition>, Encodable {
  /** The position of an empty log. */
  public static final DurablePosition START = new DurablePosition(0, 0);

  public static DurablePosition decode(BinaryReader reader) {
    return new DurablePosition(reader.readVarLong(), reader.readVarLong());
  }

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeVarLong(incarnation);
    writer.writeVarLong(batchSequence);
  }

  @Override
  public int compareTo(DurablePosition other) {
    return incarnation != other.incarnation
        ? Long.compare(incarnation, other.incarnation)
        : Long.compare(batchSequence, other.batchSequence);
  }
}
