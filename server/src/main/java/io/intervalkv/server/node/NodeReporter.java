package io.intervalkv.server.node;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.ReplicaMove;
import io.intervalkv.protocol.message.CounterNames;
import io.intervalkv.protocol.message.NodeStatus;
import io.intervalkv.protocol.message.ReplicaStatus;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.replica.MetadataReporter;
import io.intervalkv.server.replica.ReplicaEnvironment;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Tells the metadata shard periodically what the planner needs to know of this node: its spare disk
 * space, whether it can store new replicas, the shards that it leads, and the moves to it that make
 * no progress. Confined to loop 0.
 */
final class NodeReporter {

  private static final int REPORTS_PER_VALIDITY = 4;
  private static final long INTERVAL_NANOS =
      TimeUnit.SECONDS.toNanos(Request.ReportNode.VALIDITY_SECONDS) / REPORTS_PER_VALIDITY;

  /** A leader commits an entry every few seconds, also during a copy and without clients. */
  private static final long MOVE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** The target of a move has known {@code commitIndex} since {@code startNanos}. */
  private record MoveProgress(long commitIndex, long startNanos) {}

  private final ReplicaEnvironment environment;
  private final Consumer<Consumer<NodeStatus>> statusCollector;
  private final MetadataReporter reporter;
  private long nextIdleReportNanos = Long.MIN_VALUE;
  private Map<Integer, MoveProgress> progressByShardId = Map.of();
  private boolean wasUrgent;
  private long reportedSpareBytes;

  NodeReporter(ReplicaEnvironment environment, Consumer<Consumer<NodeStatus>> statusCollector) {
    this.environment = environment;
    this.statusCollector = statusCollector;
    this.reporter = new MetadataReporter(environment);
  }

  void scheduleReport() {
    environment
        .getEventLoop()
        .schedule(INTERVAL_NANOS, () -> statusCollector.accept(this::sendReportIfDue));
  }

  private void sendReportIfDue(NodeStatus status) {
    scheduleReport();
    ClusterMap map = environment.getClusterMap();
    long nowNanos = environment.getEventLoop().getMonotonicNanos();
    Request.ReportNode report = createReport(status, listUnreachedShards(status, map, nowNanos));
    boolean isUrgent =
        report.isRefusing()
            || map.listHostedShards(report.nodeId()).stream()
                .anyMatch(shard -> shard.move() != null);
    boolean hasSpaceChanged =
        Math.abs(report.spareBytes() - reportedSpareBytes) > reportedSpareBytes / 4;
    if ((isUrgent || wasUrgent || hasSpaceChanged || nowNanos >= nextIdleReportNanos)
        && reporter.sendReport(report)) {
      wasUrgent = isUrgent;
      reportedSpareBytes = report.spareBytes();
      long validitySeconds = Request.ReportNode.computeIdleValiditySeconds(map.getNodes().size());
      long intervalNanos = TimeUnit.SECONDS.toNanos(validitySeconds) / REPORTS_PER_VALIDITY;
      // Nodes that have started together must not keep reporting together.
      nextIdleReportNanos =
          nowNanos
              + intervalNanos / 2
              + environment.getEventLoop().getRandom().nextLong(intervalNanos);
    }
  }

  private List<Integer> listUnreachedShards(NodeStatus status, ClusterMap map, long nowNanos) {
    Map<Integer, MoveProgress> previous = progressByShardId;
    progressByShardId = new TreeMap<>();
    for (ReplicaStatus replica : status.replicas()) {
      ReplicaMove move = map.getShard(replica.shardId()).move();
      if (move != null && Endpoints.getNodeId(move.target()) == status.nodeId()) {
        MoveProgress progress = previous.get(replica.shardId());
        progressByShardId.put(
            replica.shardId(),
            progress != null && progress.commitIndex == replica.commitIndex()
                ? progress
                : new MoveProgress(replica.commitIndex(), nowNanos));
      }
    }
    return progressByShardId.entrySet().stream()
        .filter(entry -> nowNanos - entry.getValue().startNanos >= MOVE_TIMEOUT_NANOS)
        .map(Map.Entry::getKey)
        .toList();
  }

  private Request.ReportNode createReport(NodeStatus status, List<Integer> unreachedShardIds) {
    Map<String, Long> counters = status.counters();
    return new Request.ReportNode(
        Endpoints.getNodeId(environment.getEndpoint()),
        counters.getOrDefault(CounterNames.REFUSING_LOOPS, 0L) > 0,
        counters.getOrDefault(CounterNames.DISK_SPARE_BYTES, Long.MAX_VALUE),
        status.replicas().stream()
            .filter(replica -> replica.role() == ReplicaStatus.Role.LEADER)
            .map(
                replica -> new Request.ReportNode.ShardSize(replica.shardId(), replica.sizeBytes()))
            .toList(),
        unreachedShardIds);
  }
}
