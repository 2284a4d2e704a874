package io.intervalkv.server.loop;

import io.intervalkv.protocol.runtime.FlowControlSettings;
import java.util.concurrent.TimeUnit;

/**
 * The times of a node's replication rounds. All its loops use the same ones, so that their entries,
 * and then their replies, share packets. Thread-safe.
 */
public final class RoundClock {
  /**
   * Rounds that are this far apart are <em>aligned</em>: they start at multiples of it on the wall
   * clock, like those of other busy nodes. See journal/replica-path.md.
   */
  static final long MAX_INTERVAL_NANOS = FlowControlSettings.DEFAULT.maxRoundIntervalNanos();

  /** Covers the time in which the requests of one packet reach their loops. */
  private static final long JOIN_PERIOD_NANOS = TimeUnit.MICROSECONDS.toNanos(200);

  private long roundNumber;
  private long startNanos;
  private long nextStartNanos;
  private boolean isNextRoundAligned;

  /** The longest interval that a loop has asked for since the present round started. */
  private long requestedIntervalNanos;

  /**
   * Returns the time until the next proposals of a loop whose last ones were in {@code
   * lastRoundNumber}. A loop joins an aligned round at any time, so that a stall during its polls
   * does not cost its requests a further round.
   */
  synchronized long computeDelayNanos(long nowNanos, long lastRoundNumber) {
    boolean canJoin =
        lastRoundNumber != roundNumber
            && (isNextRoundAligned || nowNanos - startNanos < JOIN_PERIOD_NANOS);
    return canJoin ? 0 : nextStartNanos - nowNanos;
  }

  synchronized long getNextStartNanos() {
    return nextStartNanos;
  }

  synchronized boolean isNextRoundAligned() {
    return isNextRoundAligned;
  }

  /** Starts a round if one is due, and returns the number of the present one. */
  synchronized long joinRound(long nowNanos, long wallClockMicros, long intervalNanos) {
    requestedIntervalNanos = Math.max(requestedIntervalNanos, intervalNanos);
    if (nowNanos >= nextStartNanos) {
      roundNumber++;
      startNanos = nowNanos;
      nextStartNanos = nowNanos + requestedIntervalNanos;
      isNextRoundAligned = requestedIntervalNanos == MAX_INTERVAL_NANOS;
      if (isNextRoundAligned) {
        nextStartNanos += computeAlignmentNanos(wallClockMicros);
      }
      requestedIntervalNanos = 0;
    }
    return roundNumber;
  }

  /** Moves a round to the previous multiple of the interval, unless the next one is very near. */
  private static long computeAlignmentNanos(long wallClockMicros) {
    long maxDelayNanos = MAX_INTERVAL_NANOS / 4;
    long wallClockNanos = TimeUnit.MICROSECONDS.toNanos(wallClockMicros);
    return maxDelayNanos - Math.floorMod(wallClockNanos + maxDelayNanos, MAX_INTERVAL_NANOS);
  }
}
