package io.intervalkv.bench.measurement;

/** Totals over all nodes for the measured period. */
public record ServerMeasurements(
    long cpuMicros,
    long packetCount,
    long syncCount,
    long electionCount,
    long maxUndecidedMillis) {}
