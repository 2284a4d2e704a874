package io.intervalkv.server.replica;

import java.util.concurrent.TimeUnit;

/**
 * Tells whether a leader has stopped committing, whatever the cause. It follows one entry at a time
 * from its append to its application. The leader of a data shard logs the elapsed time in each
 * maintenance interval, so this also works without requests.
 */
final class CommitStallDetector {
  private static final long MAX_COMMIT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private long sampledIndex;

  /** The entry at {@link #sampledIndex} was appended at or before this time. */
  private long sampleNanos;

  /** A replica that does not serve as the leader must pass its applied index as both indexes. */
  void recordProgress(long appliedIndex, long lastIndex, long nowNanos) {
    if (appliedIndex >= Math.min(sampledIndex, lastIndex)) {
      sampledIndex = lastIndex;
      sampleNanos = nowNanos;
    }
  }

  /** Must follow a call of {@link #recordProgress} with the same {@code nowNanos}. */
  boolean isStalled(long nowNanos) {
    return nowNanos - sampleNanos > MAX_COMMIT_NANOS;
  }
}
