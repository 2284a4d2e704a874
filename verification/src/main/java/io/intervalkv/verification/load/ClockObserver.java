package io.intervalkv.verification.load;

import io.intervalkv.bench.cluster.ClockProbe;
import io.intervalkv.client.Database;
import io.intervalkv.verification.history.Event.ClockBounds;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Records the bounds of each loop's cluster time. Consecutive intervals share a sample, so they
 * cover the time between two samples with the bounds of both.
 */
final class ClockObserver implements AutoCloseable {
  private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final Recorder recorder;
  private final Map<Integer, ClockBounds> openBoundsByEndpoint = new HashMap<>();
  private final ClockProbe probe;

  ClockObserver(String connectString, Database database, Recorder recorder) {
    this.recorder = recorder;
    this.probe =
        new ClockProbe(
            connectString,
            database::getClusterMap,
            recorder::getNanos,
            this::addSample,
            recorder::recordUnexpected);
  }

  private void addSample(ClockProbe.Sample sample) {
    ClockBounds sampleBounds =
        new ClockBounds(
            sample.sendNanos(),
            sample.receiveNanos(),
            sample.clusterMicros() - sample.receiveNanos() / 1000,
            sample.clusterMicros() - sample.sendNanos() / 1000,
            sample.maxClockSkewMicros());
    ClockBounds bounds =
        openBoundsByEndpoint.merge(sample.endpoint(), sampleBounds, ClockObserver::mergeBounds);
    if (bounds.endNanos() - bounds.beginNanos() >= MIN_INTERVAL_NANOS) {
      recorder.record(bounds);
      openBoundsByEndpoint.put(sample.endpoint(), sampleBounds);
    }
  }

  private static ClockBounds mergeBounds(ClockBounds first, ClockBounds second) {
    return new ClockBounds(
        first.beginNanos(),
        second.endNanos(),
        Math.min(first.minOffsetMicros(), second.minOffsetMicros()),
        Math.max(first.maxOffsetMicros(), second.maxOffsetMicros()),
        Math.min(first.maxClockSkewMicros(), second.maxClockSkewMicros()));
  }

  @Override
  public void close() {
    probe.close();
    openBoundsByEndpoint.values().forEach(recorder::record);
    openBoundsByEndpoint.clear();
  }
}
