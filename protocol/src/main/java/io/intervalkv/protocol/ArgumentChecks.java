package io.intervalkv.protocol;

import java.math.BigDecimal;

/**
 * Range checks whose {@link IllegalArgumentException} names the argument, its value and its range.
 */
public final class ArgumentChecks {
  private ArgumentChecks() {}

  /** Throws unless {@code value} is from {@code minValue} to {@code maxValue}, both inclusive. */
  public static void checkRange(String name, long value, long minValue, long maxValue) {
    if (value < minValue || value > maxValue) {
      throw createException(name, value, "from " + minValue + " to " + maxValue);
    }
  }

  /** Like {@link #checkRange(String, long, long, long)}, and also throws for NaN. */
  public static void checkRange(String name, double value, double minValue, double maxValue) {
    if (!(value >= minValue && value <= maxValue)) {
      throw createException(
          name, value, "from " + formatBound(minValue) + " to " + formatBound(maxValue));
    }
  }

  /** Throws if {@code value} is below {@code minValue}. */
  public static void checkMinimum(String name, long value, long minValue) {
    if (value < minValue) {
      throw createException(name, value, "at least " + minValue);
    }
  }

  private static String formatBound(double bound) {
    return BigDecimal.valueOf(bound).stripTrailingZeros().toPlainString();
  }

  private static IllegalArgumentException createException(String name, Number value, String range) {
    return new IllegalArgumentException(name + " is " + value + ", but must be " + range);
  }
}
