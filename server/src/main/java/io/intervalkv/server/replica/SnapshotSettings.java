package io.intervalkv.server.replica;

import java.time.Duration;

/**
 * Bounds on snapshot transfers. They share connections with log entries, so their chunks in flight
 * bound the delay that they add to other shards.
 *
 * @param maxTransferCount the concurrent outgoing transfers of one loop
 * @param windowChunkCount the unacknowledged chunks of one transfer
 * @param resendTimeout how long a transfer makes no progress before its window is sent again
 * @param silenceTimeout how long a receiver may not answer before its transfer is abandoned
 * @param progressTimeout the same for a receiver that answers, but whose disk makes no progress
 * @param spaceRetryDelay the minimum delay after a copy that did not fit, whose deletion makes room
 *     for the same failure
 */
public record SnapshotSettings(
    int maxTransferCount,
    int chunkBytes,
    int windowChunkCount,
    Duration resendTimeout,
    Duration silenceTimeout,
    Duration progressTimeout,
    Duration spaceRetryDelay) {
  static final int MAX_WINDOW_CHUNK_COUNT = 16;

  public static final SnapshotSettings DEFAULT =
      new SnapshotSettings(
          2,
          128 << 10,
          4,
          Duration.ofMillis(500),
          Duration.ofSeconds(5),
          Duration.ofMinutes(2),
          Duration.ofMinutes(5));

  public SnapshotSettings {
    if (maxTransferCount < 1
        || chunkBytes < 1
        || windowChunkCount < 1
        || windowChunkCount > MAX_WINDOW_CHUNK_COUNT) {
      throw new IllegalArgumentException(
          "expected maxTransferCount=%d >= 1, chunkBytes=%d >= 1 and 1 <= windowChunkCount=%d <= %d"
              .formatted(maxTransferCount, chunkBytes, windowChunkCount, MAX_WINDOW_CHUNK_COUNT));
    }
  }
}
