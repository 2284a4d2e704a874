package io.intervalkv.backup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ThrottleTest {
  @Test
  void appliesTheStricterRateAndGivesNoCreditForIdleTime() {
    Throttle throttle = new Throttle(1000, 1);
    long nowNanos = System.nanoTime();

    assertThat(throttle.reserveBatch(500, 1, nowNanos)).isZero();
    assertThat(throttle.reserveBatch(1, 2 << 20, nowNanos)).isEqualTo(500_000_000);
    assertThat(throttle.reserveBatch(0, 0, nowNanos)).isEqualTo(2_500_000_000L);
    assertThat(throttle.reserveBatch(1000, 0, nowNanos + 60_000_000_000L)).isZero();
    assertThat(throttle.reserveBatch(1, 0, nowNanos + 60_000_000_000L)).isEqualTo(1_000_000_000);
  }
}
