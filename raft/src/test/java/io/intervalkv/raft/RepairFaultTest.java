package io.intervalkv.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Select other seeds with {@code -Draft.firstSeed} and {@code -Draft.seedCount}. */
class RepairFaultTest {
  private static final long FIRST_SEED = Long.getLong("raft.firstSeed", 0);
  private static final long SEED_COUNT = Long.getLong("raft.seedCount", 500);

  /** A leader with a gap could not fetch entries, and three of five voters needed them. */
  @Test
  void passesSeedThatOnceHung() {
    RepairFaultRun run = new RepairFaultRun(4231);

    run.runAndVerify();

    assertThat(run.cluster.canFetchEntries).isFalse();
  }

  @Test
  void staysRecoverableAfterTheLossOfAnyToleratedDisks() {
    Map<String, Long> totals = new TreeMap<>();
    TreeMap<Long, Throwable> failuresBySeed = new TreeMap<>();
    for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
      RepairFaultRun run = new RepairFaultRun(seed);
      try {
        run.runAndVerify();
      } catch (AssertionError | RaftInvariantError | RuntimeException failure) {
        failuresBySeed.put(seed, failure);
      }
      totals.merge("installs", (long) run.cluster.installCount, Long::sum);
      totals.merge("replacements", (long) run.replacementCount, Long::sum);
      totals.merge("damagedEntries", (long) run.damageCount, Long::sum);
      totals.merge(
          "fetches",
          run.cluster.sentEnvelopes.stream()
              .filter(
                  envelope ->
                      envelope.message() instanceof RaftMessage.EntryResponse response
                          && !response.entries().isEmpty())
              .count(),
          Long::sum);
    }
    System.out.println("seedCount=" + SEED_COUNT + " " + totals);
    if (!failuresBySeed.isEmpty()) {
      throw new AssertionError(
          "failed seeds " + failuresBySeed.keySet(), failuresBySeed.firstEntry().getValue());
    }
    totals.forEach(
        (name, total) -> assertThat(total).as(name).isGreaterThanOrEqualTo(SEED_COUNT / 4));
  }
}
