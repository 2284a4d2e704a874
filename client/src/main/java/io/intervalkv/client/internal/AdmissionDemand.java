package io.intervalkv.client.internal;

import io.intervalkv.transport.routing.ShardCapacity;
import java.util.List;

/**
 * The windows that an attempt needs.
 *
 * @param largeBytes its share of the {@link ByteWindow}; 0 for a small attempt
 */
record AdmissionDemand(List<ShardCapacity> shards, long largeBytes) {
  static final AdmissionDemand NONE = new AdmissionDemand(List.of(), 0);
}
