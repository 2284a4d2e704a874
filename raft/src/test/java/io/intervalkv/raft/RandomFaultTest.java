package io.intervalkv.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Select other seeds with {@code -Draft.firstSeed} and {@code -Draft.seedCount}. */
class RandomFaultTest {
  private static final long FIRST_SEED = Long.getLong("raft.firstSeed", 0);
  private static final long SEED_COUNT = Long.getLong("raft.seedCount", 500);

  @ParameterizedTest(name = "hasPromises={0}")
  @ValueSource(booleans = {false, true})
  void keepsSafetyUnderFaultsAndProgressesAfterThem(boolean hasPromises) {
    Map<String, Long> totals = new TreeMap<>();
    Map<Long, Throwable> failuresBySeed = new TreeMap<>();
    LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
        .parallel()
        .forEach(
            seed -> {
              RandomFaultRun run = new RandomFaultRun(seed);
              run.hasPromises = hasPromises;
              try {
                run.runAndVerify();
              } catch (AssertionError | RaftInvariantError | RuntimeException failure) {
                synchronized (failuresBySeed) {
                  failuresBySeed.put(seed, failure);
                }
              }
              synchronized (totals) {
                totals.merge("commits", run.cluster.checker.getCommittedCount(), Long::sum);
                totals.merge("elections", (long) run.cluster.checker.getElectionCount(), Long::sum);
                totals.merge("installs", (long) run.cluster.installCount, Long::sum);
                totals.merge("recoveries", (long) run.cluster.recoveryCount, Long::sum);
                totals.merge("membershipChanges", (long) run.membershipChangeCount, Long::sum);
                totals.merge("transfers", (long) run.transferCount, Long::sum);
                if (hasPromises) {
                  totals.merge("fences", (long) run.promiseFaults.fenceCount, Long::sum);
                }
                totals.merge("runsWithProgress", run.hasProgressed ? 1L : 0L, Long::sum);
              }
            });
    System.out.println("seedCount=" + SEED_COUNT + " " + totals);
    if (!failuresBySeed.isEmpty()) {
      long seed = failuresBySeed.keySet().iterator().next();
      throw new AssertionError("failed seeds " + failuresBySeed.keySet(), failuresBySeed.get(seed));
    }
    // Guards against a workload that stops reaching a feature.
    totals.forEach(
        (name, total) -> assertThat(total).as(name).isGreaterThanOrEqualTo(SEED_COUNT / 4));
  }

  @Test
  void producesOneTracePerSeed() {
    assertThat(recordTrace(7)).isEqualTo(recordTrace(7)).isNotEqualTo(recordTrace(9));
  }

  private static List<String> recordTrace(long seed) {
    RandomFaultRun run = new RandomFaultRun(seed);
    run.runAndVerify();
    // The text of a payload array is its identity hash.
    return run.cluster.sentEnvelopes.stream()
        .map(envelope -> envelope.toString().replaceAll("\\[B@\\w+", ""))
        .toList();
  }
}
