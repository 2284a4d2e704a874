package io.intervalkv.server.peer;

import java.time.Duration;

/**
 * Timeouts between nodes. Only the detection of a restored machine depends on them for its safety.
 *
 * @param tickInterval how often replicas check their timers, and peers exchange pings
 * @param minElectionTimeout the election timeout for a peer with short and steady delays
 * @param maxElectionTimeout the limit to which measured delays raise the election timeout
 * @param startupElectionTimeout how long a replica that has just started waits for its shard's
 *     preferred leader to campaign
 * @param delayHalfLife how fast a past delay loses its effect on the election timeout
 * @param connectionTimeout how long a peer may send nothing before its connections are replaced
 * @param leaderReturnDelay how long a peer must have had no failure before it gets a leadership
 */
public record FailureDetectionSettings(
    Duration tickInterval,
    Duration minElectionTimeout,
    Duration maxElectionTimeout,
    Duration startupElectionTimeout,
    Duration delayHalfLife,
    Duration connectionTimeout,
    Duration leaderReturnDelay,
    Thresholds thresholds,
    Leadership leadership) {
  /** A round trip counts with this fraction, so that the distance between zones is not slow. */
  private static final int ROUND_TRIP_DIVISOR = 3;

  private static final double UTILIZATION_WEIGHT = 1.5;

  private static final int MAX_EXCLUSION_TIMEOUT_COUNT = 3;

  /**
   * The limits from which a leader that still responds is replaced.
   *
   * @param slowDelay the mean delay from which a loop or a link is slow
   * @param slowRatio how many times faster a successor must be
   * @param maxReplicationDelay by how much entries may be slower than pings, including the time
   *     until the receiver's next tick
   * @param maxStallTail the limit up to which the election timeout anticipates stalls that are
   *     longer than the recent ones
   * @param backoffPeriod the time within which repeated changes of leader raise the timeout
   */
  public record Thresholds(
      Duration slowDelay,
      int slowRatio,
      Duration maxReplicationDelay,
      Duration maxStallTail,
      Duration backoffPeriod) {
    public static final Thresholds DEFAULT =
        new Thresholds(
            Duration.ofMillis(12),
            4,
            Duration.ofMillis(60),
            Duration.ofMillis(150),
            Duration.ofSeconds(3));

    public Thresholds {
      if (!slowDelay.isPositive() || slowRatio <= 2) {
        throw new IllegalArgumentException(
            "expected slowDelay=%s > 0 and slowRatio=%d > 2".formatted(slowDelay, slowRatio));
      }
      requireOrder("slowDelay", slowDelay, "maxReplicationDelay", maxReplicationDelay);
      requireOrder("maxStallTail", maxStallTail, "backoffPeriod", backoffPeriod);
    }

    private static void requireOrder(String lowName, Duration low, String highName, Duration high) {
      if (low.compareTo(high) > 0) {
        throw new IllegalArgumentException(
            "expected %s=%s <= %s=%s".formatted(lowName, low, highName, high));
      }
    }
  }

  public static final FailureDetectionSettings DEFAULT =
      new FailureDetectionSettings(
          Duration.ofMillis(10),
          Duration.ofMillis(65),
          Duration.ofSeconds(3),
          Duration.ofMillis(800),
          Duration.ofSeconds(5),
          Duration.ofSeconds(4),
          Duration.ofSeconds(5));

  /**
   * How leadership follows the health and the load of nodes.
   *
   * @param minTerm how long a leader stays, unless it is saturated or less healthy than another
   * @param switchMargin by how much a node must be faster than a leader to replace it
   * @param switchPercent the same, in addition, in percent of its own delay
   * @param warmupRequestCount the reads and prepares that a process serves before it gathers the
   *     shards of others
   */
  public record Leadership(
      Duration minTerm, Duration switchMargin, int switchPercent, long warmupRequestCount) {
    public static final Leadership DEFAULT =
        new Leadership(Duration.ofSeconds(1), Duration.ofMillis(1), 40, 80_000);

    private static final int DECISIONS_PER_MIN_TERM = 20;

    public Leadership {
      if (switchMargin.isNegative() || switchPercent < 0) {
        throw new IllegalArgumentException(
            "expected switchMargin=%s >= 0 and switchPercent=%d >= 0"
                .formatted(switchMargin, switchPercent));
      }
    }

    public Leadership withWarmupRequestCount(long newCount) {
      return new Leadership(minTerm, switchMargin, switchPercent, newCount);
    }

    /** Returns the next time at which a node compares itself with its peers, on all its loops. */
    long computeNextDecisionNanos(long nowNanos) {
      long intervalNanos = minTerm.toNanos() / DECISIONS_PER_MIN_TERM;
      return nowNanos - nowNanos % intervalNanos + intervalNanos;
    }
  }

  public FailureDetectionSettings {
    if (!tickInterval.isPositive() || !delayHalfLife.isPositive()) {
      throw new IllegalArgumentException(
          "tickInterval=%s and delayHalfLife=%s must be positive"
              .formatted(tickInterval, delayHalfLife));
    }
    Duration twoTicks = tickInterval.multipliedBy(2);
    Thresholds.requireOrder("2 * tickInterval", twoTicks, "minElectionTimeout", minElectionTimeout);
    Thresholds.requireOrder(
        "2 * tickInterval", twoTicks, "maxReplicationDelay", thresholds.maxReplicationDelay);
    Thresholds.requireOrder(
        "minElectionTimeout", minElectionTimeout, "maxElectionTimeout", maxElectionTimeout);
    Thresholds.requireOrder(
        "minElectionTimeout", minElectionTimeout, "connectionTimeout", connectionTimeout);
    Thresholds.requireOrder(
        "minElectionTimeout", minElectionTimeout, "backoffPeriod", thresholds.backoffPeriod);
    Thresholds.requireOrder("2 * tickInterval", twoTicks, "minTerm", leadership.minTerm);
    Thresholds.requireOrder(
        "switchMargin", leadership.switchMargin, "slowDelay", thresholds.slowDelay);
  }

  /** Uses {@link Thresholds#DEFAULT} and {@link Leadership#DEFAULT}. */
  public FailureDetectionSettings(
      Duration tickInterval,
      Duration minElectionTimeout,
      Duration maxElectionTimeout,
      Duration startupElectionTimeout,
      Duration delayHalfLife,
      Duration connectionTimeout,
      Duration leaderReturnDelay) {
    this(
        tickInterval,
        minElectionTimeout,
        maxElectionTimeout,
        startupElectionTimeout,
        delayHalfLife,
        connectionTimeout,
        leaderReturnDelay,
        Thresholds.DEFAULT,
        Leadership.DEFAULT);
  }

  public FailureDetectionSettings withLeadership(Leadership newLeadership) {
    return new FailureDetectionSettings(
        tickInterval,
        minElectionTimeout,
        maxElectionTimeout,
        startupElectionTimeout,
        delayHalfLife,
        connectionTimeout,
        leaderReturnDelay,
        thresholds,
        newLeadership);
  }

  /** Bounds the time for which a leader is ignored, in case the other followers do not agree. */
  long getMaxExclusionNanos() {
    return MAX_EXCLUSION_TIMEOUT_COUNT * minElectionTimeout.toNanos();
  }

  static long computeLinkDelayNanos(long roundTripNanos) {
    return roundTripNanos / ROUND_TRIP_DIVISOR;
  }

  /**
   * Returns the part of a round trip that counts against a leader. A busy node's own packets queue
   * from time to time, and would do so at its successor too.
   */
  static long discountRoundTrip(long roundTripNanos, double utilization) {
    return (long) (roundTripNanos / (1 + UTILIZATION_WEIGHT * utilization));
  }

  boolean isLinkMuchSlower(long roundTripNanos, long otherRoundTripNanos) {
    return isMuchSlower(
        computeLinkDelayNanos(roundTripNanos), computeLinkDelayNanos(otherRoundTripNanos));
  }

  boolean isMuchSlower(long delayNanos, long otherDelayNanos) {
    return delayNanos > thresholds.slowDelay.toNanos()
        && delayNanos / thresholds.slowRatio > otherDelayNanos;
  }

  /**
   * Returns the longest time that a process may miss and keep its votes. It exceeds {@code
   * connectionTimeout}, so a pause through which the peers stay connected restarts nothing.
   */
  public long getMaxPauseNanos() {
    return connectionTimeout.toNanos() * 5 / 4;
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
