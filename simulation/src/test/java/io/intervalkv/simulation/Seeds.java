package io.intervalkv.simulation;

import java.util.function.IntConsumer;

/**
 * Runs a scenario that a known defect breaks on some seeds. One test requires every seed and is
 * expected to fail. Another requires most seeds, and so detects regressions.
 */
final class Seeds {
  /** Finds a defect of one seed in 60 with a probability above 99.9%. */
  private static final int SEED_COUNT = 512;

  private static final int MAJORITY_COUNT = 3;

  private Seeds() {}

  static void checkEverySeed(IntConsumer scenario) {
    for (int seed = 1; seed <= SEED_COUNT; seed++) {
      scenario.accept(seed);
    }
  }

  /** Requires a majority of the seeds 1 to 5. Only a failed assertion is tolerated. */
  static void checkMostSeeds(IntConsumer scenario) {
    int failureCount = 0;
    for (int seed = 1; seed <= MAJORITY_COUNT + failureCount; seed++) {
      try {
        scenario.accept(seed);
      } catch (AssertionError failure) {
        if (++failureCount == MAJORITY_COUNT) {
          throw failure;
        }
      }
    }
  }
}
