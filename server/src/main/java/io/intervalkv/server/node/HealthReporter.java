package io.intervalkv.server.node;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.peer.Peer;
import io.intervalkv.server.replica.MetadataReporter;
import io.intervalkv.server.replica.ReplicaDriver;
import io.intervalkv.server.replica.ReplicaEnvironment;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Tells the metadata shard which nodes are down, and that this one is up. It reports nothing while
 * the map agrees with the loop's own heartbeats. Only a serving leader reports another node, so
 * that a partitioned node reports no other node as down.
 */
final class HealthReporter {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Limits how much of a pause of this loop counts against its peers. */
  private static final long MAX_STEP_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ReplicaEnvironment environment;
  private final List<ReplicaDriver> replicas;
  private final long rebuildDelayNanos;
  private final BooleanSupplier isNodeReachable;
  private final MetadataReporter reporter;
  private Map<Integer, Long> silentNanosByEndpoint = new HashMap<>();
  private long lastCheckNanos;

  HealthReporter(
      ReplicaEnvironment environment,
      List<ReplicaDriver> replicas,
      Duration rebuildDelay,
      BooleanSupplier isNodeReachable) {
    this.isNodeReachable = isNodeReachable;
    this.environment = environment;
    this.replicas = replicas;
    this.rebuildDelayNanos = rebuildDelay.toNanos();
    this.reporter = new MetadataReporter(environment);
    this.lastCheckNanos = environment.getEventLoop().getMonotonicNanos();
  }

  void tick(long nowNanos) {
    // A peer that answers only between two checks must not appear to have been silent throughout.
    if (!silentNanosByEndpoint.isEmpty()) {
      silentNanosByEndpoint
          .keySet()
          .removeIf(endpoint -> environment.getPeerMonitor().getPeer(endpoint).isResponsive());
    }
    if (nowNanos - lastCheckNanos < CHECK_INTERVAL_NANOS) {
      return;
    }
    long stepNanos = Math.min(nowNanos - lastCheckNanos, MAX_STEP_NANOS);
    lastCheckNanos = nowNanos;
    ClusterMap map = environment.getClusterMap();
    NodeInfo localNode = map.getHost(environment.getEndpoint());
    // The report needs only an outbound connection, but replicas need inbound ones too.
    if (localNode.isDown()
        && Endpoints.getLoopIndex(environment.getEndpoint()) == 0
        && isNodeReachable.getAsBoolean()) {
      sendReport(localNode.nodeId(), false);
    }
    Map<Integer, Long> previousSilences = silentNanosByEndpoint;
    silentNanosByEndpoint = new HashMap<>();
    for (Peer peer : environment.getPeerMonitor().getActivePeers()) {
      NodeInfo node = map.getHost(peer.getEndpoint());
      if (!peer.isResponsive() && !node.isDown()) {
        Long previousNanos = previousSilences.get(peer.getEndpoint());
        long silentNanos = previousNanos == null ? 0 : previousNanos + stepNanos;
        silentNanosByEndpoint.put(peer.getEndpoint(), silentNanos);
        if (silentNanos > rebuildDelayNanos && isLeaderOf(peer.getEndpoint())) {
          sendReport(node.nodeId(), true);
        }
      }
    }
  }

  private boolean isLeaderOf(int endpoint) {
    return replicas.stream()
        .anyMatch(
            replica -> replica.isServing() && replica.getShard().listMembers().contains(endpoint));
  }

  private void sendReport(int nodeId, boolean isDown) {
    if (reporter.sendReport(new Request.ReportNodeHealth(nodeId, isDown))) {
      environment.countEvent(isDown ? "node_down_reports" : "node_up_reports");
    }
  }
}
