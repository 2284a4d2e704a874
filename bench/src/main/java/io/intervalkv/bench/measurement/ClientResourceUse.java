package io.intervalkv.bench.measurement;

import com.sun.management.ThreadMXBean;
import io.intervalkv.client.Database;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The CPU time and the heap allocation of this process, and the socket writes of its sessions.
 *
 * @param cpuCount the CPUs that the process may use, which a machine's processes share
 */
public record ClientResourceUse(
    long cpuMicros, long allocatedBytes, long packetCount, int cpuCount, ThreadUse busiestThread) {
  public static final ClientResourceUse NONE = new ClientResourceUse(0, 0, 0, 0, ThreadUse.NONE);

  /** The CPU time of one thread. */
  public record ThreadUse(String name, long cpuMicros) {
    private static final ThreadUse NONE = new ThreadUse("", 0);

    private static ThreadUse selectBusier(ThreadUse first, ThreadUse second) {
      return first.cpuMicros >= second.cpuMicros ? first : second;
    }
  }

  private record Sample(
      long cpuMicros, long allocatedBytes, long packetCount, Map<Long, ThreadUse> threadsById) {
    ClientResourceUse computeUseUntil(Sample end) {
      ThreadUse busiestThread = ThreadUse.NONE;
      for (Map.Entry<Long, ThreadUse> entry : end.threadsById.entrySet()) {
        ThreadUse thread = entry.getValue();
        long startMicros = threadsById.getOrDefault(entry.getKey(), ThreadUse.NONE).cpuMicros;
        busiestThread =
            ThreadUse.selectBusier(
                busiestThread, new ThreadUse(thread.name, thread.cpuMicros - startMicros));
      }
      return new ClientResourceUse(
          end.cpuMicros - cpuMicros,
          end.allocatedBytes - allocatedBytes,
          end.packetCount - packetCount,
          Runtime.getRuntime().availableProcessors(),
          busiestThread);
    }
  }

  public ClientResourceUse addUse(ClientResourceUse other) {
    return new ClientResourceUse(
        cpuMicros + other.cpuMicros,
        allocatedBytes + other.allocatedBytes,
        packetCount + other.packetCount,
        Math.max(cpuCount, other.cpuCount),
        ThreadUse.selectBusier(busiestThread, other.busiestThread));
  }

  /** Returns what is used during the measured period, once that has ended. */
  public static CompletableFuture<ClientResourceUse> measureUse(
      List<Database> sessions, Timeline timeline) {
    return measureUse(
        () ->
            sessions.stream()
                .mapToLong(session -> session.getNetworkCounters().packetsSent())
                .sum(),
        timeline);
  }

  /** Like {@link #measureUse(List, Timeline)}, for any store. */
  public static CompletableFuture<ClientResourceUse> measureUse(
      LongSupplier packetCounter, Timeline timeline) {
    // The first sample loads classes, which must not happen in the measured period.
    takeSample(packetCounter);
    return scheduleSample(packetCounter, timeline.getMeasurementStartMillis())
        .thenCombine(
            scheduleSample(packetCounter, timeline.getEndMillis()), Sample::computeUseUntil);
  }

  private static CompletableFuture<Sample> scheduleSample(
      LongSupplier packetCounter, long wallClockMillis) {
    return CompletableFuture.supplyAsync(
        () -> takeSample(packetCounter),
        CompletableFuture.delayedExecutor(
            wallClockMillis - System.currentTimeMillis(), TimeUnit.MILLISECONDS));
  }

  private static Sample takeSample(LongSupplier packetCounter) {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    Map<Long, ThreadUse> threadsById = new HashMap<>();
    for (ThreadInfo thread : threads.getThreadInfo(threads.getAllThreadIds())) {
      if (thread != null) {
        long cpuNanos = threads.getThreadCpuTime(thread.getThreadId());
        threadsById.put(
            thread.getThreadId(), new ThreadUse(thread.getThreadName(), cpuNanos / 1000));
      }
    }
    return new Sample(
        TimeUnit.MICROSECONDS.convert(
            ProcessHandle.current().info().totalCpuDuration().orElseThrow()),
        threads.getTotalThreadAllocatedBytes(),
        packetCounter.getAsLong(),
        threadsById);
  }
}
