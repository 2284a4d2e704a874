package io.intervalkv.protocol.flow;

/**
 * The values of flow control. No safety property depends on them.
 *
 * @param loopDelayNanos the target for the time that input waits for an event loop
 * @param logDelayNanos the target for the time that prepares queue for replication
 * @param minRequestCount a loop with fewer requests in a sample interval is not throttled
 */
public record FlowControlSettings(
    long loopDelayNanos,
    long logDelayNanos,
    long sampleIntervalNanos,
    int minRequestCount,
    long minBackoffNanos,
    long maxBackoffNanos) {
  public static final FlowControlSettings DEFAULT =
      new FlowControlSettings(5_000_000, 60_000_000, 10_000_000, 8, 10_000_000, 250_000_000);
}
