package io.intervalkv.storage.engine.rocksdb;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.intervalkv.scheduling.LinuxThreads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class JobPrioritiesTest {
  private static final long SAMPLE_NANOS = MILLISECONDS.toNanos(50);
  private static final int SCHED_OTHER = 0;
  private static final int SCHED_IDLE = 5;

  /** Field 41 of proc_pid_stat(5), counted from the state, which is field 3. */
  private static final int POLICY_FIELD_INDEX = 38;

  private final SpareCpuDetector detector = new SpareCpuDetector();

  @Test
  void findsNoSpareCpuWhileJobsAtTheDefaultPriorityWaitLongerThanTheyRun() {
    addSamples(1000, 0.4);
    assertThat(detector.hasSpareCpu()).isFalse();

    addSamples(20, 0.9);
    assertThat(detector.hasSpareCpu()).isTrue();
  }

  @Test
  void toleratesLongerWaitsAtTheIdlePriorityButNoStarvation() {
    addSamples(SpareCpuDetector.MIN_SAMPLE_COUNT, 1);
    addSamples(1000, 0.3);
    assertThat(detector.hasSpareCpu()).isTrue();

    addSamples(20, 0.05);
    assertThat(detector.hasSpareCpu()).isFalse();
  }

  @Test
  void requiresNewSamplesAfterAStarvedJob() {
    addSamples(SpareCpuDetector.MIN_SAMPLE_COUNT, 1);
    detector.addSample(SAMPLE_NANOS, 0, /* hasStarvedJob= */ true);

    addSamples(SpareCpuDetector.MIN_SAMPLE_COUNT - 1, 1);
    assertThat(detector.hasSpareCpu()).isFalse();
    addSamples(1, 1);
    assertThat(detector.hasSpareCpu()).isTrue();
  }

  @Test
  void restoresThePriorityOfARunningJobWithoutSpareCpu() throws Exception {
    assumeTrue(JobPriorities.CAN_RESTORE_PRIORITY, "needs CAP_SYS_NICE or RLIMIT_NICE");
    try (JobPriorities priorities = new JobPriorities(detector)) {
      priorities.startJob();
      assertThat(readPolicy()).isEqualTo(SCHED_OTHER);

      // On a busy machine, the watchdog can restore the priority before this thread reads it.
      do {
        addSamples(SpareCpuDetector.MIN_SAMPLE_COUNT, 1);
        priorities.startJob();
      } while (readPolicy() != SCHED_IDLE);

      detector.addSample(0, 0, /* hasStarvedJob= */ true);
      while (readPolicy() != SCHED_OTHER) {
        Thread.sleep(10);
      }

      addSamples(SpareCpuDetector.MIN_SAMPLE_COUNT, 1);
      priorities.startJob();
      priorities.finishJob();
      assertThat(readPolicy()).isEqualTo(SCHED_OTHER);
    }
  }

  @Test
  void readsTheStatisticsOfAThread() throws IOException {
    int threadId = LinuxThreads.getThreadId();

    assertThat(LinuxThreads.isRunnable(threadId)).isTrue();
    // The first thread of a JVM only waits for its main thread.
    assertThat(LinuxThreads.isRunnable((int) ProcessHandle.current().pid())).isFalse();
    assertThat(LinuxThreads.readTimes((int) ProcessHandle.current().pid()).cpuNanos()).isPositive();
  }

  private void addSamples(int sampleCount, double cpuShare) {
    long cpuNanos = (long) (cpuShare * SAMPLE_NANOS);
    for (int index = 0; index < sampleCount; index++) {
      detector.addSample(cpuNanos, SAMPLE_NANOS - cpuNanos, /* hasStarvedJob= */ false);
    }
  }

  private static int readPolicy() throws IOException {
    String status = Files.readString(Path.of("/proc/thread-self/stat"));
    String[] fields = status.substring(status.lastIndexOf(')') + 2).split(" ", -1);
    return Integer.parseInt(fields[POLICY_FIELD_INDEX]);
  }
}
