package io.intervalkv.server.peer;

import io.intervalkv.protocol.runtime.EventLoop;

/** Measures one loop's part of the {@link NodeHealth}, in several windows per decision interval. */
public final class LoopSampler {
  private static final int WINDOWS_PER_DECISION = 4;

  /** The weight of one window in the moving averages. They outlast the burst after a takeover. */
  private static final double WINDOW_WEIGHT = 0.125;

  /**
   * The part of a loop's load that does not depend on its leaderships. Between machines, packets
   * and rounds dominate it. See journal/leadership-by-health.md.
   */
  private static final double FIXED_COST = 0.6;

  /** From a smaller share of the leaderships, fixed costs would dominate the projected load. */
  private static final double MIN_PROJECTED_SHARE = 1.0 / 3;

  private final FailureDetectionSettings.Leadership settings;
  private final EventLoop loop;
  private final int endpoint;
  private final PeerMonitor peerMonitor;
  private final Probation saturation;
  private long windowStartNanos;
  private long windowStartBusyNanos;
  private long minRoundTripNanos = Long.MAX_VALUE;
  private double maxLeaderShare;
  private double storageNanos;
  private double roundTripNanos;

  /** The busy percentage that the loop would have if it led all its shards. */
  private double projectedBusyPercent;

  public LoopSampler(
      FailureDetectionSettings settings, EventLoop loop, int endpoint, PeerMonitor peerMonitor) {
    this.settings = settings.leadership();
    this.loop = loop;
    this.endpoint = endpoint;
    this.peerMonitor = peerMonitor;
    this.saturation = new Probation(settings.leaderReturnDelay());
    this.windowStartNanos = loop.getMonotonicNanos();
    this.windowStartBusyNanos = loop.getBusyNanos();
  }

  /** The counts are those of the loop's data shards. */
  public void tick(int leaderCount, int replicaCount, long nowNanos) {
    HealthMonitor monitor = peerMonitor.getHealthMonitor();
    monitor.probeScheduling(loop.getRandom());
    minRoundTripNanos = Math.min(minRoundTripNanos, peerMonitor.getBestRoundTripNanos());
    maxLeaderShare = Math.max(maxLeaderShare, (double) leaderCount / Math.max(1, replicaCount));
    long windowNanos = nowNanos - windowStartNanos;
    if (windowNanos < settings.decisionInterval().toNanos() / WINDOWS_PER_DECISION) {
      return;
    }

    storageNanos += WINDOW_WEIGHT * (peerMonitor.getHealth().getMeanStorageNanos() - storageNanos);
    if (minRoundTripNanos != Long.MAX_VALUE) {
      roundTripNanos +=
          (roundTripNanos == 0 ? 1 : WINDOW_WEIGHT) * (minRoundTripNanos - roundTripNanos);
    }
    long busyNanos = loop.getBusyNanos();
    updateSaturation(100.0 * (busyNanos - windowStartBusyNanos) / windowNanos, nowNanos);
    monitor.recordLoop(
        endpoint,
        new HealthMonitor.LoopSample(
            (long) storageNanos,
            (long) roundTripNanos,
            leaderCount,
            replicaCount,
            !saturation.hasEnded(nowNanos)),
        peerMonitor.getActivePeers(),
        nowNanos);

    windowStartNanos = nowNanos;
    windowStartBusyNanos = busyNanos;
    minRoundTripNanos = Long.MAX_VALUE;
    maxLeaderShare = 0;
  }

  private void updateSaturation(double busyPercent, long nowNanos) {
    double costShare =
        FIXED_COST + (1 - FIXED_COST) * Math.max(maxLeaderShare, MIN_PROJECTED_SHARE);
    projectedBusyPercent += WINDOW_WEIGHT * (busyPercent / costShare - projectedBusyPercent);
    if (projectedBusyPercent >= settings.maxBusyPercent()) {
      saturation.recordFailure(nowNanos);
    } else if (maxLeaderShare < 1 && saturation.hasEnded(nowNanos)) {
      // The last such window precedes a concentration, so only an early overload counts against it.
      saturation.recordAttempt(nowNanos);
    }
  }
}
