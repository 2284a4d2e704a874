package io.intervalkv.server.peer;

import io.intervalkv.protocol.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/** The leaderships, the CPU utilization and the request queue of one loop. */
public final class LoopLoad {
  static final double UTILIZATION_TIME_CONSTANT_NANOS = 1e9;

  /** With this, a load step is recognized within about 100 ms. */
  private static final double RECENT_TIME_CONSTANT_NANOS = 40e6;

  private static final double MIN_OVERLOAD_CPU_SHARE = 0.9;

  /** Applies without a growing queue, because sessions can hold the backlog themselves. */
  private static final double MIN_SATURATED_CPU_SHARE = 0.95;

  /** Entries that queue on all links for this long show that the links are the bottleneck. */
  private static final long MIN_CONGESTION_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long OVERLOAD_MEMORY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final BurstDetector bursts = new BurstDetector();
  private int leaderCount;
  private int replicaCount;
  private int tickRequestCount;
  private long servedRequestCount;
  private long lastTickNanos;
  private long lastCpuNanos;
  private long lastBusyNanos;
  private double meanCpuShare;
  private double meanIdleShare = 1;
  private double recentCpuShare;
  private boolean isQueueGrowing;

  /** Rises while the links are congested, and falls otherwise. */
  private long congestionNanos;

  private long overloadExpiryNanos = Long.MIN_VALUE;

  LoopLoad() {}

  /** Reports that requests queue because of their rate, and not because of a stall. */
  public void recordQueueGrowth() {
    isQueueGrowing = true;
  }

  /**
   * Reports one data replica. Each one calls it once after each {@link LoopSampler#tick}.
   *
   * @param requestCount the reads and prepares that it has received since the previous tick
   */
  public void recordReplica(boolean isLeader, int requestCount) {
    replicaCount++;
    leaderCount += isLeader ? 1 : 0;
    tickRequestCount += isLeader ? requestCount : 0;
  }

  /** Returns whether requests have recently arrived faster than the loop can serve them. */
  public boolean isOverloaded(long nowNanos) {
    return nowNanos < overloadExpiryNanos;
  }

  /** Returns the share of CPU time in the time that the host has left to the loop. */
  public double getUtilization() {
    return meanCpuShare / Math.max(meanCpuShare + meanIdleShare, Double.MIN_NORMAL);
  }

  /**
   * Returns what was reported since the previous tick. A queue that grows because of the disk or of
   * the network's latency is no overload: spread leaders would cause more syncs and more packets.
   *
   * @param isCongested whether entries take longer than pings to all followers
   */
  Sample finishTick(EventLoop loop, boolean isCongested, long nowNanos) {
    long elapsedNanos = Math.max(1, nowNanos - lastTickNanos);
    long cpuNanos = loop.getCpuNanos();
    long busyNanos = loop.getBusyNanos();
    double cpuShare = Math.min(1, (double) (cpuNanos - lastCpuNanos) / elapsedNanos);
    double idleShare = Math.max(0, 1 - (double) (busyNanos - lastBusyNanos) / elapsedNanos);
    lastTickNanos = nowNanos;
    lastCpuNanos = cpuNanos;
    lastBusyNanos = busyNanos;
    double weight = LoopHealth.computeWeight(elapsedNanos, UTILIZATION_TIME_CONSTANT_NANOS);
    meanCpuShare += weight * (cpuShare - meanCpuShare);
    meanIdleShare += weight * (idleShare - meanIdleShare);
    recentCpuShare +=
        LoopHealth.computeWeight(elapsedNanos, RECENT_TIME_CONSTANT_NANOS)
            * (cpuShare - recentCpuShare);
    bursts.recordTick(elapsedNanos, leaderCount > 0, tickRequestCount, cpuShare);
    servedRequestCount += tickRequestCount;
    // One long tick, such as a stall, is not enough.
    long stepNanos = Math.min(elapsedNanos, MIN_CONGESTION_NANOS / 10);
    congestionNanos =
        Math.clamp(
            congestionNanos + (isCongested ? stepNanos : -stepNanos), 0, MIN_CONGESTION_NANOS);
    boolean isCpuExhausted =
        recentCpuShare > (isQueueGrowing ? MIN_OVERLOAD_CPU_SHARE : MIN_SATURATED_CPU_SHARE);
    boolean isOverloaded =
        (isCpuExhausted && bursts.hasLoadRisen()) || congestionNanos == MIN_CONGESTION_NANOS;
    if (isOverloaded) {
      overloadExpiryNanos = nowNanos + OVERLOAD_MEMORY_NANOS;
    }

    Sample sample =
        new Sample(leaderCount, replicaCount, servedRequestCount, isOverloaded, getUtilization());
    leaderCount = 0;
    replicaCount = 0;
    tickRequestCount = 0;
    isQueueGrowing = false;
    return sample;
  }

  /**
   * The counts of replicas are those of data shards.
   *
   * @param utilization see {@link #getUtilization}
   */
  record Sample(
      int leaderCount,
      int replicaCount,
      long servedRequestCount,
      boolean isOverloaded,
      double utilization) {}
}
