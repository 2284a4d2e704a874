package io.intervalkv.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WriteBudgetTest {
  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final WriteBudget budget = new WriteBudget();

  @Test
  void delaysNoWriteOfABurstOrOfALowRate() {
    for (long nowNanos = 1; nowNanos < SECOND_NANOS; nowNanos += SECOND_NANOS / 20) {
      for (int count = 0; count < WriteBudget.BURST_WRITE_COUNT; count++) {
        assertThat(budget.computeDelayNanos(nowNanos)).isZero();
        budget.addWrite(nowNanos);
      }
    }
  }

  /** Each socket gets a frame every 0.1 ms. Beyond 40 sockets, the longest delay sets the rate. */
  @ParameterizedTest
  @CsvSource({"1, 2100", "2, 2100", "30, 2100", "90, 4700"})
  void boundsTheWritesOfAFlood(int socketCount, int maxWriteCount) {
    long[] writeNanos = new long[socketCount];
    int writeCount = 0;
    for (long nowNanos = 1; nowNanos < SECOND_NANOS; nowNanos += SECOND_NANOS / 10_000) {
      for (int index = 0; index < socketCount; index++) {
        if (writeNanos[index] < nowNanos) {
          long delayNanos = budget.computeDelayNanos(nowNanos);
          assertThat(delayNanos).isLessThanOrEqualTo(WriteBudget.MAX_DELAY_NANOS);
          writeNanos[index] = nowNanos + delayNanos;
          budget.addWrite(nowNanos);
          writeCount++;
        }
      }
    }
    assertThat(writeCount).isBetween(2000, maxWriteCount);
  }
}
