package io.intervalkv.server.peer;

import io.intervalkv.protocol.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/** Measures one loop's part of the {@link NodeHealth}, once per decision interval. */
public final class LoopSampler {
  /** The delays outlast the burst after a takeover. */
  private static final double DELAY_TIME_CONSTANT_NANOS = 2e9;

  /** One sample of an idle or a paused loop counts for at most this long. */
  private static final long MAX_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** The lowest round trip in this time is taken as that without queueing. */
  private static final long ROUND_TRIP_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final FailureDetectionSettings.Leadership settings;
  private final EventLoop loop;
  private final int endpoint;
  private final PeerMonitor peerMonitor;
  private final LoopLoad load;
  private long lastSampleNanos;
  private long nextSampleNanos;
  private long roundTripWindowEndNanos;
  private long minRoundTripNanos = Long.MAX_VALUE;
  private long windowRoundTripNanos;
  private double storageNanos;
  private double roundTripNanos;

  public LoopSampler(
      FailureDetectionSettings settings, EventLoop loop, int endpoint, PeerMonitor peerMonitor) {
    this.settings = settings.leadership();
    this.loop = loop;
    this.endpoint = endpoint;
    this.peerMonitor = peerMonitor;
    this.load = peerMonitor.getHealth().getLoad();
    this.lastSampleNanos = loop.getMonotonicNanos();
  }

  public void tick(long nowNanos) {
    peerMonitor.getHealthMonitor().getSchedulingSampler().continueSampling();
    sampleRoundTrip(nowNanos);
    LoopLoad.Sample loadSample =
        load.finishTick(loop, peerMonitor.isReplicationDelayed(), nowNanos);
    if (nowNanos >= nextSampleNanos || loadSample.isOverloaded()) {
      publishSample(loadSample, nowNanos);
    }
  }

  private void publishSample(LoopLoad.Sample loadSample, long nowNanos) {
    double weight =
        Math.min(nowNanos - lastSampleNanos, MAX_SAMPLE_NANOS) / DELAY_TIME_CONSTANT_NANOS;
    storageNanos += weight * (peerMonitor.getHealth().getMeanStorageNanos() - storageNanos);
    roundTripNanos += (roundTripNanos == 0 ? 1 : weight) * (windowRoundTripNanos - roundTripNanos);
    peerMonitor
        .getHealthMonitor()
        .recordLoop(
            endpoint,
            new HealthMonitor.LoopSample((long) storageNanos, (long) roundTripNanos, loadSample),
            peerMonitor.getActivePeers(),
            nowNanos);

    lastSampleNanos = nowNanos;
    nextSampleNanos = settings.computeNextDecisionNanos(nowNanos);
  }

  private void sampleRoundTrip(long nowNanos) {
    minRoundTripNanos = Math.min(minRoundTripNanos, peerMonitor.getBestRoundTripNanos());
    if (nowNanos >= roundTripWindowEndNanos) {
      roundTripWindowEndNanos = nowNanos + ROUND_TRIP_WINDOW_NANOS;
      if (minRoundTripNanos != Long.MAX_VALUE) {
        windowRoundTripNanos = minRoundTripNanos;
      }
      minRoundTripNanos = Long.MAX_VALUE;
    }
  }
}
