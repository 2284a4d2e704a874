package io.intervalkv.server.replica;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.ReplicaMove;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.message.CounterNames;
import io.intervalkv.raft.RaftReplica;
import io.intervalkv.raft.RaftRole;
import io.intervalkv.server.peer.FailureDetectionSettings;
import io.intervalkv.server.peer.HealthMonitor;
import io.intervalkv.server.peer.LoopHealth;
import io.intervalkv.server.peer.NodeHealth;
import io.intervalkv.server.peer.Peer;
import io.intervalkv.server.peer.PeerFrame;
import io.intervalkv.server.peer.Probation;
import io.intervalkv.server.replica.LeaderSelection.Successor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes one replica's leadership to the successor that {@link LeaderSelection} names. It compares
 * the replicas for each view of the node's {@link HealthMonitor}, and in every tick while it
 * prepares a transfer, its loop is slow or stopping, or its port is blocked.
 */
final class LeadershipPolicy {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeadershipPolicy.class);

  /** Outlasts the first connection to the target of a move. */
  private static final long MOVE_TARGET_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Covers the preparation of a transfer, and a stall of its source. */
  private static final long PREPARATION_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  /** A takeover under load raises the delays for up to this many minimum terms. */
  private static final int TAKEOVER_FACTOR = 3;

  private final ReplicaEnvironment environment;
  private final RaftReplica raft;
  private final MemberPeers peers;
  private final TransferSource transfers;
  private final SuccessorSearch search;
  private final LoopHealth loopHealth;
  private final HealthMonitor healthMonitor;
  private final long minTermNanos;

  /** Bounds the time for which failing transfers block the shard. */
  private final Probation retry;

  /** Runs in the next tick, because the shards are stopped until this one has sent its frames. */
  private @Nullable Runnable pendingLog;

  private HealthMonitor.View view;
  private @Nullable Successor successor;
  private long preparationDeadlineNanos;
  private int lastTargetId = Endpoints.NONE;
  private long lastTickCommitIndex;
  private long minTermEndNanos = Long.MIN_VALUE;
  private long takeoverEndNanos = Long.MIN_VALUE;
  private long moveTargetDeadlineNanos = Long.MAX_VALUE;

  LeadershipPolicy(
      ReplicaEnvironment environment,
      RaftReplica raft,
      MemberPeers peers,
      TransferSource transfers,
      AppendSuspension suspension,
      FailureDetectionSettings settings) {
    this.environment = environment;
    this.raft = raft;
    this.peers = peers;
    this.transfers = transfers;
    this.search = new SuccessorSearch(environment, raft, peers, suspension, settings);
    this.loopHealth = environment.getPeerMonitor().getHealth();
    this.healthMonitor = environment.getPeerMonitor().getHealthMonitor();
    this.minTermNanos = settings.leadership().minTerm().toNanos();
    this.retry = new Probation(settings.minElectionTimeout());
    this.view = healthMonitor.getView();
  }

  /**
   * @param successionOffset see {@link ElectionPolicy#getSuccessionOffset}
   */
  void tick(ShardInfo shard, int successionOffset, long nowNanos) {
    if (pendingLog != null) {
      pendingLog.run();
      pendingLog = null;
    }
    HealthMonitor.View previousView = view;
    view = healthMonitor.getView();
    long minMatchIndex = lastTickCommitIndex;
    lastTickCommitIndex = raft.getCommitIndex();
    boolean isLeader = raft.getRole() == RaftRole.LEADER;
    if (shard.shardId() != ClusterMap.METADATA_SHARD_ID) {
      loopHealth.getLoad().recordReplica(isLeader, transfers.takeRequestCount());
    }
    if (!isLeader) {
      minTermEndNanos = nowNanos + minTermNanos;
      takeoverEndNanos = nowNanos + TAKEOVER_FACTOR * minTermNanos;
      lastTargetId = Endpoints.NONE;
    }
    if (!isLeader || !isMoveTargetSilent(shard)) {
      moveTargetDeadlineNanos = nowNanos + MOVE_TARGET_TIMEOUT_NANOS;
    }
    boolean isPortBlocked = isLocalPortBlocked(shard, nowNanos);
    if (isPortBlocked) {
      shard.replicas().stream()
          .filter(id -> id != raft.getMemberId())
          .forEach(id -> peers.getPeer(id).sendBlockedPortConfirmation());
    }

    if (!isLeader || !retry.hasEnded(nowNanos)) {
      successor = null;
    } else if (successor != null
        || view.number() != previousView.number()
        || isPortBlocked
        || loopHealth.isMuchSlower(0)) {
      updateSuccessor(
          search.findSuccessor(
              new SuccessorSearch.Situation(
                  shard,
                  view,
                  successionOffset,
                  minMatchIndex,
                  nowNanos < minTermEndNanos,
                  nowNanos < takeoverEndNanos,
                  isPortBlocked,
                  Math.floorDiv(nowNanos - moveTargetDeadlineNanos, minTermNanos),
                  successor != null && nowNanos < preparationDeadlineNanos
                      ? successor.memberId()
                      : Endpoints.NONE,
                  lastTargetId),
              nowNanos),
          nowNanos);
    }
    if (successor == null) {
      transfers.cancelPreparation();
    } else {
      advanceTransfer(shard, successor, nowNanos);
    }
  }

  private void updateSuccessor(@Nullable Successor best, long nowNanos) {
    if (best != null && best.criterion() == LeaderCriterion.PREPARATION_STARTED) {
      return;
    }
    if (best != null && (successor == null || successor.memberId() != best.memberId())) {
      preparationDeadlineNanos = nowNanos + PREPARATION_TIMEOUT_NANOS;
    }
    successor = best;
  }

  private void advanceTransfer(ShardInfo shard, Successor target, long nowNanos) {
    LeaderCriterion criterion = target.criterion();
    TransferMode mode = selectMode(target, nowNanos);
    // One slow sync of the target must not restart the preparation of a node that is stopping.
    int targetId =
        criterion == LeaderCriterion.RUNNING
            ? transfers.selectTarget(target.memberId(), nowNanos)
            : target.memberId();
    if (!transfers.advanceTransfer(targetId, mode, nowNanos)) {
      return;
    }
    Peer peer = peers.getPeer(targetId);
    successor = null;
    if (mode != TransferMode.PLANNED) {
      lastTargetId = targetId;
      retry.recordFailure(nowNanos);
      retry.recordAttempt(nowNanos);
    } else {
      // If the transfer fails, this replica still leads, and must not try again at once.
      minTermEndNanos = nowNanos + minTermNanos;
    }
    if (criterion.getMode() == TransferMode.PLANNED) {
      peer.getProbation().recordAttempt(nowNanos);
    }
    if (criterion == LeaderCriterion.HEALTH) {
      healthMonitor.recordHealthTransfer(nowNanos);
    }
    boolean isSlow =
        criterion == LeaderCriterion.WORKING_DISK || criterion == LeaderCriterion.LOW_DELAY;
    environment.countEvent(isSlow ? "slow_leader_transfers" : CounterNames.LEADERSHIP_TRANSFERS);
    long delayMicros =
        loopHealth.isDraining() ? 0 : TimeUnit.NANOSECONDS.toMicros(loopHealth.getDelayNanos());
    NodeHealth localHealth = healthMonitor.getLocalHealth();
    NodeHealth remoteHealth = peer.getNodeHealth();
    pendingLog =
        () ->
            LOGGER.info(
                "Shard {} moves its leadership to {} because {}. Here: loop_delay_us={} {}. There: {}",
                shard.shardId(),
                peer,
                criterion.getReason(),
                delayMicros,
                localHealth,
                remoteHealth);
  }

  private TransferMode selectMode(Successor target, long nowNanos) {
    Peer peer = peers.getPeer(target.memberId());
    return switch (target.criterion()) {
      // A leader that should not lead anyway asks for no proof that its successor reaches the
      // target.
      case MOVE_TARGET_REACHED ->
          search.hasLowerRank(target.memberId()) ? TransferMode.PREPARED : TransferMode.PLANNED;
      case RANK ->
          loopHealth.isMuchSlower(peer.getPeakDelayNanos()) && !peer.getDetector().isLate()
              ? TransferMode.IMMEDIATE
              : TransferMode.PLANNED;
      case LOW_DELAY -> loopHealth.isDiskSlow() ? TransferMode.IMMEDIATE : TransferMode.UNPREPARED;
      case HEADROOM ->
          loopHealth.getLoad().isOverloaded(nowNanos)
                  && peer.getNodeHealth().isWarm()
                  && !peer.getDetector().isLate()
              ? TransferMode.UNPREPARED
              : TransferMode.PLANNED;
      default -> target.criterion().getMode();
    };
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

  /** One follower that can connect is sufficient, because it relays the requests of all clients. */
  private boolean isLocalPortBlocked(ShardInfo shard, long nowNanos) {
    boolean isBlocked = false;
    for (int memberId : shard.replicas()) {
      if (memberId != raft.getMemberId() && peers.getPeer(memberId).isResponsive()) {
        if (!peers.getPeer(memberId).isLocalPortBlocked(nowNanos)) {
          return false;
        }
        isBlocked = true;
      }
    }
    return isBlocked;
  }
}
