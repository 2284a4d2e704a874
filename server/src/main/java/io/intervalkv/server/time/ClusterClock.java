package io.intervalkv.server.time;

import io.intervalkv.protocol.Limits;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * One node's bounds of the cluster time, which the {@link TimeReference} defines. Thread-safe, and
 * queries take no lock.
 *
 * <p>The invariant is that no node's lower bound is above an upper bound that any node holds under
 * a lease. A leader selects versions from its upper bound on, and a client acknowledges a version
 * only below some lower bound, so each later transaction gets a higher version.
 *
 * <p>Each sample is widened by its whole round trip, so the bounds hold for any delay in either
 * direction. They assume only that the raw clock's drift is bounded, and do not use the wall clock.
 *
 * <p>A lease only excludes steps of the time, which are rare. So an upper bound stays in use after
 * its lease, in <em>holdover</em>: leaders select versions from it, nodes pass it on, and a new
 * reference continues from it. It then rises faster, which covers the failovers of a reference that
 * this node cannot reach.
 *
 * <p>A raw clock that stops during the pause of a virtual machine breaks that assumption. Every
 * node therefore adopts each higher lower bound that a peer sends. One that passes the upper bound
 * ends the lease, and {@linkplain #isDisproved disproves} the readings that were too low. The
 * peer's clock may have jumped instead, so that increase is {@linkplain DisputedGains disputed}.
 */
public final class ClusterClock {
  /** The longest lease. A failover of the metadata shard takes much less. */
  static final long LEASE_MICROS = TimeUnit.SECONDS.toMicros(4);

  /**
   * How far a reference may narrow its inherited bounds without passing an upper bound in holdover.
   * That happens at most once per lease, so such a bound gains this much per lease.
   */
  static final long MAX_NARROWING_MICROS = TimeUnit.MILLISECONDS.toMicros(4);

  /** Each result waits for the width of the bounds. In holdover, it reaches this in about 30 s. */
  private static final long MAX_HOLDOVER_WIDTH_MICROS = TimeUnit.MILLISECONDS.toMicros(60);

  /** A leader waits this long for a current time, which covers the start of a reference. */
  private static final long MAX_TIME_WAIT_MICROS = LEASE_MICROS + TimeUnit.SECONDS.toMicros(2);

  /** The ends of two leases from one grant differ by less than this. */
  private static final long MIN_GRANT_GAP_MICROS = Limits.MAX_TIME_UNCERTAINTY_MICROS;

  private static final long CHECKPOINT_INTERVAL_MICROS = TimeUnit.MILLISECONDS.toMicros(100);

  /** Two lower bounds drift apart by this much between two logged times of an idle shard. */
  private static final long ESTIMATE_TOLERANCE_MICROS = TimeUnit.MILLISECONDS.toMicros(1);

  /** A clock that has gained may gain again. Versions then lead, since a disproved vote aborts. */
  private static final long MAX_DISPUTE_MARGIN_MICROS = TimeUnit.MILLISECONDS.toMicros(5);

  private static final long NEVER = Long.MAX_VALUE;

  /**
   * @param upper is known, and not below {@code lower}, until the raw time {@code leaseEndMicros}.
   *     If it is known afterwards, it is in holdover
   */
  private record Interval(TimeBound lower, TimeBound upper, long leaseEndMicros) {
    static Interval createUnbounded(TimeBound lower) {
      return new Interval(lower, TimeBound.UNKNOWN, Long.MIN_VALUE);
    }

    /** Returns 0 if there is no upper bound. */
    long computeUpperMicros(long nowMicros) {
      long upperMicros = upper.extendAsUpper(nowMicros);
      if (isLeased(nowMicros) || upperMicros == 0) {
        return upperMicros;
      }
      long grantAgeMicros = nowMicros - leaseEndMicros + LEASE_MICROS;
      return upperMicros + Math.ceilDiv(grantAgeMicros, LEASE_MICROS / MAX_NARROWING_MICROS);
    }

    long computeWidthMicros(long nowMicros) {
      return computeUpperMicros(nowMicros) - lower.extendAsLower(nowMicros);
    }

    boolean isLeased(long nowMicros) {
      return nowMicros < leaseEndMicros;
    }

    boolean isSynchronized(long nowMicros) {
      return isLeased(nowMicros)
          && computeWidthMicros(nowMicros) <= Limits.MAX_TIME_UNCERTAINTY_MICROS;
    }

    boolean isInHoldover(long nowMicros) {
      return !isLeased(nowMicros)
          && upper.micros() > 0
          && computeWidthMicros(nowMicros) <= MAX_HOLDOVER_WIDTH_MICROS;
    }
  }

  private final LongSupplier rawClock;
  private final DisputedGains disputedGains = new DisputedGains();

  // All fields except hasDemand are written under the lock of this object.
  private volatile Interval interval = Interval.createUnbounded(TimeBound.UNKNOWN);

  /** A raw time that is at most {@link #CHECKPOINT_INTERVAL_MICROS} before the last query. */
  private volatile long checkpointMicros;

  /** The width of the interval at the last renewal of the lease. */
  private volatile long lastUncertaintyMicros;

  private volatile long loggedMicros;
  private volatile long wallOffsetMicros;
  private volatile boolean isCurrent;

  /** The raw time from which leaders serve although the lower bound is not current. */
  private volatile long waitEndMicros = NEVER;

  /** Whether a leader has asked for the time since the last {@link #pollDemand}. */
  private volatile boolean hasDemand;

  /** The raw time at the end of the last long pause. */
  private volatile long resumeMicros = Long.MIN_VALUE;

  /** The raw time at which the last gain that ended a lease is no longer disputed. */
  private volatile long disputeEndMicros = Long.MIN_VALUE;

  private volatile long epoch;
  private TimeBound wallEstimate = TimeBound.UNKNOWN;

  /** The raw time of the last sample that arrived while this node had no upper bound. */
  private long unboundedMicros;

  /**
   * @param rawClock the nanoseconds of a monotonic clock that no time service adjusts
   */
  public ClusterClock(LongSupplier rawClock) {
    this.rawClock = rawClock;
    this.checkpointMicros = rawClock.getAsLong() / 1000;
  }

  /** Returns a time that the cluster time has passed, and that is at least each logged time. */
  public long getEarliestMicros() {
    long nowMicros = getRawMicros();
    return Math.max(loggedMicros, interval.lower().extendAsLower(nowMicros));
  }

  /** Returns how much of a preceding {@link #getEarliestMicros} may stem from a jump of a peer. */
  long getDisputedMicros() {
    return disputedGains.isEmpty() ? 0 : disputedGains.computeTotalMicros(getRawMicros());
  }

  /**
   * Returns {@code earliestMicros}, from a preceding {@link #getEarliestMicros}, without its
   * disputed part. Returns 0 if this node has no recent lease, and so cannot contradict any time.
   */
  public long computeUndisputedMicros(long earliestMicros) {
    long nowMicros = getRawMicros();
    return interval.isLeased(nowMicros) || nowMicros < disputeEndMicros
        ? Math.max(0, earliestMicros - getDisputedMicros())
        : 0;
  }

  /** Returns an upper bound of the cluster time, or 0 if this node is not synchronized. */
  public long getLatestMicros() {
    long nowMicros = getRawMicros();
    Interval current = interval;
    return current.isSynchronized(nowMicros) ? current.upper().extendAsUpper(nowMicros) : 0;
  }

  /** Returns the upper bound from which leaders select versions after the lease, or 0. */
  public long getHoldoverMicros() {
    long nowMicros = getRawMicros();
    Interval current = interval;
    return current.isInHoldover(nowMicros) ? current.computeUpperMicros(nowMicros) : 0;
  }

  /**
   * Returns the positive time from which a leader selects versions. If the bounds are too far
   * apart, it is an estimate near the lower one, so that acknowledgements need no reference.
   */
  public TimeReading readTime() {
    long nowMicros = getRawMicros();
    Interval current = interval;
    boolean isSynchronized = current.isSynchronized(nowMicros);
    long versionMicros =
        isSynchronized || current.isInHoldover(nowMicros)
            ? Math.max(loggedMicros, current.computeUpperMicros(nowMicros))
            : Math.max(loggedMicros, current.lower().extendAsLower(nowMicros))
                + lastUncertaintyMicros;
    long marginMicros = Math.min(getDisputedMicros(), MAX_DISPUTE_MARGIN_MICROS);
    return new TimeReading(Math.max(1, versionMicros + marginMicros), nowMicros, isSynchronized);
  }

  /**
   * Returns whether the lower bound shows that the cluster time had passed {@code reading} when it
   * was taken. The result does not depend on the lease, which may have ended since.
   */
  public boolean isDisproved(TimeReading reading) {
    TimeBound lower = interval.lower();
    long toleranceMicros = reading.isSynchronized() ? 0 : ESTIMATE_TOLERANCE_MICROS;
    return lower.micros()
        > new TimeBound(reading.versionMicros() + toleranceMicros, reading.rawMicros())
            .extendAsUpper(lower.rawMicros());
  }

  /** Returns the positive distance between the bounds, or 0 if this node is not synchronized. */
  public long getUncertaintyMicros() {
    long nowMicros = getRawMicros();
    Interval current = interval;
    return current.isSynchronized(nowMicros)
        ? Math.max(1, current.computeWidthMicros(nowMicros))
        : 0;
  }

  /** Returns how far {@code wallClockMicros} is ahead of the metadata replicas' median clock. */
  public long computeWallErrorMicros(long wallClockMicros) {
    return epoch != 0 ? wallClockMicros - getEarliestMicros() - wallOffsetMicros : 0;
  }

  /** Returns whether leaders may serve. That is false for a short time after a start or a pause. */
  public boolean isUsable() {
    long nowMicros = getRawMicros();
    if (!isCurrent && nowMicros >= waitEndMicros) {
      endWait();
    }
    return isCurrent;
  }

  private synchronized void endWait() {
    long nowMicros = getRawMicros();
    if (!isCurrent && nowMicros >= waitEndMicros) {
      // No shard here may have logged a time yet, and a restarted reference waits for these
      // leaders.
      raiseLowerBound(
          Math.max(1, wallEstimate.extendAsLower(nowMicros)), nowMicros, /* hasLease= */ false);
      isCurrent = true;
    }
  }

  /**
   * Like {@link #isUsable}, but starts a timeout. If no other node provides a current time until
   * then, the time continues from the logged one or from the wall clocks, whichever is later. So
   * commits do not depend on the reference.
   */
  public boolean requestTime() {
    if (!hasDemand) {
      hasDemand = true;
    }
    if (isUsable()) {
      return true;
    }
    synchronized (this) {
      waitEndMicros = Math.min(waitEndMicros, getRawMicros() + MAX_TIME_WAIT_MICROS);
    }
    return false;
  }

  /** Sets the time from which {@link #requestTime} continues after its timeout. */
  synchronized void setWallEstimate(TimeBound estimate) {
    wallEstimate = estimate;
  }

  /** Raises the lower bound to a time that some shard has logged. */
  public synchronized void observeLoggedTime(long micros) {
    if (micros > loggedMicros) {
      raiseLowerBound(micros, getRawMicros(), /* hasLease= */ false);
      loggedMicros = micros;
    }
  }

  /** Raises the lower bound to that of another node, which may be 0. */
  public void observeLowerBound(long micros) {
    // Most bounds are outdated by their message's delay, and need no lock.
    if (micros > getEarliestMicros()) {
      synchronized (this) {
        raiseLowerBound(micros, getRawMicros(), /* hasLease= */ false);
      }
    }
  }

  /** Narrows the bounds with a sample that was taken after the raw time {@code queryMicros}. */
  synchronized void addSample(TimeSample sample, long queryMicros) {
    long nowMicros = getRawMicros();
    if (queryMicros > nowMicros || nowMicros - queryMicros > LEASE_MICROS) {
      return;
    }
    // The addend covers the truncation of both raw times to microseconds.
    TimeBound upper = new TimeBound(sample.latestMicros() + 1, queryMicros);
    long leaseEndMicros =
        queryMicros + sample.leaseMicros() - sample.leaseMicros() / TimeBound.DRIFT_DIVISOR;
    raiseLowerBound(sample.earliestMicros(), nowMicros, /* hasLease= */ nowMicros < leaseEndMicros);
    if (interval.upper().micros() == 0) {
      unboundedMicros = nowMicros;
    }
    if (nowMicros < leaseEndMicros) {
      if (upper.extendAsUpper(nowMicros) < interval.lower().extendAsLower(nowMicros)) {
        // One of two raw clocks is wrong, or a logged time is ahead. Queries carry this lower bound
        // to the reference, which then steps forward.
        interval = Interval.createUnbounded(interval.lower());
      } else if (hasUnconfirmedLowerBound(sample, nowMicros)) {
        // Without a lease and an epoch, no reference continues from these bounds.
        adoptHoldover(sample, 0, new Interval(interval.lower(), upper, nowMicros), nowMicros);
      } else {
        adoptLease(sample, upper, leaseEndMicros, nowMicros);
      }
    } else if (sample.latestMicros() > 0 && !interval.isLeased(nowMicros)) {
      adoptHoldover(
          sample, sample.epoch(), new Interval(interval.lower(), upper, leaseEndMicros), nowMicros);
    }
    isCurrent |= sample.isCurrent();
  }

  /**
   * A node that serves without an epoch may have its lower bound from wall clocks that lead. An
   * upper bound above it confirms nothing, because a slow query raises that one. So its lease
   * begins with a sample whose lower bound is as high, or once its queries have had the time to
   * disprove all leases.
   */
  private boolean hasUnconfirmedLowerBound(TimeSample sample, long nowMicros) {
    return isCurrent
        && epoch == 0
        && sample.earliestMicros() < interval.lower().extendAsLower(nowMicros)
        && nowMicros - unboundedMicros < DisputedGains.DISPUTE_MICROS;
  }

  /**
   * Of two upper bounds without a lease, keeps that of the later epoch, which may have begun with a
   * step, and otherwise the lower one. The lower bound must not disprove it.
   */
  private void adoptHoldover(
      TimeSample sample, long candidateEpoch, Interval candidate, long nowMicros) {
    boolean isPreferred;
    if (candidateEpoch != epoch && interval.isInHoldover(nowMicros)) {
      isPreferred = candidateEpoch > epoch && candidate.isInHoldover(nowMicros);
    } else {
      isPreferred =
          interval.upper().micros() == 0
              || candidate.computeWidthMicros(nowMicros) < interval.computeWidthMicros(nowMicros);
    }
    if (isPreferred
        && candidate.upper().extendAsUpper(nowMicros)
            >= interval.lower().extendAsLower(nowMicros)) {
      epoch = candidateEpoch;
      wallOffsetMicros = sample.wallOffsetMicros();
      interval = candidate;
    }
  }

  private void adoptLease(TimeSample sample, TimeBound upper, long leaseEndMicros, long nowMicros) {
    TimeBound ownUpper = interval.upper();
    // Samples of an earlier grant keep circulating, with an older offset and wider bounds.
    boolean isNewGrant = leaseEndMicros - MIN_GRANT_GAP_MICROS > interval.leaseEndMicros();
    if (sample.epoch() == epoch && interval.isLeased(nowMicros)) {
      boolean isLower = upper.extendAsUpper(nowMicros) < ownUpper.extendAsUpper(nowMicros);
      interval =
          new Interval(
              interval.lower(),
              isLower ? upper : ownUpper,
              Math.max(leaseEndMicros, interval.leaseEndMicros()));
    } else if (leaseEndMicros > interval.leaseEndMicros()) {
      epoch = sample.epoch();
      interval = new Interval(interval.lower(), upper, leaseEndMicros);
    }
    if (isNewGrant) {
      wallOffsetMicros = sample.wallOffsetMicros();
    }
    if (isNewGrant && interval.isSynchronized(nowMicros)) {
      lastUncertaintyMicros = Math.max(0, interval.computeWidthMicros(nowMicros));
    }
  }

  /**
   * A lower bound above the upper bound disproves that bound, and so ends its lease. That gain is
   * disputed, and so is each further one until the next lease.
   *
   * @param hasLease whether the sender has a lease that includes {@code micros}
   */
  private void raiseLowerBound(long micros, long nowMicros, boolean hasLease) {
    long gainMicros = micros - interval.lower().extendAsLower(nowMicros);
    if (gainMicros <= 0) {
      return;
    }
    boolean isAboveUpper = micros > interval.computeUpperMicros(nowMicros);
    // A gain is recorded before the bound, so that no thread sees the bound without it.
    if (!interval.isLeased(nowMicros)) {
      if (nowMicros < disputeEndMicros && !hasLease) {
        disputedGains.addGain(gainMicros, nowMicros);
      }
    } else if (isAboveUpper) {
      disputeEndMicros = nowMicros + DisputedGains.DISPUTE_MICROS;
      disputedGains.addGain(gainMicros, nowMicros);
    }
    TimeBound lower = new TimeBound(micros, nowMicros);
    interval =
        isAboveUpper
            ? Interval.createUnbounded(lower)
            : new Interval(lower, interval.upper(), interval.leaseEndMicros());
  }

  /** Its {@code latestMicros} is the upper bound, with or without a lease, or 0. */
  synchronized TimeSample createSample() {
    boolean isUsable = isUsable();
    long nowMicros = getRawMicros();
    return new TimeSample(
        interval.lower().extendAsLower(nowMicros),
        interval.computeUpperMicros(nowMicros),
        epoch,
        interval.isLeased(nowMicros) ? interval.leaseEndMicros() - nowMicros : 0,
        wallOffsetMicros,
        isUsable);
  }

  /** Returns whether {@link #requestTime} was called since the last call of this method. */
  boolean pollDemand() {
    boolean hadDemand = hasDemand;
    hasDemand = false;
    return hadDemand;
  }

  long getResumeMicros() {
    return resumeMicros;
  }

  /** Returns the raw clock. A running node calls this several times per lease. */
  public long getRawMicros() {
    long nowMicros = rawClock.getAsLong() / 1000;
    if (nowMicros - checkpointMicros > CHECKPOINT_INTERVAL_MICROS) {
      advanceCheckpoint(nowMicros);
    }
    return nowMicros;
  }

  /**
   * A long pause of the process cannot be told from a jump of the raw clock. The lower bound
   * therefore excludes it, and the node continues as after a restart.
   */
  private synchronized void advanceCheckpoint(long nowMicros) {
    if (nowMicros - checkpointMicros > Limits.MAX_CLOCK_JUMP_MICROS) {
      long earliestMicros = interval.lower().extendAsLower(checkpointMicros);
      interval = Interval.createUnbounded(new TimeBound(earliestMicros, nowMicros));
      epoch = 0;
      wallEstimate = TimeBound.UNKNOWN;
      resumeMicros = nowMicros;
      isCurrent = false;
      waitEndMicros = NEVER;
    }
    checkpointMicros = Math.max(checkpointMicros, nowMicros);
  }
}
