package io.intervalkv.server.peer;

import java.util.concurrent.TimeUnit;

/** The leaderships, the CPU utilization and the request queue of one loop. */
public final class LoopLoad {
  private static final double UTILIZATION_TIME_CONSTANT_NANOS = 500e6;

  /**
   * A pause of the clients or of another shard is followed by a burst. The idle time before it
   * keeps the mean over this time below {@link #MIN_OVERLOAD_UTILIZATION} until it has drained.
   */
  private static final double RECENT_TIME_CONSTANT_NANOS = 50e6;

  private static final double MIN_OVERLOAD_UTILIZATION = 0.75;

  /** A queue that grows for this long counts also if the disk or a link is the bottleneck. */
  private static final long MIN_GROWTH_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long OVERLOAD_MEMORY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private int leaderCount;
  private int replicaCount;
  private long servedRequestCount;
  private long lastTickNanos;
  private long lastCpuNanos;
  private double utilization;
  private double recentUtilization;
  private boolean isQueueGrowing;

  /** Rises while the queue grows, and falls otherwise. */
  private long growthNanos;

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
    servedRequestCount += isLeader ? requestCount : 0;
  }

  /** Returns whether requests have recently arrived faster than the loop can serve them. */
  public boolean isOverloaded(long nowNanos) {
    return nowNanos < overloadExpiryNanos;
  }

  /** Returns what was reported since the previous tick. */
  Sample finishTick(long cpuNanos, long nowNanos) {
    long elapsedNanos = Math.max(1, nowNanos - lastTickNanos);
    double tickUtilization = Math.min(1, (double) (cpuNanos - lastCpuNanos) / elapsedNanos);
    lastTickNanos = nowNanos;
    lastCpuNanos = cpuNanos;
    utilization +=
        LoopHealth.computeWeight(elapsedNanos, UTILIZATION_TIME_CONSTANT_NANOS)
            * (tickUtilization - utilization);
    recentUtilization +=
        LoopHealth.computeWeight(elapsedNanos, RECENT_TIME_CONSTANT_NANOS)
            * (tickUtilization - recentUtilization);
    // One long tick, such as a stall, is not enough.
    long stepNanos = Math.min(elapsedNanos, MIN_GROWTH_NANOS / 2);
    growthNanos =
        Math.clamp(growthNanos + (isQueueGrowing ? stepNanos : -stepNanos), 0, MIN_GROWTH_NANOS);
    boolean isOverloaded =
        isQueueGrowing
            && (recentUtilization > MIN_OVERLOAD_UTILIZATION || growthNanos == MIN_GROWTH_NANOS);
    if (isOverloaded) {
      overloadExpiryNanos = nowNanos + OVERLOAD_MEMORY_NANOS;
    }

    Sample sample =
        new Sample(leaderCount, replicaCount, servedRequestCount, isOverloaded, utilization);
    leaderCount = 0;
    replicaCount = 0;
    isQueueGrowing = false;
    return sample;
  }

  /**
   * The counts of replicas are those of data shards.
   *
   * @param utilization the share of the time in which the loop's thread has run
   */
  record Sample(
      int leaderCount,
      int replicaCount,
      long servedRequestCount,
      boolean isOverloaded,
      double utilization) {}
}
