package io.intervalkv.server.time;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;

/**
 * What one node knows about the cluster time at one moment.
 *
 * @param earliestMicros a lower bound, or 0 if the node has none
 * @param latestMicros an upper bound, or 0. A step can pass it once {@code leaseMicros} is 0
 * @param epoch identifies a period without a step of the cluster time, and increases; 0 if the node
 *     has had no upper bound since its start or its last long pause, or only one beside a lower
 *     bound that may stem from wall clocks
 * @param leaseMicros for how much longer no node's lower bound can pass this upper bound
 * @param wallOffsetMicros the median wall clock of the metadata replicas minus the cluster time
 * @param isCurrent whether leaders may serve from {@code earliestMicros}. After a restart or a
 *     pause, that takes a sample of the reference, or the timeout of any leader
 */
record TimeSample(
    long earliestMicros,
    long latestMicros,
    long epoch,
    long leaseMicros,
    long wallOffsetMicros,
    boolean isCurrent)
    implements Encodable {
  @Override
  public void encode(BinaryWriter writer) {
    writer.writeLong(earliestMicros);
    writer.writeLong(latestMicros);
    writer.writeLong(epoch);
    writer.writeVarLong(leaseMicros);
    writer.writeLong(wallOffsetMicros);
    writer.writeBoolean(isCurrent);
  }

  static TimeSample decode(BinaryReader reader) {
    return new TimeSample(
        reader.readNonNegativeLong(),
        reader.readNonNegativeLong(),
        reader.readLong(),
        reader.readVarInt(),
        reader.readLong(),
        reader.readBoolean());
  }
}
