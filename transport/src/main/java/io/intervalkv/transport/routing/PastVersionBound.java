package io.intervalkv.transport.routing;

import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * A version that the cluster time has passed. A transaction that begins afterwards gets a higher
 * version. The bound follows from the confirmed lower bounds in replies and from the local
 * monotonic clock; the local wall clock and network delays cannot raise it. Confined to one event
 * loop.
 */
public final class PastVersionBound {
  /** A time service can accelerate the local monotonic clock by up to 1/10. */
  private static final int DRIFT_DIVISOR = 8;

  /** A lower bound then replaces it, so that a report of a wrong clock has no lasting effect. */
  private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * How far a valid version can be ahead of the confirmed lower bound of the node that selected it.
   */
  private static final long MAX_LEAD_MICROS =
      Limits.MAX_TIME_UNCERTAINTY_MICROS
          + Limits.MAX_VERSION_LEAD_MICROS
          + Limits.MAX_CLOCK_JUMP_MICROS;

  private final EventLoop loop;
  private long pastVersion;
  private long boundNanos;

  /** The time from which a lower report replaces the bound. */
  private long expiryNanos;

  PastVersionBound(EventLoop loop) {
    this.loop = loop;
  }

  /**
   * Lets the next report replace the bound if it is lower. A restart of all nodes can omit their
   * outage from the cluster time, and each later report arrives on a new connection.
   */
  void expireBound() {
    expiryNanos = boundNanos - 1;
  }

  void addReport(long serverMicros, long unconfirmedMicros, long nowNanos) {
    if (serverMicros <= 0) {
      return;
    }
    long currentVersion = extrapolateVersion(nowNanos);
    long confirmedVersion = serverMicros - unconfirmedMicros - 1;
    if (confirmedVersion > currentVersion) {
      setBound(confirmedVersion, nowNanos, MAX_AGE_NANOS);
    } else if (serverMicros <= currentVersion && nowNanos - expiryNanos > 0) {
      setBound(serverMicros - 1, nowNanos, MAX_AGE_NANOS);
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
    long leadMicros = version - extrapolateVersion(nowNanos);
    long remainingNanos =
        TimeUnit.MICROSECONDS.toNanos(Math.min(Math.max(0, leadMicros), MAX_LEAD_MICROS));
    long delayNanos = remainingNanos + remainingNanos / (DRIFT_DIVISOR - 1);
    if (leadMicros > MAX_LEAD_MICROS) {
      // The version is itself a report: some node's lower bound was within the maximum lead of it.
      setBound(version - MAX_LEAD_MICROS, nowNanos, delayNanos + MAX_AGE_NANOS);
    }
    return delayNanos;
  }

  private void setBound(long version, long nowNanos, long lifetimeNanos) {
    pastVersion = version;
    boundNanos = nowNanos;
    expiryNanos = nowNanos + lifetimeNanos;
  }

  private long extrapolateVersion(long nowNanos) {
    long elapsedNanos = nowNanos - boundNanos;
    return pastVersion + (elapsedNanos - elapsedNanos / DRIFT_DIVISOR) / 1000;
  }
}
