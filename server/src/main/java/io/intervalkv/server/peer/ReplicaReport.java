package io.intervalkv.server.peer;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.raft.LogPosition;
import io.intervalkv.raft.Membership;

/**
 * The state of one replica, for a member that has restarted or knows no leader.
 *
 * @param isLost whether the replica is known to lack data
 * @param isLeader whether the replica leads, and no stalled log keeps it from committing
 * @param areVotersReachable whether all other voters of {@code membership} respond to its loop
 * @param membership the one at {@code lastPosition}, the end of its log
 */
public record ReplicaReport(
    int shardId,
    boolean isLost,
    boolean isLeader,
    boolean areVotersReachable,
    LogPosition lastPosition,
    Membership membership,
    long commitIndex)
    implements Encodable {
  @Override
  public void encode(BinaryWriter writer) {
    writer.writeVarLong(shardId);
    writer.writeBoolean(isLost);
    writer.writeBoolean(isLeader);
    writer.writeBoolean(areVotersReachable);
    writer.writeVarLong(lastPosition.index());
    writer.writeVarLong(lastPosition.term());
    writer.writeBytes(membership.encodeToBytes());
    writer.writeVarLong(commitIndex);
  }

  static ReplicaReport decode(BinaryReader reader) {
    return new ReplicaReport(
        reader.readVarInt(),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readBoolean(),
        new LogPosition(reader.readVarLong(), reader.readVarLong()),
        RaftMessageCodec.decodeMembership(reader),
        reader.readVarLong());
  }
}
