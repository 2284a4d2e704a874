package io.intervalkv.protocol.flow;

import java.util.concurrent.TimeUnit;

/**
 * Decides whether the delay of a queue is caused by the offered load.
 *
 * <p>A stall, a collector pause or a slower link raises the delay in one step, and throttling
 * cannot shorten it. An overload makes the delay grow beyond that step, or keeps the queue from
 * draining. A backlog is a series of samples whose delay is above the target.
 */
public final class SaturationDetector {
  /** A single sample can contain a stall that the CPU clock does not show. */
  private static final int MIN_GROWING_SAMPLE_COUNT = 2;

  /** Leaves a node the time to transfer leaderships before it throttles. */
  private static final long MIN_SATURATED_BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Growth by this many times the target counts at once, because it accelerates. */
  private static final int FAST_GROWTH_FACTOR = 2;

  /** A shorter queue costs less latency than throttling, and gives larger batches. */
  static final int STANDING_DELAY_FACTOR = 3;

  private static final long MAX_STANDING_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A long pause counts only this much toward {@link #MAX_STANDING_NANOS}. */
  private static final long MAX_SAMPLE_NANOS = MAX_STANDING_NANOS / 5;

  /** A queue is standing if its delay is that long for over 4/5 of the time. */
  private static final int DRAINED_TIME_WEIGHT = 4;

  private static final long MAX_RECENT_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A stall is forgotten after this many times its length. */
  private static final int STALL_MEMORY_FACTOR = 64;

  private static final long NO_BACKLOG = -1;

  private final long targetNanos;
  private final long stepDurationNanos;

  /** The time since the first sample of the backlog, or {@link #NO_BACKLOG}. */
  private long backlogNanos = NO_BACKLOG;

  private long stepDelayNanos;
  private long totalStallNanos;

  /** Where this host stalls, others probably do too, and their backlogs arrive as bursts. */
  private long recentStallNanos;

  private long growthNanos;
  private int growingSampleCount;
  private long standingNanos;

  /**
   * @param targetNanos the highest delay that is no backlog, and the least increase that is growth
   * @param stepDurationNanos for how long after its start the delay of a backlog counts as a step;
   *     0 if the samples report all stalls
   */
  public SaturationDetector(long targetNanos, long stepDurationNanos) {
    this.targetNanos = targetNanos;
    this.stepDurationNanos = stepDurationNanos;
  }

  /**
   * @param stallNanos the part of {@code elapsedNanos} in which the resource is known not to have
   *     worked
   * @param elapsedNanos the time since the previous sample
   */
  public void addSample(long delayNanos, long stallNanos, long elapsedNanos) {
    recentStallNanos = Math.max(0, recentStallNanos - elapsedNanos / STALL_MEMORY_FACTOR);
    standingNanos =
        delayNanos > STANDING_DELAY_FACTOR * targetNanos
            ? Math.min(MAX_STANDING_NANOS, standingNanos + Math.min(elapsedNanos, MAX_SAMPLE_NANOS))
            : Math.max(0, standingNanos - DRAINED_TIME_WEIGHT * elapsedNanos);
    if (delayNanos <= targetNanos) {
      backlogNanos = NO_BACKLOG;
      stepDelayNanos = 0;
      totalStallNanos = 0;
      growthNanos = 0;
      growingSampleCount = 0;
      return;
    }
    backlogNanos = backlogNanos == NO_BACKLOG ? 0 : backlogNanos + elapsedNanos;
    if (backlogNanos < stepDurationNanos) {
      stepDelayNanos = Math.max(stepDelayNanos, delayNanos);
    }
    totalStallNanos += stallNanos;
    recentStallNanos = Math.max(recentStallNanos, Math.min(stallNanos, MAX_RECENT_STALL_NANOS));
    growthNanos =
        delayNanos - Math.max(stepDelayNanos, Math.max(totalStallNanos, recentStallNanos));
    growingSampleCount = growthNanos > targetNanos ? growingSampleCount + 1 : 0;
  }

  /** Returns whether the delay exceeds what its first step and the stalls explain. */
  public boolean isGrowing() {
    return growingSampleCount >= MIN_GROWING_SAMPLE_COUNT || isGrowingFast();
  }

  /** Returns whether the queue has grown for long enough to justify throttling. */
  public boolean hasSustainedGrowth() {
    return (isGrowing() && backlogNanos >= MIN_SATURATED_BACKLOG_NANOS) || isGrowingFast();
  }

  /**
   * Returns whether the growth exceeds the step, which may be a round trip that some waits repeat.
   */
  public boolean hasDoubled() {
    return growthNanos > stepDelayNanos;
  }

  /** Like {@link #isGrowing}, but for the last sample alone. */
  public boolean hasGrown() {
    return growingSampleCount > 0;
  }

  private boolean isGrowingFast() {
    return growthNanos > FAST_GROWTH_FACTOR * targetNanos;
  }

  /** Returns whether the queue has hardly ever been short for a long time. */
  public boolean isStanding() {
    return standingNanos >= MAX_STANDING_NANOS;
  }
}
