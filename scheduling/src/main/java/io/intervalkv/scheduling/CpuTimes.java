package io.intervalkv.scheduling;

import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The cumulative times of the CPUs on which this process may run. See proc_stat(5). */
record CpuTimes(Map<Integer, Times> timesByCpu) {
  /** {@code USER_HZ} is 100 on all supported architectures. */
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final String CPU_PREFIX = "cpu";
  private static final int IDLE_FIELD_INDEX = 4;
  private static final int IOWAIT_FIELD_INDEX = 5;
  private static final int STEAL_FIELD_INDEX = 8;

  /**
   * @param stealNanos the time that the host has withheld
   */
  record Times(long idleNanos, long stealNanos) {}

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
        long idleTicks =
            Long.parseLong(fields[IDLE_FIELD_INDEX]) + Long.parseLong(fields[IOWAIT_FIELD_INDEX]);
        long stealTicks = Long.parseLong(fields[STEAL_FIELD_INDEX]);
        timesByCpu.put(cpu, new Times(idleTicks * TICK_NANOS, stealTicks * TICK_NANOS));
      }
    }
    return new CpuTimes(timesByCpu);
  }

  /** Returns the mean idle time and the highest steal time of a CPU since {@code earlier}. */
  Times computeChangeSince(CpuTimes earlier) {
    long idleNanos = 0;
    long stealNanos = 0;
    for (Map.Entry<Integer, Times> entry : timesByCpu.entrySet()) {
      Times times = entry.getValue();
      Times earlierTimes = earlier.timesByCpu.getOrDefault(entry.getKey(), times);
      idleNanos += times.idleNanos - earlierTimes.idleNanos;
      stealNanos = Math.max(stealNanos, times.stealNanos - earlierTimes.stealNanos);
    }
    return new Times(idleNanos / Math.max(1, timesByCpu.size()), stealNanos);
  }
}
