package io.intervalkv.storage.engine.rocksdb;

import io.intervalkv.scheduling.LinuxThreads;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Runs the long jobs of RocksDB under {@code SCHED_IDLE}, so that an event loop takes their core at
 * once. A nice value has no such effect. See journal/latency-spikes.md. Thread-safe.
 *
 * <p>Other processes can starve such a job, and it may hold a lock that a loop needs. So a watchdog
 * restores the default priority while the {@link SpareCpuDetector} finds no idle time. A process
 * that lacks the permission for that never lowers a priority. A job must consist of native code: a
 * starved thread in Java code would block a safepoint, and with it the watchdog.
 */
final class JobPriorities implements AutoCloseable {
  private static final long SAMPLE_INTERVAL_MILLIS = 50;

  static final boolean CAN_RESTORE_PRIORITY =
      CompletableFuture.supplyAsync(
              LinuxThreads::testPriorityRestoration, probe -> Thread.ofPlatform().start(probe))
          .join();

  private static final class Job {
    final boolean isIdle;

    /** Confined to the watchdog. */
    LinuxThreads.@Nullable Times sampledTimes;

    Job(boolean isIdle) {
      this.isIdle = isIdle;
    }
  }

  private final Map<Integer, Job> jobsByThreadId = new ConcurrentHashMap<>();
  private final SpareCpuDetector detector;
  private final AtomicBoolean isSampleScheduled = new AtomicBoolean();
  private final ScheduledThreadPoolExecutor watchdog =
      new ScheduledThreadPoolExecutor(
          1,
          Thread.ofPlatform().daemon().name("job-priorities").factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  JobPriorities(SpareCpuDetector detector) {
    this.detector = detector;
  }

  /** Starts a job on the calling thread, which lasts until {@link #finishJob}. */
  void startJob() {
    if (!CAN_RESTORE_PRIORITY) {
      return;
    }
    finishJob();
    int threadId = LinuxThreads.getThreadId();
    Job job = new Job(detector.hasSpareCpu());
    jobsByThreadId.put(threadId, job);
    scheduleSample();
    if (job.isIdle) {
      LinuxThreads.setIdlePolicy(threadId, true);
    }
  }

  /** Ends the job of the calling thread, if it has one. */
  void finishJob() {
    int threadId = LinuxThreads.getThreadId();
    Job job = jobsByThreadId.get(threadId);
    if (job != null && job.isIdle) {
      LinuxThreads.setIdlePolicy(threadId, false);
    }
    jobsByThreadId.remove(threadId);
  }

  private void scheduleSample() {
    if (!isSampleScheduled.getAndSet(true)) {
      var _ = watchdog.schedule(this::checkJobs, SAMPLE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void checkJobs() {
    try {
      sampleJobs();
    } catch (IOException _) {
      // Without statistics, for example without a free file descriptor, any job may be starved.
      detector.addSample(0, 0, /* hasStarvedJob= */ true);
    }
    if (!detector.hasSpareCpu()) {
      // Each check repeats this, because a job that has just started may lower its priority later.
      restorePriorities();
    }
    isSampleScheduled.set(false);
    if (!jobsByThreadId.isEmpty()) {
      scheduleSample();
    }
  }

  private void restorePriorities() {
    jobsByThreadId.forEach(
        (threadId, job) -> {
          if (job.isIdle) {
            LinuxThreads.setIdlePolicy(threadId, false);
          }
        });
  }

  private void sampleJobs() throws IOException {
    long cpuNanos = 0;
    long waitNanos = 0;
    boolean hasStarvedJob = false;
    for (Map.Entry<Integer, Job> entry : jobsByThreadId.entrySet()) {
      LinuxThreads.Times previousTimes = entry.getValue().sampledTimes;
      LinuxThreads.Times times = LinuxThreads.readTimes(entry.getKey());
      entry.getValue().sampledTimes = times;
      if (previousTimes != null) {
        cpuNanos += times.cpuNanos() - previousTimes.cpuNanos();
        waitNanos += times.waitNanos() - previousTimes.waitNanos();
        hasStarvedJob |= times.equals(previousTimes) && LinuxThreads.isRunnable(entry.getKey());
      }
    }
    detector.addSample(cpuNanos, waitNanos, hasStarvedJob);
  }

  @Override
  public void close() {
    watchdog.shutdownNow();
    // The threads of RocksDB outlive its databases, and a cancelled job may not report its end.
    restorePriorities();
  }
}
