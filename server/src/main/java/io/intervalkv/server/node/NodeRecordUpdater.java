package io.intervalkv.server.node;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Release;
import io.intervalkv.server.formation.NodeRecord;
import io.intervalkv.server.formation.NodeRecordStore;
import io.intervalkv.server.formation.SettingsCheck;
import java.util.function.Consumer;

/**
 * Updates the record of a node that has joined its cluster. Confined to loop 0.
 *
 * <p>A map takes effect only once it is durable. A node would otherwise restart with a map that
 * lacks a replica which votes already, and delete it.
 */
final class NodeRecordUpdater {
  private final NodeRecordStore store;
  private final Consumer<NodeRecord> onMapStored;
  private final Release release;
  private NodeRecord record;
  private boolean isStoringMap;

  NodeRecordUpdater(
      NodeRecordStore store, NodeRecord record, Release release, Consumer<NodeRecord> onMapStored) {
    this.release = release;
    this.store = store;
    this.record = record;
    this.onMapStored = onMapStored;
  }

  /** Adopts {@code map} if it is a later epoch of this cluster. */
  void offerMap(ClusterMap map) {
    ClusterMap latestMap = record.requireCluster().map();
    if (map.getClusterId() == latestMap.getClusterId() && map.getEpoch() > latestMap.getEpoch()) {
      SettingsCheck.verifyFormat(map, release);
      record = record.withMap(map);
      if (!isStoringMap) {
        storeMap();
      }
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
