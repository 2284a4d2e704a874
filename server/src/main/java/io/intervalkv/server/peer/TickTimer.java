package io.intervalkv.server.peer;

import io.intervalkv.protocol.runtime.EventLoop;
import org.jspecify.annotations.Nullable;

/**
 * Runs the ticks of one loop: at the tick interval while the loop or a connected one is active, and
 * at the much longer idle interval otherwise. Timeouts between nodes count ticks, so they scale
 * too.
 *
 * <p>An active loop raises an <em>activity number</em>, and pings spread its maximum. Peers thus
 * change their interval within one round trip of each other, and cannot keep each other active.
 */
public final class TickTimer {
  private static final int ACTIVE_TICK_COUNT = 100;

  private final EventLoop loop;
  private final long tickNanos;
  private final long idleTickNanos;
  private final Runnable tickTask;
  private EventLoop.@Nullable Timer timer;
  private long dueNanos;
  private long latenessNanos;
  private long activityNumber;
  private int remainingTickCount = ACTIVE_TICK_COUNT;
  private boolean hasLocalActivity = true;

  public TickTimer(EventLoop loop, FailureDetectionSettings settings, Runnable tickTask) {
    this.loop = loop;
    this.tickNanos = settings.tickInterval().toNanos();
    this.idleTickNanos = settings.getIdleTickNanos();
    this.tickTask = tickTask;
  }

  /** Runs the first tick during this call. */
  public void start() {
    dueNanos = loop.getMonotonicNanos();
    runTick();
  }

  /** Keeps this loop and its peers at the short interval. An idle loop ticks at once. */
  public void recordActivity() {
    hasLocalActivity = true;
    restartCountdown();
  }

  void observeActivityNumber(long peerNumber) {
    if (peerNumber > activityNumber) {
      activityNumber = peerNumber;
      restartCountdown();
    }
  }

  long getActivityNumber() {
    return activityNumber;
  }

  /** Returns by how much the present tick has started after its due time. */
  long getLatenessNanos() {
    return latenessNanos;
  }

  long getIntervalNanos() {
    return remainingTickCount == 0 ? idleTickNanos : tickNanos;
  }

  private void restartCountdown() {
    if (remainingTickCount == 0 && timer != null) {
      timer.cancel();
      dueNanos = loop.getMonotonicNanos();
      timer = loop.schedule(0, this::runTick);
    }
    remainingTickCount = ACTIVE_TICK_COUNT;
  }

  private void runTick() {
    long nowNanos = loop.getMonotonicNanos();
    latenessNanos = Math.max(0, nowNanos - dueNanos);
    if (hasLocalActivity) {
      hasLocalActivity = false;
      activityNumber++;
    } else if (remainingTickCount > 0) {
      remainingTickCount--;
    }
    // Ticks at multiples of the interval put each ping and its heartbeats into one packet.
    long delayNanos = getIntervalNanos() - nowNanos % tickNanos;
    dueNanos = nowNanos + delayNanos;
    timer = loop.schedule(delayNanos, this::runTick);
    tickTask.run();
  }
}
