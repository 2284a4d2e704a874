package io.intervalkv.protocol.flow;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SaturationDetectorTest {
  private static final long TARGET_NANOS = MILLISECONDS.toNanos(8);

  private SaturationDetector detector = new SaturationDetector(TARGET_NANOS, 0);

  @Test
  void reportsNoGrowthWhileTheBacklogOfStallsDrains() {
    long[][] delaysAndStalls = {{50, 50}, {40, 0}, {62, 30}, {50, 0}, {40, 0}, {32, 0}};
    for (long[] sample : delaysAndStalls) {
      addSample(sample[0], sample[1]);
      assertThat(detector.isGrowing()).isFalse();
    }
    assertThat(detector.isStanding()).isFalse();
  }

  @Test
  void reportsSlowGrowthBeforeItIsSustained() {
    addSample(12, 0);
    addSample(14, 0);
    assertThat(detector.isGrowing()).isTrue();
    assertThat(detector.hasSustainedGrowth()).isFalse();

    addSample(18, 0);
    addSample(22, 0);
    assertThat(detector.hasSustainedGrowth()).isTrue();
  }

  @Test
  void reportsFastGrowthAtOnce() {
    addSample(40, 10);

    assertThat(detector.hasSustainedGrowth()).isTrue();
  }

  @Test
  void takesTheFirstDelayForAStepIfStallsAreNotMeasured() {
    detector = new SaturationDetector(TARGET_NANOS, /* stepDurationNanos= */ 1);
    addSample(2000, 0);
    addSample(1200, 0);

    assertThat(detector.isGrowing()).isFalse();
    assertThat(detector.isStanding()).isFalse();
  }

  @Test
  void reportsAStandingQueueOnAMachineWithoutIdleCores() {
    for (int count = 0; count < 20; count++) {
      addSample(40, 35);
      addSample(1, 0);
    }
    addSample(40, 35);

    assertThat(detector.isGrowing()).isFalse();
    assertThat(detector.isStanding()).isTrue();
  }

  private void addSample(long delayMillis, long stallMillis) {
    long delayNanos = MILLISECONDS.toNanos(delayMillis);
    detector.addSample(delayNanos, MILLISECONDS.toNanos(stallMillis), delayNanos);
  }
}
