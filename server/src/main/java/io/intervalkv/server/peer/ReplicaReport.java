package io.intervalkv.server.peer;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.raft.LogPosition;
import io.intervalkv.raft.Membership;

/**
 * The election state of one replica, for a member that has restarted.
 *
 * @param lastPosition the end of its log, or {@link LogPosition#START} if it cannot become leader
 * @param membership the one at the end of its log
 * @param generation that of the shard in the sender's map
 */
public record ReplicaReport(
    int shardId, long term, LogPosition lastPosition, Membership membership, long generation)
    implements Encodable {
  @Override
  public void encode(BinaryWriter writer) {
    writer.writeVarLong(shardId);
    writer.writeVarLong(term);
    writer.writeVarLong(lastPosition.index());
    writer.writeVarLong(lastPosition.term());
    writer.writeBytes(membership.encodeToBytes());
    writer.writeVarLong(generation);
  }

  static ReplicaReport decode(BinaryReader reader) {
    return new ReplicaReport(
        reader.readVarInt(),
        reader.readVarLong(),
        new LogPosition(reader.readVarLong(), reader.readVarLong()),
        RaftMessageCodec.decodeMembership(reader),
        reader.readVarLong());
  }
}
