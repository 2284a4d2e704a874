package io.intervalkv.protocol.cluster;

import io.intervalkv.protocol.codec.BinaryReader;
import java.util.List;

/**
 * Reads a cluster map that a release before 0.3.0 has stored. The first start rewrites the node
 * record, and the first applied entry rewrites the header of the metadata shard.
 */
final class LegacyMapDecoder {
  /** The format of release 0.3.0, into which its first start migrates a data directory. */
  private static final int MIGRATED_FORMAT_VERSION = 6;

  /** Precedes the removed addresses and the epoch. Maps before 0.2.0 have neither. */
  private static final long REMOVED_ADDRESSES_MARKER = 0;

  private LegacyMapDecoder() {}

  /** Decodes the fields after {@code clusterId}. */
  static ClusterMap decodeMap(long clusterId, BinaryReader reader) {
    long epoch = reader.readVarLong();
    List<NodeAddress> removedAddresses = List.of();
    if (epoch == REMOVED_ADDRESSES_MARKER) {
      removedAddresses = reader.readList(NodeAddress::decode);
      epoch = reader.readVarLong();
    }
    return new ClusterMap(
        clusterId,
        epoch,
        reader.readVarInt(),
        removedAddresses,
        reader.readList(LegacyMapDecoder::decodeNode),
        ShardInfo.decode(reader),
        reader.readList(ShardInfo::decode),
        new FormatState(MIGRATED_FORMAT_VERSION));
  }

  private static NodeInfo decodeNode(BinaryReader reader) {
    return new NodeInfo(
        reader.readVarInt(),
        NodeAddress.decode(reader),
        reader.readString(),
        reader.readVarInt(),
        reader.readBoolean(),
        reader.readEnum(NodeState.values()),
        reader.readBoolean(),
        Release.UNKNOWN);
  }
}
