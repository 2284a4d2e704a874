package io.intervalkv.scheduling;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs the threads on a request's path under {@code SCHED_FIFO}, so that they never wait in a run
 * queue behind other work. Without {@code CAP_SYS_NICE} or an {@code RLIMIT_RTPRIO} of 2, they keep
 * the default policy. See journal/real-time-threads.md. Thread-safe.
 *
 * <p>The policy must change the order of the machine's threads, and not their shares. So a watchdog
 * with a higher priority restores the default policy of all threads while the CPUs have no idle
 * time, and of a thread that rarely sleeps, which would starve the kernel's workers on its CPU.
 */
public final class RealTimeScheduler implements AutoCloseable {
  private static final long SAMPLE_INTERVAL_MILLIS = 100;
  private static final int THREAD_PRIORITY = 1;
  private static final int WATCHDOG_PRIORITY = 2;

  private static final double MIN_IDLE_RATIO = 0.05;

  /** Consecutive samples without idle time. A shorter burst is when the policy helps most. */
  private static final int MAX_BUSY_SAMPLE_COUNT = 3;

  private static final double MAX_RUNNABLE_RATIO = 0.9;

  /**
   * Below this sum of all threads, the statistics would add much to the CPU time of the process.
   */
  private static final long MIN_CPU_NANOS_PER_SAMPLE = TimeUnit.MILLISECONDS.toNanos(5);

  private static final class ThreadState {
    final long javaThreadId = Thread.currentThread().threadId();
    long cpuNanos;
    LinuxThreads.@Nullable Times sampledTimes;
    boolean isRealTime;
  }

  private final CpuTimes.Reader cpuReader;
  private final Thread watchdog =
      Thread.ofPlatform().daemon().name("real-time-watchdog").unstarted(this::runWatchdog);

  /** Guarded by this, so that no policy is set for an id that another thread has reused. */
  private final Map<Integer, ThreadState> statesByThreadId = new HashMap<>();

  // Confined to the watchdog.
  private CpuTimes sampledCpuTimes = new CpuTimes(Map.of());
  private long sampleNanos = System.nanoTime();
  private long busySampleCount = MAX_BUSY_SAMPLE_COUNT;

  private RealTimeScheduler(CpuTimes.Reader cpuReader) {
    this.cpuReader = cpuReader;
  }

  public static RealTimeScheduler startScheduler() {
    return startScheduler(CpuTimes::readTimes);
  }

  static RealTimeScheduler startScheduler(CpuTimes.Reader cpuReader) {
    RealTimeScheduler scheduler = new RealTimeScheduler(cpuReader);
    scheduler.watchdog.start();
    return scheduler;
  }

  /** Returns the body of a platform thread that runs {@code body} under this scheduler. */
  public Runnable wrapThreadBody(Runnable body) {
    return () -> {
      int threadId = LinuxThreads.getThreadId();
      ThreadState state = new ThreadState();
      synchronized (this) {
        statesByThreadId.put(threadId, state);
      }
      try {
        body.run();
      } finally {
        synchronized (this) {
          statesByThreadId.remove(threadId);
          setPolicy(threadId, state, /* isRealTime= */ false);
        }
      }
    };
  }

  /**
   * @param runnableNanos includes the time in run queues, so it does not depend on the policy
   * @param availableNanos excludes the time that the host has withheld
   */
  private static boolean isSaturated(long runnableNanos, long availableNanos) {
    return runnableNanos >= MAX_RUNNABLE_RATIO * availableNanos;
  }

  private void runWatchdog() {
    ThreadMXBean threadBean = ManagementFactory.getThreadMXBean();
    if (!LinuxThreads.setRealTimePriority(LinuxThreads.getThreadId(), WATCHDOG_PRIORITY)) {
      return;
    }
    try {
      while (true) {
        TimeUnit.MILLISECONDS.sleep(SAMPLE_INTERVAL_MILLIS);
        try {
          if (measureCpuNanos(threadBean) < MIN_CPU_NANOS_PER_SAMPLE) {
            restorePolicies();
          } else {
            checkThreads();
          }
        } catch (IOException _) {
          // Without statistics, for example without a free file descriptor, any thread may starve.
          restorePolicies();
        }
      }
    } catch (InterruptedException _) {
      // The scheduler is closed.
    } finally {
      restorePolicies();
    }
  }

  /** Returns the CPU time of all threads since the previous call. */
  private synchronized long measureCpuNanos(ThreadMXBean threadBean) {
    long sumNanos = 0;
    for (ThreadState state : statesByThreadId.values()) {
      long cpuNanos = threadBean.getThreadCpuTime(state.javaThreadId);
      sumNanos += cpuNanos - state.cpuNanos;
      state.cpuNanos = cpuNanos;
    }
    return sumNanos;
  }

  private synchronized void checkThreads() throws IOException {
    CpuTimes cpuTimes = cpuReader.readTimes();
    CpuTimes.Times change = cpuTimes.computeChangeSince(sampledCpuTimes);
    long nowNanos = System.nanoTime();
    long elapsedNanos = nowNanos - sampleNanos;
    sampledCpuTimes = cpuTimes;
    sampleNanos = nowNanos;
    busySampleCount = change.idleNanos() < MIN_IDLE_RATIO * elapsedNanos ? busySampleCount + 1 : 0;
    for (Map.Entry<Integer, ThreadState> entry : statesByThreadId.entrySet()) {
      ThreadState state = entry.getValue();
      LinuxThreads.Times previousTimes = state.sampledTimes;
      LinuxThreads.Times times = LinuxThreads.readTimes(entry.getKey());
      state.sampledTimes = times;
      boolean isRealTime =
          busySampleCount < MAX_BUSY_SAMPLE_COUNT
              && previousTimes != null
              && !isSaturated(
                  times.getRunnableNanos() - previousTimes.getRunnableNanos(),
                  elapsedNanos - change.stealNanos());
      setPolicy(entry.getKey(), state, isRealTime);
    }
  }

  private synchronized void restorePolicies() {
    statesByThreadId.forEach(
        (threadId, state) -> setPolicy(threadId, state, /* isRealTime= */ false));
  }

  private static void setPolicy(int threadId, ThreadState state, boolean isRealTime) {
    if (state.isRealTime != isRealTime
        && LinuxThreads.setRealTimePriority(threadId, isRealTime ? THREAD_PRIORITY : 0)) {
      state.isRealTime = isRealTime;
    }
  }

  /** Lets the watchdog restore the default policy of all threads, and end. */
  @Override
  public void close() {
    watchdog.interrupt();
  }
}
