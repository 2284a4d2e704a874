package io.intervalkv.server.node;

import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.server.replica.ReplicaDriver;
import io.intervalkv.server.replica.ReplicaEnvironment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Reports the outage of each local replica's shard whose majority has stopped responding. The
 * watermark tree reports every outage too, but only after seconds.
 */
final class MajorityMonitor {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Counting checks omits a pause of this loop. */
  private static final int MIN_FAILED_CHECK_COUNT = 3;

  private static final int CHECKS_PER_REPORT = 20;

  private final ReplicaEnvironment environment;
  private final List<ReplicaDriver> replicas;

  /** Has no entry until a majority has responded, which takes a while after a start. */
  private final Map<Integer, Integer> failedCheckCountsByShardId = new HashMap<>();

  private long nextCheckNanos = Long.MIN_VALUE;

  MajorityMonitor(ReplicaEnvironment environment, List<ReplicaDriver> replicas) {
    this.environment = environment;
    this.replicas = replicas;
  }

  void tick(long nowNanos) {
    if (nowNanos < nextCheckNanos) {
      return;
    }
    nextCheckNanos = nowNanos + CHECK_INTERVAL_NANOS;
    for (ReplicaDriver replica : replicas) {
      int shardId = replica.getShard().shardId();
      if (hasResponsiveMajority(replica.getShard())) {
        failedCheckCountsByShardId.put(shardId, 0);
        continue;
      }
      Integer count = failedCheckCountsByShardId.computeIfPresent(shardId, (_, old) -> old + 1);
      if (count != null && count % CHECKS_PER_REPORT == MIN_FAILED_CHECK_COUNT) {
        environment.reportOutage(shardId);
      }
    }
  }

  private boolean hasResponsiveMajority(ShardInfo shard) {
    int responsiveCount = 0;
    for (int endpoint : shard.listMembers()) {
      if (endpoint == environment.getEndpoint()
          || environment.getPeerMonitor().getPeer(endpoint).isResponsive()) {
        responsiveCount++;
      }
    }
    return responsiveCount > shard.replicas().size() / 2;
  }
}
