package io.intervalkv.server.time;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FollowerTimesTest {
  private final FollowerTimes times = new FollowerTimes();

  @Test
  void confirmsNoTimeOfOneNodeAlone() {
    assertThat(times.computeConfirmedMicros(100)).isZero();

    times.addBound(1, 90);
    assertThat(times.computeConfirmedMicros(100)).isEqualTo(90);

    times.addBound(2, 500);
    times.addBound(2, 600);
    assertThat(times.computeConfirmedMicros(100)).isEqualTo(100);
  }

  @Test
  void confirmsTheTimeOfTwoFollowersAboveTheLocalOne() {
    times.addBound(1, 600);
    times.addBound(2, 500);

    assertThat(times.computeConfirmedMicros(100)).isEqualTo(500);
  }
}
