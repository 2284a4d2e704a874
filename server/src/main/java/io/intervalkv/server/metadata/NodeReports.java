package io.intervalkv.server.metadata;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.placement.ClusterCondition;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** The recent {@link Request.ReportNode}s that one term of the metadata leader has received. */
final class NodeReports {
  private static final long VALIDITY_NANOS =
      TimeUnit.SECONDS.toNanos(Request.ReportNode.VALIDITY_SECONDS);

  private record NodeEntry(
      boolean isRefusing, long spareBytes, List<Integer> unreachedShardIds, long arrivalNanos) {}

  private record ShardEntry(long sizeBytes, long arrivalNanos) {}

  private final Map<Integer, NodeEntry> entriesByNodeId = new HashMap<>();
  private final Map<Integer, ShardEntry> entriesByShardId = new HashMap<>();
  private final long startNanos;

  /** When this term first saw the present move of each shard. */
  private final Map<Integer, Long> moveNanosByShardId = new HashMap<>();

  NodeReports(long startNanos) {
    this.startNanos = startNanos;
  }

  void recordReport(Request.ReportNode report, long nowNanos) {
    entriesByNodeId.put(
        report.nodeId(),
        new NodeEntry(
            report.isRefusing(), report.spareBytes(), report.unreachedShardIds(), nowNanos));
    for (Request.ReportNode.ShardSize shard : report.ledShards()) {
      entriesByShardId.put(shard.shardId(), new ShardEntry(shard.sizeBytes(), nowNanos));
    }
  }

  /**
   * Keys are hashed, so the largest shard stands for all.
   *
   * @param maxCapacity higher capacities are cut, so that the result seldom changes
   */
  ClusterCondition computeCondition(ClusterMap map, int maxCapacity, long nowNanos) {
    long idleValidityNanos =
        TimeUnit.SECONDS.toNanos(
            Request.ReportNode.computeIdleValiditySeconds(map.getNodes().size()));
    entriesByNodeId
        .values()
        .removeIf(
            entry ->
                nowNanos - entry.arrivalNanos
                    >= (entry.isRefusing ? VALIDITY_NANOS : idleValidityNanos));
    long replicaBytes = 1;
    Set<Integer> stalledShardIds = new HashSet<>();
    for (ShardInfo shard : map.getDataShards()) {
      ShardEntry entry =
          entriesByShardId.getOrDefault(shard.shardId(), new ShardEntry(0, startNanos));
      replicaBytes = Math.max(replicaBytes, entry.sizeBytes);
      moveNanosByShardId.compute(
          shard.shardId(),
          (_, nanos) -> shard.move() == null ? null : Objects.requireNonNullElse(nanos, nowNanos));
      long moveNanos = moveNanosByShardId.getOrDefault(shard.shardId(), nowNanos);
      if (nowNanos - entry.arrivalNanos >= idleValidityNanos
          || nowNanos - Math.max(entry.arrivalNanos, moveNanos) >= VALIDITY_NANOS) {
        stalledShardIds.add(shard.shardId());
      }
    }
    Set<Integer> refusingNodeIds = new HashSet<>();
    Map<Integer, List<Integer>> unreachedShardIds = new HashMap<>();
    Map<Integer, Integer> capacities = new HashMap<>();
    for (Map.Entry<Integer, NodeEntry> entry : entriesByNodeId.entrySet()) {
      capacities.put(
          entry.getKey(), Math.clamp(entry.getValue().spareBytes / replicaBytes, 0, maxCapacity));
      if (!entry.getValue().unreachedShardIds.isEmpty()) {
        unreachedShardIds.put(entry.getKey(), entry.getValue().unreachedShardIds);
      }
      if (entry.getValue().isRefusing) {
        refusingNodeIds.add(entry.getKey());
      }
    }
    return new ClusterCondition(refusingNodeIds, capacities, stalledShardIds, unreachedShardIds);
  }
}
