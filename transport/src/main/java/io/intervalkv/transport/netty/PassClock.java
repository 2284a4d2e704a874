package io.intervalkv.transport.netty;

import io.intervalkv.protocol.runtime.IterationPacer;
import java.util.concurrent.TimeUnit;

/**
 * The passes of a proxy. All of its loops write to all nodes at the end of a pass, so a phase waits
 * half a pass on average, and not for the last of several. A pass is as long as its writes need to
 * keep a fixed packet rate, however many nodes lead. Thread-safe. See journal/multiplexing.md.
 */
final class PassClock {
  /** The share of a pass for each implied write, and for each pair of active sessions. */
  private static final long NANOS_PER_SESSION_UNIT = TimeUnit.MICROSECONDS.toNanos(134);

  static final long MAX_PASS_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Many sessions lengthen the pass like further writes, because their replies share wake-ups. */
  private static final int SESSIONS_PER_WRITE = 6;

  private static final int MAX_IMPLIED_WRITE_COUNT = 11;
  private static final int SMOOTHING_DIVISOR = 4;

  private volatile long endNanos;
  private volatile long passNanos;
  private long meanCostNanos;
  private int writeCount;

  long getPassNanos() {
    return passNanos;
  }

  /** Counts a socket that the present pass will write. */
  synchronized void addWrite() {
    writeCount++;
  }

  /** Returns the time until the end of the present pass. One active session is not delayed. */
  long computeDelayNanos(long activeSessionCount, long nowNanos) {
    if (nowNanos >= endNanos) {
      startPass(activeSessionCount, nowNanos);
    }
    return endNanos - nowNanos;
  }

  private synchronized void startPass(long activeSessionCount, long nowNanos) {
    if (nowNanos < endNanos) {
      return;
    }
    meanCostNanos +=
        (writeCount * IterationPacer.NANOS_PER_WRITE - meanCostNanos) / SMOOTHING_DIVISOR;
    writeCount = 0;
    long impliedCount = Math.min(activeSessionCount / SESSIONS_PER_WRITE, MAX_IMPLIED_WRITE_COUNT);
    long newPassNanos =
        Math.min(
            Math.max(meanCostNanos, Math.max(1, impliedCount) * NANOS_PER_SESSION_UNIT),
            // A few sessions cannot reach the packet rate, and would only lose time.
            Math.min(
                MAX_PASS_NANOS,
                activeSessionCount
                    * Math.max(0, activeSessionCount - 1)
                    * NANOS_PER_SESSION_UNIT
                    / 2));
    passNanos = newPassNanos;
    endNanos = (nowNanos - endNanos < newPassNanos ? endNanos : nowNanos) + newPassNanos;
  }
}
