package io.intervalkv.scheduling;

import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongBinaryOperator;

/** The cumulative times of the CPUs on which this process may run. See proc_stat(5). */
record CpuTimes(Map<Integer, Times> timesByCpu) {
  /** {@code USER_HZ} is 100 on all supported architectures. */
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final String CPU_PREFIX = "cpu";
  private static final int[] BUSY_FIELD_INDEXES = {1, 2, 3, 6, 7};
  private static final int[] IDLE_FIELD_INDEXES = {4, 5};
  private static final int[] STEAL_FIELD_INDEXES = {8};

  /**
   * @param stealNanos the time that the host has withheld
   */
  record Times(long busyNanos, long idleNanos, long stealNanos) {}

  interface Reader {
    CpuTimes readTimes() throws IOException;
  }

  static CpuTimes readTimes() throws IOException {
    return parseTimes(
        List.of(LinuxThreads.readFile("/proc/stat").split("\n", -1)),
        LinuxThreads.getAllowedCpus());
  }

  static CpuTimes parseTimes(List<String> lines, BitSet allowedCpus) {
    Map<Integer, Times> timesByCpu = new HashMap<>();
    for (String line : lines) {
      if (!line.startsWith(CPU_PREFIX) || line.startsWith(CPU_PREFIX + " ")) {
        continue;
      }
      String[] fields = line.split(" ", -1);
      int cpu = Integer.parseInt(fields[0].substring(CPU_PREFIX.length()));
      if (allowedCpus.get(cpu)) {
        timesByCpu.put(
            cpu,
            new Times(
                sumNanos(fields, BUSY_FIELD_INDEXES),
                sumNanos(fields, IDLE_FIELD_INDEXES),
                sumNanos(fields, STEAL_FIELD_INDEXES)));
      }
    }
    return new CpuTimes(timesByCpu);
  }

  private static long sumNanos(String[] fields, int[] indexes) {
    long tickCount = 0;
    for (int index : indexes) {
      tickCount += Long.parseLong(fields[index]);
    }
    return tickCount * TICK_NANOS;
  }

  /**
   * Returns the mean busy and idle time, and the highest steal time, of a CPU since {@code
   * earlier}.
   */
  Times computeChangeSince(CpuTimes earlier) {
    Times total = combineChanges(earlier, Math::max);
    int cpuCount = Math.max(1, timesByCpu.size());
    return new Times(total.busyNanos / cpuCount, total.idleNanos / cpuCount, total.stealNanos);
  }

  /** Returns the times of all CPUs together since {@code earlier}. */
  Times computeTotalChangeSince(CpuTimes earlier) {
    return combineChanges(earlier, Long::sum);
  }

  private Times combineChanges(CpuTimes earlier, LongBinaryOperator stealOperator) {
    long busyNanos = 0;
    long idleNanos = 0;
    long stealNanos = 0;
    for (Map.Entry<Integer, Times> entry : timesByCpu.entrySet()) {
      Times times = entry.getValue();
      Times earlierTimes = earlier.timesByCpu.getOrDefault(entry.getKey(), times);
      busyNanos += times.busyNanos - earlierTimes.busyNanos;
      idleNanos += times.idleNanos - earlierTimes.idleNanos;
      stealNanos =
          stealOperator.applyAsLong(stealNanos, times.stealNanos - earlierTimes.stealNanos);
    }
    return new Times(busyNanos, idleNanos, stealNanos);
  }
}
