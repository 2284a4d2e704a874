package io.intervalkv.bench.measurement;

import java.util.List;

/** Totals over all nodes for the measured period. */
public record ServerMeasurements(
    long cpuMicros,
    long packetCount,
    long syncCount,
    long electionCount,
    long maxUndecidedMillis,
    List<Long> electionCountBySecond) {}
