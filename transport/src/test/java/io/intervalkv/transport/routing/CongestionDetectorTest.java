package io.intervalkv.transport.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class CongestionDetectorTest {
  private static final long MILLISECOND_NANOS = 1_000_000;

  private final CongestionDetector detector = new CongestionDetector();
  private final List<Long> targetsMillis = new ArrayList<>();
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
  void reportsStandingQueueAndForgetsItLater() {
    addSamples(100, index -> 2);
    addSamples(150, index -> 60);
    assertThat(targetsMillis).isNotEmpty().containsOnly(22L);

    addSamples(2000, index -> 2);
    assertThat(detector.isCongested(nowNanos)).isTrue();
    addSamples(1100, index -> 2);
    assertThat(detector.isCongested(nowNanos)).isFalse();
  }

  @Test
  void acceptsLastingDelayAsBaselineUntilLatencyFalls() {
    addSamples(100, index -> 2);
    addSamples(1100, index -> 60);
    targetsMillis.clear();

    addSamples(1000, index -> 60);
    assertThat(targetsMillis).isEmpty();

    addSamples(100, index -> 2);
    addSamples(150, index -> 60);
    assertThat(targetsMillis).isNotEmpty().containsOnly(22L);
  }

  /** Adds one sample per millisecond. */
  private void addSamples(int sampleCount, IntUnaryOperator latencyMillis) {
    for (int index = 0; index < sampleCount; index++) {
      nowNanos += MILLISECOND_NANOS;
      detector.addSample(
          latencyMillis.applyAsInt(index) * MILLISECOND_NANOS,
          nowNanos,
          (latencyNanos, targetNanos) -> targetsMillis.add(targetNanos / MILLISECOND_NANOS));
    }
  }
}
