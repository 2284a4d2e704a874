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

  private final FailureDetectionSettings settings;
  private final long tickNanos;
  private final LongSupplier runningClock;
  private final DelayEstimator delays;
  private final StallEstimator stalls = new StallEstimator();
  private long lastPingRunningNanos;
  private long recentExclusionNanos;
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

  /** Returns whether the latest round trip was much longer than that to the nearest peer. */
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
   * @param isCongested whether this loop's own entries queue on all links, so that it would be no
   *     better leader
   * @param hasStalled whether this loop has just omitted pings, which the peer then reports as lost
   */
  void updateExclusion(long bestRoundTripNanos, boolean isCongested, boolean hasStalled) {
    isLastRoundTripSlow =
        !isCongested
            && !hasLocalOverload
            && isLinkMuchSlower(delays.getLastRoundTripNanos(), bestRoundTripNanos);
    boolean isImpaired =
        !isCongested
            && ((hasReportedImpairment && !hasStalled)
                || (!hasLocalOverload
                    && isLinkMuchSlower(delays.getSustainedRoundTripNanos(), bestRoundTripNanos)));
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
