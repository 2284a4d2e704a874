package io.intervalkv.server.time;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.Limits;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ClusterClockTest {
  private static final long ORIGIN_MICROS = 1_800_000_000_000_000L;
  private static final long HOUR_MICROS = 3_600_000_000L;
  private static final long EPOCH = 7;

  private long elapsedMicros;
  private long rawOffsetMicros;
  private long stepMicros;
  private int driftPpm;
  private final ClusterClock clock =
      new ClusterClock(
          () -> (elapsedMicros + rawOffsetMicros) * 1000 + elapsedMicros * driftPpm / 1000);

  @ParameterizedTest
  @ValueSource(ints = {-499, 0, 499})
  void enclosesTheClusterTimeUnderAnyDelays(int newDriftPpm) {
    driftPpm = newDriftPpm;
    RandomGenerator random = new SplittableRandom(1);
    for (int index = 0; index < 5000; index++) {
      exchangeSample(
          random.nextLong(1 << random.nextInt(16)), random.nextLong(1 << random.nextInt(16)));
      elapsedMicros += random.nextLong(500_000);
      assertThat(getTrueMicros()).isBetween(clock.getEarliestMicros(), clock.getLatestMicros());
    }
  }

  @Test
  void keepsTheBestBoundOfEachDirectionDuringStalls() {
    exchangeSample(50, 30_000);
    exchangeSample(30_000, 50);
    exchangeSample(30_000, 30_000);

    assertThat(clock.getUncertaintyMicros()).isBetween(100L, 250L);
  }

  @Test
  void disputesAGainThatEndsItsLeaseUntilAllLeasesHaveExpired() {
    exchangeSample(100, 100);
    long undisputedMicros = clock.getEarliestMicros();
    clock.observeLowerBound(undisputedMicros + 500_000);
    clock.observeLowerBound(undisputedMicros + 700_000);
    assertThat(clock.computeUndisputedMicros(clock.getEarliestMicros()))
        .isEqualTo(undisputedMicros);

    // The gain that comes with the next lease is a step, before which the reference has waited.
    advanceTime(ClusterClock.LEASE_MICROS);
    stepMicros = 950_000;
    exchangeSample(100, 100);
    assertThat(clock.getDisputedMicros()).isEqualTo(700_000);

    advanceTime(DisputedGains.DISPUTE_MICROS - ClusterClock.LEASE_MICROS + 100_000);
    assertThat(clock.getDisputedMicros()).isZero();
  }

  @Test
  void contradictsNoTimeWithoutALease() {
    exchangeSample(100, 100);
    advanceTime(ClusterClock.LEASE_MICROS);
    clock.observeLowerBound(getTrueMicros() + HOUR_MICROS);

    assertThat(clock.getDisputedMicros()).isZero();
    assertThat(clock.computeUndisputedMicros(clock.getEarliestMicros())).isZero();
  }

  @Test
  void isNotSynchronizedWithBoundsThatAreTooFarApart() {
    exchangeSample(Limits.MAX_TIME_UNCERTAINTY_MICROS, 100);

    assertThat(clock.getLatestMicros()).isZero();
    assertThat(clock.readTime().versionMicros()).isEqualTo(clock.getEarliestMicros());
  }

  @Test
  void selectsVersionsNearTheLowerBoundAfterItsLease() {
    exchangeSample(100, 100);
    advanceTime(ClusterClock.LEASE_MICROS - 10_000);
    assertThat(clock.getLatestMicros()).isPositive();
    advanceTime(10_000);
    assertThat(clock.getLatestMicros()).isZero();

    advanceTime(HOUR_MICROS);
    assertThat(clock.isUsable()).isTrue();
    assertThat(clock.getEarliestMicros()).isBetween(getTrueMicros() - 2_000_000, getTrueMicros());
    assertThat(clock.readTime().versionMicros() - clock.getEarliestMicros()).isBetween(200L, 210L);
  }

  @Test
  void selectsVersionsFromARisingUpperBoundInHoldover() {
    driftPpm = -499;
    exchangeSample(100, 100);
    for (int leaseCount = 1; leaseCount <= 7; leaseCount++) {
      advanceTime(ClusterClock.LEASE_MICROS + 2000);
      stepMicros += ClusterClock.MAX_NARROWING_MICROS;

      assertThat(clock.getLatestMicros()).isZero();
      assertThat(clock.readTime().versionMicros()).isGreaterThanOrEqualTo(getTrueMicros());
    }
    advanceTime(ClusterClock.LEASE_MICROS);
    assertThat(clock.getHoldoverMicros()).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "0, 1000, true",
    "0, 30000, false",
    "0, -5000, false",
    "1, 1000, true",
    "1, 30000, true",
    "1, 100000, false",
    "1, -5000, false",
    "-1, 1000, false"
  })
  void adoptsAnUpperBoundWithoutALeaseIfItIsOfALaterEpochOrLower(
      long epochOffset, long leadMicros, boolean isAdopted) {
    exchangeSample(100, 100);
    advanceTime(2 * ClusterClock.LEASE_MICROS);
    long holdoverMicros = clock.getHoldoverMicros();

    clock.addSample(
        new TimeSample(0, getTrueMicros() + leadMicros, EPOCH + epochOffset, 0, 0, true),
        clock.getRawMicros());

    assertThat(clock.getHoldoverMicros() != holdoverMicros).isEqualTo(isAdopted);
    assertThat(clock.createSample().epoch()).isEqualTo(isAdopted ? EPOCH + epochOffset : EPOCH);
    assertThat(clock.getHoldoverMicros()).isGreaterThan(getTrueMicros());
    assertThat(clock.getLatestMicros()).isZero();
  }

  @Test
  void replacesItsUpperBoundWithAHigherOneOfALaterEpoch() {
    exchangeSample(100, 100);
    long latestMicros = getTrueMicros() + 5000;
    clock.addSample(
        new TimeSample(0, latestMicros, EPOCH + 1, ClusterClock.LEASE_MICROS, 0, true),
        clock.getRawMicros());

    assertThat(clock.getLatestMicros()).isGreaterThanOrEqualTo(latestMicros);
  }

  @Test
  void excludesAJumpOfTheRawClockAndWaitsForASample() {
    exchangeSample(100, 100);
    rawOffsetMicros += 25 * HOUR_MICROS;

    assertThat(clock.getEarliestMicros()).isLessThanOrEqualTo(getTrueMicros());
    assertThat(clock.getLatestMicros()).isZero();
    assertThat(clock.requestTime()).isFalse();
    exchangeSample(100, 100);
    assertThat(clock.requestTime()).isTrue();
  }

  @Test
  void isNotSynchronizedUntilTheReferenceHasPassedALowerBoundThatRanFast() {
    exchangeSample(100, 100);
    rawOffsetMicros += 500_000;
    exchangeSample(100, 100);
    exchangeSample(100, 100);
    assertThat(clock.getLatestMicros()).isZero();
    assertThat(clock.getEarliestMicros()).isGreaterThan(getTrueMicros() + 490_000);

    stepMicros = 500_000;
    exchangeSample(100, 100);
    assertThat(getTrueMicros()).isBetween(clock.getEarliestMicros(), clock.getLatestMicros());
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 5_000_000})
  void disprovesAReadingAfterALossOfTimeAlsoIfTheLeaseHasEnded(long delayMicros) {
    exchangeSample(100, 100);
    TimeReading validReading = clock.readTime();
    advanceTime(delayMicros / 2);
    clock.observeLowerBound(getTrueMicros());
    assertThat(clock.isDisproved(validReading)).isFalse();

    rawOffsetMicros -= 30_000;
    elapsedMicros += 30_000;
    TimeReading lowReading = clock.readTime();
    assertThat(lowReading.isSynchronized()).isTrue();
    advanceTime(delayMicros / 2);
    clock.observeLowerBound(getTrueMicros());

    assertThat(clock.isDisproved(lowReading)).isTrue();
    assertThat(clock.getLatestMicros()).isZero();
    assertThat(clock.readTime().versionMicros()).isGreaterThanOrEqualTo(getTrueMicros());
    assertThat(clock.isDisproved(clock.readTime())).isFalse();
  }

  @Test
  void isNotSynchronizedWhileALoggedTimeIsAheadOfTheReference() {
    exchangeSample(100, 100);
    long loggedMicros = getTrueMicros() + HOUR_MICROS;
    clock.observeLoggedTime(loggedMicros);
    exchangeSample(100, 100);

    assertThat(clock.getLatestMicros()).isZero();
    assertThat(clock.readTime().versionMicros()).isGreaterThanOrEqualTo(loggedMicros);
  }

  @Test
  void continuesFromTheLoggedTimeOnlyAfterALeaderHasWaitedInVain() {
    clock.observeLoggedTime(ORIGIN_MICROS);
    advanceTime(60_000_000);
    assertThat(clock.requestTime()).isFalse();
    advanceTime(ClusterClock.LEASE_MICROS);
    assertThat(clock.requestTime()).isFalse();
    advanceTime(2_000_000);

    assertThat(clock.requestTime()).isTrue();
    assertThat(clock.getLatestMicros()).isZero();
  }

  /** The query's delay lifts the sample's upper bound above the estimate, which proves nothing. */
  @Test
  void takesNoLeaseFromASlowSampleAfterContinuingFromLeadingWallClocks() {
    continueFromWallClocks(250_000);

    exchangeSample(350_000, 100);

    assertThat(clock.getEarliestMicros()).isGreaterThan(getTrueMicros() + 240_000);
    assertThat(clock.getLatestMicros()).isZero();
    assertThat(clock.createSample().leaseMicros()).isZero();
    assertThat(clock.createSample().epoch()).isZero();

    stepMicros = 500_000;
    exchangeSample(100, 100);
    assertThat(getTrueMicros()).isBetween(clock.getEarliestMicros(), clock.getLatestMicros());
  }

  @Test
  void takesALeaseAtOnceAfterContinuingFromLaggingWallClocks() {
    continueFromWallClocks(-20_000);

    exchangeSample(30_000, 100);

    assertThat(getTrueMicros()).isBetween(clock.getEarliestMicros(), clock.getLatestMicros());
  }

  /** A peer's lower bounds are newer than each sample, so no sample confirms them. */
  @Test
  void selectsVersionsFromAnUpperBoundUntilItTakesALeaseWithoutAConfirmation() {
    continueFromWallClocks(-20_000);
    long endMicros = elapsedMicros + DisputedGains.DISPUTE_MICROS;
    while (elapsedMicros < endMicros) {
      clock.observeLowerBound(getTrueMicros() - 1000);
      exchangeSample(100, 10_000);
      assertThat(clock.getLatestMicros()).isZero();
      assertThat(clock.readTime().versionMicros()).isGreaterThan(getTrueMicros());
      advanceTime(500_000);
    }

    clock.observeLowerBound(getTrueMicros() - 1000);
    exchangeSample(100, 10_000);

    assertThat(getTrueMicros()).isBetween(clock.getEarliestMicros(), clock.getLatestMicros());
  }

  /** This node and its peer are in holdover, and only the peer hears the restarted node. */
  @Test
  @ExpectedToFail(value = "wall clocks end the holdover", withExceptions = AssertionError.class)
  void staysAboveAPeerThatHearsANodeWithLeadingWallClocks() {
    exchangeSample(100, 100);
    ClusterClock peer = new ClusterClock(() -> elapsedMicros * 1000);
    ClusterClock restarted = new ClusterClock(() -> elapsedMicros * 1000);
    restarted.setWallEstimate(new TimeBound(getTrueMicros() + 100_000, elapsedMicros));
    restarted.requestTime();
    for (int second = 0; second < 7; second++) {
      advanceTime(1_000_000);
      restarted.isUsable();
      peer.addSample(clock.createSample(), peer.getRawMicros());
    }

    peer.addSample(restarted.createSample(), peer.getRawMicros());

    assertThat(clock.readTime().versionMicros()).isGreaterThan(peer.getEarliestMicros());
  }

  private void continueFromWallClocks(long leadMicros) {
    clock.setWallEstimate(new TimeBound(getTrueMicros() + leadMicros, clock.getRawMicros()));
    clock.requestTime();
    advanceTime(7_000_000);
    assertThat(clock.isUsable()).isTrue();
  }

  private long getTrueMicros() {
    return ORIGIN_MICROS + elapsedMicros + stepMicros;
  }

  /** Reads the raw clock meanwhile, as a running node does. */
  private void advanceTime(long micros) {
    for (long remainingMicros = micros; remainingMicros > 0; remainingMicros -= 500_000) {
      elapsedMicros += Math.min(remainingMicros, 500_000);
      clock.getRawMicros();
    }
  }

  private void exchangeSample(long queryDelayMicros, long replyDelayMicros) {
    long queryMicros = clock.getRawMicros();
    elapsedMicros += queryDelayMicros;
    TimeSample sample =
        new TimeSample(
            getTrueMicros() - 1, getTrueMicros(), EPOCH, ClusterClock.LEASE_MICROS, 0, true);
    elapsedMicros += replyDelayMicros;
    clock.addSample(sample, queryMicros);
  }
}
