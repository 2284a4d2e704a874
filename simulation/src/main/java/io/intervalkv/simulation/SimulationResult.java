package io.intervalkv.simulation;

import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * The result of one seed.
 *
 * @param traceHash covers the time of every event and the bytes of every frame
 * @param failure the violation or exception that ended the run; null if it passed
 * @param counters how often each fault, outcome and rare code path occurred
 */
public record SimulationResult(
    long seed, long traceHash, @Nullable Throwable failure, SortedMap<String, Long> counters) {}
