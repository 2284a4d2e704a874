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
  private final FollowerTimes followerTimes = new FollowerTimes();
  private long eventNanos;
  private @Nullable TimeReading reading;
  private long serverMicros = UNKNOWN;
  private long undisputedMicros;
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
      undisputedMicros = serverMicros - clock.getDisputedMicros();
    }
    return serverMicros;
  }

  /**
   * Returns by how much {@link #getServerMicros} exceeds the time that may acknowledge versions.
   * With followers, that needs the clocks of two nodes, because one of them may have jumped.
   */
  public long computeUnconfirmedMicros(boolean hasFollowers) {
    long lowerMicros = Math.max(0, getServerMicros());
    long confirmedMicros =
        hasFollowers ? followerTimes.computeConfirmedMicros(undisputedMicros) : undisputedMicros;
    return Math.clamp(lowerMicros - confirmedMicros, 0, lowerMicros);
  }

  /**
   * Adopts the bounds in an acknowledgement of entries.
   *
   * @param followerMicros the follower's {@link ClusterClock#computeUndisputedMicros}
   */
  public void observeFollower(int nodeId, long earliestMicros, long followerMicros) {
    clock.observeLowerBound(earliestMicros);
    followerTimes.addBound(
        nodeId,
        followerMicros > 0
            ? followerMicros
            : clock.getEarliestMicros() - clock.getDisputedMicros());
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
