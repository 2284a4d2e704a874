package io.intervalkv.server.replica;

import io.intervalkv.raft.RaftReplica;
import io.intervalkv.server.peer.Peer;
import io.intervalkv.server.peer.PeerFrame.RetentionRequest;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes all voters retain the entries that follow a snapshot in transfer, because any of them may
 * lead when its receiver needs those entries. Each voter releases them when its disk space is low.
 */
final class LogRetention {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogRetention.class);

  private record Lease(long index, long deadlineNanos) {}

  private final int shardId;
  private final SnapshotSettings settings;
  private final RaftReplica raft;
  private final MemberPeers peers;
  private final SnapshotSender snapshotSender;
  private final CopySpaceBudget spaceBudget;
  private final Map<Integer, Lease> leasesByMemberId = new TreeMap<>();
  private long nextRequestNanos = Long.MIN_VALUE;

  // The entries through these indexes were released, so the later ones are useless to a receiver of
  // an earlier snapshot: one that this replica sends, and one that another member sends.
  private long minSentIndex;
  private long minRequestedIndex;

  LogRetention(
      int shardId,
      SnapshotSettings settings,
      RaftReplica raft,
      MemberPeers peers,
      SnapshotSender snapshotSender,
      CopySpaceBudget spaceBudget) {
    this.shardId = shardId;
    this.settings = settings;
    this.raft = raft;
    this.peers = peers;
    this.snapshotSender = snapshotSender;
    this.spaceBudget = spaceBudget;
  }

  void tick(long nowNanos) {
    releaseEntriesIfSpaceIsLow();
    if (!leasesByMemberId.isEmpty()) {
      leasesByMemberId.values().removeIf(lease -> nowNanos >= lease.deadlineNanos);
    }
    long retainedIndex = snapshotSender.findRetainedIndex(minSentIndex);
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

  /** Returns the index after which all entries are retained, or {@link Long#MAX_VALUE}. */
  long findRetainedIndex() {
    long index = snapshotSender.findRetainedIndex(minSentIndex);
    for (Lease lease : leasesByMemberId.values()) {
      if (lease.index >= minRequestedIndex) {
        index = Math.min(index, lease.index);
      }
    }
    return index;
  }

  private void releaseEntriesIfSpaceIsLow() {
    long appliedIndex = raft.getAppliedIndex();
    if (spaceBudget.isExhausted()) {
      minRequestedIndex = appliedIndex;
    }
    if (spaceBudget.isExhaustedForSender()) {
      if (snapshotSender.findRetainedIndex(minSentIndex) < appliedIndex) {
        LOGGER.warn(
            "Shard {} lacks the disk space to retain its log during a copy, which may then start again."
                + " Free disk space, lower the write rate, or raise --snapshot-mib-per-second",
            shardId);
      }
      minSentIndex = appliedIndex;
    }
  }
}
