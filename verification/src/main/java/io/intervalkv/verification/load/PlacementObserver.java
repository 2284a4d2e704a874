package io.intervalkv.verification.load;

import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.verification.history.Event;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Records the zones of each shard's replicas, once for each cluster map that it sees. */
final class PlacementObserver {
  private final Load load;
  private final Recorder recorder;
  private long lastEpoch = -1;

  PlacementObserver(Load load, Recorder recorder) {
    this.load = load;
    this.recorder = recorder;
  }

  void recordNewPlacement() {
    ClusterMap map;
    try {
      map = load.getClusterStatus().map();
    } catch (DatabaseUnavailableException unavailable) {
      return;
    }
    if (map.getEpoch() <= lastEpoch) {
      return;
    }
    lastEpoch = map.getEpoch();
    Map<Integer, List<String>> zonesByShardId = new TreeMap<>();
    for (ShardInfo shard : map.listAllShards()) {
      zonesByShardId.put(
          shard.shardId(),
          shard.replicas().stream()
              .map(Endpoints::getNodeId)
              .distinct()
              .map(nodeId -> map.getNode(nodeId).zone())
              .toList());
    }
    recorder.record(new Event.Placement(lastEpoch, zonesByShardId));
  }
}
