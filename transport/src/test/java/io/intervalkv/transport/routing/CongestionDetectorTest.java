package io.intervalkv.transport.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class CongestionDetectorTest {
  private static final long MILLISECOND_NANOS = 1_000_000;

  private final List<Long> targetsMillis = new ArrayList<>();
  private final CongestionDetector detector =
      new CongestionDetector(
          (latencyNanos, targetNanos, reportNanos) ->
              targetsMillis.add(targetNanos / MILLISECOND_NANOS));
  private boolean isSaturated = true;
  private long nowNanos = 1;

  @Test
  void ignoresConstantLatencyOfDistantZones() {
    addSamples(2000, index -> 80);

    assertThat(targetsMillis).isEmpty();
  }

  @Test
  void ignoresDelaysOfMostRequestsWhileSomeAreFast() {
    addSamples(2000, index -> index % 10 == 0 ? 2 : 500);

    assertThat(targetsMillis).isEmpty();
  }

  @Test
  void ignoresStallWhoseRepliesArriveWithin50Millis() {
    addSamples(100, index -> 2);
    addSamples(50, index -> 200 - 4 * index);
    addSamples(100, index -> 2);

    assertThat(targetsMillis).isEmpty();
  }

  @Test
  void reportsStandingQueueAtSaturatedLoop() {
    addSamples(100, index -> 2);
    addSamples(150, index -> 60);
    assertThat(targetsMillis).isNotEmpty().containsOnly(22L);
  }

  @Test
  void ignoresShortDelayWithoutSaturationAndAddsItToBaseline() {
    isSaturated = false;
    addSamples(100, index -> 2);
    addSamples(3000, index -> 60);
    isSaturated = true;
    addSamples(500, index -> 70);

    assertThat(targetsMillis).isEmpty();
  }

  @Test
  void reportsLongDelayWithoutSaturationOnlyWhileItChanges() {
    isSaturated = false;
    addSamples(100, index -> 2);
    addSamples(3000, index -> 150);
    assertThat(targetsMillis).containsExactly(34L);

    addSamples(1000, index -> 2);
    addSamples(3000, index -> 150 + index / 3);
    assertThat(targetsMillis).hasSizeGreaterThan(2);
  }

  @Test
  void acceptsLastingDelayAsBaselineUntilLatencyFalls() {
    addSamples(100, index -> 2);
    addSamples(1100, index -> 60);
    targetsMillis.clear();

    addSamples(1000, index -> 60);
    assertThat(targetsMillis).isEmpty();

    addSamples(500, index -> 2);
    addSamples(150, index -> 60);
    assertThat(targetsMillis).isNotEmpty().containsOnly(22L);
  }

  /** Adds one sample per millisecond. */
  private void addSamples(int sampleCount, IntUnaryOperator latencyMillis) {
    for (int index = 0; index < sampleCount; index++) {
      nowNanos += MILLISECOND_NANOS;
      detector.addSample(
          latencyMillis.applyAsInt(index) * MILLISECOND_NANOS, isSaturated, false, nowNanos);
    }
  }
}
