package io.intervalkv.client.internal.limiter;

import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.protocol.runtime.FlowControlSettings;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/**
 * Measures for how long a session's work waits for a CPU. That is the lateness of a timer, unless
 * virtual threads run the loop. Their timers are late on purpose, and they wait for a carrier, like
 * a new virtual thread. Confined to the loop, apart from {@link #finishProbe}.
 */
final class DelayProbe {
  private static final long TIMER_NANOS = FlowControlSettings.DEFAULT.sampleIntervalNanos() / 2;
  private static final long NO_PROBE = Long.MAX_VALUE;

  private final EventLoop loop;
  private final Predicate<Runnable> virtualThreadStarter;
  private final AtomicLong maxDelayNanos = new AtomicLong(-1);
  private volatile long dueNanos = NO_PROBE;

  /**
   * @param virtualThreadStarter runs a task on a new virtual thread if the session's callers are
   *     virtual, and returns whether they are
   */
  DelayProbe(EventLoop loop, Predicate<Runnable> virtualThreadStarter) {
    this.loop = loop;
    this.virtualThreadStarter = virtualThreadStarter;
  }

  /** Has no effect while a probe is pending. {@code timerListener} gets the time after a timer. */
  void startProbe(long nowNanos, LongConsumer timerListener) {
    if (dueNanos == NO_PROBE) {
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
    }
  }

  private void finishProbe() {
    maxDelayNanos.accumulateAndGet(Math.max(0, loop.getMonotonicNanos() - dueNanos), Math::max);
    dueNanos = NO_PROBE;
  }

  /**
   * Returns the highest delay since the previous call, or a negative value if there was no probe. A
   * probe that starves counts too.
   */
  long takeDelayNanos(long nowNanos) {
    long probeDueNanos = dueNanos;
    long pendingNanos =
        nowNanos - probeDueNanos > TIMER_NANOS && probeDueNanos != NO_PROBE
            ? nowNanos - probeDueNanos
            : -1;
    return Math.max(maxDelayNanos.getAndSet(-1), pendingNanos);
  }
}
