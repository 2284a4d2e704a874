package io.intervalkv.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WakeupCostEstimatorTest {
  private static final int WAKEUPS_PER_SECOND = 200;

  private final WakeupCostEstimator estimator = new WakeupCostEstimator();

  @Test
  void followerRemembersSlowPeriodForLongerThanLeader() {
    recordSeconds(10, 60_000);
    recordSeconds(10, 30_000);
    assertThat(estimator.getCostNanos(/* isLeading= */ true)).isLessThan(31_000);
    assertThat(estimator.getCostNanos(/* isLeading= */ false)).isGreaterThan(50_000);

    recordSeconds(120, 30_000);
    assertThat(estimator.getCostNanos(/* isLeading= */ false)).isLessThan(31_000);
  }

  @Test
  void limitsEffectOfSingleExpensiveWakeups() {
    estimator.recordWakeup(50_000_000);
    recordSeconds(10, 30_000);
    estimator.recordWakeup(50_000_000);

    assertThat(estimator.getCostNanos(/* isLeading= */ false)).isBetween(30_000, 33_000);
  }

  private void recordSeconds(int seconds, long cpuNanos) {
    for (int index = 0; index < seconds * WAKEUPS_PER_SECOND; index++) {
      estimator.recordWakeup(cpuNanos);
    }
  }
}
