package io.intervalkv.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class CollectorPausesTest {
  @Test
  void reportsTheLongestPauseOfTheWindow() {
    AtomicLong clockNanos = new AtomicLong();
    CollectorPauses pauses = new CollectorPauses(clockNanos::get);
    pauses.addPause(30);
    clockNanos.set(TimeUnit.MILLISECONDS.toNanos(1500));
    pauses.addPause(4);
    assertThat(pauses.getRecentMaxMillis()).isEqualTo(30);
    clockNanos.set(TimeUnit.MILLISECONDS.toNanos(2500));
    assertThat(pauses.getRecentMaxMillis()).isEqualTo(4);
    clockNanos.set(TimeUnit.MILLISECONDS.toNanos(4000));
    assertThat(pauses.getRecentMaxMillis()).isZero();
  }

  @Test
  @Timeout(60)
  void observesTheCollectorOfThisProcess() throws InterruptedException {
    while (CollectorPauses.PROCESS.getRecentMaxMillis() == 0) {
      System.gc();
      Thread.sleep(10);
    }
  }
}
