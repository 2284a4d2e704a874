package io.intervalkv.server.peer;

import java.time.Duration;

/**
 * Timeouts between nodes. No safety property depends on them.
 *
 * @param tickInterval how often replicas check their timers, and peers exchange pings
 * @param minElectionTimeout the election timeout for a peer with short and steady delays
 * @param maxElectionTimeout the limit to which measured delays raise the election timeout
 * @param startupElectionTimeout how long a replica that has just started waits for its shard's
 *     preferred leader to campaign
 * @param delayHalfLife how fast a past delay loses its effect on the election timeout
 * @param connectionTimeout how long a peer may send nothing before its connections are replaced
 * @param leaderReturnDelay how long a preferred leader must be healthy and caught up before
 *     leadership is transferred to it
 */
public record FailureDetectionSettings(
    Duration tickInterval,
    Duration minElectionTimeout,
    Duration maxElectionTimeout,
    Duration startupElectionTimeout,
    Duration delayHalfLife,
    Duration connectionTimeout,
    Duration leaderReturnDelay) {
  public static final FailureDetectionSettings DEFAULT =
      new FailureDetectionSettings(
          Duration.ofMillis(10),
          Duration.ofMillis(65),
          Duration.ofSeconds(3),
          Duration.ofMillis(800),
          Duration.ofSeconds(5),
          Duration.ofSeconds(4),
          Duration.ofSeconds(5));

  public FailureDetectionSettings {
    if (!tickInterval.isPositive()
        || !delayHalfLife.isPositive()
        || minElectionTimeout.compareTo(tickInterval.multipliedBy(2)) < 0
        || maxElectionTimeout.compareTo(minElectionTimeout) < 0) {
      throw new IllegalArgumentException(
          ("expected delayHalfLife=%s > 0 and 0 < 2 * tickInterval=%s <= minElectionTimeout=%s <="
                  + " maxElectionTimeout=%s")
              .formatted(delayHalfLife, tickInterval, minElectionTimeout, maxElectionTimeout));
    }
  }

  /** Returns the tick interval of an idle loop: a multiple of {@code tickInterval}. */
  long getIdleTickNanos() {
    return tickInterval.toNanos() * Math.max(1, connectionTimeout.dividedBy(tickInterval) / 8);
  }

  /** Returns the factor by which a past delay loses its effect in {@code elapsedNanos}. */
  double computeDecay(long elapsedNanos) {
    return StrictMath.exp(-StrictMath.log(2) * elapsedNanos / delayHalfLife.toNanos());
  }
}
