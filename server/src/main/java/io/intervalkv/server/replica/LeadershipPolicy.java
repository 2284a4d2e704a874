package io.intervalkv.server.replica;

import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.ReplicaMove;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.message.CounterNames;
import io.intervalkv.raft.FollowerStatus;
import io.intervalkv.raft.RaftReplica;
import io.intervalkv.raft.RaftRole;
import io.intervalkv.server.peer.FailureDetectionSettings;
import io.intervalkv.server.peer.HealthMonitor;
import io.intervalkv.server.peer.LoopHealth;
import io.intervalkv.server.peer.NodeHealth;
import io.intervalkv.server.peer.Peer;
import io.intervalkv.server.peer.PeerFrame;
import io.intervalkv.server.peer.Probation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when one replica passes its leadership on: once per decision interval by {@link
 * LeaderSelection}, and in any tick if its loop is failing, its port is blocked or its node is
 * stopping.
 */
final class LeadershipPolicy {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeadershipPolicy.class);

  /** Outlasts the first connection to the target of a move. */
  private static final long MOVE_TARGET_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A slow follower can need this long to store the first entry of a term. */
  private static final long TERM_START_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final ReplicaEnvironment environment;
  private final RaftReplica raft;
  private final MemberPeers peers;
  private final TransferSource transfers;
  private final FailureDetectionSettings.Leadership settings;
  private final LoopHealth loopHealth;
  private final HealthMonitor healthMonitor;

  /** Bounds the time for which failing transfers block the shard. */
  private final Probation urgentRetry;

  /**
   * A transfer blocks the shard for two syncs, each of about twice the mean storage delay. Above
   * this delay, they exceed an election timeout.
   */
  private final long maxStorageDelayNanos;

  private HealthMonitor.View view;
  private int selectedId = Endpoints.NONE;
  private long lastTickCommitIndex;
  private int urgentTransferCount;
  private long termStartDeadlineNanos = Long.MIN_VALUE;
  private long moveTargetDeadlineNanos = Long.MAX_VALUE;

  LeadershipPolicy(
      ReplicaEnvironment environment,
      RaftReplica raft,
      MemberPeers peers,
      TransferSource transfers,
      FailureDetectionSettings settings) {
    this.environment = environment;
    this.raft = raft;
    this.peers = peers;
    this.transfers = transfers;
    this.settings = settings.leadership();
    this.loopHealth = environment.getPeerMonitor().getHealth();
    this.healthMonitor = environment.getPeerMonitor().getHealthMonitor();
    this.urgentRetry = new Probation(settings.minElectionTimeout());
    this.maxStorageDelayNanos = settings.minElectionTimeout().toNanos() / 4;
    this.view = healthMonitor.getView();
  }

  /**
   * @param successionOffset see {@link ElectionPolicy#getSuccessionOffset}
   */
  void tick(ShardInfo shard, int successionOffset, long nowNanos) {
    HealthMonitor.View previousView = view;
    view = healthMonitor.getView();
    long minMatchIndex = lastTickCommitIndex;
    lastTickCommitIndex = raft.getCommitIndex();
    if (raft.getRole() != RaftRole.LEADER) {
      termStartDeadlineNanos = nowNanos + TERM_START_NANOS;
    }
    if (raft.getRole() != RaftRole.LEADER || !isMoveTargetSilent(shard)) {
      moveTargetDeadlineNanos = nowNanos + MOVE_TARGET_TIMEOUT_NANOS;
    }

    boolean isPortBlocked = isLocalPortBlocked(shard, nowNanos);
    if (isPortBlocked) {
      shard.replicas().stream()
          .filter(id -> id != raft.getMemberId())
          .forEach(id -> peers.getPeer(id).sendBlockedPortConfirmation());
    }
    if (isPortBlocked && raft.getRole() == RaftRole.LEADER && urgentRetry.hasEnded(nowNanos)) {
      int successorId =
          findUrgentSuccessor(
              successionOffset,
              minMatchIndex,
              Integer.MAX_VALUE,
              peer -> !peer.hasPortProbeFailed());
      if (successorId != Endpoints.NONE && transfers.startImmediateTransfer(successorId)) {
        recordUrgentTransfer(nowNanos);
        environment.countEvent(CounterNames.LEADERSHIP_TRANSFERS);
        logTransfer(shard, successorId, "because no follower can connect to this node");
        return;
      }
    }

    if (raft.getRole() == RaftRole.LEADER
        && loopHealth.isMuchSlower(0)
        && urgentRetry.hasEnded(nowNanos)) {
      int candidateId =
          findUrgentSuccessor(
              successionOffset,
              minMatchIndex,
              findMaxSuccessorRank(nowNanos),
              this::canReplaceSlowLeader);
      // One slow sync of the target must not restart its preparation.
      int urgentId =
          loopHealth.isDraining() ? transfers.selectTarget(candidateId, nowNanos) : candidateId;
      if (urgentId != Endpoints.NONE) {
        transferUrgently(shard, urgentId, nowNanos);
        return;
      }
    }

    // The target of a move would yield to the source, which is about to leave.
    if (!raft.isAcceptingProposals() || !shard.replicas().contains(raft.getMemberId())) {
      selectedId = Endpoints.NONE;
    } else if (view.number() != previousView.number()
        || (selectedId != Endpoints.NONE && isOverloaded(selectedId))) {
      selectedId = selectSuccessor(shard, nowNanos);
    }
    if (selectedId == Endpoints.NONE || !isEligible(selectedId, nowNanos)) {
      transfers.cancelPreparation();
    } else if (transfers.advancePlannedTransfer(
        selectedId,
        /* isReadinessRequired= */ nowNanos < moveTargetDeadlineNanos || !hasLowerRank(selectedId),
        nowNanos)) {
      peers.getPeer(selectedId).getProbation().recordAttempt(nowNanos);
      environment.countEvent(CounterNames.LEADERSHIP_TRANSFERS);
      if (nowNanos >= moveTargetDeadlineNanos) {
        logTransfer(shard, selectedId, "because this node does not reach the target of its move");
      } else {
        logTransfer(shard, selectedId, "as planned");
      }
    }
  }

  /** See {@link PeerFrame.TransferAck#isReady}. */
  boolean isReadyToLead(ShardInfo shard, boolean isCacheWarm) {
    ReplicaMove move = findDrainOrRebuild(shard);
    return (move == null || move.source() == raft.getLeaderId())
        ? isCacheWarm
        : !isMoveTargetSilent(shard);
  }

  /** A move that only balances should wait: it would put a broken link between two replicas. */
  private @Nullable ReplicaMove findDrainOrRebuild(ShardInfo shard) {
    ReplicaMove move = shard.move();
    return (move == null
            || move.isCancelled()
            || environment.getClusterMap().getHost(move.source()).isAvailable())
        ? null
        : move;
  }

  private boolean isMoveTargetSilent(ShardInfo shard) {
    ReplicaMove move = findDrainOrRebuild(shard);
    return move != null
        && move.target() != raft.getMemberId()
        && !peers.getPeer(move.target()).isResponsive();
  }

  /**
   * Returns a candidate with a lower rank, or else each one in turn. The source of the move is
   * excluded: a target that only it reaches would be no usable replica.
   */
  private int findNextCandidate(ShardInfo shard, List<Integer> candidateIds, long nowNanos) {
    List<Integer> successorIds =
        candidateIds.stream()
            .filter(id -> id != raft.getMemberId() && shard.listPlannedReplicas().contains(id))
            .sorted(Comparator.comparingInt(this::getLeaderRank))
            .toList();
    if (successorIds.isEmpty()) {
      return Endpoints.NONE;
    }
    long intervalCount =
        (nowNanos - moveTargetDeadlineNanos) / settings.decisionInterval().toNanos();
    return hasLowerRank(successorIds.getFirst())
        ? successorIds.getFirst()
        : successorIds.get(Math.floorMod(intervalCount, successorIds.size()));
  }

  private boolean hasLowerRank(int memberId) {
    return getLeaderRank(memberId) < getLeaderRank(raft.getMemberId());
  }

  private int selectSuccessor(ShardInfo shard, long nowNanos) {
    List<Integer> candidateIds = new ArrayList<>(List.of(raft.getMemberId()));
    boolean isSendingSnapshot = false;
    for (FollowerStatus follower : raft.getFollowerStatuses()) {
      int memberId = follower.memberId();
      isSendingSnapshot |= follower.isSnapshotPending() && follower.isResponsive();
      if (shard.replicas().contains(memberId)
          && follower.isResponsive()
          && !follower.isRecovering()
          && !follower.isSnapshotPending()
          && isEligible(memberId, nowNanos)
          && view.healthByNodeId().containsKey(Endpoints.getNodeId(memberId))) {
        candidateIds.add(memberId);
      }
    }
    // Only the leader fills the target of a move.
    if (nowNanos >= moveTargetDeadlineNanos) {
      return findNextCandidate(shard, candidateIds, nowNanos);
    }
    // A new leader would start the copy of a replica again.
    boolean isCopying = isSendingSnapshot || shard.move() != null;
    int leaderId =
        LeaderSelection.selectLeader(
            environment.getClusterMap(),
            shard,
            candidateIds,
            isCopying || loopHealth.getMeanStorageNanos() > maxStorageDelayNanos,
            this::getHealth,
            settings);
    return leaderId == raft.getMemberId() ? Endpoints.NONE : leaderId;
  }

  /** An overload can begin after the view was taken, and before the transfer is prepared. */
  private NodeHealth getHealth(int memberId) {
    NodeHealth health =
        Objects.requireNonNull(view.healthByNodeId().get(Endpoints.getNodeId(memberId)));
    return memberId != raft.getMemberId() && isOverloaded(memberId)
        ? new NodeHealth(
            health.schedulingMicros(),
            health.storageMicros(),
            health.roundTripMicros(),
            /* isOverloaded= */ true)
        : health;
  }

  private boolean isOverloaded(int memberId) {
    return peers.getPeer(memberId).getNodeHealth().isOverloaded();
  }

  private boolean isEligible(int memberId, long nowNanos) {
    Peer peer = peers.getPeer(memberId);
    return peer.isResponsive() && peer.getProbation().hasEnded(nowNanos);
  }

  /**
   * One follower that can connect is sufficient, because it relays the requests of all clients. A
   * single report may be caused by its sender's firewall, and so does not override the leader
   * ranks.
   */
  private boolean isLocalPortBlocked(ShardInfo shard, long nowNanos) {
    boolean isBlocked = false;
    int reportCount = 0;
    for (int memberId : shard.replicas()) {
      if (memberId != raft.getMemberId() && peers.getPeer(memberId).isResponsive()) {
        if (!peers.getPeer(memberId).isLocalPortBlocked(nowNanos)) {
          return false;
        }
        reportCount++;
        isBlocked = reportCount > 1 || getLeaderRank(memberId) <= getLeaderRank(raft.getMemberId());
      }
    }
    return isBlocked;
  }

  /** A successor with a blocked port would return the leadership to a leader that is only slow. */
  private boolean canReplaceSlowLeader(Peer peer) {
    return loopHealth.isMuchSlower(peer.getPeakDelayNanos())
        && (!peer.isPortBlocked() || loopHealth.isDraining() || loopHealth.isDiskStalled());
  }

  /** The shard is blocked until the successor has caught up, so that one must not lag. */
  private int findUrgentSuccessor(
      int successionOffset, long minMatchIndex, int maxRank, Predicate<Peer> isSuitable) {
    List<FollowerStatus> followers = new ArrayList<>(raft.getFollowerStatuses());
    Collections.rotate(followers, -successionOffset - urgentTransferCount);
    return followers.stream()
        .filter(follower -> follower.matchIndex() >= minMatchIndex)
        .map(follower -> peers.getPeer(follower.memberId()))
        .filter(peer -> peer.isResponsive() && !peer.getDetector().isLate())
        .filter(isSuitable)
        .map(Peer::getEndpoint)
        .filter(raft::canTransferLeadership)
        .filter(id -> getLeaderRank(id) <= maxRank)
        .min(
            Comparator.comparing((Integer id) -> peers.getPeer(id).isPortBlocked())
                .thenComparingInt(this::getLeaderRank))
        .orElse(Endpoints.NONE);
  }

  /**
   * A follower that is only slow can still lead, so it excludes those that drain or avoid
   * leadership. A leader with a stalled disk accepts any successor.
   */
  private int findMaxSuccessorRank(long nowNanos) {
    return loopHealth.isDiskStalled()
        ? Integer.MAX_VALUE
        : raft.getFollowerStatuses().stream()
            .mapToInt(FollowerStatus::memberId)
            .filter(id -> peers.getPeer(id).isResponsive() && !peers.getPeer(id).isPortBlocked())
            .filter(id -> nowNanos < termStartDeadlineNanos || raft.canTransferLeadership(id))
            .map(this::getLeaderRank)
            .min()
            .orElse(Integer.MAX_VALUE);
  }

  private int getLeaderRank(int memberId) {
    return environment.getClusterMap().getHost(memberId).getLeaderRank();
  }

  private void transferUrgently(ShardInfo shard, int successorId, long nowNanos) {
    boolean isStopping = loopHealth.isDraining();
    if (isStopping
        ? transfers.advancePlannedTransfer(successorId, /* isReadinessRequired= */ false, nowNanos)
        : transfers.startImmediateTransfer(successorId)) {
      recordUrgentTransfer(nowNanos);
      environment.countEvent(
          isStopping ? CounterNames.LEADERSHIP_TRANSFERS : "slow_leader_transfers");
      logTransfer(
          shard,
          successorId,
          isStopping
              ? "because this node is stopping"
              : "because this loop delays requests by %d ms"
                  .formatted(TimeUnit.NANOSECONDS.toMillis(loopHealth.getDelayNanos())));
    }
  }

  private void recordUrgentTransfer(long nowNanos) {
    urgentTransferCount++;
    urgentRetry.recordFailure(nowNanos);
    urgentRetry.recordAttempt(nowNanos);
  }

  private void logTransfer(ShardInfo shard, int successorId, String reason) {
    Peer successor = peers.getPeer(successorId);
    LOGGER.info(
        "Shard {} moves its leadership to {} {}. Here: {}. There: {}",
        shard.shardId(),
        successor,
        reason,
        healthMonitor.getLocalHealth(),
        successor.getNodeHealth());
  }
}
