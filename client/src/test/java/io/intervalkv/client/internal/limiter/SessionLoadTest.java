package io.intervalkv.client.internal.limiter;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.flow.Priorities;
import io.intervalkv.transport.testing.ManualEventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SessionLoadTest {
  private static final class CommittingAttempt extends SessionLoad.BacklogEntry {
    CommittingAttempt(long startNanos) {
      super(startNanos);
    }

    @Override
    public void skipBackoff() {}

    @Override
    public boolean isIdle() {
      return false;
    }
  }

  @Test
  void shedsNothingOfFixedConcurrencyAfterSlowCommits() {
    SessionLoad load = createLoad(new ManualEventLoop());
    ArrayDeque<CommittingAttempt> attempts = new ArrayDeque<>();
    while (attempts.size() < 1000) {
      attempts.add(new CommittingAttempt(0));
      load.markRunning(attempts.getLast(), 0);
    }

    // After a stall of 1 s, the commits end at a rising rate, and each has one successor.
    for (int step = 1; step <= 20; step++) {
      long nowNanos = TimeUnit.MILLISECONDS.toNanos(1000 + 100L * step);
      for (int index = 0; index < step; index++) {
        attempts.remove().removeFromList();
        attempts.add(new CommittingAttempt(nowNanos));
        load.markRunning(attempts.getLast(), nowNanos);
      }
      load.recordDeferral(nowNanos);
    }

    assertThat(load.isShedding()).isFalse();
  }

  /** The loop takes 2 s to start 30,000 calls. */
  @ParameterizedTest
  @CsvSource({"0, false", "400, false", "1500, true", "2000, true"})
  void shedsOnlyIfTheCallsContinue(long callSpanMillis, boolean isSheddingExpected) {
    SessionLoad load = createLoad(new ManualEventLoop());
    int callCount = 30_000;
    for (int index = 1; index <= callCount; index++) {
      load.markWaiting(
          new CommittingAttempt(TimeUnit.MILLISECONDS.toNanos(callSpanMillis) * index / callCount));
      load.recordDeferral(TimeUnit.SECONDS.toNanos(2) * index / callCount);
    }

    assertThat(load.isShedding()).isEqualTo(isSheddingExpected);
  }

  /**
   * The loop takes 1.5 s to start the burst. Calls of another thread run in between and after it.
   */
  @Test
  void shedsNoFiniteBurstBesideOtherCalls() {
    SessionLoad load = createLoad(new ManualEventLoop());
    for (int millis = 1; millis <= 3000; millis++) {
      long nowNanos = TimeUnit.MILLISECONDS.toNanos(millis);
      for (int index = 0; millis <= 1500 && index < 20; index++) {
        load.markWaiting(new CommittingAttempt(0));
      }
      if (millis % 50 == 0) {
        load.markWaiting(new CommittingAttempt(nowNanos));
      }
      load.recordDeferral(nowNanos);
    }

    assertThat(load.isShedding()).isFalse();
  }

  /** A commit that waits for a token records no deferral, which could end the shedding. */
  @Test
  void stopsSheddingWithoutAnotherDeferral() {
    ManualEventLoop loop = new ManualEventLoop();
    SessionLoad load = createLoad(loop);
    load.addBulkBytes(300 << 20);
    for (int step = 0; step < 20; step++) {
      loop.advanceMillis(100);
      load.markWaiting(new CommittingAttempt(loop.getMonotonicNanos()));
      load.recordDeferral(loop.getMonotonicNanos());
    }
    assertThat(load.isShedding()).isTrue();

    loop.advanceMillis(1200);
    assertThat(load.isShedding()).isFalse();
    assertThat(load.isSheddingBulk()).isFalse();
  }

  /** A loop that defers most calls keeps up with them, although it is the bottleneck. */
  @ParameterizedTest
  @CsvSource({"100, false", "0, true"})
  void shedsWithinHalfASecondUnlessItsOwnLoopIsSaturated(
      long iterationMillis, boolean isSheddingExpected) {
    ManualEventLoop loop = new ManualEventLoop();
    SessionLoad load = createLoad(loop);
    // One long iteration is a stall, and a longer second one shows saturation.
    for (int factor = 1; factor <= 2; factor++) {
      for (int index = 0; index < 32; index++) {
        load.recordAdmission(Priorities.SCALE);
      }
      loop.advanceClocks(Duration.ofMillis(factor * iterationMillis));
      loop.runTask();
    }

    for (int index = 0; index < 60_000; index++) {
      long nowNanos = loop.getMonotonicNanos() + TimeUnit.MICROSECONDS.toNanos(10L * index);
      load.markWaiting(new CommittingAttempt(nowNanos));
      load.recordDeferral(nowNanos);
    }

    assertThat(load.isShedding()).isEqualTo(isSheddingExpected);
  }

  @ParameterizedTest
  @CsvSource({"25, true", "1, false"})
  void shedsBacklogThatGrowsInLargeStepsBetweenPauses(int stepCount, boolean isSheddingExpected) {
    SessionLoad load = createLoad(new ManualEventLoop());
    for (int period = 0; period <= 10; period++) {
      long nowNanos = TimeUnit.MILLISECONDS.toNanos(250L * period);
      for (int index = 0; period % 2 == 0 && index < stepCount; index++) {
        load.markWaiting(new CommittingAttempt(nowNanos));
      }
      load.recordDeferral(nowNanos);
    }

    assertThat(load.isShedding()).isEqualTo(isSheddingExpected);
  }

  @Test
  void shedsUntilNoAttemptWasDeferredForASecond() {
    SessionLoad load = createLoad(new ManualEventLoop());
    for (int step = 0; step <= 6; step++) {
      long nowNanos = TimeUnit.MILLISECONDS.toNanos(500L * step);
      load.markWaiting(new CommittingAttempt(nowNanos));
      load.recordDeferral(nowNanos);
    }
    assertThat(load.isShedding()).isTrue();

    load.recordDeferral(TimeUnit.MILLISECONDS.toNanos(4000));
    assertThat(load.isShedding()).isTrue();
    load.recordDeferral(TimeUnit.MILLISECONDS.toNanos(5200));
    assertThat(load.isShedding()).isFalse();
  }

  @Test
  void shedsLargeCommitsOnlyAboveTheBoundOnTheirBytes() {
    SessionLoad load = createLoad(new ManualEventLoop());
    for (int step = 1; step <= 20; step++) {
      long nowNanos = TimeUnit.MILLISECONDS.toNanos(100L * step);
      load.markWaiting(new CommittingAttempt(nowNanos));
      load.addBulkBytes(12 << 20);
      load.recordDeferral(nowNanos);
    }
    assertThat(load.isShedding()).isTrue();
    assertThat(load.isSheddingBulk()).isFalse();

    load.addBulkBytes(32 << 20);
    assertThat(load.isSheddingBulk()).isTrue();
  }

  @Test
  void shedsNoCallsThatOnlyMoveOutOfTheStartQueue() {
    ManualEventLoop loop = new ManualEventLoop();
    StartQueue queue = new StartQueue(loop, Long.MAX_VALUE, () -> 0);
    SessionLoad load = new SessionLoad(loop, queue);
    for (int index = 0; index < 3000; index++) {
      CommittingAttempt attempt = new CommittingAttempt(TimeUnit.MILLISECONDS.toNanos(index));
      queue.addCall(
          new StartQueue.Call(() -> load.markWaiting(attempt), refusal -> {}),
          1,
          loop.getNanosAfterMillis(10_000));
    }
    while (queue.getCallCount() > 0) {
      loop.advanceClocks(Duration.ofMillis(100));
      loop.runTask();
      load.recordDeferral(loop.getMonotonicNanos());
    }

    assertThat(load.isShedding()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"2000, false", "20000, true"})
  void shedsWithTheStartQueueOnlyIfManyAttemptsWait(int waitingCount, boolean isSheddingExpected) {
    ManualEventLoop loop = new ManualEventLoop();
    StartQueue queue = new StartQueue(loop, Long.MAX_VALUE, () -> 0);
    SessionLoad load = new SessionLoad(loop, queue);
    while (load.getWaitingCount() < waitingCount) {
      load.markWaiting(new CommittingAttempt(0));
    }
    for (int count = 1; !queue.isShedding(); count++) {
      assertThat(count).isLessThan(100_000);
      if (count % 1000 == 0) {
        loop.advanceClocks(Duration.ofMillis(200));
        loop.runTask();
      }
      queue.addCall(
          new StartQueue.Call(() -> {}, refusal -> {}), 1, loop.getNanosAfterMillis(10_000));
    }
    load.recordDeferral(loop.getMonotonicNanos());
    load.recordDeferral(loop.getNanosAfterMillis(200));

    assertThat(load.isShedding()).isEqualTo(isSheddingExpected);
  }

  private static SessionLoad createLoad(ManualEventLoop loop) {
    return new SessionLoad(loop, new StartQueue(loop, Long.MAX_VALUE, () -> 0));
  }
}
