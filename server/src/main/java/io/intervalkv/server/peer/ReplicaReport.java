package io.intervalkv.server.peer;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.raft.LogPosition;

/**
 * The election state of one replica, for a member that has restarted.
 *
 * @param lastPosition the end of its log, or {@link LogPosition#START} if it cannot become leader
 */
public record ReplicaReport(int shardId, long term, LogPosition lastPosition) implements Encodable {
  @Override
  public void encode(BinaryWriter writer) {
    writer.writeVarLong(shardId);
    writer.writeVarLong(term);
    writer.writeVarLong(lastPosition.index());
    writer.writeVarLong(lastPosition.term());
  }

  static ReplicaReport decode(BinaryReader reader) {
    return new ReplicaReport(
        reader.readVarInt(),
        reader.readVarLong(),
        new LogPosition(reader.readVarLong(), reader.readVarLong()));
  }
}
