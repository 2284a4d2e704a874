package io.intervalkv.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collection;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A change of the simulated timing can make these seeds pass, although their faults remain. */
class FailingSeedTest {
  @Test
  @ExpectedToFail(value = "A pin ends before its duration", withExceptions = AssertionError.class)
  void keepsAPinForItsDuration() {
    assertThat(runSeed(7411191)).noneMatch(failure -> failure.contains("expired early"));
  }

  @Test
  @ExpectedToFail(value = "Replica moves do not finish", withExceptions = AssertionError.class)
  void finishesAllMovesAfterTheFaultsEnd() {
    assertThat(runSeed(7417944)).noneMatch(failure -> failure.contains("does not converge"));
  }

  private static Collection<String> runSeed(int seed) {
    Collection<String> failures = new ConcurrentLinkedQueue<>();
    var _ =
        SimulationRunner.runSeeds(
            seed, 1, result -> failures.add(String.valueOf(result.failure())));
    return failures;
  }
}
