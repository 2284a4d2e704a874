package io.intervalkv.bench.measurement;

/**
 * How close one client machine was to its limits in the measured period.
 *
 * @param cpuRatio the CPU time of its client processes and its proxy, over that of their CPUs
 * @param busiestThreadRatio the share of the time for which their busiest thread ran
 */
public record ClientMachineLoad(
    double cpuRatio,
    String busiestThreadName,
    double busiestThreadRatio,
    double generatorDelayP99Millis,
    double commitP99Millis) {
  /** Above this utilization, the queue of a thread or a CPU is several times its service time. */
  private static final double SATURATION_RATIO = 0.8;

  public static ClientMachineLoad summarizeMachine(ClientMeasurements machine) {
    long periodMicros = 1_000_000L * machine.seconds().size();
    ClientResourceUse use = machine.use();
    WindowStatistics total = WindowStatistics.mergeWindows(machine.seconds());
    return new ClientMachineLoad(
        WindowStatistics.divideCounts(use.cpuMicros(), periodMicros * use.cpuCount()),
        use.busiestThread().name(),
        WindowStatistics.divideCounts(use.busiestThread().cpuMicros(), periodMicros),
        WindowStatistics.getPercentileMillis(total.generatorDelayMicros, 99),
        total.getCommitP99Millis());
  }

  public double getMaxRatio() {
    return Math.max(cpuRatio, busiestThreadRatio);
  }

  public boolean isSaturated() {
    return getMaxRatio() > SATURATION_RATIO;
  }
}
