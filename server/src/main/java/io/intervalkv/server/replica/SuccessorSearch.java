package io.intervalkv.server.replica;

import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.raft.FollowerStatus;
import io.intervalkv.raft.RaftReplica;
import io.intervalkv.server.peer.FailureDetectionSettings;
import io.intervalkv.server.peer.HealthMonitor;
import io.intervalkv.server.peer.LoopHealth;
import io.intervalkv.server.peer.NodeHealth;
import io.intervalkv.server.peer.Peer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Describes a leader and its followers as the {@link LeaderCandidate}s of one comparison. */
final class SuccessorSearch {
  /**
   * What the leader has observed over several ticks.
   *
   * @param successionOffset see {@link ElectionPolicy#getSuccessionOffset}
   * @param minMatchIndex a follower with a shorter log would block the shard while it catches up
   * @param isTermNew whether the leader has led for less than the minimum term
   * @param isTakingOver see {@link LeaderCandidate#isTakingOver}
   * @param moveTurn negative while the leader reaches the target of its move. Afterward, it counts
   *     the intervals in each of which one follower is asked whether it reaches that target.
   * @param preparedId the target of a transfer that should be completed, or {@link Endpoints#NONE}
   * @param failedId the target of an immediate transfer that has failed, or {@link Endpoints#NONE}
   */
  record Situation(
      ShardInfo shard,
      HealthMonitor.View view,
      int successionOffset,
      long minMatchIndex,
      boolean isTermNew,
      boolean isTakingOver,
      boolean isPortBlocked,
      long moveTurn,
      int preparedId,
      int failedId) {}

  /** A leader with this many times the delay of a follower ignores its repeated failures. */
  private static final double PROBATION_DELAY_RATIO = 1.5;

  /**
   * The nodes of a returning zone start their warm-ups in different slots of one minimum term,
   * because each further leading node costs every client a packet per pass.
   */
  private static final int WARMUP_SLOT_COUNT = 31;

  private final ReplicaEnvironment environment;
  private final RaftReplica raft;
  private final MemberPeers peers;
  private final AppendSuspension suspension;
  private final FailureDetectionSettings.Leadership settings;
  private final LoopHealth loopHealth;

  /**
   * A transfer blocks the shard for two syncs, each of about twice the mean storage delay. Above
   * this delay, they exceed an election timeout.
   */
  private final long maxStorageDelayNanos;

  /** A node with a lower delay takes its share from a saturated one, despite a recent overload. */
  private final long maxReliefDelayMicros;

  SuccessorSearch(
      ReplicaEnvironment environment,
      RaftReplica raft,
      MemberPeers peers,
      AppendSuspension suspension,
      FailureDetectionSettings settings) {
    this.environment = environment;
    this.raft = raft;
    this.peers = peers;
    this.suspension = suspension;
    this.settings = settings.leadership();
    this.loopHealth = environment.getPeerMonitor().getHealth();
    this.maxStorageDelayNanos = settings.minElectionTimeout().toNanos() / 4;
    this.maxReliefDelayMicros =
        TimeUnit.MICROSECONDS.convert(settings.thresholds().slowDelay()) / 2;
  }

  /** Returns null if this replica, which must be the leader, is the best one. */
  LeaderSelection.@Nullable Successor findSuccessor(Situation situation, long nowNanos) {
    List<FollowerStatus> followers = new ArrayList<>();
    for (FollowerStatus follower : raft.getFollowerStatuses()) {
      if (isPossibleSuccessor(follower, situation)) {
        followers.add(follower);
      }
    }
    Collections.rotate(followers, -situation.successionOffset);

    ShardInfo shard = situation.shard;
    // A successor may not reach the target of a move.
    boolean isTransferExpensive =
        shard.move() != null
            || (LeaderSelection.isFollowingHealth(environment.getClusterMap(), shard)
                && loopHealth.getExpectedStorageNanos() > maxStorageDelayNanos);
    List<LeaderCandidate> candidates = new ArrayList<>();
    candidates.add(describeLeader(situation, followers));
    for (int index = 0; index < followers.size(); index++) {
      LeaderCandidate candidate = describeFollower(followers.get(index), situation, nowNanos);
      candidate.setFailed(LeaderCriterion.CHEAP_TRANSFER, isTransferExpensive);
      candidate.setPenalty(
          LeaderCriterion.MOVE_TARGET_REACHED,
          computeMovePenalty(candidate.memberId, index, followers.size(), situation));
      candidates.add(candidate);
    }
    List<Integer> lowSpaceIds = suspension.listMinorityWithoutSpace();
    for (LeaderCandidate candidate : candidates) {
      candidate.setFailed(LeaderCriterion.FREE_SPACE, lowSpaceIds.contains(candidate.memberId));
      candidate.setFailed(
          LeaderCriterion.PREPARATION_STARTED, candidate.memberId != situation.preparedId);
    }
    return LeaderSelection.selectSuccessor(
        environment.getClusterMap(), shard, situation.successionOffset, candidates, settings);
  }

  /** A slow follower needs some time to store the first entry of a term, and counts meanwhile. */
  private boolean isPossibleSuccessor(FollowerStatus follower, Situation situation) {
    return peers.getPeer(follower.memberId()).isResponsive()
        && (raft.canTransferLeadership(follower.memberId())
            || (situation.isTermNew
                && situation.shard.replicas().contains(follower.memberId())
                && !follower.isRecovering()
                && !follower.isSnapshotPending()));
  }

  private LeaderCandidate describeLeader(Situation situation, List<FollowerStatus> followers) {
    int memberId = raft.getMemberId();
    boolean isSlow = loopHealth.isMuchSlower(0);
    LeaderCandidate leader =
        new LeaderCandidate(
            memberId,
            getHealth(
                memberId,
                situation,
                environment.getPeerMonitor().getHealthMonitor().getLocalHealth()));
    leader.setFailed(LeaderCriterion.RUNNING, loopHealth.isDraining());
    leader.setFailed(LeaderCriterion.WORKING_DISK, isSlow && loopHealth.isDiskStalled());
    leader.setFailed(LeaderCriterion.OPEN_PORT, situation.isPortBlocked);
    leader.setPenalty(LeaderCriterion.MOVE_TARGET_REACHED, situation.moveTurn < 0 ? 0 : 2);
    // A slow leader yields to the best rank among its followers, even if its own is better.
    int rank = getLeaderRank(memberId);
    leader.setPenalty(
        LeaderCriterion.RANK,
        isSlow
            ? followers.stream()
                .filter(follower -> !peers.getPeer(follower.memberId()).isPortBlocked())
                .mapToInt(follower -> Math.max(rank, getLeaderRank(follower.memberId())))
                .min()
                .orElse(rank)
            : rank);
    leader.isTakingOver = situation.isTakingOver;
    leader.ownDelayMicros = situation.view.ownDelayMicros();
    leader.setPenalty(LeaderCriterion.LOW_DELAY, isSlow ? 2 : 0);
    return leader;
  }

  /** A follower shares each defect of the leader that a transfer to it would not remove now. */
  private LeaderCandidate describeFollower(
      FollowerStatus follower, Situation situation, long nowNanos) {
    int memberId = follower.memberId();
    Peer peer = peers.getPeer(memberId);
    boolean isMuchFaster = loopHealth.isMuchSlower(peer.getPeakDelayNanos());
    boolean isUpToDate =
        follower.matchIndex() >= situation.minMatchIndex
            && !peer.getDetector().isLate()
            && raft.canTransferLeadership(memberId);
    boolean isSlow = loopHealth.isMuchSlower(0) && !(isMuchFaster && isUpToDate);
    int retryPenalty = isMuchFaster && memberId == situation.failedId ? 1 : 0;

    LeaderCandidate candidate =
        new LeaderCandidate(memberId, getHealth(memberId, situation, peer.getNodeHealth()));
    candidate.setFailed(LeaderCriterion.RUNNING, loopHealth.isDraining() && !isMuchFaster);
    candidate.setFailed(LeaderCriterion.WORKING_DISK, isSlow && loopHealth.isDiskStalled());
    candidate.setFailed(
        LeaderCriterion.OPEN_PORT,
        situation.isPortBlocked ? peer.hasPortProbeFailed() || !isUpToDate : peer.isPortBlocked());
    // The target of a move would yield to the source, which is about to leave.
    boolean isEligible =
        hasProbationEnded(peer, nowNanos)
            && situation.shard.replicas().contains(memberId)
            && situation.shard.replicas().contains(raft.getMemberId());
    candidate.setFailed(LeaderCriterion.PROBATION_ENDED, !isEligible && !isMuchFaster);
    candidate.setPenalty(LeaderCriterion.RANK, getLeaderRank(memberId));
    candidate.setPenalty(LeaderCriterion.LOW_DELAY, isSlow ? 2 : retryPenalty);
    candidate.setFailed(LeaderCriterion.MIN_TERM_ENDED, situation.isTermNew);
    candidate.isWarmupDue =
        (nowNanos / settings.minTerm().toNanos() + Endpoints.getNodeId(memberId))
                % WARMUP_SLOT_COUNT
            == 0;
    return candidate;
  }

  private boolean hasProbationEnded(Peer peer, long nowNanos) {
    NodeHealth local = environment.getPeerMonitor().getHealthMonitor().getLocalHealth();
    NodeHealth remote = peer.getNodeHealth();
    boolean isComparable = loopHealth.isComparable(peer.getPeakDelayNanos());
    // An overload makes each leader in turn miss its heartbeats, and must not end with only one. It
    // also raises the peak delay of a loop, but not the delay in the health of its node.
    if (local.isSaturated()
        && peer.getProbation().hasEndedForOutages(nowNanos)
        && !peer.getDetector().isLate()
        && ((remote.isSaturated() && isComparable)
            || remote.getExpectedDelayMicros() < maxReliefDelayMicros)) {
      return true;
    }
    if (!isComparable) {
      return false;
    }
    // Hosts take turns in stalling, so a long probation could exclude the only healthy one.
    return local.getDelayMicros() > PROBATION_DELAY_RATIO * remote.getExpectedDelayMicros()
        ? peer.getProbation().hasMinimumEnded(nowNanos)
        : peer.getProbation().hasEnded(nowNanos);
  }

  /**
   * Returns less than the leader's penalty for a follower with a lower rank, and otherwise for each
   * one in turn. The source of the move is excluded: a target that only it reaches would be no
   * usable replica.
   */
  private int computeMovePenalty(int memberId, int index, int followerCount, Situation situation) {
    if (situation.moveTurn < 0) {
      return 0;
    }
    if (!situation.shard.listPlannedReplicas().contains(memberId)) {
      return 3;
    }
    if (hasLowerRank(memberId)) {
      return 0;
    }
    return situation.moveTurn % followerCount == index ? 1 : 3;
  }

  private static NodeHealth getHealth(int memberId, Situation situation, NodeHealth latestHealth) {
    return situation
        .view
        .healthByNodeId()
        .getOrDefault(Endpoints.getNodeId(memberId), latestHealth);
  }

  boolean hasLowerRank(int memberId) {
    return getLeaderRank(memberId) < getLeaderRank(raft.getMemberId());
  }

  private int getLeaderRank(int memberId) {
    return environment.getClusterMap().getHost(memberId).getLeaderRank();
  }
}
