package io.intervalkv.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProbationTest {
  private final Probation probation = new Probation(Duration.ofNanos(10));
  private long nowNanos;

  @Test
  void doublesOnlyWhileAttemptsFailSoon() {
    assertThat(measureDurationAfterFailure()).isEqualTo(10);
    assertThat(measureDurationAfterFailure()).isEqualTo(10);
    for (long expectedNanos : List.of(20, 40, 80, 160, 320, 320)) {
      probation.recordAttempt(nowNanos);
      assertThat(measureDurationAfterFailure()).isEqualTo(expectedNanos);
    }

    probation.recordAttempt(nowNanos);
    nowNanos += 320;
    assertThat(measureDurationAfterFailure()).isEqualTo(10);
  }

  private long measureDurationAfterFailure() {
    long startNanos = nowNanos;
    probation.recordFailure(nowNanos);
    while (!probation.hasEnded(nowNanos)) {
      nowNanos++;
    }
    return nowNanos - startNanos;
  }
}
