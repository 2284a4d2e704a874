package io.intervalkv.cli.server;

import io.intervalkv.client.ClusterStatus;
import io.intervalkv.client.ClusterStatus.ShardHealth;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.server.runtime.ReplicaInspector;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Collectors;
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

  /** A signal waits for a running inspection. */
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private static final DatabaseOptions OPTIONS =
      new DatabaseOptions(TIMEOUT, TIMEOUT, TIMEOUT).withAdministrativeSession();

  @Override
  public OptionalLong measureRepairBytes(ConnectString otherNodes, int nodeId) {
    try (Database database =
        Database.connect(otherNodes.overrideTlsDirectory(tlsDirectory).toString(), OPTIONS)) {
      return sumRepairBytes(database.getClusterStatus(), nodeId);
    } catch (RuntimeException exception) {
      LOGGER.debug("Cannot get the status from {}", otherNodes, exception);
      return OptionalLong.empty();
    }
  }

  static OptionalLong sumRepairBytes(ClusterStatus status, int nodeId) {
    Map<Integer, ShardHealth> healthByShardId =
        status.getShardHealth().stream()
            .collect(Collectors.toMap(ShardHealth::shardId, health -> health));
    List<ShardInfo> shards = status.map().listHostedShards(nodeId);
    long sizeBytes = 0;
    for (ShardInfo shard : shards) {
      ShardHealth health = healthByShardId.get(shard.shardId());
      if (health == null || shard.move() != null || !isHealthyWithout(health, nodeId)) {
        return OptionalLong.empty();
      }
      sizeBytes += health.sizeBytes();
    }
    // The files of a removed node are the operator's.
    return status.map().hasNode(nodeId) ? OptionalLong.of(sizeBytes) : OptionalLong.empty();
  }

  /** A healthy replica with {@code nodeId} belongs to a second process. */
  private static boolean isHealthyWithout(ShardHealth shard, int nodeId) {
    return shard.isServing()
        && shard.replicas().stream()
            .allMatch(replica -> replica.isHealthy() == (replica.node().nodeId() != nodeId));
  }
}
