package io.intervalkv.server.formation;

import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.BinaryWriter;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.transport.formation.ClusterInitializer;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings that all initial nodes must share. They are fixed when the cluster forms.
 *
 * @param initialNodes the advertised addresses of the initial nodes. They are sorted by host, then
 *     by port; node ids follow this order, starting at 1.
 * @param replicationFactor no cluster forms if it exceeds the count of initial nodes
 */
public record ClusterSettings(List<NodeAddress> initialNodes, int shardCount, int replicationFactor)
    implements ClusterSource, Encodable {
  public static final int DEFAULT_REPLICATION_FACTOR = 3;
  public static final int MAX_SHARD_COUNT = 65_536;

  public ClusterSettings {
    initialNodes =
        initialNodes.stream()
            .sorted(Comparator.comparing(NodeAddress::host).thenComparingInt(NodeAddress::port))
            .toList();
    if (initialNodes.isEmpty() || new HashSet<>(initialNodes).size() != initialNodes.size()) {
      throw new IllegalArgumentException(
          "the initial nodes " + initialNodes + " must be one or more distinct addresses");
    }
    if (shardCount < 1 || shardCount > MAX_SHARD_COUNT) {
      throw new IllegalArgumentException(
          "shard count " + shardCount + " is outside 1 to " + MAX_SHARD_COUNT);
    }
    if (replicationFactor < 1) {
      throw new IllegalArgumentException("replication factor " + replicationFactor + " is below 1");
    }
  }

  /** Has the default replication factor, or one replica on each node if there are fewer. */
  public ClusterSettings(List<NodeAddress> initialNodes, int shardCount) {
    this(initialNodes, shardCount, Math.min(DEFAULT_REPLICATION_FACTOR, initialNodes.size()));
  }

  /** Returns why the initial nodes cannot hold {@link #replicationFactor} replicas, or null. */
  public @Nullable String findReplicationError() {
    return ClusterInitializer.findReplicationError(replicationFactor, initialNodes.size());
  }

  @Override
  public List<NodeAddress> contacts() {
    return initialNodes;
  }

  @Override
  public int findNodeId(NodeAddress address) {
    return initialNodes.indexOf(address) + 1;
  }

  @Override
  public void encode(BinaryWriter writer) {
    writer.writeList(initialNodes);
    writer.writeVarLong(shardCount);
    writer.writeVarLong(replicationFactor);
  }

  static ClusterSettings decode(BinaryReader reader) {
    try {
      return new ClusterSettings(
          reader.readList(NodeAddress::decode), reader.readVarInt(), reader.readVarInt());
    } catch (IllegalArgumentException exception) {
      throw new MalformedDataException(
          "invalid cluster settings: " + exception.getMessage(), exception);
    }
  }

  @Override
  public String toString() {
    return "initial nodes %s, shard count %d, replication factor %d"
        .formatted(initialNodes, shardCount, replicationFactor);
  }
}
