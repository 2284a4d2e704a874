package io.intervalkv.server.replica;

import io.intervalkv.raft.RaftReplica;
import io.intervalkv.server.peer.Peer;
import io.intervalkv.server.peer.PeerFrame.RetentionRequest;
import java.util.Map;
import java.util.TreeMap;

/**
 * Makes all voters retain the entries that follow a snapshot in transfer, because any of them may
 * lead when its receiver needs those entries.
 */
final class LogRetention {
  private record Lease(long index, long deadlineNanos) {}

  private final int shardId;
  private final SnapshotSettings settings;
  private final RaftReplica raft;
  private final MemberPeers peers;
  private final Map<Integer, Lease> leasesByMemberId = new TreeMap<>();
  private long nextRequestNanos = Long.MIN_VALUE;

  LogRetention(int shardId, SnapshotSettings settings, RaftReplica raft, MemberPeers peers) {
    this.shardId = shardId;
    this.settings = settings;
    this.raft = raft;
    this.peers = peers;
  }

  /**
   * @param retainedIndex the result of {@link SnapshotSender#findRetainedIndex}
   */
  void tick(long retainedIndex, long nowNanos) {
    if (!leasesByMemberId.isEmpty()) {
      leasesByMemberId.values().removeIf(lease -> nowNanos >= lease.deadlineNanos);
    }
    if (retainedIndex == Long.MAX_VALUE || nowNanos < nextRequestNanos) {
      return;
    }
    nextRequestNanos = nowNanos + settings.resendTimeout().toNanos();
    for (int voterId : raft.getMembership().voters()) {
      if (voterId != raft.getMemberId()) {
        peers.getPeer(voterId).sendFrame(new RetentionRequest(shardId, retainedIndex));
      }
    }
  }

  void handleRequest(Peer sender, RetentionRequest request, long nowNanos) {
    long durationNanos = settings.silenceTimeout().plus(settings.resendTimeout()).toNanos();
    leasesByMemberId.put(
        sender.getEndpoint(), new Lease(request.index(), nowNanos + durationNanos));
  }

  /** Returns the lowest index that another member has requested, or {@link Long#MAX_VALUE}. */
  long findRequestedIndex() {
    long index = Long.MAX_VALUE;
    for (Lease lease : leasesByMemberId.values()) {
      index = Math.min(index, lease.index);
    }
    return index;
  }
}
