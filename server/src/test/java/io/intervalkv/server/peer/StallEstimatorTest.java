package io.intervalkv.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class StallEstimatorTest {
  private static final long LIMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(65);

  @Test
  void countsOnlyRecurringStalls() {
    StallEstimator stalls = new StallEstimator();
    stalls.recordStall(TimeUnit.MINUTES.toNanos(1), LIMIT_NANOS);
    assertThat(stalls.getRecurringStallNanos()).isZero();
    stalls.recordStall(TimeUnit.MINUTES.toNanos(1), LIMIT_NANOS);
    assertThat(stalls.getRecurringStallNanos()).isEqualTo(LIMIT_NANOS);
  }
}
