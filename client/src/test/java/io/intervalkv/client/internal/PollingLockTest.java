package io.intervalkv.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class PollingLockTest {
  /** A thread with a pending interrupt returns from each park at once. */
  @Test
  void defersTheInterruptOfAWaiterUntilItHasTheLock() throws Exception {
    PollingLock lock = new PollingLock();
    FutureTask<Boolean> isInterruptRestored =
        new FutureTask<>(
            () -> {
              Thread.currentThread().interrupt();
              return lock.callLocked(Thread::interrupted);
            });
    Thread waiter = new Thread(isInterruptRestored);

    lock.runLocked(
        () -> {
          waiter.start();
          long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
          while (waiter.getState() != Thread.State.TIMED_WAITING || waiter.isInterrupted()) {
            assertThat(deadlineNanos - System.nanoTime()).as("time left to park").isPositive();
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
          }
        });

    assertThat(isInterruptRestored.get()).isTrue();
  }
}
