package io.intervalkv.server.replica;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.raft.FollowerStatus;
import io.intervalkv.raft.RaftReplica;
import io.intervalkv.server.peer.LoopHealth;
import io.intervalkv.server.peer.Peer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** Returns leadership to a shard's preferred leader once that member has proved to be healthy. */
final class PreferredLeaderTransfer {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final int MAX_BACKOFF_EXPONENT = 5;

  /** After this long without a transfer, the backoff starts again from its minimum. */
  private static final long BACKOFF_RESET_NANOS = TimeUnit.MINUTES.toNanos(10);

  private final RaftReplica raft;
  private final MemberPeers peers;
  private final LoopHealth health;
  private final int preferredId;
  private final long minHealthyNanos;
  private long nextCheckNanos;
  private long checkedCommitIndex;
  private long healthyNanos;
  private long lastTransferNanos;
  private int backoffExponent;

  PreferredLeaderTransfer(
      RaftReplica raft,
      MemberPeers peers,
      LoopHealth health,
      int preferredId,
      Duration minHealthyDuration) {
    this.raft = raft;
    this.peers = peers;
    this.health = health;
    this.preferredId = preferredId;
    this.minHealthyNanos = minHealthyDuration.toNanos();
  }

  /**
   * Returns the members to which {@code memberId} yields: the preferred leader, and if its own node
   * avoids leadership, every member whose node does not.
   */
  static List<Integer> findPreferredIds(ClusterMap map, ShardInfo shard, int memberId) {
    Predicate<Integer> avoidsLeadership = endpoint -> map.getHost(endpoint).avoidsLeadership();
    int firstId = shard.replicas().getFirst();
    if (!shard.replicas().contains(memberId)) {
      // The target of a move would yield to the source, which is about to leave.
      return List.of();
    }
    return shard.replicas().stream()
        .filter(
            id -> id == firstId || (avoidsLeadership.test(memberId) && !avoidsLeadership.test(id)))
        .toList();
  }

  int getPreferredId() {
    return preferredId;
  }

  /** Discards the observations of earlier terms. */
  void restartObservation() {
    healthyNanos = 0;
    checkedCommitIndex = raft.getCommitIndex();
  }

  /** Called on each tick of a serving leader. */
  boolean isTransferDue(long nowNanos) {
    if (preferredId == raft.getMemberId()) {
      return false;
    }
    Peer preferred = peers.getPeer(preferredId);
    if (!preferred.isResponsive()
        || preferred.getDetector().isExcluded()
        || !health.isComparable(preferred.getPeakDelayNanos())) {
      healthyNanos = 0;
      return false;
    }
    if (nowNanos < nextCheckNanos) {
      return healthyNanos >= minHealthyNanos << backoffExponent;
    }
    // The ticks of an idle loop can be later than a check is due.
    long elapsedNanos = CHECK_INTERVAL_NANOS + (healthyNanos == 0 ? 0 : nowNanos - nextCheckNanos);
    nextCheckNanos = nowNanos + CHECK_INTERVAL_NANOS;
    boolean isHealthy = raft.getFollowerStatuses().stream().anyMatch(this::isPreferredAndCaughtUp);
    checkedCommitIndex = raft.getCommitIndex();
    healthyNanos = isHealthy ? healthyNanos + Math.min(elapsedNanos, 2 * CHECK_INTERVAL_NANOS) : 0;
    if (nowNanos - lastTransferNanos > BACKOFF_RESET_NANOS) {
      backoffExponent = 0;
    }
    return healthyNanos >= minHealthyNanos << backoffExponent;
  }

  void recordTransfer(long nowNanos) {
    // If this replica leads again soon, the preferred leader could not keep the leadership.
    lastTransferNanos = nowNanos;
    backoffExponent = Math.min(backoffExponent + 1, MAX_BACKOFF_EXPONENT);
  }

  private boolean isPreferredAndCaughtUp(FollowerStatus status) {
    return status.memberId() == preferredId
        && status.isResponsive()
        && !status.isRecovering()
        && !status.isSnapshotPending()
        && status.matchIndex() >= checkedCommitIndex;
  }
}
