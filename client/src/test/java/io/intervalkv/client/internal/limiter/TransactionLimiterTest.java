package io.intervalkv.client.internal.limiter;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.transport.testing.ManualEventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class TransactionLimiterTest {
  private static final int MAX_CALL_COUNT = 50_000;
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

  private final ManualEventLoop loop = new ManualEventLoop();
  private final TransactionLimiter limiter =
      new TransactionLimiter(loop, 2048L * MAX_CALL_COUNT, task -> false, () -> 1, () -> 0);
  private final ArrayDeque<CompletableFuture<Boolean>> openCalls = new ArrayDeque<>();
  private final List<Integer> startedIndexes = new ArrayList<>();
  private int refusedCount;

  @Test
  void refusesCallsOnlyWhileItsMemoryIsInUse() {
    assertThat(addCalls(MAX_CALL_COUNT + 7)).isEqualTo(MAX_CALL_COUNT);
    assertThat(limiter.hasOutageCapacity()).isFalse();

    endCalls(MAX_CALL_COUNT);
    assertThat(limiter.hasOutageCapacity()).isTrue();
    assertThat(addCalls(MAX_CALL_COUNT)).isEqualTo(MAX_CALL_COUNT);
  }

  @ParameterizedTest
  @CsvSource({"0, 100, 0, true", "1000, 100, 100, false", "30000, 20, 0, false"})
  void shedsNeitherAFixedConcurrencyNorCallsBesideABurst(
      int burstCount, int addedCount, int endedCount, boolean isSheddingExpected) {
    addCalls(burstCount);
    for (int step = 0; step < 40; step++) {
      loop.advanceClocks(Duration.ofMillis(100));
      endCalls(endedCount);
      addCalls(addedCount);
      long waitNanos = Duration.ofMillis(100L * step).toNanos();
      limiter.shedding.shouldRefuse(
          TIMEOUT_NANOS, waitNanos, /* isLocal= */ false, /* isExcess= */ true);
    }

    assertThat(limiter.shedding.isShedding()).isEqualTo(isSheddingExpected);
    loop.advanceClocks(Duration.ofMillis(999));
    assertThat(limiter.shedding.isShedding()).isEqualTo(isSheddingExpected);
    loop.advanceClocks(Duration.ofMillis(1));
    assertThat(limiter.shedding.isShedding()).isFalse();
  }

  @Test
  @ExpectedToFail("The rise looks like an excess, and shedding lasts while calls wait")
  void endsSheddingForAFixedConcurrencyThatHasRisenGradually() {
    for (int step = 0; step < 40; step++) {
      loop.advanceClocks(Duration.ofMillis(100));
      endCalls(step < 20 ? 0 : 100);
      addCalls(100);
      reportWait(100L * Math.min(step, 20), /* isLocal= */ false);
    }

    assertThat(limiter.shedding.isShedding()).isFalse();
  }

  /** The saturated loop takes 2 s to start 30,000 calls, which all stay open. */
  @ParameterizedTest
  @CsvSource({"1, false", "400, false", "1500, true", "2000, true"})
  void shedsOnlyIfTheCallsContinue(int callSpanMillis, boolean isSheddingExpected) {
    boolean hasShed = false;
    for (int millis = 1; millis <= 2000; millis++) {
      addCalls(millis <= callSpanMillis ? 30_000 / callSpanMillis : 0);
      loop.advanceClocks(Duration.ofMillis(1));
      hasShed |= reportWait(millis, /* isLocal= */ true);
    }

    assertThat(hasShed).isEqualTo(isSheddingExpected);
  }

  /** A loop that defers most calls keeps up with them, so the calls really arrive at this rate. */
  @ParameterizedTest
  @CsvSource({"true, false", "false, true"})
  void shedsWithinHalfASecondUnlessItsOwnLoopIsSaturated(
      boolean isSaturated, boolean isSheddingExpected) {
    for (int millis = 1; millis <= 500; millis++) {
      addCalls(100);
      loop.advanceClocks(Duration.ofMillis(1));
      reportWait(millis, isSaturated);
    }

    assertThat(limiter.shedding.isShedding()).isEqualTo(isSheddingExpected);
  }

  @ParameterizedTest
  @CsvSource({"25, true", "1, false"})
  void shedsBacklogThatGrowsInLargeStepsBetweenPauses(int stepCount, boolean isSheddingExpected) {
    for (int period = 0; period <= 10; period++) {
      addCalls(period % 2 == 0 ? stepCount : 0);
      reportWait(250L * period, /* isLocal= */ false);
      loop.advanceClocks(Duration.ofMillis(250));
    }

    assertThat(limiter.shedding.isShedding()).isEqualTo(isSheddingExpected);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "300, true"})
  void shedsAfterExpiriesOnlyIfItGrewInSteps(int intervalMillis, boolean isSheddingExpected) {
    for (int step = 0; step < 4; step++) {
      for (int index = 0; index < 2000; index++) {
        acceptAndQueueCall(Duration.ofSeconds(2));
      }
      loop.advanceClocks(Duration.ofMillis(intervalMillis + 1));
      loop.runTask();
    }
    loop.advanceClocks(Duration.ofMillis(1500 - 4 * (intervalMillis + 1)));
    loop.runTask();

    // Only the first step has expired, and four slices have started 512 of its calls. Shedding
    // also refuses the two later steps that have waited for three eighths of their timeout.
    assertThat(refusedCount).isEqualTo((isSheddingExpected ? 6000 : 2000) - 512);
  }

  /** The count of open calls is constant in both cases. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shedsIfEndedCallsExpireInsteadOfFinishing(boolean isExpiring) {
    addCalls(1000);
    for (int step = 0; step < 20; step++) {
      loop.advanceClocks(Duration.ofMillis(100));
      for (int index = 0; index < 100; index++) {
        endCalls(1);
        addCalls(1);
        if (isExpiring) {
          limiter.shedding.recordExpiry();
        }
      }
      reportWait(1000, /* isLocal= */ true);
    }

    assertThat(limiter.shedding.isShedding()).isEqualTo(isExpiring);
  }

  @Test
  void shedsNoRisingBacklogWhoseWaitsAreShort() {
    for (int step = 0; step < 40; step++) {
      loop.advanceClocks(Duration.ofMillis(100));
      addCalls(20);
      long waitNanos = Duration.ofMillis(600).toNanos();
      assertThat(
              limiter.shedding.shouldRefuse(
                  TIMEOUT_NANOS, waitNanos, /* isLocal= */ false, /* isExcess= */ true))
          .isFalse();
    }
  }

  @Test
  void servesABacklogOf900MillisecondsWhileOnlySomeShardsAreOverloaded() {
    for (int step = 0; step < 40; step++) {
      loop.advanceClocks(Duration.ofMillis(100));
      addCalls(20);
      assertThat(limiter.shouldShed(TIMEOUT_NANOS, Duration.ofMillis(900).toNanos())).isFalse();
    }

    assertThat(limiter.shouldShed(TIMEOUT_NANOS, Duration.ofSeconds(1).toNanos())).isTrue();
  }

  @Test
  void refusesAWaitingThreadOnlyAtItsDeadline() {
    for (int step = 0; step < 8; step++) {
      for (int index = 0; index < 500 && !limiter.shedding.isShedding(); index++) {
        addCalls(1);
        limiter.startQueue.addBlockingCall(
            new StartQueue.Call(() -> {}, refusal -> refusedCount++),
            loop.getMonotonicNanos() + TIMEOUT_NANOS);
      }
      loop.advanceClocks(Duration.ofMillis(300));
      loop.runTask();
    }
    assertThat(limiter.shedding.isShedding()).isTrue();
    assertThat(refusedCount).isZero();

    loop.advanceClocks(Duration.ofSeconds(7));
    loop.runTask();
    assertThat(refusedCount).isPositive();
  }

  @Test
  void keepsRefusingCallsWhileItsQueueIsFullAndItsLoopStalls() {
    while (!limiter.shedding.isShedding()) {
      for (int index = 0; index < 2000; index++) {
        acceptAndQueueCall(Duration.ofNanos(TIMEOUT_NANOS));
      }
      loop.advanceClocks(Duration.ofMillis(300));
      loop.runTask();
    }

    for (int step = 0; step < 30; step++) {
      loop.advanceClocks(Duration.ofMillis(100));
      assertThat(limiter.refuseExcessCall(/* memory= */ null))
          .hasMessageContaining("faster than it can start them");
    }
  }

  @Test
  void refusesNoSingleCallAfterAPause() {
    queueCall(0, Duration.ZERO);
    loop.advanceClocks(Duration.ofSeconds(9));
    loop.runTask();

    assertThat(startedIndexes).containsExactly(0);
  }

  @Test
  void endsASliceOfSlowCallsByTime() {
    for (int index = 0; index < 100; index++) {
      queueCall(index, Duration.ofMillis(1));
    }
    loop.runTask();

    assertThat(startedIndexes).containsExactly(0, 1, 2, 3);
  }

  /** Returns whether the limiter refuses a call that has waited for {@code waitMillis}. */
  private boolean reportWait(long waitMillis, boolean isLocal) {
    long waitNanos = Duration.ofMillis(waitMillis).toNanos();
    return limiter.shedding.shouldRefuse(TIMEOUT_NANOS, waitNanos, isLocal, /* isExcess= */ true);
  }

  /** The call stays open unless the queue refuses it. */
  private void acceptAndQueueCall(Duration timeout) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    assertThat(limiter.tryAcceptCall(result, /* memory= */ null)).isNull();
    limiter.startQueue.addCall(
        new StartQueue.Call(
            () -> {},
            refusal -> {
              refusedCount++;
              result.completeExceptionally(refusal);
            }),
        loop.getMonotonicNanos() + timeout.toNanos());
  }

  private void queueCall(int index, Duration startDuration) {
    Runnable startHandler =
        () -> {
          startedIndexes.add(index);
          loop.advanceClocks(startDuration);
        };
    limiter.startQueue.addCall(
        new StartQueue.Call(startHandler, refusal -> {}), loop.getMonotonicNanos() + TIMEOUT_NANOS);
  }

  /** Returns the count of the accepted calls. */
  private int addCalls(int count) {
    int previousCount = openCalls.size();
    for (int index = 0; index < count; index++) {
      CompletableFuture<Boolean> result = new CompletableFuture<>();
      if (limiter.tryAcceptCall(result, /* memory= */ null) == null) {
        openCalls.add(result);
      }
    }
    return openCalls.size() - previousCount;
  }

  private void endCalls(int count) {
    for (int index = 0; index < count; index++) {
      openCalls.remove().complete(true);
    }
  }
}
