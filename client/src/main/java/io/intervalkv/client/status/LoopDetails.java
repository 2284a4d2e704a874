package io.intervalkv.client.status;

import java.util.List;

/**
 * The state of one started event loop.
 *
 * @param mapEpoch the epoch of its cluster map
 * @param isStopping whether the node hands over its leaderships before a shutdown
 * @param busyMicros the total time for which the loop has not been waiting for work
 * @param storageDelayMicros the recent mean wait for its log and its state store
 * @param threadDelayMicros the recent mean wait for its thread, which is busy or stalled
 * @param clockOffsetMicros the node's wall clock minus the median one of the metadata replicas
 * @param timeUncertaintyMicros the distance between the node's bounds of the cluster time, or 0 if
 *     the node is not synchronized, so that real-time order is in doubt
 * @param unresponsiveNodeIds the nodes that share a shard with this loop, and do not answer its
 *     pings or requests
 */
public record LoopDetails(
    long mapEpoch,
    boolean isStopping,
    long busyMicros,
    long storageDelayMicros,
    long threadDelayMicros,
    long clockOffsetMicros,
    long timeUncertaintyMicros,
    List<Integer> unresponsiveNodeIds) {
  /** The mean delay from which a loop or its disk counts as slow. */
  public static final long SLOW_DELAY_MICROS = 12_000;
}
