package io.intervalkv.protocol;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;

class ArgumentChecksTest {
  @Test
  void acceptsBothBoundsAndNamesAValueOutsideThem() {
    ArgumentChecks.checkRange("--count", 1, 1, 3);
    ArgumentChecks.checkRange("--count", 3, 1, 3);
    ArgumentChecks.checkMinimum("--count", 1, 1);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ArgumentChecks.checkRange("--count", 4, 1, 3))
        .withMessage("--count is 4, but must be from 1 to 3");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ArgumentChecks.checkMinimum("--count", 0, 1))
        .withMessage("--count is 0, but must be at least 1");
  }

  @Test
  void refusesNanAndPrintsPlainBounds() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ArgumentChecks.checkRange("--timeout", Double.NaN, 0.001, 86_400))
        .withMessage("--timeout is NaN, but must be from 0.001 to 86400");
  }
}
