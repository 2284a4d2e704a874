package io.intervalkv.client.internal.future;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A lock for short sections that a session's loop shares with the application's threads. It has no
 * queue of waiters: behind a virtual thread in such a queue, the loop would wait until that thread
 * gets a carrier, although the lock is free. Not reentrant.
 */
public final class PollingLock {
  private static final int SPIN_COUNT = 100;
  private static final long MIN_PAUSE_NANOS = TimeUnit.MICROSECONDS.toNanos(20);
  private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final AtomicIntegerFieldUpdater<PollingLock> HOLDER_COUNT =
      AtomicIntegerFieldUpdater.newUpdater(PollingLock.class, "holderCount");

  private volatile int holderCount;

  public <T extends @Nullable Object> T callLocked(Supplier<T> section) {
    acquireLock();
    try {
      return section.get();
    } finally {
      holderCount = 0; // A method call could overflow the stack.
    }
  }

  public void runLocked(Runnable section) {
    callLocked(
        () -> {
          section.run();
          return true;
        });
  }

  private void acquireLock() {
    for (long pauseNanos = MIN_PAUSE_NANOS;
        ;
        pauseNanos = Math.min(2 * pauseNanos, MAX_PAUSE_NANOS)) {
      for (int count = 0; count < SPIN_COUNT; count++) {
        if (holderCount == 0 && HOLDER_COUNT.compareAndSet(this, 0, 1)) {
          return;
        }
      }
      LockSupport.parkNanos(pauseNanos);
    }
  }
}
