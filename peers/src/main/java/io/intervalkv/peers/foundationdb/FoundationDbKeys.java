package io.intervalkv.peers.foundationdb;

import java.nio.ByteBuffer;

/**
 * The workload's keys in FoundationDB. A shipment follows a pseudorandom resource in the key order,
 * so that the shards of the load also spread the writes of shipments.
 */
record FoundationDbKeys(int resourceCount) {
  static byte[] createResourceKey(int resourceIndex) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(resourceIndex).array();
  }

  static boolean isResourceKey(byte[] key) {
    return key.length == Integer.BYTES;
  }

  static int getResourceIndex(byte[] resourceKey) {
    return ByteBuffer.wrap(resourceKey).getInt();
  }

  byte[] createShipmentKey(long shipmentKey) {
    return ByteBuffer.allocate(Integer.BYTES + Long.BYTES)
        .putInt(Math.floorMod(shipmentKey >> Integer.SIZE, resourceCount))
        .putLong(shipmentKey)
        .array();
  }
}
