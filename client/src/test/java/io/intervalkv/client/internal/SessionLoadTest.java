package io.intervalkv.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.transport.testing.ManualEventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SessionLoadTest {
  private static final class CommittingAttempt extends SessionLoad.BacklogEntry {
    @Override
    void skipBackoff() {}

    @Override
    boolean isIdle() {
      return false;
    }
  }

  @Test
  void shedsNothingOfFixedConcurrencyAfterSlowCommits() {
    SessionLoad load = new SessionLoad(new ManualEventLoop());
    ArrayDeque<CommittingAttempt> attempts = new ArrayDeque<>();
    while (attempts.size() < 1000) {
      attempts.add(new CommittingAttempt());
      load.markRunning(attempts.getLast(), 0);
    }

    // After a stall of 1 s, the commits end at a rising rate, and each has one successor.
    for (int step = 1; step <= 20; step++) {
      long nowNanos = TimeUnit.MILLISECONDS.toNanos(1000 + 100L * step);
      for (int index = 0; index < step; index++) {
        attempts.remove().removeFromList();
        attempts.add(new CommittingAttempt());
        load.markRunning(attempts.getLast(), nowNanos);
      }
      load.recordDeferral(nowNanos);
    }

    assertThat(load.isShedding()).isFalse();
  }

  @Test
  void shedsLargeCommitsOnlyAboveTheBoundOnTheirBytes() {
    SessionLoad load = new SessionLoad(new ManualEventLoop());
    for (int step = 1; step <= 20; step++) {
      load.markWaiting(new CommittingAttempt());
      load.addBulkBytes(12 << 20);
      load.recordDeferral(TimeUnit.MILLISECONDS.toNanos(100L * step));
    }
    assertThat(load.isShedding()).isTrue();
    assertThat(load.isSheddingBulk()).isFalse();

    load.addBulkBytes(32 << 20);
    assertThat(load.isSheddingBulk()).isTrue();
  }
}
