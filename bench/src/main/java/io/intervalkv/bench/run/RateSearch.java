package io.intervalkv.bench.run;

/**
 * Chooses the rates of successive runs, until one has kept the limits {@link #CONFIRMATION_COUNT}
 * times and a rate at most 4% above it has not. A rate that exceeded a limit once is excluded, and
 * so are all higher ones.
 */
final class RateSearch {
  static final int CONFIRMATION_COUNT = 3;

  private static final double STEP_FACTOR = 1.25;
  private static final double RESOLUTION_FACTOR = 1.04;

  private final int minRate;
  private final int maxRate;

  /** The highest rate that has only kept the limits, or 0. */
  private int heldRate;

  private int heldCount;

  /** The lowest rate that has exceeded a limit, or 0. */
  private int exceededRate;

  private double descentFactor = STEP_FACTOR;
  private int nextRate;

  RateSearch(int firstRate, int minRate, int maxRate) {
    this.nextRate = firstRate;
    this.minRate = minRate;
    this.maxRate = maxRate;
  }

  /** After {@link #isConfirmed}, this is the result. */
  int getNextRate() {
    return nextRate;
  }

  boolean isConfirmed() {
    return heldCount >= CONFIRMATION_COUNT;
  }

  /** Returns whether {@code minRate} has exceeded a limit. */
  boolean isExhausted() {
    return exceededRate == minRate;
  }

  /** Records the result of a run at {@link #getNextRate}. */
  void recordRun(boolean areLimitsHeld) {
    if (areLimitsHeld) {
      heldCount = nextRate == heldRate ? heldCount + 1 : 1;
      heldRate = nextRate;
    } else {
      exceededRate = nextRate;
      if (nextRate == heldRate) {
        // A confirmation has failed, so the result is probably just below.
        heldRate = 0;
        heldCount = 0;
        descentFactor = RESOLUTION_FACTOR;
      }
    }
    nextRate = computeNextRate();
  }

  private int computeNextRate() {
    if (heldRate == 0) {
      return Math.clamp(
          (long) Math.ceil(exceededRate / descentFactor),
          minRate,
          Math.max(minRate, exceededRate - 1));
    }
    if (exceededRate == 0) {
      return (int) Math.min(maxRate, Math.ceil(heldRate * STEP_FACTOR));
    }
    return exceededRate <= heldRate * RESOLUTION_FACTOR ? heldRate : (heldRate + exceededRate) / 2;
  }
}
