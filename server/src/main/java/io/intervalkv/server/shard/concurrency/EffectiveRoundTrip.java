package io.intervalkv.server.shard.concurrency;

import io.intervalkv.server.statemachine.LoopContext;
import java.util.concurrent.TimeUnit;

/**
 * The round trip as transactions experience it, which scales the waits for contended keys. Batching
 * and load make it several times longer than the round trip of heartbeats, and a lease that is
 * shorter than a healthy transaction turns waits into aborts.
 */
public final class EffectiveRoundTrip {
  /** Replication, the reply and the decision, and the wait for the slowest participant. */
  private static final int UNDECIDED_ROUND_TRIP_COUNT = 3;

  // A sample is bounded by a multiple of the mean, so that the mean follows a slow cluster, but
  // hardly a dead client or a failover.
  private static final int SAMPLE_BOUND_FACTOR = 3;
  private static final long MIN_SAMPLE_BOUND_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long MAX_SAMPLE_BOUND_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private static final int SMOOTHING_DIVISOR = 64;

  private final LoopContext loopContext;
  private long meanUndecidedNanos;

  public EffectiveRoundTrip(LoopContext loopContext) {
    this.loopContext = loopContext;
  }

  /** Records the time from a vote to its decision. */
  public void recordUndecidedMicros(long undecidedMicros) {
    long boundNanos =
        Math.clamp(
            SAMPLE_BOUND_FACTOR * meanUndecidedNanos,
            MIN_SAMPLE_BOUND_NANOS,
            MAX_SAMPLE_BOUND_NANOS);
    long sampleNanos = Math.clamp(TimeUnit.MICROSECONDS.toNanos(undecidedMicros), 0, boundNanos);
    meanUndecidedNanos += (sampleNanos - meanUndecidedNanos) / SMOOTHING_DIVISOR;
  }

  public long getMeanUndecidedNanos() {
    return meanUndecidedNanos;
  }

  public void setMeanUndecidedNanos(long meanNanos) {
    meanUndecidedNanos = meanNanos;
  }

  public long getNanos() {
    return Math.max(
        loopContext.getRoundTripNanos(), meanUndecidedNanos / UNDECIDED_ROUND_TRIP_COUNT);
  }
}
