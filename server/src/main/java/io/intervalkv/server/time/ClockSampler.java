package io.intervalkv.server.time;

import io.intervalkv.protocol.runtime.EventLoop;
import org.jspecify.annotations.Nullable;

/**
 * One loop's view of the {@link ClusterClock}, which reads each bound at most once per task, timer
 * or frame. Every request that such an event serves has arrived before it, so one upper bound is
 * valid for all of them. A lower bound stays valid forever. Confined to the loop.
 */
public final class ClockSampler {
  private static final long UNKNOWN = Long.MIN_VALUE;

  private final EventLoop loop;
  private final ClusterClock clock;
  private long eventNanos;
  private @Nullable TimeReading reading;
  private long serverMicros = UNKNOWN;
  private boolean isUsable;

  public ClockSampler(EventLoop loop, ClusterClock clock) {
    this.loop = loop;
    this.clock = clock;
  }

  /** See {@link ClusterClock#readTime}. A disproved reading is replaced within its event. */
  public TimeReading readTime() {
    discardSamplesIfOld();
    if (reading == null || clock.isDisproved(reading)) {
      reading = clock.readTime();
    }
    return reading;
  }

  /** See {@link ClusterClock#requestTime}. */
  public boolean requestTime() {
    discardSamplesIfOld();
    isUsable = isUsable || clock.requestTime();
    return isUsable;
  }

  /** Returns the lower bound if the clock is usable, and otherwise the negated wall clock. */
  public long getServerMicros() {
    discardSamplesIfOld();
    if (serverMicros == UNKNOWN) {
      serverMicros =
          clock.isUsable() ? clock.getEarliestMicros() : -Math.max(0, loop.getWallClockMicros());
    }
    return serverMicros;
  }

  /** See {@link ClusterClock#observeLoggedTime}. Later results of this event reflect it. */
  public void observeLoggedTime(long micros) {
    clock.observeLoggedTime(micros);
    discardSamples();
  }

  private void discardSamplesIfOld() {
    long nowNanos = loop.getMonotonicNanos();
    if (nowNanos != eventNanos) {
      eventNanos = nowNanos;
      discardSamples();
    }
  }

  private void discardSamples() {
    isUsable = false;
    reading = null;
    serverMicros = UNKNOWN;
  }
}
