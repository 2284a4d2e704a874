package io.intervalkv.protocol.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IterationPacerTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "an iteration without writes does not pause, 0, 1000, 0",
    "one transaction at a time is hardly delayed, 8, 8, 80",
    "a busy client of a small cluster is limited by its writes, 12, 500, 1080",
    "a busy client of a large cluster is limited by the maximum, 90, 1000, 8000"
  })
  void computesInterval(String scenario, int writeCount, int pendingCount, long expectedMicros) {
    assertThat(IterationPacer.computeIntervalNanos(writeCount, pendingCount))
        .isEqualTo(expectedMicros * 1000);
  }
}
