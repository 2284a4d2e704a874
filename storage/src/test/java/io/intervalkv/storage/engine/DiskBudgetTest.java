package io.intervalkv.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.storage.engine.DiskBudget.Use;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskBudgetTest {
  @ParameterizedTest
  @CsvSource({"1200,1,0", "24000,1,10", "24000,4,0", "4000000,32,0", "4000000,32,500"})
  void stopsTheUsesInTheOrderOfTheirPriorities(
      long sizeMebibytes, int loopCount, long mebibytesPerSecond) {
    DiskBudget budget =
        new DiskBudget(new DiskSpace(0, sizeMebibytes << 20), loopCount, mebibytesPerSecond << 20);

    assertThat(Arrays.stream(Use.values()).map(budget::computeFloorBytes))
        .isSorted()
        .doesNotHaveDuplicates();
  }

  @Test
  void givesEachLoopAnEqualPartOfTheSpaceAboveAFloor() {
    DiskBudget budget = new DiskBudget(new DiskSpace(1000L << 20, 100L << 30), 4, 0);
    long loopBytes = budget.computeLoopBytes(Use.PINS);

    assertThat(loopBytes).isEqualTo((250L - 128) << 20);
    assertThat(budget.deductLoopBytes(loopBytes).hasSpace(Use.PINS)).isTrue();
    assertThat(budget.deductLoopBytes(loopBytes + 1).hasSpace(Use.PINS)).isFalse();
  }
}
