package io.intervalkv.server.gossip;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.FormatRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells another node the epoch of the sender's cluster map.
 *
 * @param map that map, if the receiver has reported a lower epoch
 * @param suspectedShardIds a report of {@link OutageGossip}, which format 6 omits
 */
record GossipFrame(long epoch, @Nullable ClusterMap map, List<Integer> suspectedShardIds)
    implements Encodable {
  GossipFrame(long epoch, @Nullable ClusterMap map) {
    this(epoch, map, List.of());
  }

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeVarLong(epoch);
    writer.writeNullable(map);
    if (writer.getFormatVersion() >= FormatRange.VERSION_7) {
      writer.writeIntList(suspectedShardIds);
    }
  }

  static GossipFrame decode(BinaryReader reader) {
    GossipFrame frame =
        new GossipFrame(
            reader.readVarLong(),
            reader.readNullable(ClusterMap::decode),
            reader.getFormatVersion() >= FormatRange.VERSION_7
                ? reader.readList(BinaryReader::readVarInt)
                : List.of());
    reader.requireEnd();
    return frame;
  }
}
