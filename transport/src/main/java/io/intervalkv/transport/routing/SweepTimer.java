package io.intervalkv.transport.routing;

import io.intervalkv.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The one timer of all routes of a router. It expires when the first of them needs a sweep, so
 * requests that are answered in time do not wake an otherwise idle loop.
 */
final class SweepTimer {
  static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  // Some route of a large outage is always due, and each sweep visits all of them.
  private static final long DELAY_NANOS_PER_UNAVAILABLE_ROUTE = TimeUnit.MICROSECONDS.toNanos(250);
  private static final long MAX_OUTAGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final EventLoop loop;
  private final Runnable sweep;

  /** Includes each route that has requests. Most routes of an almost idle session have none. */
  private final List<ShardRoute> activeRoutes = new ArrayList<>();

  private EventLoop.@Nullable Timer timer;
  private long expiryNanos = Long.MAX_VALUE;
  private long lastUpdateNanos;

  /** No sweep runs before this time. */
  private long minExpiryNanos = Long.MIN_VALUE;

  SweepTimer(EventLoop loop, Runnable sweep) {
    this.loop = loop;
    this.sweep = sweep;
  }

  List<ShardRoute> getActiveRoutes() {
    return activeRoutes;
  }

  /** Must follow each change of {@code route}. Never postpones the timer. */
  void scheduleSweep(ShardRoute route, long nowNanos) {
    if (!route.isActive) {
      route.isActive = true;
      activeRoutes.add(route);
    }
    advanceTimer(route.getSweepDueNanos(), nowNanos);
  }

  /** Spaces the sweeps so that their cost per second does not grow with {@code routeCount}. */
  void recordUnavailableRoutes(int routeCount, long nowNanos) {
    minExpiryNanos =
        nowNanos + Math.min(routeCount * DELAY_NANOS_PER_UNAVAILABLE_ROUTE, MAX_OUTAGE_DELAY_NANOS);
  }

  /** Must follow each sweep, and each change of several routes. */
  void scheduleSweeps(long nowNanos) {
    advanceTimer(findFirstDueNanos(), nowNanos);
  }

  /** Postpones the timer, after the other replies of the same input, if no route needs it. */
  void recordReply(long nowNanos) {
    if (nowNanos - lastUpdateNanos >= MIN_DELAY_NANOS) {
      lastUpdateNanos = nowNanos;
      loop.execute(this::postponeTimer);
    }
  }

  void cancel() {
    if (timer != null) {
      timer.cancel();
    }
    timer = null;
    expiryNanos = Long.MAX_VALUE;
  }

  private void postponeTimer() {
    long dueNanos = findFirstDueNanos();
    if (dueNanos > expiryNanos) {
      cancel();
      advanceTimer(dueNanos, loop.getMonotonicNanos());
    }
  }

  private long findFirstDueNanos() {
    long dueNanos = Long.MAX_VALUE;
    for (ShardRoute route : activeRoutes) {
      route.isActive = route.hasRequests();
      dueNanos = Math.min(dueNanos, route.getSweepDueNanos());
    }
    activeRoutes.removeIf(route -> !route.isActive);
    return dueNanos;
  }

  private void advanceTimer(long dueNanos, long nowNanos) {
    long newExpiryNanos = Math.max(dueNanos, Math.max(minExpiryNanos, nowNanos + MIN_DELAY_NANOS));
    if (newExpiryNanos < expiryNanos) {
      cancel();
      expiryNanos = newExpiryNanos;
      lastUpdateNanos = nowNanos;
      timer = loop.schedule(newExpiryNanos - nowNanos, this::runSweep);
    }
  }

  private void runSweep() {
    timer = null;
    expiryNanos = Long.MAX_VALUE;
    sweep.run();
  }
}
