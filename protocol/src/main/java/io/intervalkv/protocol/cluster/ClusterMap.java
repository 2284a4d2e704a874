package io.intervalkv.protocol.cluster;

import io.intervalkv.protocol.access.AccessList;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.protocol.codec.MalformedDataException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The immutable membership and shard map of one epoch. */
public final class ClusterMap implements Encodable {
  /** The Raft group that holds this map. Its hash range is empty. Data shard ids start at 1. */
  public static final int METADATA_SHARD_ID = 0;

  /** Starts the encoding. Before 0.3.0 the cluster id did, which is never 0. */
  private static final long ENCODING_MARKER = 0;

  private final long clusterId;
  private final long epoch;
  private final int lastNodeId;
  private final List<NodeAddress> removedAddresses;
  private final List<NodeInfo> nodes;
  private final ShardInfo metadataShard;
  private final List<ShardInfo> dataShards;
  private final FormatState format;
  private final AccessList accessList;
  private final boolean isRestoreRequired;
  private final long[] rangeStarts;
  private final int[] dataShardIds;
  private final Map<Integer, NodeInfo> nodesById = new HashMap<>();
  private final Map<Integer, ShardInfo> shardsById = new HashMap<>();

  /** All lower ids exist. A leader checks each participant of each prepare request. */
  private final int contiguousShardCount;

  /** Creates a map without removed nodes, in the highest format that all of {@code nodes} have. */
  public ClusterMap(
      long clusterId,
      long epoch,
      List<NodeInfo> nodes,
      ShardInfo metadataShard,
      List<ShardInfo> dataShards) {
    this(
        clusterId,
        epoch,
        nodes.stream().mapToInt(NodeInfo::nodeId).max().orElse(0),
        List.of(),
        nodes,
        metadataShard,
        dataShards,
        new FormatState(
            nodes.stream()
                .mapToInt(node -> node.release().formats().maxVersion())
                .min()
                .orElse(FormatRange.NO_VERSION)));
  }

  /**
   * @param clusterId random and not 0
   * @param lastNodeId the highest id that a present or removed node has had
   * @param removedAddresses one for each removed node, except those that an earlier release removed
   * @param dataShards in range order, covering the hash space without gaps
   */
  public ClusterMap(
      long clusterId,
      long epoch,
      int lastNodeId,
      List<NodeAddress> removedAddresses,
      List<NodeInfo> nodes,
      ShardInfo metadataShard,
      List<ShardInfo> dataShards,
      FormatState format) {
    this(
        clusterId,
        epoch,
        lastNodeId,
        removedAddresses,
        nodes,
        metadataShard,
        dataShards,
        format,
        AccessList.EMPTY,
        /* isRestoreRequired= */ false);
  }

  public ClusterMap(
      long clusterId,
      long epoch,
      int lastNodeId,
      List<NodeAddress> removedAddresses,
      List<NodeInfo> nodes,
      ShardInfo metadataShard,
      List<ShardInfo> dataShards,
      FormatState format,
      AccessList accessList,
      boolean isRestoreRequired) {
    this.accessList = accessList;
    this.isRestoreRequired = isRestoreRequired;
    this.format = format;
    this.clusterId = clusterId;
    this.epoch = epoch;
    this.lastNodeId = lastNodeId;
    this.removedAddresses = List.copyOf(removedAddresses);
    this.nodes = List.copyOf(nodes);
    this.metadataShard = metadataShard;
    this.dataShards = List.copyOf(dataShards);
    this.rangeStarts = dataShards.stream().mapToLong(shard -> shard.range().start()).toArray();
    this.dataShardIds = dataShards.stream().mapToInt(ShardInfo::shardId).toArray();
    nodes.forEach(node -> nodesById.put(node.nodeId(), node));
    indexShard(metadataShard);
    long expectedStart = 0;
    for (ShardInfo shard : dataShards) {
      if (shard.range().start() != expectedStart || shard.range().end() <= expectedStart) {
        throw new IllegalArgumentException(
            shard + " must have a non-empty range that starts at " + expectedStart);
      }
      expectedStart = shard.range().end();
      indexShard(shard);
    }
    if (expectedStart != HashRange.SPACE_SIZE) {
      throw new IllegalArgumentException("shard ranges end at " + expectedStart + ", not at 2^32");
    }
    this.contiguousShardCount =
        (int) IntStream.iterate(0, shardsById::containsKey, id -> id + 1).count();
  }

  private void indexShard(ShardInfo shard) {
    if (shardsById.put(shard.shardId(), shard) != null || shard.replicas().isEmpty()) {
      throw new IllegalArgumentException(shard + " has a duplicate id or no replica");
    }
    for (int endpoint : shard.listMembers()) {
      if (Endpoints.getLoopIndex(endpoint) >= getHost(endpoint).loopCount()) {
        throw new IllegalArgumentException(Endpoints.formatEndpoint(endpoint) + " does not exist");
      }
    }
  }

  public long getClusterId() {
    return clusterId;
  }

  public long getEpoch() {
    return epoch;
  }

  public FormatState getFormat() {
    return format;
  }

  public AccessList getAccessList() {
    return accessList;
  }

  public int getLastNodeId() {
    return lastNodeId;
  }

  public List<NodeAddress> getRemovedAddresses() {
    return removedAddresses;
  }

  /** Returns the members in the order of their ids, which has gaps after removals. */
  public List<NodeInfo> getNodes() {
    return nodes;
  }

  public ShardInfo getMetadataShard() {
    return metadataShard;
  }

  public List<ShardInfo> getDataShards() {
    return dataShards;
  }

  /** Returns the metadata shard, and then the data shards. */
  public List<ShardInfo> listAllShards() {
    return Stream.concat(Stream.of(metadataShard), dataShards.stream()).toList();
  }

  /** Returns the shards of which {@code nodeId} has a replica, or is receiving one. */
  public List<ShardInfo> listHostedShards(int nodeId) {
    return listAllShards().stream()
        .filter(
            shard -> shard.listMembers().stream().anyMatch(id -> Endpoints.getNodeId(id) == nodeId))
        .toList();
  }

  public boolean hasNode(int nodeId) {
    return nodesById.containsKey(nodeId);
  }

  public Optional<NodeInfo> findNode(NodeAddress address) {
    return nodes.stream().filter(node -> node.address().equals(address)).findFirst();
  }

  public NodeInfo getNode(int nodeId) {
    NodeInfo node = nodesById.get(nodeId);
    if (node == null) {
      throw new IllegalArgumentException("unknown nodeId=" + nodeId);
    }
    return node;
  }

  /** Returns the node of {@code endpoint}. */
  public NodeInfo getHost(int endpoint) {
    return getNode(Endpoints.getNodeId(endpoint));
  }

  public boolean hasShard(int shardId) {
    return (shardId >= 0 && shardId < contiguousShardCount) || shardsById.containsKey(shardId);
  }

  /** Returns a data shard or the metadata shard. */
  public ShardInfo getShard(int shardId) {
    ShardInfo shard = shardsById.get(shardId);
    if (shard == null) {
      throw new IllegalArgumentException("unknown shardId=" + shardId);
    }
    return shard;
  }

  /** Returns whether the cluster was formed locked, for a restore. That never changes. */
  public boolean isRestoreRequired() {
    return isRestoreRequired;
  }

  public ClusterMap withRestoreRequired(boolean isRequired) {
    return new ClusterMap(
        clusterId,
        epoch,
        lastNodeId,
        removedAddresses,
        nodes,
        metadataShard,
        dataShards,
        format,
        accessList,
        isRequired);
  }

  /** Returns the data shard that owns {@code hashPosition}. */
  public ShardInfo findShard(int hashPosition) {
    return dataShards.get(findShardIndex(hashPosition));
  }

  /** Returns the id of {@link #findShard}, without a cache miss on the shard's object. */
  public int findShardId(int hashPosition) {
    return dataShardIds[findShardIndex(hashPosition)];
  }

  private int findShardIndex(int hashPosition) {
    long position = Integer.toUnsignedLong(hashPosition);
    // With ranges of equal size, this avoids the mispredicted branches of the search.
    int index = (int) ((position * rangeStarts.length) >>> Integer.SIZE);
    if (rangeStarts[index] <= position
        && (index + 1 == rangeStarts.length || position < rangeStarts[index + 1])) {
      return index;
    }
    index = Arrays.binarySearch(rangeStarts, position);
    return index >= 0 ? index : -index - 2;
  }

  /** Includes the version of {@code writer}, because a stored map has no other record of it. */
  @Override
  public void encode(BinaryWriter writer) {
    writer.writeLong(ENCODING_MARKER);
    writer.writeVarLong(writer.getFormatVersion());
    writer.writeLong(clusterId);
    writer.writeVarLong(epoch);
    writer.writeVarLong(lastNodeId);
    writer.writeList(removedAddresses);
    writer.writeList(nodes);
    metadataShard.encode(writer);
    writer.writeList(dataShards);
    format.encode(writer);
    if (writer.getFormatVersion() >= FormatRange.VERSION_7) {
      accessList.encode(writer);
      writer.writeBoolean(isRestoreRequired);
    }
  }

  /** Encodes the map for a disk or a log, in the cluster's active format. */
  public byte[] encodeInActiveFormat() {
    return encodeToBytes(format.activeVersion());
  }

  public static ClusterMap decode(BinaryReader reader) {
    int outerVersion = reader.getFormatVersion();
    try {
      long firstField = reader.readLong();
      if (firstField != ENCODING_MARKER) {
        return LegacyMapDecoder.decodeMap(firstField, reader);
      }
      reader.setFormatVersion(reader.readVarInt());
      return new ClusterMap(
          reader.readLong(),
          reader.readVarLong(),
          reader.readVarInt(),
          reader.readList(NodeAddress::decode),
          reader.readList(NodeInfo::decode),
          ShardInfo.decode(reader),
          reader.readList(ShardInfo::decode),
          FormatState.decode(reader),
          reader.getFormatVersion() >= FormatRange.VERSION_7
              ? AccessList.decode(reader)
              : AccessList.EMPTY,
          reader.getFormatVersion() >= FormatRange.VERSION_7 && reader.readBoolean());
    } catch (IllegalArgumentException exception) {
      throw new MalformedDataException("invalid cluster map: " + exception.getMessage(), exception);
    } finally {
      reader.setFormatVersion(outerVersion);
    }
  }

  /** Returns whether, by their addresses, no two replicas of {@code shard} share a machine. */
  public boolean hasSeparateMachines(ShardInfo shard) {
    return shard.replicas().stream()
            .map(endpoint -> getHost(endpoint).address().getMachineName())
            .distinct()
            .count()
        == shard.replicas().size();
  }
}
