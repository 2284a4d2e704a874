package io.intervalkv.server.shard;

import java.util.concurrent.TimeUnit;

/** The maximum of the non-negative samples of the last 5 to 10 seconds. */
final class WindowedMaximum {
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(5);

  private long windowNumber;
  private long currentMaximum;
  private long previousMaximum;

  void addSample(long nowNanos, long value) {
    advanceWindow(nowNanos);
    currentMaximum = Math.max(currentMaximum, value);
  }

  long getMaximum(long nowNanos) {
    advanceWindow(nowNanos);
    return Math.max(currentMaximum, previousMaximum);
  }

  private void advanceWindow(long nowNanos) {
    long newWindowNumber = nowNanos / WINDOW_NANOS;
    if (newWindowNumber != windowNumber) {
      previousMaximum = newWindowNumber == windowNumber + 1 ? currentMaximum : 0;
      currentMaximum = 0;
      windowNumber = newWindowNumber;
    }
  }
}
