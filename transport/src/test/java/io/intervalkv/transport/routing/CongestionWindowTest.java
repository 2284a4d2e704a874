package io.intervalkv.transport.routing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CongestionWindowTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  @Test
  void endsLimitThreeSecondsAfterLastDecrease() {
    CongestionWindow window = new CongestionWindow();
    assertThat(window.isLimited(SECOND_NANOS)).isFalse();

    window.decreaseSize(60_000_000, 22_000_000, SECOND_NANOS);
    window.decreaseSize(60_000_000, 22_000_000, 2 * SECOND_NANOS);

    assertThat(window.isLimited(5 * SECOND_NANOS - 1)).isTrue();
    assertThat(window.isLimited(5 * SECOND_NANOS)).isFalse();
  }
}
