package io.intervalkv.server.runtime;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Tells all threads of a node that it must stop, and keeps the first fatal error. */
final class StopSignal {
  private final CountDownLatch latch = new CountDownLatch(1);
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

  void requestStop() {
    latch.countDown();
  }

  void reportFailure(Throwable error) {
    failure.compareAndSet(null, error);
    requestStop();
  }

  boolean isStopping() {
    return latch.getCount() == 0;
  }

  /** Returns whether a stop was requested within {@code timeout}. */
  boolean awaitStop(Duration timeout) throws InterruptedException {
    return latch.await(timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  Optional<Throwable> getFailure() {
    return Optional.ofNullable(failure.get());
  }
}
