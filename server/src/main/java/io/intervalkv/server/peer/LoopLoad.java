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

  /**
   * For this long, the load that comes with a leadership looks like a rise, and its backlog and the
   * compiler take the idle time.
   */
  private static final long TAKEOVER_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Entries that queue on all links for this long show that the links are the bottleneck. */
  private static final long MIN_CONGESTION_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /**
   * A loop whose core also runs other threads or guests reaches neither share. Its lack of idle
   * time can be a stall, and so counts only after about 200 ms.
   */
  private static final double IDLE_TIME_CONSTANT_NANOS = 100e6;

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
  private boolean isThrottling;
  private double recentIdleShare = 1;
  private int previousLeaderCount;
  private long takeoverEndNanos = Long.MIN_VALUE;

  /** Rises while the links are congested, and falls otherwise. */
  private long congestionNanos;

  private long overloadExpiryNanos = Long.MIN_VALUE;

  LoopLoad() {}

  /**
   * Reports the loop's own queue. Those of the log and of the disk say nothing about its CPU.
   *
   * @param isGrowing whether requests queue because of their rate, and not because of a stall
   * @param newIsThrottling whether that queue makes the loop refuse transactions from now on
   */
  public void recordQueue(boolean isGrowing, boolean newIsThrottling) {
    isQueueGrowing |= isGrowing || newIsThrottling;
    isThrottling = newIsThrottling;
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
    // The idle time of a loop that refuses work is no headroom.
    double idleShare =
        isThrottling ? 0 : Math.max(0, 1 - (double) (busyNanos - lastBusyNanos) / elapsedNanos);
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
    if (leaderCount > previousLeaderCount) {
      takeoverEndNanos = nowNanos + TAKEOVER_NANOS;
    }
    recentIdleShare +=
        LoopHealth.computeWeight(stepNanos, IDLE_TIME_CONSTANT_NANOS)
            * (idleShare - recentIdleShare);
    boolean isCpuExhausted =
        recentCpuShare > (isQueueGrowing ? MIN_OVERLOAD_CPU_SHARE : MIN_SATURATED_CPU_SHARE)
            || (recentIdleShare < 1 - MIN_OVERLOAD_CPU_SHARE && nowNanos >= takeoverEndNanos);
    boolean isOverloaded =
        (isCpuExhausted && bursts.hasLoadRisen()) || congestionNanos == MIN_CONGESTION_NANOS;
    if (isOverloaded) {
      overloadExpiryNanos = nowNanos + OVERLOAD_MEMORY_NANOS;
    }

    Sample sample =
        new Sample(leaderCount, replicaCount, servedRequestCount, isOverloaded, getUtilization());
    previousLeaderCount = leaderCount;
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
