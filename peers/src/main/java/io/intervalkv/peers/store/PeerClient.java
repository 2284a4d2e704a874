package io.intervalkv.peers.store;

import io.intervalkv.bench.workload.IndexRange;
import java.util.List;
import java.util.Map;

/** One process's connection to a peer. A blocking call that cannot complete throws. */
public interface PeerClient extends AutoCloseable {
  /** Writes the resources from {@code firstIndex} on. */
  void writeResources(int firstIndex, List<byte[]> values);

  /** Returns when the background work that a load causes has ended. */
  void completeLoad();

  /** Returns the existing resources in {@code range}, by index. */
  Map<Long, byte[]> readResources(IndexRange range);

  /** Returns the existing shipments among {@code shipmentKeys}, by key. */
  Map<Long, byte[]> readShipments(long[] shipmentKeys);

  /** Opens the connections that {@link #startRequest} uses. */
  void prepareRequests();

  /** Runs attempts, without blocking the caller, until {@code request} has a result. */
  void startRequest(PeerRequest request);

  @Override
  void close();
}
