package io.intervalkv.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.Limits;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PageMemoryTest {
  @ParameterizedTest
  @CsvSource({"512, 2, 4", "512, 1, 8", "4096, 16, 4", "8192, 4, 16"})
  void limitsThePagesInFlightToASixteenthOfTheHeap(
      long heapMebibytes, int loopCount, int expectedPageCount) {
    long heapBytes = heapMebibytes << 20;
    NodeTuning tuning =
        MemoryLimit.createForHeap(heapBytes).limitBuffers(NodeTuning.DEFAULT, loopCount);

    int pageCount = tuning.requestLimits().getMaxPageCount();

    assertThat(pageCount).isEqualTo(expectedPageCount);
    assertThat((long) pageCount * loopCount * Limits.MAX_VALUE_BYTES)
        .isLessThanOrEqualTo(heapBytes / 16);
  }
}
