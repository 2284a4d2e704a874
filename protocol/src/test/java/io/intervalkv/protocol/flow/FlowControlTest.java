package io.intervalkv.protocol.flow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.runtime.FlowControlSettings;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FlowControlTest {
  @Test
  void admitsEqualRatesOfSessionsAboveTheirShareAndEverythingOfOthers() {
    int shareCount = countAdmissions(2_000);
    assertThat(shareCount).isBetween(5_000, 7_000);
    assertThat(countAdmissions(50_000)).isBetween(shareCount * 9 / 10, shareCount * 11 / 10);
    assertThat(countAdmissions(100)).isEqualTo(1_000);
  }

  @Test
  void refusesPacingThatWouldCountAsOverload() {
    assertThatThrownBy(() -> new FlowControlSettings(4, 8, 2, 5, 60, 10, 8, 10, 250, 250, 1, 1))
        .hasMessage("expected 0 < 4 * pollIntervalNanos=8 <= loopDelayNanos=5");
  }

  /** Draws {@code rate} priorities per second for 10 s. */
  private static int countAdmissions(int rate) {
    Priorities priorities = new Priorities();
    Random random = new Random(rate);
    int admittedCount = 0;
    for (int index = 0; index < 10 * rate; index++) {
      int priority = priorities.drawPriority(random, index * 1_000_000_000L / rate);
      admittedCount += priority >= 7 * Priorities.SCALE ? 1 : 0;
    }
    return admittedCount;
  }
}
