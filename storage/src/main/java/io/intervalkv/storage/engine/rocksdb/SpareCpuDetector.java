package io.intervalkv.storage.engine.rocksdb;

import java.util.concurrent.TimeUnit;

/**
 * Decides from samples of the running jobs whether the machine has enough idle CPU time for them.
 * It assumes none until the samples show some.
 */
final class SpareCpuDetector {
  /** The samples at the default priority that precede each use of the idle priority. */
  static final int MIN_SAMPLE_COUNT = 60;

  /** The weight of the earlier samples. The sums cover about 20 samples. */
  private static final double DECAY_FACTOR = 0.95;

  /** With less than a fifth of a core, the state writer of a busy loop would fall behind. */
  private static final int MAX_IDLE_WAIT_RATIO = 4;

  private static final long TOLERATED_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private double cpuNanos;
  private double waitNanos;
  private long sampleCount;
  private volatile boolean hasSpareCpu;

  /** May be called on any thread. */
  boolean hasSpareCpu() {
    return hasSpareCpu;
  }

  /**
   * Adds the times of all jobs since the previous sample.
   *
   * @param hasStarvedJob whether a runnable job has had no CPU time at all since then
   */
  synchronized void addSample(long addedCpuNanos, long addedWaitNanos, boolean hasStarvedJob) {
    cpuNanos = DECAY_FACTOR * cpuNanos + addedCpuNanos;
    waitNanos = DECAY_FACTOR * waitNanos + addedWaitNanos;
    if (hasStarvedJob || waitNanos > MAX_IDLE_WAIT_RATIO * cpuNanos + TOLERATED_WAIT_NANOS) {
      hasSpareCpu = false;
      sampleCount = 0;
    } else if (++sampleCount >= MIN_SAMPLE_COUNT && waitNanos < cpuNanos) {
      hasSpareCpu = true;
    }
  }
}
