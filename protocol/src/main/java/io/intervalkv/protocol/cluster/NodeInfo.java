package io.intervalkv.protocol.cluster;

import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;

/**
 * A member of the cluster. Node ids start at 1 and are never reused.
 *
 * @param avoidsLeadership whether it is a shard's preferred leader only if no other replica can be
 */
public record NodeInfo(
    int nodeId, NodeAddress address, String zone, int loopCount, boolean avoidsLeadership)
    implements Encodable {
  public NodeInfo(int nodeId, NodeAddress address, String zone, int loopCount) {
    this(nodeId, address, zone, loopCount, false);
  }

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeVarLong(nodeId);
    address.encode(writer);
    writer.writeString(zone);
    writer.writeVarLong(loopCount);
    writer.writeBoolean(avoidsLeadership);
  }

  public static NodeInfo decode(BinaryReader reader) {
    return new NodeInfo(
        reader.readVarInt(),
        NodeAddress.decode(reader),
        reader.readString(),
        reader.readVarInt(),
        reader.readBoolean());
  }
}
