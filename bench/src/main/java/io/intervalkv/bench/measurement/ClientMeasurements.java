package io.intervalkv.bench.measurement;

import java.util.List;
import java.util.Map;

/**
 * What one client process measured.
 *
 * @param seconds one window for each second of the measured period
 * @param cpuMicros the CPU time of the whole process in that period
 * @param packetCount its socket writes in that period
 * @param failureCounts the number of failed requests for each cause
 * @param abortCounts the number of aborted attempts for each reason
 */
public record ClientMeasurements(
    List<WindowStatistics> seconds,
    long cpuMicros,
    long packetCount,
    Map<String, Long> failureCounts,
    Map<String, Long> abortCounts) {}
