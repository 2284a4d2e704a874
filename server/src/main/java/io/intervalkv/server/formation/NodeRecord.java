package io.intervalkv.server.formation;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The durable identity of a data directory.
 *
 * @param diskId random; chosen at the first start on the directory
 * @param founding null until the node has joined a cluster
 * @param nodeId 0 until the node has joined a cluster
 * @param recoveringShardIds the shards whose replicas lost their data and have not caught up
 */
public record NodeRecord(
    long diskId, @Nullable FoundingRecord founding, int nodeId, List<Integer> recoveringShardIds)
    implements Encodable {
  public NodeRecord {
    recoveringShardIds = List.copyOf(recoveringShardIds);
  }

  static NodeRecord createUnformatted(long diskId) {
    return new NodeRecord(diskId, null, 0, List.of());
  }

  /**
   * Returns the record of this disk as a member of {@code cluster}. A disk other than the founding
   * one replaces a disk that may have voted and acknowledged entries, so its replicas must recover.
   */
  NodeRecord joinCluster(FoundingRecord cluster, int memberNodeId) {
    List<Integer> lostShardIds = new ArrayList<>();
    if (cluster.diskIds().get(memberNodeId - 1) != diskId) {
      for (ShardInfo shard : cluster.listAllShards()) {
        if (shard.replicas().stream().map(Endpoints::getNodeId).toList().contains(memberNodeId)) {
          lostShardIds.add(shard.shardId());
        }
      }
    }
    return new NodeRecord(diskId, cluster, memberNodeId, lostShardIds);
  }

  /**
   * Returns the record of a member that has lost its data and its record. It lists the metadata
   * shard as recovering until it learns its shards from another node.
   */
  static NodeRecord createLostMember(long diskId) {
    return new NodeRecord(diskId, null, 0, List.of(ClusterMap.METADATA_SHARD_ID));
  }

  /** Returns whether this node belonged to a cluster, so that it must not help to create one. */
  public boolean isLostMember() {
    return founding == null && !recoveringShardIds.isEmpty();
  }

  public NodeRecord completeRecovery(int shardId) {
    return new NodeRecord(
        diskId, founding, nodeId, recoveringShardIds.stream().filter(id -> id != shardId).toList());
  }

  /** Returns the founding record of a node that has joined a cluster. */
  public FoundingRecord requireFounding() {
    return Objects.requireNonNull(founding, "the node has not joined a cluster");
  }

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeLong(diskId);
    writer.writeBoolean(founding != null);
    if (founding != null) {
      founding.encode(writer);
    }
    writer.writeVarLong(nodeId);
    writer.writeIntArray(recoveringShardIds.stream().mapToInt(Integer::intValue).toArray());
  }

  static NodeRecord decode(BinaryReader reader) {
    NodeRecord record =
        new NodeRecord(
            reader.readLong(),
            reader.readBoolean() ? FoundingRecord.decode(reader) : null,
            reader.readVarInt(),
            reader.readList(BinaryReader::readVarInt));
    reader.requireEnd();
    return record;
  }
}
