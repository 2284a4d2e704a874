package io.intervalkv.server.peer;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.function.LongSupplier;

/**
 * Derives from the pings of one peer how long it may be silent, and whether followers should
 * replace it as their leader sooner.
 */
public final class FailureDetector {
  /** A peer is late once it has missed this many pings. */
  private static final int LATE_TICK_COUNT = 2;

  /** Exclusions are limited to about one part in this many of the time. */
  private static final int EXCLUSION_RATE_DIVISOR = 20;

  /** A link is slow after this many ticks. The silence at the onset of its delay counts. */
  private static final int MIN_LATE_ECHO_TICK_COUNT = 5;

  /** The last of those ticks need slow round trips, which the backlog of a stall does not have. */
  private static final int MIN_SLOW_ROUND_TRIP_TICK_COUNT = 2;

  /** A round trip that is this many times below the limit confirms another follower's campaign. */
  private static final int CONFIRMATION_FACTOR = 2;

  private final FailureDetectionSettings settings;
  private final long tickNanos;
  private final LongSupplier runningClock;
  private final DelayEstimator delays;
  private final StallEstimator stalls = new StallEstimator();
  private long lastPingRunningNanos;
  private long recentExclusionNanos;
  private long lateEchoTickCount;
  private long slowRoundTripTickCount;
  private long raisedRoundTripTickCount;
  private boolean isSlowLinkConfirmed;
  private double peerUtilization;
  private boolean hasReportedImpairment;
  private boolean isDisconnected;
  private boolean isExcluded;
  private boolean isLastRoundTripSlow;
  private boolean hasLocalOverload;

  /**
   * @param runningClock see {@link PeerMonitor#getRunningNanos}
   */
  FailureDetector(FailureDetectionSettings settings, LongSupplier runningClock) {
    this.settings = settings;
    this.tickNanos = settings.tickInterval().toNanos();
    this.runningClock = runningClock;
    this.delays = new DelayEstimator(settings);
  }

  /** Returns how long the peer may be silent before it is suspected. */
  public long getElectionTimeoutNanos() {
    return delays.getElectionTimeoutNanos();
  }

  /** Returns a timeout that covers an exchange of messages, with no allowance for stalls. */
  public long getShortTimeoutNanos() {
    return settings.minElectionTimeout().toNanos() / 2 + 4 * delays.getRoundTripNanos();
  }

  /** Returns whether the peer has missed pings, so that an election may be imminent. */
  public boolean isLate() {
    return isExcluded || isDisconnected || getNanosSinceLastPing() > LATE_TICK_COUNT * tickNanos;
  }

  /** Returns whether the connection to the peer has closed, after it had worked. */
  public boolean isDisconnected() {
    return isDisconnected;
  }

  /**
   * Returns whether followers ignore the peer in order to depose it: its heartbeats arrive, but its
   * link has just become slow or works in one direction only.
   */
  public boolean isExcluded() {
    return isExcluded;
  }

  /** Returns whether the present round trip is much longer than that to the nearest peer. */
  public boolean isLastRoundTripSlow() {
    return isLastRoundTripSlow;
  }

  /**
   * Reports whether this loop throttles its own requests. A slow round trip then shows the same
   * load on the peer or its link, and this loop would be no better leader.
   */
  public void setLocalOverload(boolean isOverloaded) {
    hasLocalOverload = isOverloaded;
  }

  /**
   * Reports that a healthy follower campaigns against the peer, so that less evidence excludes it.
   * That follower already ignores the peer, and its shorter log cannot win without this loop.
   */
  public void recordCampaign() {
    long tickCount =
        Math.max(raisedRoundTripTickCount, isLastRoundTripSlow ? lateEchoTickCount : 0);
    if (tickCount >= MIN_SLOW_ROUND_TRIP_TICK_COUNT && !isDisconnected) {
      isSlowLinkConfirmed = true;
      isExcluded = recentExclusionNanos < settings.getMaxExclusionNanos();
    }
  }

  /** Formats the measurements on which a campaign against the peer rests. */
  public String formatEvidence() {
    return "silence_ms=%d timeout_ms=%d round_trip_ms=%d disconnected=%b excluded=%b impaired=%b"
        .formatted(
            NANOSECONDS.toMillis(getNanosSinceLastPing()),
            NANOSECONDS.toMillis(getElectionTimeoutNanos()),
            NANOSECONDS.toMillis(delays.getLastRoundTripNanos()),
            isDisconnected,
            isExcluded,
            hasReportedImpairment);
  }

  boolean isTimedOut() {
    return getNanosSinceLastPing() > getElectionTimeoutNanos();
  }

  /** Omits the stalls of this loop. */
  long getNanosSinceLastPing() {
    return runningClock.getAsLong() - lastPingRunningNanos;
  }

  /** Returns the last round trip, plus the time by which the next ping is overdue. */
  long getEchoAgeNanos() {
    return delays.getLastRoundTripNanos() + Math.max(0, getNanosSinceLastPing() - tickNanos);
  }

  DelayEstimator getDelays() {
    return delays;
  }

  long getRecurringStallNanos() {
    return stalls.getRecurringStallNanos();
  }

  void recordPing(PeerFrame.Ping ping, boolean isNewProcess) {
    if (isNewProcess) {
      delays.recordStartup();
    } else {
      stalls.recordStall(getNanosSinceLastPing() - tickNanos, getElectionTimeoutNanos());
    }
    lastPingRunningNanos = runningClock.getAsLong();
    hasReportedImpairment = ping.isSenderImpaired();
    peerUtilization = ping.nodeHealth().utilizationPercent() / 100.0;
    isDisconnected = false;
  }

  void recordDisconnect() {
    isDisconnected = true;
    isExcluded = false;
  }

  void tick(long commonStallNanos, double decay) {
    delays.tick(commonStallNanos, getRecurringStallNanos(), decay);
    stalls.applyDecay(decay);
  }

  /**
   * @param bestRoundTripNanos the lowest sustained round trip to any responsive peer
   * @param bestEchoAgeNanos the lowest {@link #getEchoAgeNanos} of those peers. It rises at once if
   *     this loop's own link has become slow.
   * @param isCongested whether this loop's own entries queue on all links, so that it would be no
   *     better leader
   * @param hasStalled whether this loop has just omitted pings, which the peer then reports as lost
   */
  void updateExclusion(
      long bestRoundTripNanos, long bestEchoAgeNanos, boolean isCongested, boolean hasStalled) {
    boolean isEchoLate = isLinkMuchSlower(getEchoAgeNanos(), bestRoundTripNanos);
    lateEchoTickCount = isEchoLate ? lateEchoTickCount + 1 : 0;
    slowRoundTripTickCount =
        isLinkMuchSlower(delays.getLastRoundTripNanos(), bestRoundTripNanos)
            ? slowRoundTripTickCount + 1
            : 0;
    boolean isComparable = !isCongested && !hasLocalOverload;
    isLastRoundTripSlow = isComparable && isEchoLate;
    boolean isRaised =
        isComparable
            && isLinkMuchSlower(
                CONFIRMATION_FACTOR * delays.getLastRoundTripNanos(),
                CONFIRMATION_FACTOR * Math.min(bestRoundTripNanos, delays.getLastRoundTripNanos()));
    raisedRoundTripTickCount = isRaised ? raisedRoundTripTickCount + 1 : 0;
    isSlowLinkConfirmed &= isRaised || isLastRoundTripSlow;
    boolean isLinkSlow =
        isLastRoundTripSlow
            && lateEchoTickCount >= MIN_LATE_ECHO_TICK_COUNT
            && slowRoundTripTickCount >= MIN_SLOW_ROUND_TRIP_TICK_COUNT
            && isLinkMuchSlower(getEchoAgeNanos(), bestEchoAgeNanos);
    boolean isImpaired =
        isLinkSlow || isSlowLinkConfirmed || (hasReportedImpairment && !isCongested && !hasStalled);
    isExcluded = isImpaired && recentExclusionNanos < settings.getMaxExclusionNanos();
    if (isExcluded) {
      recentExclusionNanos += tickNanos;
    } else if (!isImpaired) {
      recentExclusionNanos = Math.max(0, recentExclusionNanos - tickNanos / EXCLUSION_RATE_DIVISOR);
    }
  }

  private boolean isLinkMuchSlower(long roundTripNanos, long bestRoundTripNanos) {
    return settings.isLinkMuchSlower(
        FailureDetectionSettings.discountRoundTrip(roundTripNanos, peerUtilization),
        bestRoundTripNanos);
  }
}
