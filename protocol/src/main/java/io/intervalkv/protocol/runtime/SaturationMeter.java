package io.intervalkv.protocol.runtime;

import java.util.concurrent.TimeUnit;

/** Tells whether an event loop has stopped waiting for work. Confined to that loop. */
public final class SaturationMeter {
  private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
  private static final double MIN_BUSY_RATIO = 0.95;

  private final EventLoop loop;
  private long periodStartNanos;
  private long periodStartBusyNanos;
  private boolean isSaturated;

  public SaturationMeter(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns the result of the last complete period. A period ends only in a call. */
  public boolean isSaturated(long nowNanos) {
    long elapsedNanos = nowNanos - periodStartNanos;
    if (elapsedNanos >= PERIOD_NANOS) {
      long busyNanos = loop.getBusyNanos();
      isSaturated = busyNanos - periodStartBusyNanos >= MIN_BUSY_RATIO * elapsedNanos;
      periodStartNanos = nowNanos;
      periodStartBusyNanos = busyNanos;
    }
    return isSaturated;
  }
}
