package io.intervalkv.transport.routing;

import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * A version that the cluster time has passed. A transaction that begins afterwards gets a higher
 * version. The bound follows from the lower bounds in replies and from the local monotonic clock;
 * the local wall clock and network delays cannot raise it. Confined to one event loop.
 */
public final class PastVersionBound {
  /** A time service can accelerate the local monotonic clock by up to 1/10. */
  private static final int DRIFT_DIVISOR = 8;

  /** A lower bound then replaces it, so that a report of a wrong clock has no lasting effect. */
  private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** How far a valid version can be ahead of the lower bound of the node that selected it. */
  private static final long MAX_LEAD_MICROS =
      Limits.MAX_TIME_UNCERTAINTY_MICROS + Limits.MAX_VERSION_LEAD_MICROS;

  private final EventLoop loop;
  private long pastVersion;
  private long boundNanos;

  PastVersionBound(EventLoop loop) {
    this.loop = loop;
  }

  void addReport(long serverMicros, long nowNanos) {
    if (serverMicros <= 0) {
      return;
    }
    long version = serverMicros - 1;
    if (version > extrapolateVersion(nowNanos) || nowNanos - boundNanos > MAX_AGE_NANOS) {
      pastVersion = version;
      boundNanos = nowNanos;
    }
  }

  /**
   * Returns the time until {@code version}, which a reply has just reported or implied, is in the
   * past. That is at most {@link #MAX_LEAD_MICROS} and the allowance for drift, however far ahead
   * {@code version} is.
   */
  public long computeDelayNanos(long version) {
    if (version <= pastVersion) {
      return 0;
    }
    long nowNanos = loop.getMonotonicNanos();
    // The version is itself a report: some node's lower bound was within the maximum lead of it.
    addReport(version - MAX_LEAD_MICROS, nowNanos);
    long remainingNanos =
        TimeUnit.MICROSECONDS.toNanos(Math.max(0, version - extrapolateVersion(nowNanos)));
    return remainingNanos + remainingNanos / (DRIFT_DIVISOR - 1);
  }

  private long extrapolateVersion(long nowNanos) {
    long elapsedNanos = nowNanos - boundNanos;
    return pastVersion + (elapsedNanos - elapsedNanos / DRIFT_DIVISOR) / 1000;
  }
}
