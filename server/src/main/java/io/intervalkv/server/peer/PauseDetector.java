package io.intervalkv.server.peer;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Detects a long time in which no thread of the process has run. The process cannot tell that from
 * a restore of its memory, after which it has forgotten votes and entries, so it must restart.
 *
 * <p>Each thread calls {@link #verifyNoPause} before it handles an input, a task or a timer. A
 * thread that otherwise only sleeps calls it at {@link #getSampleIntervalNanos}, so a slow or
 * blocked event loop is no pause. Thread-safe.
 */
public final class PauseDetector {
  private static final int SAMPLES_PER_MAX_PAUSE = 20;

  private final LongSupplier monotonicClock;
  private final long maxPauseNanos;
  private final long sampleIntervalNanos;

  /** A recent time at which the process ran. It never advances across a pause. */
  private final AtomicLong lastSampleNanos;

  public PauseDetector(FailureDetectionSettings settings, LongSupplier monotonicClock) {
    this.monotonicClock = monotonicClock;
    this.maxPauseNanos = settings.getMaxPauseNanos();
    this.sampleIntervalNanos = maxPauseNanos / SAMPLES_PER_MAX_PAUSE;
    this.lastSampleNanos = new AtomicLong(monotonicClock.getAsLong());
  }

  public long getSampleIntervalNanos() {
    return sampleIntervalNanos;
  }

  /**
   * Returns the present time.
   *
   * @throws MachineRestoredException in each call after a pause of over {@link
   *     FailureDetectionSettings#getMaxPauseNanos}
   */
  public long verifyNoPause() {
    // In this order, a delay of the calling thread between the two reads cannot widen the gap.
    long nowNanos = monotonicClock.getAsLong();
    long sampleNanos = lastSampleNanos.get();
    long gapNanos = nowNanos - sampleNanos;
    if (gapNanos > maxPauseNanos) {
      throw new MachineRestoredException(
          "no thread has run for %d ms".formatted(TimeUnit.NANOSECONDS.toMillis(gapNanos)));
    }
    // Rare writes let all cores keep the value in their caches.
    if (gapNanos > sampleIntervalNanos / 2) {
      lastSampleNanos.compareAndSet(sampleNanos, nowNanos);
    }
    return nowNanos;
  }
}
