package io.intervalkv.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.transport.testing.ManualEventLoop;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SyncPacerTest {
  private static final int LOCAL_ENDPOINT = 1;
  private static final long ROUND_MICROS = RoundClock.MAX_INTERVAL_NANOS / 1000;

  private final ManualEventLoop loop = new ManualEventLoop();
  private long roundTripMicros;
  private long deadlineNanos;
  private long roundStartNanos = loop.getMonotonicNanos();
  private final SyncPacer pacer =
      new SyncPacer(
          loop, LOCAL_ENDPOINT, () -> 1000 * roundTripMicros, nanos -> deadlineNanos = nanos);

  @Test
  void waitsForAsManyLeadersAsThePreviousRoundHad() {
    runRound(2, 3);
    startRound();
    pacer.recordEntries(3);
    pacer.recordEntries(3);
    assertThat(getDelayMicros()).isEqualTo(1000);
    pacer.recordEntries(2);
    assertThat(getDelayMicros()).isZero();
  }

  @Test
  void waitsOnlyOnceForALeaderThatStops() {
    runRound(2, 3);
    runRound(2);
    assertThat(getDelayMicros()).isEqualTo(1000);
    runRound(2);
    assertThat(getDelayMicros()).isZero();
  }

  @Test
  void neverWaitsOnALoopWithoutLeadingPeers() {
    runRound();
    startRound();
    assertThat(getDelayMicros()).isZero();
  }

  @Test
  void neverWaitsOnALoopThatOnlyFollows() {
    for (int index = 0; index < 3; index++) {
      pacer.recordEntries(2);
      assertThat(getDelayMicros()).isZero();
      pacer.recordEntries(3);
      advanceMicros(ROUND_MICROS);
    }
  }

  @ParameterizedTest
  @CsvSource({"1500, 1750", "6000, 3000", "10000, 2000"})
  void addsTheTransitTimeOfThePeersEntries(long newRoundTripMicros, long expectedMicros) {
    roundTripMicros = newRoundTripMicros;
    runRound(2, 3);
    startRound();
    assertThat(getDelayMicros()).isEqualTo(expectedMicros);
  }

  @Test
  void countsAPeerWhoseClockIsSlightlyAhead() {
    runRound(2);
    advanceMicros(ROUND_MICROS - 300);
    pacer.recordEntries(2);
    assertThat(getDelayMicros()).isEqualTo(1300);
    startRound();
    assertThat(getDelayMicros()).isZero();
  }

  @Test
  void syncsAtOnceLongAfterAnExpectedRound() {
    runRound(2, 3);
    advanceMicros(2 * ROUND_MICROS);
    pacer.recordEntries(2);
    assertThat(getDelayMicros()).isZero();
  }

  private void runRound(int... peerEndpoints) {
    startRound();
    for (int endpoint : peerEndpoints) {
      pacer.recordEntries(endpoint);
    }
  }

  private void startRound() {
    roundStartNanos += 1000 * ROUND_MICROS;
    loop.advanceTime(Duration.ofNanos(roundStartNanos - loop.getMonotonicNanos()));
    pacer.recordProposals(roundStartNanos + 1000 * ROUND_MICROS);
  }

  private void advanceMicros(long micros) {
    loop.advanceTime(Duration.ofNanos(1000 * micros));
  }

  private long getDelayMicros() {
    return Math.max(0, deadlineNanos - loop.getMonotonicNanos()) / 1000;
  }
}
