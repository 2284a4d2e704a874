package io.intervalkv.server.formation;

import io.intervalkv.protocol.cluster.ClusterMap;
import org.jspecify.annotations.Nullable;

/** The heap that replicas need without any data. See journal/connection-budgets.md. */
public final class ShardMemory {
  /** Includes the two slabs of 32 KiB that a single buffered write takes. */
  private static final long REPLICA_BYTES = 80 << 10;

  /** Mostly the tables of read versions and outcomes, and 16 KiB of the log's buffer. */
  private static final long LEADER_BYTES = 340 << 10;

  private static final long ROUNDING_MEBIBYTES = 256;

  private ShardMemory() {}

  static void verifyNewMember(ClusterMap map, long heapBytes) {
    String error =
        findError(
            map.getDataShards().size(),
            map.getMetadataShard().replicas().size(),
            map.getNodes().size() + 1,
            heapBytes);
    if (error != null) {
      throw new NodeStartupException(error);
    }
  }

  /**
   * Returns why a node's share of a cluster does not fit into two fifths of {@code heapBytes}, or
   * null. The node may lead all of its replicas, because leaders gather.
   */
  public static @Nullable String findError(
      int shardCount, int replicationFactor, int nodeCount, long heapBytes) {
    long replicaCount =
        Math.ceilDiv((long) shardCount * Math.min(replicationFactor, nodeCount), nodeCount);
    long requiredHeapBytes = replicaCount * (REPLICA_BYTES + LEADER_BYTES) * 5 / 2;
    if (requiredHeapBytes <= heapBytes) {
      return null;
    }
    return "%d shards on %d nodes need --memory-mib %d or more, but this node has %d; add memory or nodes, or use fewer shards"
        .formatted(
            shardCount,
            nodeCount,
            Math.ceilDiv(2 * requiredHeapBytes, ROUNDING_MEBIBYTES << 20) * ROUNDING_MEBIBYTES,
            (2 * heapBytes) >> 20);
  }
}
