package io.intervalkv.peers.foundationdb;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConcurrencyLimiterTest {
  private final ConcurrencyLimiter limiter = new ConcurrencyLimiter(2);
  private final List<Integer> startedIndexes = new ArrayList<>();

  @Test
  void startsQueuedTasksInOrderAndKeepsItsPermits() {
    submitTasks(0, 4);
    assertThat(startedIndexes).containsExactly(0, 1);

    limiter.releasePermit();
    assertThat(startedIndexes).containsExactly(0, 1, 2);

    IntStream.range(0, 3).forEach(_ -> limiter.releasePermit());
    submitTasks(4, 7);
    assertThat(startedIndexes).containsExactly(0, 1, 2, 3, 4, 5);
  }

  private void submitTasks(int firstIndex, int endIndex) {
    IntStream.range(firstIndex, endIndex)
        .forEach(index -> limiter.submitTask(() -> startedIndexes.add(index)));
  }
}
