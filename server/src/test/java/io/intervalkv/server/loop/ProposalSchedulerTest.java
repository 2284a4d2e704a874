package io.intervalkv.server.loop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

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
  private long roundTripNanos = 2_000_000;
  private final ProposalScheduler scheduler =
      ProposalScheduler.createPaced(loop, clock, () -> roundTripNanos);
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
    assertThat(proposalMicros).containsExactly(0L, 500L, 1000L);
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
    assertThat(proposalMicros).containsExactly(100L, 500L);
  }

  @ParameterizedTest
  @CsvSource({
    "100, 1, 1000",
    "100, 15, 1200",
    "100, 25, 2978",
    "100, 100, 4000",
    "2000, 1, 1000",
    "1000, 10, 2944",
    "2000, 15, 4000"
  })
  void extendsIntervalWithLoadAndRoundTripUpToItsMaximum(
      long roundTripMicros, int requestsPerMilli, long expectedMicros) {
    roundTripNanos = 1000 * roundTripMicros;
    for (int index = 0; index < 300 * requestsPerMilli; index++) {
      addProposal();
      scheduler.requestRound();
      loop.advanceTime(Duration.ofMillis(1).dividedBy(requestsPerMilli));
    }
    List<Long> roundMicros = proposalMicros.reversed().stream().distinct().toList();
    assertThat(roundMicros.get(0) - roundMicros.get(1))
        .isCloseTo(expectedMicros, withinPercentage(2));
  }

  @ParameterizedTest
  @CsvSource({"1, 0, false", "100, 0, true", "100, 1234, true", "100, 3999, true"})
  void alignsOnlyLongestRoundsWithWallClock(
      int requestsPerMilli, long wallClockMicros, boolean isAligned) {
    List<Long> announcedMicros = new ArrayList<>();
    scheduler.setAlignedRoundListener(nanos -> announcedMicros.add((nanos - startNanos) / 1000));
    loop.setWallClockMicros(wallClockMicros);
    for (int index = 0; index < 100 * requestsPerMilli; index++) {
      addProposal();
      scheduler.requestRound();
      loop.advanceTime(Duration.ofMillis(1).dividedBy(requestsPerMilli));
    }
    if (isAligned) {
      assertThat(announcedMicros)
          .hasSizeGreaterThan(20)
          .allMatch(micros -> (wallClockMicros + micros) % 4000 == 0);
      assertThat(proposalMicros).containsAll(announcedMicros.subList(0, 20));
    } else {
      assertThat(announcedMicros).isEmpty();
    }
  }

  @Test
  void joinsAnAlignedRoundLateButOnlyOnce() {
    ProposalScheduler other =
        new ProposalScheduler(loop, clock, _ -> RoundClock.MAX_INTERVAL_NANOS, 0);
    loop.setWallClockMicros(0);
    other.requestRound();
    for (int index = 0; index < 2; index++) {
      loop.advanceMillis(1);
      addProposal();
      scheduler.requestRound();
    }
    loop.advanceMillis(5);
    assertThat(proposalMicros).containsExactly(1000L, 4000L);
  }

  @Test
  void keepsShortIntervalAfterTheRequestsOfOneTransaction() {
    addProposal();
    for (int index = 0; index < 12; index++) {
      scheduler.requestRound();
    }
    loop.advanceTime(Duration.ZERO);
    addProposal();
    scheduler.requestRound();
    loop.advanceMillis(5);
    assertThat(proposalMicros).containsExactly(0L, 514L);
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
