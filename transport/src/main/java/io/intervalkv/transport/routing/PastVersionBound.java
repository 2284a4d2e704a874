package io.intervalkv.transport.routing;

import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * A version that the cluster time of every node has passed, if those times differ by at most the
 * nodes' {@code maxClockSkew}. A transaction that begins afterwards gets a higher version. The
 * bound follows from the times in replies and from the local monotonic clock; the local wall clock
 * and network delays cannot raise it. Confined to one event loop.
 */
public final class PastVersionBound {
  /**
   * A cluster time advances by at least 7/8 of the time that the local monotonic clock measures:
   * while it waits for the wall clocks, or while this machine slews its clock by up to 1/10.
   */
  private static final int DRIFT_DIVISOR = 8;

  /** A lower bound then replaces it, so that a report of a wrong clock has no lasting effect. */
  private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final EventLoop loop;
  private long pastVersion;
  private long boundNanos;
  private long lastClockSkewMicros;

  PastVersionBound(EventLoop loop) {
    this.loop = loop;
  }

  void addReport(long serverMicros, long maxClockSkewMicros, long nowNanos) {
    if (serverMicros <= 0) {
      return;
    }
    lastClockSkewMicros = maxClockSkewMicros;
    long version = serverMicros - maxClockSkewMicros - 1;
    if (version > extrapolateVersion(nowNanos) || nowNanos - boundNanos > MAX_AGE_NANOS) {
      pastVersion = version;
      boundNanos = nowNanos;
    }
  }

  /**
   * Returns the time until {@code version}, which a reply has just reported or implied, is in the
   * past on every node. That is at most {@code maxClockSkew} plus {@link
   * Limits#MAX_VERSION_LEAD_MICROS}, and the allowance for drift, however far ahead {@code version}
   * is.
   */
  public long computeDelayNanos(long version) {
    if (version <= pastVersion) {
      return 0;
    }
    long nowNanos = loop.getMonotonicNanos();
    // The version is itself a report: some node's cluster time was within the maximum lead of it.
    addReport(version - Limits.MAX_VERSION_LEAD_MICROS, lastClockSkewMicros, nowNanos);
    long remainingNanos =
        TimeUnit.MICROSECONDS.toNanos(Math.max(0, version - extrapolateVersion(nowNanos)));
    return remainingNanos + remainingNanos / (DRIFT_DIVISOR - 1);
  }

  private long extrapolateVersion(long nowNanos) {
    long elapsedNanos = nowNanos - boundNanos;
    return pastVersion + (elapsedNanos - elapsedNanos / DRIFT_DIVISOR) / 1000;
  }
}
