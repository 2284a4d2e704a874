package io.intervalkv.bench.measurement;

import java.util.List;

/**
 * Totals and maxima over all nodes for the measured period.
 *
 * @param leadingNodeCountBySecond the nodes that led a data shard at the end of each second
 */
public record ServerMeasurements(
    long cpuMicros,
    long allocatedBytes,
    long maxCollectorPauseMillis,
    long packetCount,
    long syncCount,
    long electionCount,
    long maxUndecidedMillis,
    List<Long> electionCountBySecond,
    List<Integer> leadingNodeCountBySecond) {}
