package io.intervalkv.server.formation;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.FormatRange;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The durable identity of a data directory.
 *
 * @param diskId random; chosen at the first start on the directory
 * @param cluster null until the node has joined a cluster
 * @param nodeId 0 until the node has joined a cluster
 * @param recoveringShardIds the shards whose replicas lost their data and have not caught up
 * @param historyNumbersByShardId the latest history with a commit, of hosted and confirmed shards
 */
public record NodeRecord(
    long diskId,
    @Nullable KnownCluster cluster,
    int nodeId,
    List<Integer> recoveringShardIds,
    SortedMap<Integer, Long> historyNumbersByShardId)
    implements Encodable {
  public NodeRecord {
    recoveringShardIds = List.copyOf(recoveringShardIds);
    historyNumbersByShardId = Collections.unmodifiableSortedMap(historyNumbersByShardId);
  }

  private NodeRecord(
      long diskId, @Nullable KnownCluster cluster, int nodeId, List<Integer> recoveringShardIds) {
    this(diskId, cluster, nodeId, recoveringShardIds, new TreeMap<>());
  }

  static NodeRecord createUnformatted(long diskId) {
    return new NodeRecord(diskId, null, 0, List.of());
  }

  /**
   * Returns the record of this disk as a member of {@code joined}. A disk other than the founding
   * one replaces a disk that may have voted and acknowledged entries, so its replicas must recover.
   */
  NodeRecord joinCluster(KnownCluster joined, int memberNodeId) {
    List<Long> diskIds = joined.founding().diskIds();
    boolean isFoundingDisk =
        memberNodeId <= diskIds.size() && diskIds.get(memberNodeId - 1) == diskId;
    List<Integer> lostShardIds =
        isFoundingDisk
            ? List.of()
            : joined.map().listHostedShards(memberNodeId).stream().map(ShardInfo::shardId).toList();
    return new NodeRecord(diskId, joined, memberNodeId, lostShardIds);
  }

  public NodeRecord withMap(ClusterMap map) {
    List<Integer> hostedIds =
        map.listHostedShards(nodeId).stream().map(ShardInfo::shardId).toList();
    SortedMap<Integer, Long> historyNumbers = new TreeMap<>(historyNumbersByShardId);
    historyNumbers.keySet().retainAll(hostedIds);
    return new NodeRecord(
        diskId,
        requireCluster().withMap(map),
        nodeId,
        recoveringShardIds.stream().filter(hostedIds::contains).toList(),
        historyNumbers);
  }

  public long getHistoryNumber(int shardId) {
    return historyNumbersByShardId.getOrDefault(shardId, 0L);
  }

  public NodeRecord withHistoryNumber(int shardId, long historyNumber) {
    SortedMap<Integer, Long> historyNumbers = new TreeMap<>(historyNumbersByShardId);
    historyNumbers.put(shardId, historyNumber);
    return new NodeRecord(diskId, cluster, nodeId, recoveringShardIds, historyNumbers);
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
    return cluster == null && !recoveringShardIds.isEmpty();
  }

  public NodeRecord completeRecovery(int shardId) {
    return new NodeRecord(
        diskId,
        cluster,
        nodeId,
        recoveringShardIds.stream().filter(id -> id != shardId).toList(),
        historyNumbersByShardId);
  }

  public KnownCluster requireCluster() {
    return Objects.requireNonNull(cluster, "the node has not joined a cluster");
  }

  /**
   * Returns the entry of this node in its map.
   *
   * @throws NodeRemovedException if the node was removed
   */
  public NodeInfo requireMember() {
    ClusterMap map = requireCluster().map();
    if (!map.hasNode(nodeId)) {
      throw new NodeRemovedException(
          "node %d was removed from cluster %016x. To add this machine again, empty its data directory and start it with --join"
              .formatted(nodeId, map.getClusterId()));
    }
    return map.getNode(nodeId);
  }

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeLong(diskId);
    writer.writeNullable(cluster);
    writer.writeVarLong(nodeId);
    writer.writeIntArray(recoveringShardIds.stream().mapToInt(Integer::intValue).toArray());
    if (writer.getFormatVersion() >= FormatRange.VERSION_7) {
      historyNumbersByShardId.forEach(
          (shardId, historyNumber) -> {
            writer.writeVarLong(shardId);
            writer.writeVarLong(historyNumber);
          });
    }
  }

  static NodeRecord decode(BinaryReader reader) {
    return new NodeRecord(
        reader.readLong(),
        reader.readNullable(KnownCluster::decode),
        reader.readVarInt(),
        reader.readList(BinaryReader::readVarInt),
        decodeHistoryNumbers(reader));
  }

  private static SortedMap<Integer, Long> decodeHistoryNumbers(BinaryReader reader) {
    SortedMap<Integer, Long> historyNumbers = new TreeMap<>();
    while (reader.hasRemaining()) {
      historyNumbers.put(reader.readVarInt(), reader.readVarLong());
    }
    return historyNumbers;
  }
}
