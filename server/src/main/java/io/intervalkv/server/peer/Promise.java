package io.intervalkv.server.peer;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.raft.LogPosition;
import io.intervalkv.raft.RaftReplica;

/**
 * States that one admitted process counts toward a majority only beside its witness.
 *
 * @param incarnation that of the promising process
 * @param sequenceNumber rises with each promise of that process
 * @param position the result of {@link RaftReplica#setWitness}
 * @param arbiterNodeId the node that can release it in place of the witness; 0 if the process stops
 * @param ticketId identifies it at the arbiter
 */
public record Promise(
    long incarnation,
    long sequenceNumber,
    long witnessIncarnation,
    LogPosition position,
    int arbiterNodeId,
    long ticketId)
    implements Encodable {
  public boolean hasArbiter() {
    return arbiterNodeId != 0;
  }

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeLong(incarnation);
    writer.writeVarLong(sequenceNumber);
    writer.writeLong(witnessIncarnation);
    writer.writeVarLong(position.index());
    writer.writeVarLong(position.term());
    writer.writeVarLong(arbiterNodeId);
    writer.writeLong(ticketId);
  }

  static Promise decode(BinaryReader reader) {
    return new Promise(
        reader.readLong(),
        reader.readVarLong(),
        reader.readLong(),
        new LogPosition(reader.readVarLong(), reader.readVarLong()),
        reader.readVarInt(),
        reader.readLong());
  }
}
