package io.intervalkv.protocol.cluster;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;

/**
 * The replacement of one replica of a shard, which its leader carries out.
 *
 * @param source the endpoint of the replica that is replaced
 * @param target the endpoint of the new replica. It may vote and lead before the map lists it among
 *     the shard's replicas.
 * @param isCancelled whether the leader must abandon the move, unless the target votes already
 */
public record ReplicaMove(int source, int target, boolean isCancelled) implements Encodable {
  @Override
  public void encode(BinaryWriter writer) {
    writer.writeVarLong(source);
    writer.writeVarLong(target);
    writer.writeBoolean(isCancelled);
  }

  static ReplicaMove decode(BinaryReader reader) {
    return new ReplicaMove(reader.readVarInt(), reader.readVarInt(), reader.readBoolean());
  }
}
