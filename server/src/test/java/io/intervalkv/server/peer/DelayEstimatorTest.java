package io.intervalkv.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class DelayEstimatorTest {
  private static final FailureDetectionSettings SETTINGS = FailureDetectionSettings.DEFAULT;
  private static final long MIN_TIMEOUT_NANOS = SETTINGS.minElectionTimeout().toNanos();

  private final DelayEstimator estimator = new DelayEstimator(SETTINGS);

  @Test
  void decaysFromStartupTimeoutToFloor() {
    assertThat(estimator.getElectionTimeoutNanos()).isGreaterThan(5 * MIN_TIMEOUT_NANOS);
    runSteadyTicks(Duration.ofMillis(2));
    assertThat(estimator.getElectionTimeoutNanos()).isEqualTo(MIN_TIMEOUT_NANOS);
  }

  @Test
  void growsWithRoundTrip() {
    runSteadyTicks(Duration.ofMillis(80));
    assertThat(estimator.getElectionTimeoutNanos() / 1_000_000).isEqualTo(320);
  }

  @Test
  void limitsEffectOfOneOutageButBacksOffOnRepeatedStalls() {
    runSteadyTicks(Duration.ZERO);
    estimator.recordSpike(TimeUnit.MINUTES.toNanos(1));
    assertThat(estimator.getElectionTimeoutNanos()).isEqualTo(3 * MIN_TIMEOUT_NANOS);

    for (int stall = 0; stall < 3; stall++) {
      estimator.recordSpike(TimeUnit.SECONDS.toNanos(2));
    }
    assertThat(estimator.getElectionTimeoutNanos())
        .isEqualTo(SETTINGS.maxElectionTimeout().toNanos());
  }

  private void runSteadyTicks(Duration roundTrip) {
    for (int tick = 0; tick < 5000; tick++) {
      estimator.recordRoundTrip(roundTrip.toNanos());
      estimator.decaySpike();
    }
  }
}
