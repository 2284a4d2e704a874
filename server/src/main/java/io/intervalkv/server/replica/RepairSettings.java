package io.intervalkv.server.replica;

import java.time.Duration;

/**
 * Bounds on the repair of replicas. Its chunks share connections with log entries, so those in
 * flight bound the delay that a repair adds to other shards.
 *
 * @param fullRateCount how many repairs a loop sends, and receives, at the full rate. More of them
 *     share that total.
 * @param windowChunkCount the chunks of one repair that are sent and not yet written
 * @param retryDelay how long a step makes no progress before the receiver asks for its status, and
 *     the delay after a failed step
 * @param silenceTimeout how long a source keeps a step whose receiver is silent, and a receiver
 *     first waits for a stalled source
 * @param progressTimeout how long a step may make no progress although its source responds, and by
 *     how much a responsive member may lag while the leader retains the log for it
 * @param absenceTimeout how long the leader retains the log for an unresponsive member. After a
 *     longer absence, a repair is faster than a replay.
 * @param spaceRetryDelay the minimum delay after a copy that did not fit, whose deletion makes room
 *     for the same failure
 */
public record RepairSettings(
    int fullRateCount,
    int chunkBytes,
    int windowChunkCount,
    Duration retryDelay,
    Duration silenceTimeout,
    Duration progressTimeout,
    Duration absenceTimeout,
    Duration spaceRetryDelay) {
  public static final RepairSettings DEFAULT =
      new RepairSettings(
          2,
          128 << 10,
          4,
          Duration.ofMillis(500),
          Duration.ofSeconds(5),
          Duration.ofMinutes(2),
          Duration.ofSeconds(30),
          Duration.ofMinutes(5));

  public RepairSettings {
    if (fullRateCount < 1 || chunkBytes < 1 || windowChunkCount < 1) {
      throw new IllegalArgumentException(
          "fullRateCount=%d, chunkBytes=%d and windowChunkCount=%d must be positive"
              .formatted(fullRateCount, chunkBytes, windowChunkCount));
    }
  }

  public RepairSettings withLogRetention(Duration newProgressTimeout, Duration newAbsenceTimeout) {
    return new RepairSettings(
        fullRateCount,
        chunkBytes,
        windowChunkCount,
        retryDelay,
        silenceTimeout,
        newProgressTimeout,
        newAbsenceTimeout,
        spaceRetryDelay);
  }
}
