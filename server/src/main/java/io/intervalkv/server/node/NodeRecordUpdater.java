package io.intervalkv.server.node;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.Release;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.server.formation.NodeRecord;
import io.intervalkv.server.formation.NodeRecordStore;
import io.intervalkv.server.formation.SettingsCheck;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Updates the record of a node that has joined its cluster. Confined to loop 0.
 *
 * <p>A map takes effect only once it is durable. A node would otherwise restart with a map that
 * lacks a replica which votes already, and delete it.
 */
final class NodeRecordUpdater {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeRecordUpdater.class);

  private final NodeRecordStore store;
  private final Consumer<NodeRecord> onMapStored;
  private final Consumer<ClusterMap> onMapRefused;
  private final Release release;
  private NodeRecord record;
  private boolean isStoringMap;
  private long refusedEpoch;

  NodeRecordUpdater(
      NodeRecordStore store,
      NodeRecord record,
      Release release,
      Consumer<NodeRecord> onMapStored,
      Consumer<ClusterMap> onMapRefused) {
    this.release = release;
    this.store = store;
    this.record = record;
    this.onMapStored = onMapStored;
    this.onMapRefused = onMapRefused;
  }

  /** Adopts {@code map} if it is a later epoch of this cluster. */
  void offerMap(ClusterMap map) {
    ClusterMap latestMap = record.requireCluster().map();
    if (map.getClusterId() == latestMap.getClusterId() && map.getEpoch() > latestMap.getEpoch()) {
      if (hasLostMoves(latestMap, map)) {
        onMapRefused.accept(map);
        return;
      }
      SettingsCheck.verifyFormat(map, release);
      record = record.withMap(map);
      if (!isStoringMap) {
        storeMap();
      }
    }
  }

  /**
   * Returns whether {@code map} would delete a replica that the latest history of a hosted shard
   * needs, because a false confirmation has discarded moves: from the map, or from the shard's log.
   * The shard's leader corrects the map, and needs the present one until then. Format 6 has no
   * correction, so only a node that would delete a majority's replica refuses it.
   */
  private boolean hasLostMoves(ClusterMap latestMap, ClusterMap map) {
    for (ShardInfo shard : latestMap.listHostedShards(record.nodeId())) {
      ShardInfo offered = map.getShard(shard.shardId());
      List<Integer> droppedIds =
          shard.replicas().stream().filter(id -> !offered.listMembers().contains(id)).toList();
      boolean isRefused =
          map.getFormat().activeVersion() >= FormatRange.VERSION_7
              ? !droppedIds.isEmpty()
              : 2 * droppedIds.size() > shard.replicas().size()
                  && droppedIds.stream().anyMatch(id -> Endpoints.getNodeId(id) == record.nodeId());
      // Only a leader's later report drops a replica, and a leader first reports its history.
      long minGeneration =
          Math.max(shard.generation() + 1, record.getHistoryNumber(shard.shardId()));
      if (isRefused && offered.getReportedGeneration() < minGeneration) {
        if (map.getEpoch() > refusedEpoch) {
          refusedEpoch = map.getEpoch();
          LOGGER.error(
              "This node refuses the map of epoch {}, which would delete replicas of shard {}. It waits for the shard's leader, because a confirmation may have discarded their moves",
              map.getEpoch(),
              shard.shardId());
        }
        return true;
      }
    }
    return false;
  }

  /** The record has the number, because a map can arrive before a loop has opened its log. */
  void recordHistory(int shardId, long historyNumber) {
    if (historyNumber > record.getHistoryNumber(shardId)
        && record.requireCluster().map().getFormat().activeVersion() >= FormatRange.VERSION_7) {
      record = record.withHistoryNumber(shardId, historyNumber);
      store.saveRecord(record, () -> {});
    }
  }

  /** A crash before the record is durable only repeats the recovery. */
  void completeRecovery(int shardId, Runnable onDurable) {
    record = record.completeRecovery(shardId);
    store.saveRecord(record, onDurable);
  }

  private void storeMap() {
    isStoringMap = true;
    NodeRecord stored = record;
    store.saveRecord(
        stored,
        () -> {
          isStoringMap = false;
          if (record.requireCluster().map().getEpoch() > stored.requireCluster().map().getEpoch()) {
            storeMap();
          }
          onMapStored.accept(stored);
        });
  }
}
