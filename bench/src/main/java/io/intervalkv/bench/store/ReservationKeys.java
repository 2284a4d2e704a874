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

  private static final byte[] NO_SORT_KEY = {};

  private final long runId;
  private final byte resourcePrefix;
  private final ClusterMap map;

  public ReservationKeys(ReservationParameters parameters, ClusterMap map) {
    this.runId = parameters.runId();
    this.resourcePrefix = (byte) (parameters.hasCounters() ? 'c' : 'r');
    this.map = map;
  }

  Key createResourceKey(int resourceIndex) {
    return createKey(ByteBuffer.allocate(5).put(resourcePrefix).putInt(resourceIndex).array());
  }

  /** Returns the key whose value is the number of resources that a complete load has written. */
  Key createLoadMarkerKey() {
    return createKey(new byte[] {'l'});
  }

  Key createShipmentKey(ShipmentId shipmentId) {
    return createKey(
        ByteBuffer.allocate(17)
            .put((byte) 's')
            .putLong(runId)
            .putInt(shipmentId.clientIndex())
            .putInt(shipmentId.sequence())
            .array());
  }

  @Override
  public int getShardCount() {
    return map.getDataShards().size();
  }

  @Override
  public int findResourceShard(int resourceIndex) {
    return findShard(createResourceKey(resourceIndex));
  }

  @Override
  public int findShipmentShard(ShipmentId shipmentId) {
    return findShard(createShipmentKey(shipmentId));
  }

  int findShard(Key key) {
    return map.findShard(key.getHashPosition()).shardId();
  }

  private static Key createKey(byte[] partition) {
    return Key.of(NAMESPACE, partition, NO_SORT_KEY);
  }
}
