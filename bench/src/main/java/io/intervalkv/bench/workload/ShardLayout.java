package io.intervalkv.bench.workload;

/** Tells the generator where a store keeps the workload's records. */
public interface ShardLayout {
  int getShardCount();

  /** Returns a small, non-negative number that identifies the resource's shard. */
  int findResourceShard(int resourceIndex);

  /** Returns a small, non-negative number that identifies the shipment's shard. */
  int findShipmentShard(ShipmentId shipmentId);
}
