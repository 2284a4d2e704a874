package io.intervalkv.protocol.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IterationPacerTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "an iteration without writes does not pause, 0, 1000, 0",
    "one transaction at a time is not delayed, 8, 8, 0",
    "a few concurrent transactions are hardly delayed, 3, 50, 500",
    "a busy client of a small cluster counts the minimum of writes, 3, 500, 1440",
    "a busy client of a medium cluster is limited by its writes, 30, 1000, 6000",
    "a busy client of a large cluster is limited by the maximum, 90, 1000, 8000"
  })
  void computesInterval(String scenario, int writeCount, int pendingCount, long expectedMicros) {
    assertThat(IterationPacer.computeIntervalNanos(writeCount, pendingCount))
        .isEqualTo(expectedMicros * 1000);
  }
}
