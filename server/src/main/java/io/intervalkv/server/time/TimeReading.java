package io.intervalkv.server.time;

/**
 * The time from which a leader selects a version. The leader reports that version only after a
 * replication round, and only if {@link ClusterClock#isDisproved} is then false.
 *
 * @param versionMicros an upper bound of the cluster time if {@code isSynchronized}. Otherwise it
 *     is one that a step of the time may have passed, or an estimate
 * @param rawMicros the raw clock at the reading
 */
public record TimeReading(long versionMicros, long rawMicros, boolean isSynchronized) {}
