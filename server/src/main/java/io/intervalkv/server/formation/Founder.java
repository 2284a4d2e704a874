package io.intervalkv.server.formation;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.protocol.message.InitRequest;
import io.intervalkv.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the first initial node creates the cluster: while {@code init} authorizes it, after
 * two consecutive rounds in which all initial nodes are unformatted and keep their disk ids.
 */
final class Founder {
  static final int NODE_ID = 1;

  /** {@code init} renews it with each poll, so an interrupted one has no later effect. */
  private static final long AUTHORIZATION_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final EventLoop loop;
  private final ClusterSettings settings;
  private final NodeInfo localNode;
  private final PollSchedule schedule;
  private long clusterId;
  private boolean isRestoreRequired;
  private long authorizationEndNanos;
  private List<Long> previousRoundDiskIds = List.of();

  Founder(EventLoop loop, ClusterSettings settings, NodeInfo localNode, PollSchedule schedule) {
    this.loop = loop;
    this.settings = settings;
    this.localNode = localNode;
    this.schedule = schedule;
    this.authorizationEndNanos = loop.getMonotonicNanos();
  }

  /**
   * Starts or renews the authorization, from the time of the reply that {@code request} follows:
   * the request itself may have waited for any time. Of concurrent requests, the first one keeps
   * it.
   */
  void authorizeCluster(InitRequest request) {
    long endNanos = request.replyNanos() + AUTHORIZATION_NANOS;
    if (endNanos - loop.getMonotonicNanos() <= 0) {
      return;
    }
    if (!isAuthorized()) {
      clusterId = request.clusterId();
      isRestoreRequired = request.isRestoreRequired();
      startRound(List.of());
    }
    if (clusterId == request.clusterId()) {
      authorizationEndNanos = endNanos;
    }
  }

  boolean isAuthorized() {
    return authorizationEndNanos - loop.getMonotonicNanos() > 0;
  }

  /** Ends the round if all nodes have reported. Returns the new cluster once it may be stored. */
  @Nullable KnownCluster tryCreateCluster(long localDiskId) {
    if (!isAuthorized() || settings.findReplicationError() != null) {
      return null;
    }
    List<NodeInfo> nodes = new ArrayList<>(List.of(localNode));
    List<Long> diskIds = new ArrayList<>(List.of(localDiskId));
    for (PolledNode node : schedule.getPolledNodes()) {
      FormationReport report = node.roundReport;
      if (report == null || report.cluster() != null || node.waitReason != null) {
        return null;
      }
      nodes.add(report.node());
      diskIds.add(report.diskId());
    }
    if (nodes.size() > 1 && !diskIds.equals(previousRoundDiskIds)) {
      startRound(diskIds);
      return null;
    }
    ClusterMap map =
        Placement.createMap(clusterId, nodes, settings.shardCount(), settings.replicationFactor())
            .withRestoreRequired(isRestoreRequired);
    if (isRestoreRequired && map.getFormat().activeVersion() < FormatRange.VERSION_7) {
      // A node of the previous release would not be locked.
      return null;
    }
    return new KnownCluster(new FoundingRecord(settings, map, diskIds), map);
  }

  private void startRound(List<Long> diskIds) {
    previousRoundDiskIds = diskIds;
    schedule.startRound();
    schedule.sendPolls();
  }
}
