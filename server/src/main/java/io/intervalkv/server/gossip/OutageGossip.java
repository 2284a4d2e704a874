package io.intervalkv.server.gossip;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Spreads reports of suspected shards to all nodes, without the metadata shard. Runs on loop 0.
 *
 * <p>A node passes each new report to a few random nodes, so its traffic does not depend on the
 * size of the cluster, and is zero without an outage. A report only makes leaders probe the shard,
 * so a wrong or lost one is harmless, and none is revoked. See journal/outage-reports.md.
 */
public final class OutageGossip {
  /** A report misses about 2% of a large cluster. One informed participant suffices. */
  private static final int TARGET_COUNT = 4;

  private static final long REPETITION_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Until then, a received report is a copy of the previous one. */
  private static final long DUPLICATE_INTERVAL_NANOS = REPETITION_INTERVAL_NANOS / 2;

  /** Bounds the traffic of many simultaneous outages. */
  private static final long MIN_SEND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final EventLoop loop;
  private final int nodeId;
  private final MapGossip mapGossip;
  private final Consumer<List<Integer>> suspicionListener;
  private final Map<Integer, Long> reportNanosByShardId = new HashMap<>();
  private final Set<Integer> unsentShardIds = new TreeSet<>();
  private long nextSendNanos;

  public OutageGossip(
      EventLoop loop, int nodeId, MapGossip mapGossip, Consumer<List<Integer>> suspicionListener) {
    this.loop = loop;
    this.nodeId = nodeId;
    this.mapGossip = mapGossip;
    this.suspicionListener = suspicionListener;
    this.nextSendNanos = loop.getMonotonicNanos();
  }

  /** Starts a report of {@code shardId}, and of all shards on the same nodes. */
  public void reportOutage(int shardId) {
    ClusterMap map = mapGossip.getMap();
    if (!map.hasShard(shardId) || hasRecentReport(shardId, REPETITION_INTERVAL_NANOS)) {
      return;
    }
    Set<Integer> hostIds = collectHostIds(map.getShard(shardId));
    spreadReport(
        map.listHostedShards(Collections.min(hostIds)).stream()
            .filter(shard -> collectHostIds(shard).equals(hostIds))
            .map(ShardInfo::shardId)
            .toList());
  }

  /** Handles the report of another node. */
  public void handleReport(List<Integer> shardIds) {
    spreadReport(
        shardIds.stream()
            .filter(mapGossip.getMap()::hasShard)
            .filter(shardId -> !hasRecentReport(shardId, DUPLICATE_INTERVAL_NANOS))
            .toList());
  }

  private static Set<Integer> collectHostIds(ShardInfo shard) {
    return shard.replicas().stream().map(Endpoints::getNodeId).collect(Collectors.toSet());
  }

  private boolean hasRecentReport(int shardId, long intervalNanos) {
    Long reportNanos = reportNanosByShardId.get(shardId);
    return reportNanos != null && loop.getMonotonicNanos() - reportNanos < intervalNanos;
  }

  private void spreadReport(List<Integer> shardIds) {
    if (shardIds.isEmpty()) {
      return;
    }
    long nowNanos = loop.getMonotonicNanos();
    shardIds.forEach(shardId -> reportNanosByShardId.put(shardId, nowNanos));
    if (unsentShardIds.isEmpty()) {
      loop.schedule(Math.max(0, nextSendNanos - nowNanos), this::sendReport);
    }
    unsentShardIds.addAll(shardIds);
    suspicionListener.accept(shardIds);
  }

  private void sendReport() {
    nextSendNanos = loop.getMonotonicNanos() + MIN_SEND_INTERVAL_NANOS;
    List<Integer> shardIds = List.copyOf(unsentShardIds);
    unsentShardIds.clear();
    List<NodeInfo> candidates = new ArrayList<>(mapGossip.getMap().getNodes());
    candidates.removeIf(node -> node.nodeId() == nodeId);
    for (int count = 0; count < TARGET_COUNT && !candidates.isEmpty(); count++) {
      NodeInfo target = candidates.remove(loop.getRandom().nextInt(candidates.size()));
      mapGossip.sendOutageReport(target.address(), shardIds);
    }
  }
}
