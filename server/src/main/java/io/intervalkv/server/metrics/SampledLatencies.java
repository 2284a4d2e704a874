package io.intervalkv.server.metrics;

import io.intervalkv.transport.diagnostics.StageDurations;
import java.util.concurrent.TimeUnit;

/** The stages of the sampled commits or transactions that sessions reported. Not thread-safe. */
public final class SampledLatencies {
  /** Discards reports whose sums could overflow. No timeout is longer. */
  private static final long MAX_STAGE_NANOS = TimeUnit.DAYS.toNanos(1);

  /** The samples on one side of the threshold. */
  public static final class Group {
    private final StageDurations durations = new StageDurations();
    private long sampleCount;

    public StageDurations getDurations() {
      return durations;
    }

    public long getSampleCount() {
      return sampleCount;
    }

    private void addSamples(StageDurations sums, long count) {
      durations.addDurations(sums, 1);
      sampleCount += count;
    }
  }

  public final Group fast = new Group();
  public final Group slow = new Group();
  private final long slowNanos;

  SampledLatencies(long slowMillis) {
    slowNanos = TimeUnit.MILLISECONDS.toNanos(slowMillis);
  }

  public void addSample(StageDurations sample) {
    if (sample.isWithinRange(0, MAX_STAGE_NANOS)) {
      (sample.sumNanos() > slowNanos ? slow : fast).addSamples(sample, 1);
    }
  }

  void addLatencies(SampledLatencies other) {
    fast.addSamples(other.fast.durations, other.fast.sampleCount);
    slow.addSamples(other.slow.durations, other.slow.sampleCount);
  }
}
