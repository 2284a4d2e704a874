package io.intervalkv.transport.routing;

import java.util.concurrent.TimeUnit;

/** Learns from a router that requests wait in a standing queue on their way to a leader. */
public interface CongestionListener {
  /** How long an endpoint counts as congested after a call, because throttling hides the queue. */
  long CONGESTION_DURATION_NANOS = TimeUnit.SECONDS.toNanos(3);

  /**
   * Called about every 25 ms for each congested endpoint.
   *
   * @param latencyNanos the lowest latency of recent requests
   * @param targetNanos the highest latency that does not count as congestion; below {@code
   *     latencyNanos}
   * @return false if the listener tolerates this latency, and does not throttle for it
   */
  boolean handleCongestion(long latencyNanos, long targetNanos);
}
