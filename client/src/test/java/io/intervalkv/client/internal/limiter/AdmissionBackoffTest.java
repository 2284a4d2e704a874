package io.intervalkv.client.internal.limiter;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.transport.testing.ManualEventLoop;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdmissionBackoffTest {
  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final AdmissionBackoff backoff = new AdmissionBackoff(new ManualEventLoop());

  @Test
  void endsTheBackoffsOfLongWaitsInGroups() {
    assertThat(drawDelays(SECOND_NANOS, 160).distinct().count()).isEqualTo(10);
  }

  @Test
  void keepsTheFirstBackoffsOfASmallBacklogShort() {
    assertThat(drawDelays(0, 160).max().orElseThrow())
        .isLessThan(TimeUnit.MILLISECONDS.toNanos(15));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void limitsTheDrawRateOfALargeBacklog(int waitSeconds) {
    double drawsPerSecond =
        drawDelays(waitSeconds * SECOND_NANOS, 100_000)
            .mapToDouble(delayNanos -> (double) SECOND_NANOS / delayNanos)
            .sum();

    assertThat(drawsPerSecond).isBetween(30_000.0, 50_000.0);
  }

  private LongStream drawDelays(long waitNanos, int waitingCount) {
    return IntStream.range(0, waitingCount)
        .mapToLong(
            index -> backoff.drawDelayNanos(waitNanos, /* mayJoinGroup= */ true, waitingCount));
  }
}
