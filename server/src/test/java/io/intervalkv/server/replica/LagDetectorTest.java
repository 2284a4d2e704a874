package io.intervalkv.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LagDetectorTest {
  private final LagDetector detector = new LagDetector();

  @Test
  void lagsFromTheStartUntilItHasCaughtUp() {
    assertThat(isLagging(0, 0, 0)).isTrue();
    assertThat(isLagging(10, 1000, 100)).isTrue();
    assertThat(isLagging(1000, 5000, 10_000)).as("reached an index that is 10 s old").isTrue();
    assertThat(isLagging(5000, 5100, 10_500)).isFalse();
  }

  @Test
  void toleratesEntriesInFlightButNoStall() {
    assertThat(isLagging(5, 5, 0)).isFalse();
    for (int step = 1; step <= 100; step++) {
      assertThat(isLagging(100L * step, 100L * step + 50, 100L * step)).isFalse();
    }
    assertThat(isLagging(10_000, 20_000, 13_000)).isTrue();
    assertThat(isLagging(20_000, 20_000, 60_000)).isFalse();
  }

  private boolean isLagging(long appliedIndex, long leaderCommitIndex, long nowMillis) {
    detector.recordProgress(appliedIndex, leaderCommitIndex, nowMillis * 1_000_000);
    return detector.isLagging(nowMillis * 1_000_000);
  }
}
