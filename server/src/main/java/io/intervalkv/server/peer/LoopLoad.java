package io.intervalkv.server.peer;

/** What the replicas and the request queue of one loop report to its {@link LoopSampler}. */
public final class LoopLoad {
  int leaderCount;
  int replicaCount;
  long servedRequestCount;
  boolean isQueueGrowing;

  LoopLoad() {}

  /** Reports that requests queue because of their rate, and not because of a stall. */
  public void recordQueueGrowth() {
    isQueueGrowing = true;
  }

  /**
   * Reports one data replica. Each one calls it once before each {@link LoopSampler#tick}.
   *
   * @param requestCount the reads and prepares that it has received since the previous tick
   */
  public void recordReplica(boolean isLeader, int requestCount) {
    replicaCount++;
    leaderCount += isLeader ? 1 : 0;
    servedRequestCount += isLeader ? requestCount : 0;
  }

  void startTick() {
    leaderCount = 0;
    replicaCount = 0;
    isQueueGrowing = false;
  }
}
