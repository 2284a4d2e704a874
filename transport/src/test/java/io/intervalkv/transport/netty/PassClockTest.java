package io.intervalkv.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Times in these tests are simulated. */
class PassClockTest {
  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final PassClock clock = new PassClock();

  @ParameterizedTest
  @ValueSource(ints = {15, 30, 90})
  void keepsTheWriteRateForAnyCountOfNodes(int nodeCount) {
    int writeCount = 0;
    for (long nowNanos = SECOND_NANOS; nowNanos < 3 * SECOND_NANOS; ) {
      writeCount += nowNanos >= 2 * SECOND_NANOS ? nodeCount : 0;
      nowNanos += clock.computeDelayNanos(/* activeSessionCount= */ 40, nowNanos);
      IntStream.range(0, nodeCount).forEach(index -> clock.addWrite());
    }

    assertThat(writeCount).isBetween(4900, 5100);
  }

  @Test
  void endsAPassAtOneTimeForAllWrites() {
    long delayNanos = clock.computeDelayNanos(80, SECOND_NANOS);

    assertThat(clock.computeDelayNanos(20, SECOND_NANOS + 1000)).isEqualTo(delayNanos - 1000);
  }

  @Test
  void doesNotDelayOneSession() {
    IntStream.range(0, 90).forEach(index -> clock.addWrite());

    assertThat(clock.computeDelayNanos(1, SECOND_NANOS)).isZero();
  }
}
