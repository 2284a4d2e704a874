package io.intervalkv.raft;

/**
 * The timing and memory bounds of one replica. Sizes count payloads and a fixed overhead per entry.
 *
 * @param heartbeatIntervalNanos at least the tick interval, and at most a third of the smallest
 *     election timeout
 * @param snapshotRetryDelayNanos the delay between a snapshot transfer and the next to that member
 * @param maxAppendBytes the size of one append; a larger entry travels alone
 * @param maxInFlightBytes the upper bound of the unacknowledged size per follower
 * @param maxRetainedBytes the size of applied, durable entries kept in memory for a slow follower.
 *     Each young collection copies them.
 * @param maxBacklogBytes the size of unapplied or non-durable entries above which a follower drops
 *     appends
 */
public record RaftSettings(
    long heartbeatIntervalNanos,
    long snapshotRetryDelayNanos,
    int maxAppendBytes,
    int maxInFlightBytes,
    int maxRetainedBytes,
    int maxBacklogBytes) {
  public static final RaftSettings DEFAULT =
      new RaftSettings(10_000_000, 500_000_000, 256 << 10, 4 << 20, 256 << 10, 32 << 20);

  public RaftSettings {
    requirePositive("heartbeatIntervalNanos", heartbeatIntervalNanos);
    requirePositive("snapshotRetryDelayNanos", snapshotRetryDelayNanos);
    requirePositive("maxAppendBytes", maxAppendBytes);
    requirePositive("maxInFlightBytes", maxInFlightBytes);
    requirePositive("maxRetainedBytes", maxRetainedBytes);
    requirePositive("maxBacklogBytes", maxBacklogBytes);
  }

  private static void requirePositive(String name, long value) {
    if (value <= 0) {
      throw new IllegalArgumentException(name + "=" + value + " must be positive");
    }
  }

  /**
   * Returns the unacknowledged size at which the leader stops sending. A follower drops appends
   * above {@code maxBacklogBytes}, so that limit must hold two windows: one that the follower has
   * yet to apply, and the next.
   */
  int getWindowBytes() {
    return Math.min(maxInFlightBytes, Math.ceilDiv(maxBacklogBytes, 2));
  }

  public RaftSettings withMemoryBounds(int newMaxRetainedBytes, int newMaxBacklogBytes) {
    return new RaftSettings(
        heartbeatIntervalNanos,
        snapshotRetryDelayNanos,
        maxAppendBytes,
        maxInFlightBytes,
        newMaxRetainedBytes,
        newMaxBacklogBytes);
  }
}
