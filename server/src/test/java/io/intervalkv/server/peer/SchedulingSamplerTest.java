package io.intervalkv.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class SchedulingSamplerTest {
  /** With the delays of a typical leader and follower, this passes the margin of a transfer. */
  private static final long TRANSFER_DELAY_NANOS = 400_000;

  private SchedulingProbe.Callback callback;
  private final SchedulingSampler sampler =
      new SchedulingSampler((_, newCallback) -> callback = newCallback, Duration.ofMillis(10));

  @Test
  void reportsStealThatDelaysNoSleepingThread() {
    recordSteal(0.08, 10_000);
    assertThat(sampler.getRecentMeanNanos()).isZero();

    recordSteal(0.35, 300);
    assertThat(sampler.getRecentMeanNanos()).isGreaterThan(TRANSFER_DELAY_NANOS);
  }

  @Test
  void ignoresOneStallOfTheWholeMachine() {
    recordSteal(0.08, 10_000);
    recordSteal(0.95, 100);
    assertThat(sampler.getRecentMeanNanos()).isLessThan(TRANSFER_DELAY_NANOS);
  }

  @Test
  void remembersLongStealForSeconds() {
    recordSteal(0.45, 10_000);
    recordSteal(0, 2000);
    assertThat(sampler.getRecentMeanNanos()).isZero();
    assertThat(sampler.getLongTermMeanNanos()).isGreaterThan(TRANSFER_DELAY_NANOS);
  }

  private void recordSteal(double stealRatio, int durationMillis) {
    for (int millis = 0; millis < durationMillis; millis += 5) {
      sampler.continueSampling();
      callback.handleWakeup(0, 0, stealRatio);
    }
  }
}
