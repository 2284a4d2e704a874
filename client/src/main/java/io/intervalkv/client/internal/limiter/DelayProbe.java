package io.intervalkv.client.internal.limiter;

import io.intervalkv.protocol.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/**
 * Measures for how long a session's work waits for a CPU. That is the lateness of a timer, unless
 * virtual threads run the loop. Their timers are late on purpose, and they wait for a carrier, like
 * a new virtual thread. Confined to the loop, apart from {@link #finishProbe}.
 */
final class DelayProbe {
  static final long NO_RESULT = -1;

  /** Lets the thread sleep, so that the probe includes its wait for a core. */
  private static final long TIMER_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final long NO_PROBE = Long.MAX_VALUE;

  private final EventLoop loop;
  private final Predicate<Runnable> virtualThreadStarter;
  private final Runnable resultListener;
  private volatile long resultNanos = NO_RESULT;

  /** Stays set until the result is taken. */
  private volatile long dueNanos = NO_PROBE;

  /**
   * @param virtualThreadStarter runs a task on a new virtual thread if the session's callers are
   *     virtual, and returns whether they are
   * @param resultListener runs after each probe, on any thread
   */
  DelayProbe(EventLoop loop, Predicate<Runnable> virtualThreadStarter, Runnable resultListener) {
    this.loop = loop;
    this.virtualThreadStarter = virtualThreadStarter;
    this.resultListener = resultListener;
  }

  /**
   * Returns false until the result of the previous probe is taken. {@code timerListener} gets the
   * time after a timer.
   */
  boolean tryStartProbe(long nowNanos, LongConsumer timerListener) {
    if (dueNanos != NO_PROBE) {
      return false;
    }
    dueNanos = nowNanos;
    if (!virtualThreadStarter.test(this::finishProbe)) {
      dueNanos = nowNanos + TIMER_NANOS;
      loop.schedule(
          TIMER_NANOS,
          () -> {
            finishProbe();
            timerListener.accept(loop.getMonotonicNanos());
          });
    }
    return true;
  }

  private void finishProbe() {
    resultNanos = Math.max(0, loop.getMonotonicNanos() - dueNanos);
    resultListener.run();
  }

  /** Returns the delay of a finished probe once, and otherwise {@link #NO_RESULT}. */
  long takeResultNanos() {
    long delayNanos = resultNanos;
    if (delayNanos != NO_RESULT) {
      resultNanos = NO_RESULT;
      dueNanos = NO_PROBE;
    }
    return delayNanos;
  }

  /** Returns the delay of the present probe so far, or a negative value. */
  long getPendingNanos(long nowNanos) {
    long probeDueNanos = dueNanos;
    return probeDueNanos == NO_PROBE ? NO_RESULT : nowNanos - probeDueNanos;
  }
}
