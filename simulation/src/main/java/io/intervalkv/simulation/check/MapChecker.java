package io.intervalkv.simulation.check;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeState;
import io.intervalkv.protocol.cluster.ReplicaMove;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.simulation.runtime.SimulationFailure;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Checks that an epoch has one map, and that no change weakens a shard. */
public final class MapChecker {
  private final TreeMap<Long, ClusterMap> mapsByEpoch = new TreeMap<>();

  public Optional<ClusterMap> findLatestMap() {
    return Optional.ofNullable(mapsByEpoch.lastEntry()).map(Map.Entry::getValue);
  }

  public void checkMap(ClusterMap map) {
    ClusterMap knownMap = mapsByEpoch.get(map.getEpoch());
    // Until the first election, a wiped founder can create another cluster.
    if (knownMap == null || mapsByEpoch.lastKey() == 1) {
      mapsByEpoch.put(map.getEpoch(), map);
      ClusterMap previous = mapsByEpoch.get(map.getEpoch() - 1);
      if (previous != null) {
        map.listAllShards().forEach(shard -> checkShard(previous, map, shard));
      }
    } else if (map.getClusterId() != knownMap.getClusterId()
        || !map.getNodes().equals(knownMap.getNodes())
        || !map.listAllShards().equals(knownMap.listAllShards())) {
      throw new SimulationFailure("epoch " + map.getEpoch() + " has two different maps");
    }
  }

  private static void checkShard(ClusterMap previous, ClusterMap map, ShardInfo shard) {
    ShardInfo previousShard = previous.getShard(shard.shardId());
    List<Integer> planned = shard.listPlannedReplicas();
    ReplicaMove move = shard.move();
    boolean mayLoseZone =
        move == null
            || move.equals(previousShard.move())
            || map.getNode(Endpoints.getNodeId(move.source())).state() == NodeState.REMOVING;
    // After a confirmation of the metadata shard or of its own, a leader reports its voters.
    boolean isCorrection =
        Math.max(map.getEpoch(), shard.generation()) > Integer.MAX_VALUE
            && shard.generation() > previousShard.generation() + 3;
    if (planned.stream().map(Endpoints::getNodeId).distinct().count()
            != previousShard.replicas().size()
        || !(isCorrection || previousShard.listMembers().containsAll(shard.replicas()))
        || (!mayLoseZone && countZones(map, planned) < countZones(map, shard.replicas()))) {
      throw new SimulationFailure(
          "epoch %d changes %s to %s".formatted(map.getEpoch(), previousShard, shard));
    }
  }

  private static long countZones(ClusterMap map, List<Integer> endpoints) {
    return endpoints.stream()
        .map(id -> map.getNode(Endpoints.getNodeId(id)).zone())
        .distinct()
        .count();
  }
}
