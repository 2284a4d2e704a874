package io.intervalkv.server.node;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.server.replica.ReplicaDriver;
import io.intervalkv.server.replica.ReplicaEnvironment;
import io.intervalkv.server.restart.AdmissionHistories;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The replicas of one loop. It creates and deletes them as the cluster map demands. */
final class HostedReplicas {
  private static final Logger LOGGER = LoggerFactory.getLogger(HostedReplicas.class);

  private final ReplicaEnvironment environment;
  private final NodeTuning tuning;
  private final ClusterMap foundingMap;
  private final LoopStorage storage;
  private final AdmissionHistories admissionHistories;
  private final List<ReplicaDriver> replicas = new ArrayList<>();
  private final Set<Integer> deletingShardIds = new HashSet<>();

  /** Those of {@link #deletingShardIds} that a later map has assigned to this loop again. */
  private final Set<Integer> blockedShardIds = new HashSet<>();

  private @Nullable ReplicaDriver[] replicasByShardId = new ReplicaDriver[0];

  HostedReplicas(
      ReplicaEnvironment environment,
      NodeTuning tuning,
      ClusterMap foundingMap,
      LoopStorage storage,
      AdmissionHistories admissionHistories) {
    this.environment = environment;
    this.tuning = tuning;
    this.foundingMap = foundingMap;
    this.storage = storage;
    this.admissionHistories = admissionHistories;
  }

  List<ReplicaDriver> getReplicas() {
    return replicas;
  }

  @Nullable ReplicaDriver findReplica(int shardId) {
    return shardId < replicasByShardId.length ? replicasByShardId[shardId] : null;
  }

  /**
   * Follows the loop's map. A map drops a member only after its shard has committed a membership
   * without it, so no quorum needs the deleted data.
   */
  void applyMap() {
    ClusterMap map = environment.getClusterMap();
    int endpoint = environment.getEndpoint();
    for (int shardId : storage.listShardIds()) {
      if (!map.getShard(shardId).listMembers().contains(endpoint)) {
        deleteReplica(shardId);
      }
    }
    replicas.forEach(ReplicaDriver::applyMap);
    List<ShardInfo> nodeShards = map.listHostedShards(Endpoints.getNodeId(endpoint));
    for (ShardInfo shard : nodeShards) {
      if (shard.listMembers().contains(endpoint) && findReplica(shard.shardId()) == null) {
        if (deletingShardIds.contains(shard.shardId())) {
          blockedShardIds.add(shard.shardId());
        } else {
          addReplica(shard, Math.max(nodeShards.size(), computeMeanReplicaCount(map)));
        }
      }
    }
  }

  /** Returns whether an unfinished deletion has kept this loop from creating a replica. */
  boolean hasBlockingDeletion() {
    return !blockedShardIds.isEmpty();
  }

  private static int computeMeanReplicaCount(ClusterMap map) {
    return 1
        + Math.ceilDiv(
            map.getDataShards().size() * map.getMetadataShard().replicas().size(),
            map.getNodes().size());
  }

  private void addReplica(ShardInfo shard, int nodeReplicaCount) {
    int shardId = shard.shardId();
    ReplicaDriver replica =
        new ReplicaDriver(
            environment,
            new ReplicaDriver.Settings(
                tuning.limitRaftBuffers(nodeReplicaCount),
                tuning.repair(),
                tuning.failureDetection()),
            foundingMap.getShard(shardId),
            storage.openReplica(shard),
            admissionHistories.getHistory(environment.getEndpoint(), shardId));
    replicas.add(replica);
    if (shardId >= replicasByShardId.length) {
      replicasByShardId = Arrays.copyOf(replicasByShardId, shardId + 1);
    }
    replicasByShardId[shardId] = replica;
  }

  private void deleteReplica(int shardId) {
    ReplicaDriver replica = findReplica(shardId);
    if (replica == null) {
      environment.countEvent("leftover_replicas_found");
    } else {
      replicas.remove(replica);
      replicasByShardId[shardId] = null;
      replica.close();
    }
    deletingShardIds.add(shardId);
    storage.deleteReplica(
        shardId,
        () -> {
          deletingShardIds.remove(shardId);
          blockedShardIds.remove(shardId);
          environment.countEvent("replicas_deleted");
          LOGGER.info(
              "Shard {} has moved to another node or loop, and its data here is deleted", shardId);
          applyMap();
        });
  }
}
