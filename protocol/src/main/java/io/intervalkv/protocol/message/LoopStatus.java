package io.intervalkv.protocol.message;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import java.util.List;

/**
 * The state of one started event loop.
 *
 * @param mapEpoch the epoch of its cluster map
 * @param isStopping whether the node hands over its leaderships before a shutdown
 * @param busyMicros the total time for which the loop has not been waiting for work
 * @param storageDelayMicros the recent mean wait for its log and its state store
 * @param threadDelayMicros the recent mean wait for its thread, which is busy or stalled
 * @param clockOffsetMicros the node's wall clock minus the median one of the metadata replicas
 * @param timeUncertaintyMicros the distance between the node's bounds of the cluster time, or 0 if
 *     the node is not synchronized
 * @param unresponsiveNodeIds the nodes that share a shard with this loop, and do not answer its
 *     pings or requests
 */
public record LoopStatus(
    long mapEpoch,
    boolean isStopping,
    long busyMicros,
    long storageDelayMicros,
    long threadDelayMicros,
    long clockOffsetMicros,
    long timeUncertaintyMicros,
    List<Integer> unresponsiveNodeIds)
    implements Encodable {
  @Override
  public void encode(BinaryWriter writer) {
    writer.writeVarLong(mapEpoch);
    writer.writeBoolean(isStopping);
    writer.writeVarLong(busyMicros);
    writer.writeVarLong(storageDelayMicros);
    writer.writeVarLong(threadDelayMicros);
    writer.writeLong(clockOffsetMicros);
    writer.writeVarLong(timeUncertaintyMicros);
    writer.writeIntList(unresponsiveNodeIds);
  }

  public static LoopStatus decode(BinaryReader reader) {
    return new LoopStatus(
        reader.readVarLong(),
        reader.readBoolean(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readLong(),
        reader.readVarLong(),
        reader.readList(BinaryReader::readVarInt));
  }
}
