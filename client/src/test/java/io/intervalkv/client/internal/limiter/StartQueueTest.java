package io.intervalkv.client.internal.limiter;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.transport.testing.ManualEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StartQueueTest {
  private static final int MAX_CALL_COUNT = 50_000;

  private final ManualEventLoop loop = new ManualEventLoop();
  private final List<Integer> startedIndexes = new ArrayList<>();
  private int openCallCount = 30_000;
  private final StartQueue queue = new StartQueue(loop, MAX_CALL_COUNT, () -> openCallCount);
  private Duration startDuration = Duration.ZERO;
  private long timeoutMillis = 10_000;
  private int nextIndex;
  private int refusedCount;

  @Test
  void refusesCallsOnlyWhileItsBytesAreInUse() {
    addCalls(MAX_CALL_COUNT + 7);
    assertThat(refusedCount).isEqualTo(7);

    loop.advanceMillis(1);
    addCalls(MAX_CALL_COUNT);
    assertThat(refusedCount).isEqualTo(7);
  }

  @ParameterizedTest
  @CsvSource({"0, 1000, 0, true", "0, 1000, 1000, false", "30000, 100, 0, false"})
  void shedsNeitherAFixedConcurrencyNorCallsBesideABurst(
      int burstCount, int addedCount, int endedCount, boolean isSheddingExpected) {
    addCalls(burstCount);
    for (int step = 0; step < 20; step++) {
      loop.advanceClocks(Duration.ofMillis(200));
      openCallCount -= endedCount;
      addCalls(addedCount + 128);
      loop.runTask();
    }

    assertThat(refusedCount > 0).isEqualTo(isSheddingExpected);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "200, 1"})
  void shedsAfterExpiriesOnlyIfItGrewInSteps(int intervalMillis, int expectedShedCount) {
    timeoutMillis = 2000;
    for (int step = 0; step < 4; step++) {
      addCalls(2000);
      loop.advanceClocks(Duration.ofMillis(intervalMillis + 1));
      loop.runTask();
    }
    loop.advanceClocks(Duration.ofMillis(1500 - 4 * (intervalMillis + 1)));
    loop.runTask();
    assertThat(refusedCount).isEqualTo(2000 - 512);
    assertThat(startedIndexes.get(512)).as("the call with the most time left").isEqualTo(7999);

    addCalls(1);
    assertThat(refusedCount).isEqualTo(2000 - 512 + expectedShedCount);
  }

  @Test
  void refusesNoSingleCallAfterAPause() {
    addCalls(1);
    loop.advanceClocks(Duration.ofSeconds(9));
    loop.runTask();

    assertThat(startedIndexes).containsExactly(0);
  }

  @Test
  void endsASliceOfSlowCallsByTime() {
    startDuration = Duration.ofMillis(1);
    addCalls(100);
    loop.runTask();

    assertThat(startedIndexes).containsExactly(0, 1, 2, 3);
  }

  @Test
  void letsItsLoopPassAVirtualThreadWithoutACarrier() throws Exception {
    CompletableFuture<Boolean> lockRelease = new CompletableFuture<>();
    CompletableFuture<Boolean> carrierRelease = new CompletableFuture<>();
    StartQueue sharedQueue = new StartQueue(loop, MAX_CALL_COUNT, () -> lockRelease.join() ? 0 : 1);
    Runnable addition =
        () -> sharedQueue.addCall(new StartQueue.Call(() -> {}, refusal -> {}), 1, 0);
    while (sharedQueue.getCallCount() < StartQueueGrowth.MIN_SHEDDING_COUNT) {
      addition.run();
    }
    try {
      Thread lockHolder = new Thread(addition);
      lockHolder.start();
      awaitBlockedState(lockHolder);
      awaitBlockedState(startVirtualThread(addition));
      occupyCarriers(carrierRelease);
      Thread loopThread = new Thread(loop::runTask);
      loopThread.start();
      awaitBlockedState(loopThread);

      lockRelease.complete(true);

      loopThread.join(20_000);
      assertThat(loopThread.isAlive()).isFalse();
    } finally {
      lockRelease.complete(true);
      carrierRelease.complete(true);
    }
  }

  private static void occupyCarriers(CompletableFuture<?> release) throws Exception {
    int carrierCount = Runtime.getRuntime().availableProcessors();
    CountDownLatch starts = new CountDownLatch(carrierCount);
    for (int index = 0; index < carrierCount; index++) {
      startVirtualThread(
          () -> {
            starts.countDown();
            while (!release.isDone()) {
              Thread.onSpinWait();
            }
          });
    }
    starts.await();
  }

  /** This module is compiled for Java 17. */
  private static Thread startVirtualThread(Runnable task) throws ReflectiveOperationException {
    return (Thread) Thread.class.getMethod("startVirtualThread", Runnable.class).invoke(null, task);
  }

  private static void awaitBlockedState(Thread thread) throws InterruptedException {
    while (thread.getState() == Thread.State.RUNNABLE) {
      Thread.sleep(1);
    }
  }

  private void addCalls(int count) {
    for (int endIndex = nextIndex + count; nextIndex < endIndex; nextIndex++) {
      int index = nextIndex;
      Runnable startHandler =
          () -> {
            startedIndexes.add(index);
            loop.advanceClocks(startDuration);
          };
      queue.addCall(
          new StartQueue.Call(startHandler, refusal -> refusedCount++),
          1,
          loop.getNanosAfterMillis(timeoutMillis));
    }
  }
}
