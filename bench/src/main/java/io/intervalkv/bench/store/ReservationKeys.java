package io.intervalkv.bench.store;

import io.intervalkv.bench.workload.ReservationParameters;
import io.intervalkv.bench.workload.ShardLayout;
import io.intervalkv.bench.workload.ShipmentId;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.ClusterMap;
import java.nio.ByteBuffer;

/**
 * The workload's keys in IntervalKV. Every run overwrites the same resource keys, so that repeated
 * runs do not grow a cluster by the size of the load. Shipment keys contain the run id.
 */
public final class ReservationKeys implements ShardLayout {
  public static final String NAMESPACE = "intervalkv-bench";

  private final long runId;
  private final byte resourcePrefix;
  private final ClusterMap map;

  public ReservationKeys(ReservationParameters parameters, ClusterMap map) {
    this.runId = parameters.runId();
    this.resourcePrefix = (byte) (parameters.hasCounters() ? 'c' : 'r');
    this.map = map;
  }

  Key createResourceKey(int resourceIndex) {
    return createResourcePartition(resourceIndex).withNamespace(NAMESPACE);
  }

  /** Returns the key whose value is the number of resources that a complete load has written. */
  Key createLoadMarkerKey() {
    return Key.of(new byte[] {'l'}).withNamespace(NAMESPACE);
  }

  Key createShipmentKey(ShipmentId shipmentId) {
    return createShipmentPartition(shipmentId).withNamespace(NAMESPACE);
  }

  @Override
  public int getShardCount() {
    return map.getDataShards().size();
  }

  @Override
  public int findResourceShard(int resourceIndex) {
    return findShard(createResourcePartition(resourceIndex));
  }

  @Override
  public int findShipmentShard(ShipmentId shipmentId) {
    return findShard(createShipmentPartition(shipmentId));
  }

  int findShard(Key key) {
    return map.findShard(key.getHashPosition()).shardId();
  }

  private Key createResourcePartition(int resourceIndex) {
    return Key.of(ByteBuffer.allocate(5).put(resourcePrefix).putInt(resourceIndex).array());
  }

  private Key createShipmentPartition(ShipmentId shipmentId) {
    return Key.of(
        ByteBuffer.allocate(17)
            .put((byte) 's')
            .putLong(runId)
            .putInt(shipmentId.clientIndex())
            .putInt(shipmentId.sequence())
            .array());
  }
}
