package io.intervalkv.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.server.formation.NodeStartupException;
import io.intervalkv.transport.netty.ConnectionLimits;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DescriptorBudgetTest {
  private static final long HEAP_BYTES = 2L << 30;

  @Test
  void staysWithinBothLimits() {
    SplittableRandom random = new SplittableRandom(1);
    for (int trialIndex = 0; trialIndex < 10_000; trialIndex++) {
      int maxFileCount = 1024 + random.nextInt(1 << random.nextInt(21));
      long heapBytes = random.nextLong(512L << 20, 16L << 30);
      int loopCount = random.nextInt(1, 9);
      DescriptorBudget budget =
          DescriptorBudget.divideLimits(maxFileCount, heapBytes, loopCount, true);
      ConnectionLimits limits = budget.connectionLimits();
      long acceptedCount =
          limits.sharedCount() + (long) limits.reservedCount() * ConnectionLimits.RESERVE_COUNT;

      assertThat(acceptedCount + (long) budget.fileCountPerEngine() * loopCount)
          .isLessThan(maxFileCount - 256);
      assertThat(acceptedCount * (16 << 10)).isLessThan(heapBytes / 6);
    }
  }

  @Test
  void fitsTwoThousandSessionsOnEachLoopOfADefaultNode() {
    for (int loopCount = 1; loopCount <= 8; loopCount++) {
      DescriptorBudget budget = DescriptorBudget.divideLimits(20_000, HEAP_BYTES, loopCount, true);
      assertThat(budget.connectionLimits().sharedCount()).isGreaterThanOrEqualTo(2000 * loopCount);
    }
  }

  @Test
  void namesTheRequiredLimitOnOpenFiles() {
    assertThatThrownBy(() -> DescriptorBudget.divideLimits(256, HEAP_BYTES, 1, false))
        .isInstanceOf(NodeStartupException.class)
        .hasMessageContaining("needs at least 628");
    assertThat(DescriptorBudget.divideLimits(628, HEAP_BYTES, 1, false).connectionLimits())
        .isEqualTo(new ConnectionLimits(120, 32));
  }
}
