package io.intervalkv.client.internal;

import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The critical section in which one thread examines the gates of a stage, refuses them, and
 * completes the stage. It freezes those gates and scopes, so that no commit begins in between, and
 * no refused call completes the stage first. It is no lock, because it must end before the stage's
 * callbacks run. It runs no code of the application, and never blocks.
 */
final class EarlyCompletion {
  static final EarlyCompletion NONE = new EarlyCompletion(null);

  private static final long POLL_INTERVAL_NANOS = 20_000;

  /** Sections run one at a time, so that none replaces the freeze of another. */
  private static final AtomicReference<EarlyCompletion> LATEST = new AtomicReference<>(NONE);

  /** Null after the end. */
  private volatile @Nullable Future<?> stage;

  private EarlyCompletion(@Nullable Future<?> stage) {
    this.stage = stage;
  }

  /** The section ends when {@code stage} is done, or when {@code action} returns its result. */
  static boolean runSection(Future<?> stage, Predicate<EarlyCompletion> action) {
    StackReserve.checkReserve();
    EarlyCompletion section = new EarlyCompletion(stage);
    try {
      EarlyCompletion previous;
      do {
        previous = LATEST.get();
        previous.awaitEnd();
      } while (!LATEST.compareAndSet(previous, section));
      return action.test(section);
    } finally {
      section.stage = null;
    }
  }

  boolean isRunning() {
    Future<?> runningStage = stage;
    return runningStage != null && !runningStage.isDone();
  }

  /** The caller must hold no monitor of a gate or a scope. */
  void awaitEnd() {
    while (isRunning()) {
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
    }
  }
}
