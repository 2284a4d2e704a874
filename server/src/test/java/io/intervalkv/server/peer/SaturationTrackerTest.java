package io.intervalkv.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SaturationTrackerTest {
  private static final long SAMPLE_INTERVAL_NANOS = 50_000_000;

  private final SaturationTracker tracker = new SaturationTracker(FailureDetectionSettings.DEFAULT);
  private long nowNanos;

  /** The loops of a node do not finish a transfer at the same time. */
  @Test
  void comparesUtilizationWithTheShareThatCausedIt() {
    recordSamples(100, 0.86, 100);
    recordSamples(3, 0.86, 60);
    assertThat(tracker.isSaturated(nowNanos)).isFalse();

    recordSamples(20, 0.86, 60);
    assertThat(tracker.isSaturated(nowNanos)).isTrue();
  }

  private void recordSamples(int sampleCount, double utilization, int leaderPercent) {
    for (int index = 0; index < sampleCount; index++) {
      nowNanos += SAMPLE_INTERVAL_NANOS;
      tracker.recordLoad(
          new LoopLoad.Sample(1, 5, 0, /* isOverloaded= */ false, utilization),
          leaderPercent,
          nowNanos);
    }
  }
}
