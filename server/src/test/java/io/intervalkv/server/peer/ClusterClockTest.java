package io.intervalkv.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.transport.testing.ManualEventLoop;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ClusterClockTest {
  private static final long NOW_MICROS = 1_800_000_000_000_000L;
  private static final long HOUR_MICROS = TimeUnit.HOURS.toMicros(1);

  private final ManualEventLoop loop = new ManualEventLoop();
  private final ClusterClock clock = new ClusterClock(loop);

  @Test
  void ignoresOneWrongClockOfThree() {
    setLocalClock(NOW_MICROS);
    clock.recordPeerSample(2, NOW_MICROS);
    clock.recordPeerSample(3, NOW_MICROS + 10);

    setLocalClock(NOW_MICROS + HOUR_MICROS);
    assertThat(clock.getClusterMicros()).isEqualTo(NOW_MICROS + 10);
    setLocalClock(NOW_MICROS - HOUR_MICROS);
    assertThat(clock.getClusterMicros()).isEqualTo(NOW_MICROS);
  }

  @Test
  void usesLowerOfTwoNodesAndExtrapolatesItsSample() {
    setLocalClock(NOW_MICROS + HOUR_MICROS);
    assertThat(clock.hasPeerSample()).isFalse();

    clock.recordPeerSample(2, NOW_MICROS);
    loop.advanceTime(Duration.ofSeconds(3));

    assertThat(clock.hasPeerSample()).isTrue();
    assertThat(clock.getClusterMicros()).isEqualTo(NOW_MICROS + 3_000_000);
  }

  @Test
  void continuesFromLoggedTimeUntilWallClocksCatchUp() {
    setLocalClock(NOW_MICROS);
    clock.observeLoggedTime(NOW_MICROS + 1_000_000);
    clock.observeLoggedTime(NOW_MICROS + 500_000);
    assertThat(clock.getClusterMicros()).isEqualTo(NOW_MICROS + 1_000_000);

    loop.advanceTime(Duration.ofSeconds(32));
    assertThat(clock.getClusterMicros()).isEqualTo(NOW_MICROS + 32_500_000);
    loop.advanceTime(Duration.ofSeconds(68));
    assertThat(clock.getClusterMicros()).isEqualTo(NOW_MICROS + 100_000_000);
  }

  @Test
  void ignoresWrongClockThatOnlyOldSampleSupports() {
    setLocalClock(NOW_MICROS);
    clock.recordPeerSample(2, NOW_MICROS);
    clock.recordPeerSample(3, NOW_MICROS + HOUR_MICROS);

    for (long elapsedMicros = 100_000; elapsedMicros < 5_000_000; elapsedMicros += 100_000) {
      loop.advanceMillis(100);
      clock.recordPeerSample(2, NOW_MICROS + elapsedMicros);
      setLocalClock(NOW_MICROS + HOUR_MICROS + elapsedMicros);
      assertThat(clock.getClusterMicros()).isEqualTo(NOW_MICROS + elapsedMicros);
    }
  }

  @Test
  void followsStepOfMostClocksOnceLaterSampleConfirmsIt() {
    setLocalClock(NOW_MICROS);
    clock.recordPeerSample(2, NOW_MICROS);
    clock.recordPeerSample(3, NOW_MICROS + HOUR_MICROS);
    setLocalClock(NOW_MICROS + HOUR_MICROS);
    loop.advanceMillis(1000);
    clock.updateMedian();
    assertThat(clock.getClusterMicros()).isEqualTo(NOW_MICROS + 1_000_000);

    clock.recordPeerSample(3, NOW_MICROS + HOUR_MICROS + 1_000_000);
    clock.updateMedian();
    assertThat(clock.getClusterMicros()).isEqualTo(NOW_MICROS + HOUR_MICROS + 1_000_000);
  }

  @Test
  void ignoresSlowLocalClockWhenPeerSamplesAlternate() {
    setLocalClock(NOW_MICROS - HOUR_MICROS);

    for (int step = 1; step <= 20; step++) {
      loop.advanceMillis(50);
      clock.recordPeerSample(2 + step % 2, NOW_MICROS + step * 50_000L);
      clock.updateMedian();
    }

    assertThat(clock.getClusterMicros()).isEqualTo(NOW_MICROS + 1_000_000);
  }

  private void setLocalClock(long micros) {
    loop.setWallClockMicros(micros);
    clock.updateMedian();
  }
}
