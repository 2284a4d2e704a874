package io.intervalkv.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.transport.testing.ManualEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProposalSchedulerTest {
  private final ManualEventLoop loop = new ManualEventLoop();
  private final RoundClock clock = new RoundClock();
  private final ProposalScheduler scheduler =
      ProposalScheduler.createPaced(loop, clock, () -> 2_000_000);
  private final long startNanos = loop.getMonotonicNanos();
  private final List<Long> proposalMicros = new ArrayList<>();

  private void addProposal() {
    scheduler.addProposal(() -> proposalMicros.add((loop.getMonotonicNanos() - startNanos) / 1000));
  }

  @Test
  void startsFirstRoundAtOnceAndSpacesTheNext() {
    for (int index = 0; index < 3; index++) {
      addProposal();
      scheduler.requestRound();
      loop.advanceTime(Duration.ofNanos(400_000));
    }
    assertThat(proposalMicros).containsExactly(0L, 525L, 1050L);
  }

  @Test
  void sharesRoundsWithTheOtherLoopsOfItsNode() {
    ProposalScheduler other = ProposalScheduler.createPaced(loop, clock, () -> 2_000_000);
    for (int index = 0; index < 2; index++) {
      other.requestRound();
      loop.advanceTime(Duration.ofNanos(100_000));
      addProposal();
      scheduler.requestRound();
      loop.advanceTime(Duration.ofNanos(50_000));
    }
    loop.advanceMillis(1);
    assertThat(proposalMicros).containsExactly(100L, 525L);
  }

  @ParameterizedTest
  @CsvSource({"1, 525", "40, 1500", "1000, 4000"})
  void extendsIntervalWithLoadUpToItsMaximum(int requestCount, long expectedMicros) {
    addProposal();
    for (int index = 0; index < requestCount; index++) {
      scheduler.requestRound();
    }
    loop.advanceTime(Duration.ZERO);
    addProposal();
    scheduler.requestRound();
    loop.advanceMillis(5);
    assertThat(proposalMicros).containsExactly(0L, expectedMicros);
  }

  @Test
  void runsLazyProposalWithNextRoundOrAfterItsDelay() {
    addProposal();
    loop.advanceTime(Duration.ofMillis(3));
    scheduler.requestRound();
    loop.advanceTime(Duration.ofMillis(17));
    addProposal();
    loop.advanceTime(Duration.ofMillis(20));
    assertThat(proposalMicros).containsExactly(3000L, 30_000L);
  }
}
