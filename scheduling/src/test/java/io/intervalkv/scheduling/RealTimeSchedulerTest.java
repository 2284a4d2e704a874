package io.intervalkv.scheduling;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RealTimeSchedulerTest {
  private static final int SCHED_OTHER = 0;
  private static final int SCHED_FIFO = 1;

  /** Field 41 of proc_pid_stat(5), counted from the state, which is field 3. */
  private static final int POLICY_FIELD_INDEX = 38;

  private static final Executor NEW_THREAD = task -> Thread.ofPlatform().daemon().start(task);

  private volatile boolean hasIdleTime = true;
  private volatile boolean isReadable = true;
  private final AtomicLong idleNanos = new AtomicLong();
  private final RealTimeScheduler scheduler = RealTimeScheduler.startScheduler(this::readCpuTimes);

  @AfterEach
  void closeScheduler() {
    scheduler.close();
  }

  @Test
  void usesTheDefaultPolicyWhileTheCpusHaveNoIdleTime() {
    runRealTimeThread(
        () -> {
          hasIdleTime = false;
          workUntilPolicy(SCHED_OTHER);
          hasIdleTime = true;
          workUntilPolicy(SCHED_FIFO);
        });
  }

  @Test
  void usesTheDefaultPolicyWhileAThreadNeverSleeps() {
    runRealTimeThread(
        () -> {
          while (readPolicy() != SCHED_OTHER) {
            Thread.onSpinWait();
          }
          workUntilPolicy(SCHED_FIFO);
        });
  }

  @Test
  void usesTheDefaultPolicyWhileAllThreadsAreIdle() {
    runRealTimeThread(
        () -> {
          while (readPolicy() != SCHED_OTHER) {
            LockSupport.parkNanos(200_000_000);
          }
        });
  }

  @Test
  void usesTheDefaultPolicyWithoutStatisticsAndAfterClose() {
    runRealTimeThread(
        () -> {
          isReadable = false;
          workUntilPolicy(SCHED_OTHER);
          isReadable = true;
          workUntilPolicy(SCHED_FIFO);
          scheduler.close();
          workUntilPolicy(SCHED_OTHER);
        });
  }

  @Test
  void startsChildThreadsWithTheDefaultPolicy() {
    runRealTimeThread(
        () ->
            assertThat(
                    CompletableFuture.supplyAsync(RealTimeSchedulerTest::readPolicy, NEW_THREAD)
                        .join())
                .isEqualTo(SCHED_OTHER));
  }

  @Test
  void computesTheMeanIdleTimeAndTheHighestStealOfTheAllowedCpus() {
    BitSet allowedCpus = BitSet.valueOf(new long[] {0b110});
    CpuTimes earlier =
        CpuTimes.parseTimes(
            List.of("cpu1 0 0 0 10 0 0 0 5 0 0", "cpu2 0 0 0 20 1 0 0 0 0 0"), allowedCpus);
    CpuTimes later =
        CpuTimes.parseTimes(
            List.of(
                "cpu  9 0 0 135 3 0 0 99 0 0",
                "cpu0 0 0 0 99 0 0 0 90 0 0",
                "cpu1 4 0 0 12 0 0 0 8 0 0",
                "cpu2 5 0 0 24 3 0 0 1 0 0",
                "ctxt 7"),
            allowedCpus);

    assertThat(later.computeChangeSince(earlier))
        .isEqualTo(new CpuTimes.Times(45_000_000, 40_000_000, 30_000_000));
  }

  @Test
  void readsTheTimesOfEachAllowedCpu() throws IOException {
    assertThat(CpuTimes.readTimes().timesByCpu().keySet())
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(
            LinuxThreads.getAllowedCpus().stream().boxed().toList());
  }

  private CpuTimes readCpuTimes() throws IOException {
    if (!isReadable) {
      throw new IOException("too many open files");
    }
    long totalNanos = idleNanos.addAndGet(hasIdleTime ? 1_000_000_000 : 0);
    return new CpuTimes(Map.of(0, new CpuTimes.Times(0, totalNanos, 0)));
  }

  private void runRealTimeThread(Runnable body) {
    assumeTrue(
        CompletableFuture.supplyAsync(
                () -> LinuxThreads.setRealTimePriority(LinuxThreads.getThreadId(), 2), NEW_THREAD)
            .join(),
        "needs CAP_SYS_NICE or RLIMIT_RTPRIO");
    Runnable threadBody =
        () -> {
          workUntilPolicy(SCHED_FIFO);
          body.run();
        };
    CompletableFuture.runAsync(scheduler.wrapThreadBody(threadBody), NEW_THREAD).join();
  }

  /** Uses about a fifth of a core. */
  private static void workUntilPolicy(int expectedPolicy) {
    ThreadMXBean threadBean = ManagementFactory.getThreadMXBean();
    while (readPolicy() != expectedPolicy) {
      long endNanos = threadBean.getCurrentThreadCpuTime() + 3_000_000;
      while (threadBean.getCurrentThreadCpuTime() < endNanos) {
        Thread.onSpinWait();
      }
      LockSupport.parkNanos(10_000_000);
    }
  }

  private static int readPolicy() {
    try {
      String status = Files.readString(Path.of("/proc/thread-self/stat"));
      String[] fields = status.substring(status.lastIndexOf(')') + 2).split(" ", -1);
      return Integer.parseInt(fields[POLICY_FIELD_INDEX]);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
