package io.intervalkv.cli.server;

import io.intervalkv.client.ClusterStatus;
import io.intervalkv.client.ClusterStatus.ShardHealth;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.server.runtime.ReplicaInspector;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Judges the other replicas of a stopped node as {@code intervalkv status} does.
 *
 * @param tlsDirectory null for plaintext connections
 */
record StatusInspector(@Nullable Path tlsDirectory) implements ReplicaInspector {
  private static final Logger LOGGER = LoggerFactory.getLogger(StatusInspector.class);

  private static final int MIN_REPLICA_COUNT = 3;

  /** A signal waits for a running inspection. */
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private static final DatabaseOptions OPTIONS =
      new DatabaseOptions(TIMEOUT, TIMEOUT, TIMEOUT).withAdministrativeSession();

  @Override
  public OptionalLong measureRepairBytes(ClusterMap localMap, int nodeId) {
    List<NodeAddress> addresses =
        localMap.getNodes().stream()
            .filter(node -> node.nodeId() != nodeId)
            .map(NodeInfo::address)
            .toList();
    ConnectString otherNodes = new ConnectString(addresses, localMap.getClusterId(), tlsDirectory);
    try (Database database = Database.connect(otherNodes.toString(), OPTIONS)) {
      return sumRepairBytes(database.getClusterStatus(), localMap, nodeId);
    } catch (RuntimeException exception) {
      LOGGER.debug("Cannot get the status from {}", otherNodes, exception);
      return OptionalLong.empty();
    }
  }

  /**
   * Checks every shard, because the disk can hold a replica that no map lists. The files of a
   * removed node are the operator's, so its result is empty too.
   */
  static OptionalLong sumRepairBytes(ClusterStatus status, ClusterMap localMap, int nodeId) {
    ClusterMap map = status.map();
    List<ShardHealth> shards = status.getShardHealth();
    if (map.getEpoch() < localMap.getEpoch()
        || !map.hasNode(nodeId)
        || map.listAllShards().stream().anyMatch(shard -> shard.move() != null)
        || !shards.stream().allMatch(shard -> isHealthyWithout(shard, nodeId))) {
      return OptionalLong.empty();
    }
    return OptionalLong.of(
        shards.stream()
            .filter(shard -> shard.healthyReplicaCount() < shard.replicaCount())
            .mapToLong(ShardHealth::sizeBytes)
            .sum());
  }

  /** A healthy replica with {@code nodeId} belongs to a second process. */
  private static boolean isHealthyWithout(ShardHealth shard, int nodeId) {
    return shard.isServing()
        && shard.replicaCount() >= MIN_REPLICA_COUNT
        && shard.replicas().stream()
            .allMatch(replica -> replica.isHealthy() == (replica.node().nodeId() != nodeId));
  }
}
