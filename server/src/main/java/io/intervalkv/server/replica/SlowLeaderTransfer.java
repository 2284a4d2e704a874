package io.intervalkv.server.replica;

import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.raft.FollowerStatus;
import io.intervalkv.raft.RaftReplica;
import io.intervalkv.server.peer.LoopHealth;
import io.intervalkv.server.peer.Peer;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Hands leadership to a much faster follower. This needs no write to the leader's own disk. */
final class SlowLeaderTransfer {
  /** Doubles with each transfer, which bounds churn and the time that failing transfers block. */
  private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final int MAX_BACKOFF_EXPONENT = 6;
  private static final long BACKOFF_RESET_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final RaftReplica raft;
  private final MemberPeers peers;
  private final TransferSource transfers;
  private final LoopHealth health;

  private long nextTransferNanos;
  private long lastTickCommitIndex;
  private int recentTransferCount;

  SlowLeaderTransfer(
      RaftReplica raft, MemberPeers peers, TransferSource transfers, LoopHealth health) {
    this.transfers = transfers;
    this.raft = raft;
    this.peers = peers;
    this.health = health;
  }

  /**
   * Called on each tick of a leader, also of one that has yet to apply its log.
   *
   * @return the target of the transfer that has started, or {@link Endpoints#NONE}
   */
  int startTransferIfSlow(int successionOffset, long nowNanos) {
    // The shard is blocked until the target has caught up, so the target must not lag.
    long minMatchIndex = lastTickCommitIndex;
    lastTickCommitIndex = raft.getCommitIndex();
    if (!health.isMuchSlower(0) || nowNanos < nextTransferNanos) {
      return Endpoints.NONE;
    }
    if (nowNanos - nextTransferNanos > BACKOFF_RESET_NANOS) {
      recentTransferCount = 0;
    }
    List<FollowerStatus> followers = raft.getFollowerStatuses();
    for (int rank = 0; rank < followers.size(); rank++) {
      FollowerStatus follower =
          followers.get((rank + successionOffset + recentTransferCount) % followers.size());
      int memberId = follower.memberId();
      Peer peer = peers.getPeer(memberId);
      if (follower.matchIndex() >= minMatchIndex
          && peer.isResponsive()
          && !peer.getDetector().isLate()
          && health.isMuchSlower(peer.getPeakDelayNanos())
          && raft.canTransferLeadership(memberId)) {
        if (!(health.isDraining()
            ? transfers.advancePlannedTransfer(memberId, false, nowNanos)
            : transfers.startImmediateTransfer(memberId))) {
          return Endpoints.NONE;
        }
        nextTransferNanos =
            nowNanos
                + (MIN_INTERVAL_NANOS << Math.min(recentTransferCount++, MAX_BACKOFF_EXPONENT));
        return memberId;
      }
    }
    transfers.cancelPreparation();
    return Endpoints.NONE;
  }
}
