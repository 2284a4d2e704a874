package io.intervalkv.server.gossip;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import org.jspecify.annotations.Nullable;

/**
 * Tells another node the epoch of the sender's cluster map.
 *
 * @param map that map, if the receiver has reported a lower epoch
 */
record GossipFrame(long epoch, @Nullable ClusterMap map) implements Encodable {
  @Override
  public void encode(BinaryWriter writer) {
    writer.writeVarLong(epoch);
    writer.writeNullable(map);
  }

  static GossipFrame decode(BinaryReader reader) {
    GossipFrame frame =
        new GossipFrame(reader.readVarLong(), reader.readNullable(ClusterMap::decode));
    reader.requireEnd();
    return frame;
  }
}
