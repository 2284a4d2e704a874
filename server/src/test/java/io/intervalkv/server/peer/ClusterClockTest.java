package io.intervalkv.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.transport.testing.ManualEventLoop;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterClockTest {
  private static final long NOW_MICROS = 1_800_000_000_000_000L;
  private static final long SKEW_MICROS = 250;
  private static final long MAX_DELAY_MICROS = 8000;
  private static final long HOUR_MICROS = TimeUnit.HOURS.toMicros(1);

  private final ManualEventLoop loop = new ManualEventLoop();
  private final ClusterClock clock = new ClusterClock(loop, Duration.ofNanos(SKEW_MICROS * 1000));

  @Test
  void ignoresOneWrongClockOfThree() {
    setLocalClock(NOW_MICROS);
    recordExactSample(2, NOW_MICROS);
    recordExactSample(3, NOW_MICROS + 10);

    setLocalClock(NOW_MICROS + HOUR_MICROS);
    assertThat(clock.getClusterMicros()).isEqualTo(NOW_MICROS + 10);
    setLocalClock(NOW_MICROS - HOUR_MICROS);
    assertThat(clock.getClusterMicros()).isEqualTo(NOW_MICROS);
  }

  @Test
  void usesLowerOfTwoNodesAndExtrapolatesItsSample() {
    setLocalClock(NOW_MICROS + HOUR_MICROS);
    assertThat(clock.hasPeerSample()).isFalse();

    recordExactSample(2, NOW_MICROS);
    loop.advanceTime(Duration.ofSeconds(2));

    assertThat(clock.hasPeerSample()).isTrue();
    assertThat(clock.getClusterMicros()).isEqualTo(NOW_MICROS + 2_000_000);
  }

  @Test
  void continuesFromLoggedTimeUntilWallClocksCatchUp() {
    clock.retainNodes(List.of(), /* isPeerRequired= */ false);
    setLocalClock(NOW_MICROS);
    clock.observeLoggedTime(NOW_MICROS + 1_000_000);
    clock.observeLoggedTime(NOW_MICROS + 500_000);
    assertThat(clock.getClusterMicros()).isEqualTo(NOW_MICROS + 1_000_000);

    loop.advanceTime(Duration.ofSeconds(4));
    assertThat(clock.getClusterMicros()).isEqualTo(NOW_MICROS + 4_500_000);
    loop.advanceTime(Duration.ofSeconds(96));
    assertThat(clock.getClusterMicros()).isEqualTo(NOW_MICROS + 100_000_000);
  }

  @Test
  void standsStillAfterJumpOfMonotonicClockUntilNewSample() {
    setLocalClock(NOW_MICROS);
    recordExactSample(2, NOW_MICROS);
    recordExactSample(3, NOW_MICROS);
    clock.observeLoggedTime(NOW_MICROS);

    loop.advanceTime(Duration.ofHours(25));
    clock.updateOffset();
    assertThat(clock.hasPeerSample()).isFalse();
    assertThat(clock.getClusterMicros()).isEqualTo(NOW_MICROS);

    recordExactSample(2, NOW_MICROS + 1000);
    assertThat(clock.hasPeerSample()).isTrue();
    assertThat(clock.getClusterMicros()).isEqualTo(NOW_MICROS + 1000);
  }

  @Test
  void extendsNoLoggedTimeByJumpBeforeFirstSample() {
    setLocalClock(NOW_MICROS);
    clock.observeLoggedTime(NOW_MICROS);

    loop.advanceTime(Duration.ofHours(25));
    recordExactSample(2, NOW_MICROS + 1000);

    assertThat(clock.getClusterMicros()).isEqualTo(NOW_MICROS + 1000);
  }

  @ParameterizedTest
  @CsvSource({"3600,true", "40,true", "3600,false"})
  void runsWithOnePeerWhoseClockWasCorrectedWhileItWasDown(
      long errorSeconds, boolean hasOtherPeer) {
    setLocalClock(NOW_MICROS);
    recordExactSample(3, NOW_MICROS + errorSeconds * 1_000_000);
    for (int step = 0; step < 100; step++) {
      loop.advanceMillis(500);
      clock.updateOffset();
      if (hasOtherPeer) {
        recordExactSample(2, loop.getWallClockMicros());
      }
    }

    for (int step = 0; step < 20; step++) {
      recordExactSample(3, loop.getWallClockMicros());
      loop.advanceMillis(500);
      assertThat(clock.hasPeerSample()).as("step %d", step).isTrue();
    }
  }

  @Test
  void continuesAtOnceAfterPauseOfTheProcess() {
    setLocalClock(NOW_MICROS);
    recordExactSample(2, NOW_MICROS);
    loop.advanceTime(Duration.ofHours(1));
    recordExactSample(2, NOW_MICROS + HOUR_MICROS);
    assertThat(clock.getClusterMicros()).isEqualTo(NOW_MICROS + HOUR_MICROS);
  }

  @Test
  void staysNearLivePeerWhileLocalClocksRunTenTimesTooFast() {
    setLocalClock(NOW_MICROS);
    recordExactSample(3, NOW_MICROS);
    for (long trueMicros = NOW_MICROS;
        trueMicros < NOW_MICROS + 100_000_000;
        trueMicros += 10_000) {
      recordExactSample(2, trueMicros);
      loop.advanceMillis(100);
      clock.updateOffset();
      clock.observeLoggedTime(clock.getPastClusterMicros());
      assertThat(clock.getClusterMicros() - trueMicros).isLessThan(3_000_000);
    }
  }

  @Test
  void correctsSlowLocalClockOfIdleLoop() {
    setLocalClock(NOW_MICROS - HOUR_MICROS);
    int activeUntilMillis = 0;
    for (int millis = 10; millis <= 3000; millis += 10) {
      loop.advanceMillis(10);
      // The samples of an idle loop are further apart than the confirmation of a step waits.
      for (int nodeId = 2; nodeId <= 3; nodeId++) {
        if (millis < activeUntilMillis || millis % 500 == (nodeId == 2 ? 100 : 400)) {
          recordExactSample(nodeId, NOW_MICROS + millis * 1000L);
        }
      }
      if (millis < activeUntilMillis || millis % 500 == 0) {
        clock.updateOffset();
        activeUntilMillis = clock.pollAdjustment() ? millis + 1000 : activeUntilMillis;
      }
    }
    assertThat(clock.getClusterMicros()).isEqualTo(NOW_MICROS + 3_000_000);
    assertThat(activeUntilMillis).isLessThan(3000);
  }

  @Test
  void logsNoErrorOfLooseSamples() {
    setLocalClock(NOW_MICROS + 120_000);
    for (int nodeId = 2; nodeId <= 3; nodeId++) {
      long nowNanos = loop.getMonotonicNanos();
      clock.recordPeerSample(nodeId, NOW_MICROS, nowNanos - 50_000_000, nowNanos);
    }
    clock.observeLoggedTime(clock.getPastClusterMicros());
    setLocalClock(NOW_MICROS);
    assertThat(clock.getClusterMicros()).isEqualTo(NOW_MICROS);
  }

  @Test
  void ignoresWrongClockThatOnlyOldSampleSupports() {
    setLocalClock(NOW_MICROS);
    recordExactSample(2, NOW_MICROS);
    recordExactSample(3, NOW_MICROS + HOUR_MICROS);

    for (long elapsedMicros = 100_000; elapsedMicros < 5_000_000; elapsedMicros += 100_000) {
      loop.advanceMillis(100);
      recordExactSample(2, NOW_MICROS + elapsedMicros);
      setLocalClock(NOW_MICROS + HOUR_MICROS + elapsedMicros);
      assertThat(clock.getClusterMicros()).isEqualTo(NOW_MICROS + elapsedMicros);
    }
  }

  @Test
  void followsStepOfMostClocksOnceLaterSampleConfirmsIt() {
    setLocalClock(NOW_MICROS);
    recordExactSample(2, NOW_MICROS);
    recordExactSample(3, NOW_MICROS + HOUR_MICROS);
    setLocalClock(NOW_MICROS + HOUR_MICROS);
    loop.advanceMillis(1000);
    clock.updateOffset();
    assertThat(clock.getClusterMicros()).isEqualTo(NOW_MICROS + 1_000_000);

    recordExactSample(3, NOW_MICROS + HOUR_MICROS + 1_000_000);
    clock.updateOffset();
    assertThat(clock.getClusterMicros()).isEqualTo(NOW_MICROS + HOUR_MICROS + 1_000_000);
  }

  @Test
  void ignoresSlowLocalClockWhenPeerSamplesAlternate() {
    setLocalClock(NOW_MICROS - HOUR_MICROS);

    for (int step = 1; step <= 20; step++) {
      loop.advanceMillis(50);
      recordExactSample(2 + step % 2, NOW_MICROS + step * 50_000L);
      clock.updateOffset();
    }

    assertThat(clock.getClusterMicros()).isEqualTo(NOW_MICROS + 1_000_000);
  }

  @Test
  void usesLocalClockUnderAnyDelayWhileClocksAgree() {
    RandomGenerator random = new SplittableRandom(1);
    setLocalClock(NOW_MICROS);
    for (int trial = 0; trial < 1000; trial++) {
      recordDelayedSample(2, NOW_MICROS + random.nextLong(-SKEW_MICROS, SKEW_MICROS + 1), random);
      recordDelayedSample(3, NOW_MICROS + random.nextLong(-SKEW_MICROS, SKEW_MICROS + 1), random);
      clock.updateOffset();
      assertThat(clock.getClusterMicros()).isEqualTo(NOW_MICROS);
    }
  }

  @Test
  void staysBetweenLocalClockAndMedianUnderAnyDelay() {
    RandomGenerator random = new SplittableRandom(2);
    for (int trial = 0; trial < 1000; trial++) {
      long[] clocks = random.longs(3, NOW_MICROS, NOW_MICROS + 50_000).toArray();
      long medianMicros = Arrays.stream(clocks).sorted().toArray()[1];
      setLocalClock(clocks[0]);
      recordDelayedSample(2, clocks[1], random);
      recordDelayedSample(3, clocks[2], random);
      clock.updateOffset();
      assertThat(clock.getClusterMicros())
          .isBetween(Math.min(clocks[0], medianMicros), Math.max(clocks[0], medianMicros))
          .isBetween(
              medianMicros - MAX_DELAY_MICROS - SKEW_MICROS,
              medianMicros + MAX_DELAY_MICROS + SKEW_MICROS);
    }
  }

  /** Records a sample of a clock that now shows {@code micros}, with independent one-way delays. */
  private void recordDelayedSample(int nodeId, long micros, RandomGenerator random) {
    long inboundMicros = random.nextBoolean() ? 0 : random.nextLong(MAX_DELAY_MICROS);
    long outboundMicros = random.nextBoolean() ? 0 : random.nextLong(MAX_DELAY_MICROS);
    long nowNanos = loop.getMonotonicNanos();
    clock.recordPeerSample(
        nodeId,
        micros - inboundMicros,
        nowNanos - (inboundMicros + outboundMicros) * 1000,
        nowNanos);
  }

  private void recordExactSample(int nodeId, long micros) {
    clock.recordPeerSample(nodeId, micros, loop.getMonotonicNanos(), loop.getMonotonicNanos());
  }

  private void setLocalClock(long micros) {
    loop.setWallClockMicros(micros);
    clock.updateOffset();
  }
}
