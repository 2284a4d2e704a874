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
    assertThat(estimator.getElectionTimeoutNanos())
        .isBetween(3 * MIN_TIMEOUT_NANOS / 2, 2 * MIN_TIMEOUT_NANOS);
    runSteadyTicks(Duration.ofMillis(2), Duration.ZERO);
    assertThat(estimator.getElectionTimeoutNanos()).isEqualTo(MIN_TIMEOUT_NANOS);
  }

  @Test
  void growsWithRoundTripAndCommonStalls() {
    runSteadyTicks(Duration.ofMillis(80), Duration.ofMillis(100));
    assertThat(Math.round(estimator.getElectionTimeoutNanos() / 1e6)).isEqualTo(10 + 160 + 150);
  }

  @Test
  void anticipatesLongerStallsOnlyOfPeerThatHasStalls() {
    runSteadyTicks(Duration.ofMillis(2), Duration.ofMillis(30));
    assertThat(Math.round(estimator.getElectionTimeoutNanos() / 1e6)).isEqualTo(10 + 4 + 90);

    estimator.tick(TimeUnit.MILLISECONDS.toNanos(30), /* peerStallNanos= */ 0, 1);
    assertThat(estimator.getElectionTimeoutNanos()).isEqualTo(MIN_TIMEOUT_NANOS);
  }

  @Test
  void excludesOneOutlierFromSustainedRoundTrip() {
    runSteadyTicks(Duration.ofMillis(2), Duration.ZERO);
    estimator.recordRoundTrip(TimeUnit.SECONDS.toNanos(1));
    estimator.tick(0, 0, 1);
    assertThat(estimator.getSustainedRoundTripNanos()).isEqualTo(2_000_000);
  }

  @Test
  void countsLastRoundTripOfSilentPeerOnce() {
    runSteadyTicks(Duration.ofMillis(2), Duration.ZERO);

    estimator.recordRoundTrip(TimeUnit.SECONDS.toNanos(2));
    for (int tick = 0; tick < 100; tick++) {
      estimator.tick(0, 0, 1);
    }

    assertThat(estimator.getElectionTimeoutNanos()).isEqualTo(MIN_TIMEOUT_NANOS);
  }

  private void runSteadyTicks(Duration roundTrip, Duration commonStall) {
    for (int tick = 0; tick < 20_000; tick++) {
      estimator.recordRoundTrip(roundTrip.toNanos());
      estimator.tick(
          commonStall.toNanos(),
          commonStall.toNanos(),
          SETTINGS.computeDecay(SETTINGS.tickInterval().toNanos()));
    }
  }
}
