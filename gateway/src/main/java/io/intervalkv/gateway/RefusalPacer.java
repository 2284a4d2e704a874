package io.intervalkv.gateway;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Spaces the answers to streams beyond the limit of calls. A refusal costs almost half the CPU of a
 * small transaction, so callers that repeat one at once would starve the admitted streams.
 * Thread-safe.
 */
final class RefusalPacer {
  /** Shorter than the time for which a stopping gateway waits for its calls. */
  static final Duration MAX_DELAY = Duration.ofSeconds(5);

  /** Refusals take about 5% of a core per loop at this rate. */
  static final int REFUSALS_PER_LOOP_SECOND = 1000;

  /** Refusals are not delayed until they are this far ahead of the rate. */
  private static final long BURST_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final long intervalNanos;
  private long lastAnswerNanos;

  RefusalPacer(int loopCount, long nowNanos) {
    this.intervalNanos = TimeUnit.SECONDS.toNanos(1) / REFUSALS_PER_LOOP_SECOND / loopCount;
    this.lastAnswerNanos = nowNanos - BURST_NANOS;
  }

  /** Returns the delay of one more refusal, which is at most half of its stream's timeout. */
  synchronized Duration reserveDelay(Duration timeout, long nowNanos) {
    long delayNanos = Math.max(lastAnswerNanos - nowNanos, -BURST_NANOS) + intervalNanos;
    delayNanos = Math.min(delayNanos, MAX_DELAY.toNanos());
    lastAnswerNanos = nowNanos + delayNanos;
    return Duration.ofNanos(Math.clamp(delayNanos, 0, timeout.toNanos() / 2));
  }
}
