package io.intervalkv.server.replica;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.raft.RaftHost;
import io.intervalkv.raft.RaftMessage;
import io.intervalkv.raft.RaftReplica;
import io.intervalkv.raft.RaftRole;
import io.intervalkv.server.peer.FailureDetectionSettings;
import io.intervalkv.server.peer.FailureDetector;
import io.intervalkv.server.peer.Peer;
import org.jspecify.annotations.Nullable;

/** Decides from the {@link FailureDetector}s of its peers when one replica gives up its leader. */
final class ElectionPolicy {
  private static final int RESTART_CAMPAIGN_DELAY_FACTOR = 4;

  /** The election timeouts for which the source of a transfer waits for a responsive target. */
  private static final int SUCCESSOR_TIMEOUT_FACTOR = 4;

  private record WithheldAppend(Peer sender, RaftMessage message) {}

  private final RaftReplica raft;
  private final MemberPeers peers;
  private final ElectionBackoff backoff;
  private final long startupTimeoutNanos;
  private int successionOffset;
  private boolean isPreferredLeader;
  private boolean hasKnownLeader;
  private int followedLeaderId = Endpoints.NONE;
  private String campaignCause = "";
  private @Nullable WithheldAppend lastAppend;

  ElectionPolicy(RaftReplica raft, MemberPeers peers, FailureDetectionSettings settings) {
    this.raft = raft;
    this.peers = peers;
    this.backoff = new ElectionBackoff(settings.thresholds().backoffPeriod());
    this.startupTimeoutNanos = settings.startupElectionTimeout().toNanos();
  }

  void applyMap(ClusterMap map, ShardInfo shard) {
    isPreferredLeader = shard.replicas().getFirst() == raft.getMemberId();
    successionOffset =
        (int)
            map.getDataShards().stream()
                .filter(
                    other ->
                        other.shardId() < shard.shardId()
                            && other.replicas().containsAll(shard.replicas()))
                .count();
  }

  /** Spreads the shards with the same replicas over different successors of their leader. */
  int getSuccessionOffset() {
    return successionOffset;
  }

  void handleRoleChange(RaftRole role, int leaderId) {
    hasKnownLeader |= leaderId != Endpoints.NONE;
    if (role == RaftRole.FOLLOWER && leaderId != Endpoints.NONE) {
      followedLeaderId = leaderId;
      campaignCause = "";
    } else if (role == RaftRole.PRE_CANDIDATE && followedLeaderId != Endpoints.NONE) {
      Peer leader = peers.getPeer(followedLeaderId);
      followedLeaderId = Endpoints.NONE;
      campaignCause =
          ", after a campaign against " + leader + ": " + leader.getDetector().formatEvidence();
    } else if (role == RaftRole.LEADER) {
      followedLeaderId = Endpoints.NONE;
    }
  }

  /** Returns a clause on the leader that this replica has given up, or nothing for a transfer. */
  String takeCampaignCause() {
    String cause = campaignCause;
    campaignCause = "";
    return cause;
  }

  void tick(long nowNanos) {
    backoff.tick(raft.getLeaderId(), nowNanos);
    // The last append makes the leader resend the others without a timeout.
    WithheldAppend append = lastAppend;
    if (append != null && !append.sender.getDetector().isExcluded()) {
      lastAppend = null;
      raft.handleMessage(append.sender.getEndpoint(), append.message);
    }
  }

  /**
   * Passes {@code message} to Raft, unless it is from an excluded leader and would cancel the
   * pre-vote or make the candidate's log outdated.
   */
  void deliverMessage(Peer sender, RaftMessage message) {
    if ((message instanceof RaftMessage.VoteRequest request && request.isPreVote())
        || (message instanceof RaftMessage.VoteResponse response && response.isPreVote())) {
      backoff.recordPreVote();
    }
    if (message instanceof RaftMessage.VoteRequest request
        && request.isPreVote()
        && followedLeaderId != Endpoints.NONE
        && followedLeaderId != sender.getEndpoint()
        && !sender.hasFailedRecently()) {
      peers.getPeer(followedLeaderId).getDetector().recordCampaign();
    }
    boolean isExcluded = isExcluded(sender.getDetector()) && message.term() == raft.getTerm();
    if (isExcluded && message instanceof RaftMessage.AppendRequest) {
      lastAppend = new WithheldAppend(sender, message);
    } else if (!isExcluded || !(message instanceof RaftMessage.Heartbeat)) {
      raft.handleMessage(sender.getEndpoint(), message);
    }
  }

  /** See {@link RaftHost#getElectionTimeoutNanos}. */
  long getElectionTimeoutNanos(int memberId) {
    Peer peer = peers.getPeer(memberId);
    FailureDetector detector = peer.getDetector();
    if (isTakingOver(memberId)) {
      return SUCCESSOR_TIMEOUT_FACTOR * detector.getElectionTimeoutNanos();
    }
    if (hasKnownLeader || raft.getRole() == RaftRole.CANDIDATE) {
      return backoff.scaleTimeout(detector.getElectionTimeoutNanos());
    }
    // At startup the preferred leader campaigns as soon as it reaches a quorum. Its pre-vote
    // cannot disturb an existing leader.
    if (peer.isResponsive() && isPreferredLeader) {
      return detector.getShortTimeoutNanos();
    }
    // After a restart it may be unable to win, because its log is short or its disk is old.
    return peer.isResponsive() && raft.getLastIndex() > 0
        ? RESTART_CAMPAIGN_DELAY_FACTOR * detector.getShortTimeoutNanos()
        : Math.max(startupTimeoutNanos, detector.getElectionTimeoutNanos());
  }

  /** See {@link RaftHost#isSuspected}. */
  boolean isSuspected(int leaderId) {
    FailureDetector detector = peers.getPeer(leaderId).getDetector();
    return detector.isDisconnected() || (isExcluded(detector) && !isTakingOver(leaderId));
  }

  /** See {@link RaftHost#isDelayed}. */
  boolean isDelayed(int leaderId) {
    return !backoff.isActive() && peers.getPeer(leaderId).getDetector().isLastRoundTripSlow();
  }

  /**
   * Returns whether {@code memberId} is the responsive target of this replica's transfer. Its
   * election waits behind the backlog for which this replica has given up the shard.
   */
  private boolean isTakingOver(int memberId) {
    return raft.isAwaitingSuccessor(memberId) && peers.getPeer(memberId).isResponsive();
  }

  private boolean isExcluded(FailureDetector detector) {
    return detector.isExcluded() && !backoff.isActive();
  }
}
