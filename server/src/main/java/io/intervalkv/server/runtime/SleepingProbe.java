package io.intervalkv.server.runtime;

import io.intervalkv.scheduling.StealMeter;
import io.intervalkv.server.peer.SchedulingProbe;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Measures the wake-ups of a real thread. */
final class SleepingProbe implements SchedulingProbe {
  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final ScheduledExecutorService executor;

  /** Confined to the thread of {@link #executor}. */
  private long lastCpuNanos;

  /** Confined to the same thread. */
  private final StealMeter stealMeter = new StealMeter(System.nanoTime());

  /**
   * @param executor must have exactly one thread
   */
  SleepingProbe(ScheduledExecutorService executor) {
    this.executor = executor;
  }

  @Override
  public void measureWakeup(long sleepNanos, Callback callback) {
    long dueNanos = System.nanoTime() + sleepNanos;
    var _ =
        executor.schedule(() -> reportWakeup(dueNanos, callback), sleepNanos, TimeUnit.NANOSECONDS);
  }

  private void reportWakeup(long dueNanos, Callback callback) {
    long nowNanos = System.nanoTime();
    long previousCpuNanos = lastCpuNanos;
    lastCpuNanos = threads.getCurrentThreadCpuTime();
    callback.handleWakeup(
        nowNanos - dueNanos, lastCpuNanos - previousCpuNanos, stealMeter.measureRatio(nowNanos));
  }
}
