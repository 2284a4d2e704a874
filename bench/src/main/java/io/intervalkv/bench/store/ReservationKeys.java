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

  /** Separate, so that an enumeration of the resources reads no shipments of earlier runs. */
  public static final String SHIPMENT_NAMESPACE = NAMESPACE + "-shipments";

  private static final int RESOURCE_KEY_BYTES = 1 + Integer.BYTES;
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
    return createKey(NAMESPACE, encodeResourcePartition(resourceIndex));
  }

  /** Returns a negative number if {@code key}, which is in {@link #NAMESPACE}, is no resource. */
  int findResourceIndex(Key key) {
    byte[] partition = key.getPartition();
    return partition.length == RESOURCE_KEY_BYTES
            && partition[0] == resourcePrefix
            && key.getSort().length == 0
        ? ByteBuffer.wrap(partition).getInt(1)
        : -1;
  }

  /** Returns the key whose value is the number of resources that a complete load has written. */
  Key createLoadMarkerKey() {
    return createKey(NAMESPACE, new byte[] {'l'});
  }

  Key createShipmentKey(ShipmentId shipmentId) {
    return createKey(SHIPMENT_NAMESPACE, encodeShipmentPartition(shipmentId));
  }

  @Override
  public int getShardCount() {
    return map.getDataShards().size();
  }

  @Override
  public int findResourceShard(int resourceIndex) {
    return findShard(Key.computeHashPosition(encodeResourcePartition(resourceIndex)));
  }

  @Override
  public int findShipmentShard(ShipmentId shipmentId) {
    return findShard(Key.computeHashPosition(encodeShipmentPartition(shipmentId)));
  }

  int findShard(int hashPosition) {
    return map.findShard(hashPosition).shardId();
  }

  private byte[] encodeResourcePartition(int resourceIndex) {
    return ByteBuffer.allocate(RESOURCE_KEY_BYTES)
        .put(resourcePrefix)
        .putInt(resourceIndex)
        .array();
  }

  private byte[] encodeShipmentPartition(ShipmentId shipmentId) {
    return ByteBuffer.allocate(17)
        .put((byte) 's')
        .putLong(runId)
        .putInt(shipmentId.clientIndex())
        .putInt(shipmentId.sequence())
        .array();
  }

  private static Key createKey(String namespace, byte[] partition) {
    return Key.of(namespace, partition, NO_SORT_KEY);
  }
}
