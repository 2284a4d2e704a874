package io.intervalkv.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

class RateSearchTest {
  private static final int MIN_RATE = 10;
  private static final int MAX_RATE = 1_000_000;

  private record Run(int rate, boolean areLimitsHeld) {}

  @Test
  void findsDeterministicLimitFromAnyFirstRate() {
    SplittableRandom random = new SplittableRandom(1);
    for (int index = 0; index < 1000; index++) {
      int limit = random.nextInt(MIN_RATE, 1 << random.nextInt(4, 19));
      RateSearch search = new RateSearch(random.nextInt(MIN_RATE, 100_000), MIN_RATE, MAX_RATE);

      runSearch(search, rate -> rate <= limit);

      assertThat(search.isConfirmed()).isTrue();
      assertThat(search.getNextRate()).isBetween((int) (limit / 1.04), limit);
    }
  }

  @Test
  void confirmsOnlyRateBelowEveryFailedRun() {
    SplittableRandom random = new SplittableRandom(2);
    for (int index = 0; index < 1000; index++) {
      RateSearch search = new RateSearch(5000, MIN_RATE, MAX_RATE);

      List<Run> runs = runSearch(search, rate -> rate <= random.nextInt(8000, 12_000));

      int result = search.getNextRate();
      assertThat(runs).allMatch(run -> run.areLimitsHeld() || run.rate() > result);
      assertThat(runs)
          .filteredOn(run -> run.rate() == result)
          .hasSize(RateSearch.CONFIRMATION_COUNT);
      assertThat(runs).anyMatch(run -> !run.areLimitsHeld() && run.rate() <= 1.04 * result);
    }
  }

  @Test
  void stopsAtMinimumAndMaximumRate() {
    RateSearch failingSearch = new RateSearch(100, MIN_RATE, MAX_RATE);
    assertThat(runSearch(failingSearch, _ -> false).getLast().rate()).isEqualTo(MIN_RATE);
    assertThat(failingSearch.isConfirmed()).isFalse();

    RateSearch passingSearch = new RateSearch(100, MIN_RATE, MAX_RATE);
    runSearch(passingSearch, _ -> true);
    assertThat(passingSearch.getNextRate()).isEqualTo(MAX_RATE);
  }

  private static List<Run> runSearch(RateSearch search, IntPredicate holdsLimits) {
    List<Run> runs = new ArrayList<>();
    while (!search.isConfirmed() && !search.isExhausted()) {
      assertThat(runs.size()).isLessThan(100);
      runs.add(new Run(search.getNextRate(), holdsLimits.test(search.getNextRate())));
      search.recordRun(runs.getLast().areLimitsHeld());
    }
    return runs;
  }
}
