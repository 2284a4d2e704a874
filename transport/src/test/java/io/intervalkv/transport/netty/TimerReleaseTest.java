package io.intervalkv.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.protocol.runtime.ScopedEventLoop;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Checks with the garbage collector that the real loop releases the task of an ended timer. */
class TimerReleaseTest {
  private static final long LONG_DELAY_NANOS = TimeUnit.HOURS.toNanos(3);
  private static final long TIMEOUT_SECONDS = 30;

  private final CompletableFuture<Throwable> fatalError = new CompletableFuture<>();
  private final NettyEventLoop loop = new NettyEventLoop("timers", true, fatalError::complete);
  private final ScopedEventLoop scope = new ScopedEventLoop(loop, "the test");

  private record TrackedTimer(EventLoop.Timer timer, WeakReference<Runnable> task) {}

  @AfterEach
  void closeLoop() {
    loop.close();
    assertThat(fatalError).isNotDone();
  }

  @Test
  void retainsTheTaskOfAPendingTimer() {
    TrackedTimer tracked = callOnLoop(() -> scheduleTimer(scope, LONG_DELAY_NANOS));

    System.gc();

    assertThat(tracked.task.get()).isNotNull();
  }

  @Test
  void releasesTheTaskOfACancelledTimer() {
    for (EventLoop timerLoop : List.of(loop, scope)) {
      TrackedTimer tracked = callOnLoop(() -> scheduleTimer(timerLoop, LONG_DELAY_NANOS));

      loop.execute(tracked.timer::cancel);

      waitForRelease(tracked);
    }
  }

  @Test
  void releasesTheTaskOfAnExpiredTimer() {
    waitForRelease(callOnLoop(() -> scheduleTimer(loop, 0)));
    waitForRelease(callOnLoop(() -> scheduleTimer(scope, 0)));
  }

  @Test
  void releasesAllTasksOfAClosedScope() {
    TrackedTimer first = callOnLoop(() -> scheduleTimer(scope, LONG_DELAY_NANOS));
    TrackedTimer second = callOnLoop(() -> scheduleTimer(scope, LONG_DELAY_NANOS));

    loop.execute(scope::close);
    TrackedTimer late = callOnLoop(() -> scheduleTimer(scope, LONG_DELAY_NANOS));

    List.of(first, second, late).forEach(TimerReleaseTest::waitForRelease);
  }

  /** Netty handles the timer and the cancellation of another thread through its task queue. */
  @Test
  void releasesATaskThatAnotherThreadCancels() {
    TrackedTimer tracked = scheduleTimer(loop, LONG_DELAY_NANOS);

    tracked.timer.cancel();

    waitForRelease(tracked);
  }

  @Test
  void runsOnlyTheTimersOfOtherOwnersAfterAClose() {
    List<String> events = new ArrayList<>();
    CompletableFuture<Void> lastTimer = new CompletableFuture<>();
    loop.execute(
        () -> {
          scope.schedule(0, () -> events.add("before"));
          scope.schedule(0, scope::close);
          scope.schedule(0, () -> events.add("after"));
          new ScopedEventLoop(loop, "another owner").schedule(0, () -> events.add("other"));
          loop.schedule(0, () -> lastTimer.complete(null));
        });

    lastTimer.orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS).join();

    assertThat(events).containsExactly("before", "other");
  }

  private static TrackedTimer scheduleTimer(EventLoop timerLoop, long delayNanos) {
    // A lambda that captures nothing would be a constant, which is never collected.
    Runnable task = new ArrayList<>()::clear;
    return new TrackedTimer(timerLoop.schedule(delayNanos, task), new WeakReference<>(task));
  }

  private <T> T callOnLoop(Supplier<T> supplier) {
    return CompletableFuture.supplyAsync(supplier, loop::execute).join();
  }

  private static void waitForRelease(TrackedTimer tracked) {
    long startNanos = System.nanoTime();
    while (!tracked.task.refersTo(null)) {
      assertThat(System.nanoTime() - startNanos)
          .as("nanoseconds for which the task has stayed reachable")
          .isLessThan(TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS));
      System.gc();
    }
    // This use keeps the timer reachable during the collections.
    tracked.timer.cancel();
  }
}
