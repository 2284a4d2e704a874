package io.intervalkv.transport.routing;

import io.intervalkv.protocol.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The one timer of all routes of a router. It expires when the first of them needs a sweep, so
 * requests that are answered in time do not wake an otherwise idle loop.
 */
final class SweepTimer {
  static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final EventLoop loop;
  private final Runnable sweep;
  private EventLoop.@Nullable Timer timer;
  private long expiryNanos = Long.MAX_VALUE;

  SweepTimer(EventLoop loop, Runnable sweep) {
    this.loop = loop;
    this.sweep = sweep;
  }

  /** Must follow each change of {@code route}, and each sweep. Never postpones the timer. */
  void scheduleSweep(ShardRoute route, long nowNanos) {
    long dueNanos = Math.max(route.getSweepDueNanos(), nowNanos + MIN_DELAY_NANOS);
    if (dueNanos < expiryNanos) {
      cancel();
      expiryNanos = dueNanos;
      timer = loop.schedule(dueNanos - nowNanos, this::runSweep);
    }
  }

  void cancel() {
    if (timer != null) {
      timer.cancel();
    }
    timer = null;
    expiryNanos = Long.MAX_VALUE;
  }

  private void runSweep() {
    timer = null;
    expiryNanos = Long.MAX_VALUE;
    sweep.run();
  }
}
