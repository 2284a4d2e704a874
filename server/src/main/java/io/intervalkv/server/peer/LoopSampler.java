package io.intervalkv.server.peer;

import io.intervalkv.protocol.runtime.EventLoop;

/** Measures one loop's part of the {@link NodeHealth}, in several windows per decision interval. */
public final class LoopSampler {
  private static final int WINDOWS_PER_DECISION = 4;

  /** The weight of one window in the moving averages. They outlast the burst after a takeover. */
  private static final double WINDOW_WEIGHT = 0.125;

  private final FailureDetectionSettings.Leadership settings;
  private final EventLoop loop;
  private final int endpoint;
  private final PeerMonitor peerMonitor;
  private long windowStartNanos;
  private long minRoundTripNanos = Long.MAX_VALUE;
  private double storageNanos;
  private double roundTripNanos;

  public LoopSampler(
      FailureDetectionSettings settings, EventLoop loop, int endpoint, PeerMonitor peerMonitor) {
    this.settings = settings.leadership();
    this.loop = loop;
    this.endpoint = endpoint;
    this.peerMonitor = peerMonitor;
    this.windowStartNanos = loop.getMonotonicNanos();
  }

  public void tick(long nowNanos) {
    HealthMonitor monitor = peerMonitor.getHealthMonitor();
    monitor.probeScheduling(loop.getRandom());
    minRoundTripNanos = Math.min(minRoundTripNanos, peerMonitor.getBestRoundTripNanos());
    long windowNanos = nowNanos - windowStartNanos;
    if (windowNanos < settings.decisionInterval().toNanos() / WINDOWS_PER_DECISION) {
      return;
    }

    storageNanos += WINDOW_WEIGHT * (peerMonitor.getHealth().getMeanStorageNanos() - storageNanos);
    if (minRoundTripNanos != Long.MAX_VALUE) {
      roundTripNanos +=
          (roundTripNanos == 0 ? 1 : WINDOW_WEIGHT) * (minRoundTripNanos - roundTripNanos);
    }
    monitor.recordLoop(
        endpoint,
        new HealthMonitor.LoopSample(
            (long) storageNanos, (long) roundTripNanos, peerMonitor.getHealth().wasOverloaded()),
        peerMonitor.getActivePeers(),
        nowNanos);

    windowStartNanos = nowNanos;
    minRoundTripNanos = Long.MAX_VALUE;
  }
}
