package io.intervalkv.server.time;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;

/**
 * A query for the cluster time, or its reply.
 *
 * @param queryMicros the raw clock of the querying node when it sent the query
 * @param wallClockMicros the sender's wall clock
 */
record TimeFrame(long queryMicros, long wallClockMicros, TimeSample sample) implements Encodable {
  @Override
  public void encode(BinaryWriter writer) {
    writer.writeLong(queryMicros);
    writer.writeLong(wallClockMicros);
    sample.encode(writer);
  }

  static TimeFrame decode(BinaryReader reader) {
    TimeFrame frame =
        new TimeFrame(reader.readLong(), reader.readLong(), TimeSample.decode(reader));
    reader.requireEnd();
    return frame;
  }
}
