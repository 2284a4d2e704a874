package io.intervalkv.server.peer;

/**
 * Detects a replication connection that is much slower than the control connection to the same
 * peer. It times one ping at a time on the former, which the peer confirms in its own pings.
 */
final class ReplicationProbe {

  /** Large entries may take their time at 5 MB/s. */
  private static final long TRANSFER_NANOS_PER_BYTE = 200;

  /** Frames from this size carry large values, whose queue would follow the leadership. */
  private static final long MIN_LARGE_FRAME_BYTES = 128 << 10;

  /** A link that delivers them at 2 MB/s is saturated, and not throttled. */
  private static final long LARGE_FRAME_NANOS_PER_BYTE = 500;

  private final long maxDelayNanos;

  /** The send time of the ping in flight, or 0. */
  private long sentNanos;

  /** Negative while the ping may be behind large entries. */
  private long delayNanos;

  private long lastDelayNanos;

  /** The size of the large frames that follow the latest timed ping. */
  private long largeFrameBytes;

  /** Like {@link #delayNanos}, but without the time for all large frames ahead of the ping. */
  private long excessNanos;

  private long lastExcessNanos;

  ReplicationProbe(FailureDetectionSettings settings) {
    maxDelayNanos = settings.thresholds().maxReplicationDelay().toNanos();
  }

  boolean isInFlight() {
    return sentNanos != 0;
  }

  /**
   * @param backlogBytes the size of the entries that may still be ahead of the ping
   */
  void recordPing(long pingSentNanos, long backlogBytes) {
    if (!isInFlight()) {
      sentNanos = pingSentNanos;
      delayNanos = -backlogBytes * TRANSFER_NANOS_PER_BYTE;
      excessNanos = Math.min(delayNanos, -largeFrameBytes * LARGE_FRAME_NANOS_PER_BYTE);
      largeFrameBytes = 0;
    }
  }

  void recordFrame(long sizeBytes) {
    largeFrameBytes += sizeBytes >= MIN_LARGE_FRAME_BYTES ? sizeBytes : 0;
  }

  /**
   * Handles a ping of the peer. Only these advance the delay, so a stall of either side does not.
   *
   * @param echoNanos see {@link PeerFrame.Ping#replicationEchoNanos}
   * @param elapsedNanos the time since the peer's previous ping, and at most one tick
   */
  void handleEcho(long echoNanos, long elapsedNanos) {
    if (!isInFlight()) {
      return;
    }
    delayNanos += elapsedNanos;
    excessNanos += elapsedNanos;
    if (echoNanos >= sentNanos) {
      sentNanos = 0;
      lastDelayNanos = delayNanos;
      lastExcessNanos = excessNanos;
    }
  }

  /** Returns whether heartbeats would be late on the replication connection. */
  boolean isDelayed(long roundTripNanos) {
    return Math.max(delayNanos, lastDelayNanos) > maxDelayNanos / 3 + roundTripNanos;
  }

  boolean isThrottled(long roundTripNanos) {
    return Math.max(excessNanos, lastExcessNanos) > maxDelayNanos + 2 * roundTripNanos;
  }
}
