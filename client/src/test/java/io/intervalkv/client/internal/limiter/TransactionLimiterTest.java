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

class TransactionLimiterTest {
  private static final int MAX_CALL_COUNT = 50_000;
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

  private final ManualEventLoop loop = new ManualEventLoop();
  private final TransactionLimiter limiter =
      new TransactionLimiter(loop, 2048L * MAX_CALL_COUNT, task -> false);
  private final ArrayDeque<CompletableFuture<Boolean>> openCalls = new ArrayDeque<>();
  private final List<Integer> startedIndexes = new ArrayList<>();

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
