package io.intervalkv.server.time;

import io.intervalkv.protocol.runtime.EventLoop;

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
  private long versionMicros = UNKNOWN;
  private long latestMicros = UNKNOWN;
  private long latestDisproofCount;
  private long serverMicros = UNKNOWN;

  public ClockSampler(EventLoop loop, ClusterClock clock) {
    this.loop = loop;
    this.clock = clock;
  }

  /** See {@link ClusterClock#getVersionMicros}. */
  public long getVersionMicros() {
    discardSamplesIfOld();
    if (versionMicros == UNKNOWN) {
      versionMicros = clock.getVersionMicros();
    }
    return versionMicros;
  }

  /** See {@link ClusterClock#getLatestMicros}. */
  public long getLatestMicros() {
    discardSamplesIfOld();
    if (latestMicros == UNKNOWN || latestDisproofCount != clock.getDisproofCount()) {
      // The count comes first, so that it never includes a disproof of this bound.
      latestDisproofCount = clock.getDisproofCount();
      latestMicros = clock.getLatestMicros();
    }
    return latestMicros;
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
    versionMicros = UNKNOWN;
    latestMicros = UNKNOWN;
    serverMicros = UNKNOWN;
  }
}
