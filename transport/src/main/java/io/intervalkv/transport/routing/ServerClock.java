package io.intervalkv.transport.routing;

import io.intervalkv.protocol.runtime.EventLoop;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Estimates the cluster time from the highest recent report. Each report is a lower bound, so the
 * highest is the closest.
 */
final class ServerClock {
  /** Any report replaces an older one, whose extension has accumulated the local drift. */
  private static final long MAX_SAMPLE_AGE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** An estimate without a later report may have missed a suspension of this machine. */
  private static final long MAX_RECENT_MICROS = TimeUnit.SECONDS.toMicros(10);

  /** An id may be this much too old without risk, since its outcome is kept for 24 hours. */
  private static final long MAX_ID_LAG_MICROS = TimeUnit.HOURS.toMicros(1);

  private static final long MIN_SAMPLE_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(200);

  private static final long NO_OFFSET = Long.MIN_VALUE;

  private final EventLoop loop;

  /** The highest recent report minus the monotonic time {@link #offsetNanos} of its arrival. */
  private long offsetMicros;

  /** A copy of {@link #offsetMicros} for other threads. */
  private volatile long sharedOffsetMicros = NO_OFFSET;

  private long offsetNanos;

  /** 0 until a node has reported the cluster time. */
  private long latestSampleNanos;

  private long latestSampleWallMicros;

  /** The offset of the last wall clock that a node has reported instead of the cluster time. */
  private long unverifiedOffsetMicros = Long.MIN_VALUE / 2;

  ServerClock(EventLoop loop) {
    this.loop = loop;
  }

  void addSample(long serverMicros, long nowNanos) {
    if (serverMicros <= 0) {
      unverifiedOffsetMicros = -serverMicros - nowNanos / 1000;
      return;
    }
    long newOffsetMicros = serverMicros - nowNanos / 1000;
    if (latestSampleNanos == 0
        || newOffsetMicros > offsetMicros
        || nowNanos - offsetNanos > MAX_SAMPLE_AGE_NANOS) {
      offsetMicros = newOffsetMicros;
      sharedOffsetMicros = newOffsetMicros;
      offsetNanos = nowNanos;
    }
    // The replies of one packet share one read of the wall clock.
    if (latestSampleNanos == 0 || nowNanos - latestSampleNanos >= MIN_SAMPLE_INTERVAL_NANOS) {
      latestSampleWallMicros = loop.getWallClockMicros();
      latestSampleNanos = nowNanos;
    }
  }

  boolean hasRecentSample() {
    return latestSampleNanos != 0
        && (loop.getMonotonicNanos() - latestSampleNanos) / 1000 <= MAX_RECENT_MICROS
        && loop.getWallClockMicros() - latestSampleWallMicros <= MAX_RECENT_MICROS;
  }

  /**
   * Returns the creation time of a new id. If the clocks disagree, it is the latest one: a future
   * id aborts, but the outcome of an old one cannot be queried.
   */
  long getCreationMicros() {
    long serverMicros = getServerMicros();
    if (hasRecentSample()) {
      return serverMicros;
    }
    long monotonicMicros = loop.getMonotonicNanos() / 1000;
    long latestMicros = monotonicMicros + unverifiedOffsetMicros;
    if (latestSampleNanos != 0) {
      long wallElapsedMicros = loop.getWallClockMicros() - latestSampleWallMicros;
      long suspendedMicros = wallElapsedMicros - (monotonicMicros - latestSampleNanos / 1000);
      latestMicros = Math.max(latestMicros, serverMicros + suspendedMicros);
    }
    return latestMicros - serverMicros > MAX_ID_LAG_MICROS ? latestMicros : serverMicros;
  }

  OptionalLong estimateMicrosAt(long monotonicNanos) {
    long offset = sharedOffsetMicros;
    return offset == NO_OFFSET
        ? OptionalLong.empty()
        : OptionalLong.of(monotonicNanos / 1000 + offset);
  }

  /** Returns the local wall clock until a node has reported the cluster time. */
  long getServerMicros() {
    return Math.max(
        1,
        latestSampleNanos == 0
            ? loop.getWallClockMicros()
            : loop.getMonotonicNanos() / 1000 + offsetMicros);
  }
}
