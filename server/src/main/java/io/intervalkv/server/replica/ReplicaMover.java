package io.intervalkv.server.replica;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.ReplicaMove;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.raft.FollowerStatus;
import io.intervalkv.raft.Membership;
import io.intervalkv.raft.RaftMessage;
import io.intervalkv.raft.RaftReplica;
import io.intervalkv.server.peer.Peer;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out the move that the cluster map demands, on the shard's serving leader. Each step
 * follows from the map and the committed membership alone, so any later leader continues it:
 *
 * <ol>
 *   <li>Add the target as a learner, in a membership labelled with the move's generation.
 *   <li>Once it has caught up, enter the joint membership in which it replaces the source. This
 *       step and the exit wait until a majority of the resulting voters is complete and current.
 *   <li>If this replica is the source, transfer the leadership.
 *   <li>Leave the joint membership.
 *   <li>Report the result. The next map makes the source delete its data.
 * </ol>
 *
 * <p>A cancelled move first commits its own generation, so that no leader with an older map resumes
 * it.
 */
final class ReplicaMover {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaMover.class);

  /**
   * The target has caught up once it acknowledges a new entry within this many election timeouts.
   * Each late acknowledgement adds as many, so the limit overtakes the constant delay of a slow
   * disk, but not a lag that grows by a factor per marker.
   */
  private static final int MARKER_TIMEOUT_COUNT = 4;

  /** A failing transfer blocks the shard for two election timeouts. */
  private static final int TRANSFER_INTERVAL_TIMEOUT_COUNT = 10;

  private final ReplicaEnvironment environment;
  private final RaftReplica raft;
  private final MemberPeers peers;
  private final TransferSource transfers;
  private final MetadataReporter reporter;
  private final MapCorrector corrector;

  /** An entry that was appended after the target had left recovery mode, or 0. */
  private long markerIndex;

  private long markerDeadlineNanos;
  private long lateMarkerCount;
  private long nextTransferNanos = Long.MIN_VALUE;
  private int transferCount;

  ReplicaMover(
      ReplicaEnvironment environment,
      RaftReplica raft,
      MemberPeers peers,
      TransferSource transfers) {
    this.transfers = transfers;
    this.environment = environment;
    this.raft = raft;
    this.peers = peers;
    this.reporter = new MetadataReporter(environment);
    this.corrector = new MapCorrector(environment, raft, reporter);
  }

  /** Called on each tick of a serving leader. */
  void advanceMove(ShardInfo shard, long nowNanos) {
    Membership membership = raft.getMembership();
    ReplicaMove move = shard.move();
    ReplicaMove discardedMove = findDiscardedMove(shard, membership);
    ReplicaMove activeMove = discardedMove != null ? discardedMove : move;
    if (activeMove != null && findReadyFollower(activeMove.target()) == null) {
      markerIndex = 0;
    }
    if (!raft.isMembershipCommitted()) {
      return;
    }
    if (membership.leavingId() == raft.getMemberId()) {
      transferLeadership(shard, nowNanos);
    } else if (membership.isJoint()) {
      changeMembership(membership.finishReplacement(), "move_joint_exits");
    } else if (corrector.tryCorrectMap(shard.shardId(), membership, nowNanos)) {
      restartObservation();
    } else if (discardedMove != null) {
      repeatMove(discardedMove, membership, nowNanos);
    } else if (move != null && membership.generation() <= shard.generation()) {
      advanceLearner(shard, move, membership, nowNanos);
    }
  }

  /**
   * Returns a move that the map has completed, but that a confirmation has removed from the log. A
   * deposed leader also finds one, and cannot commit it.
   */
  private static @Nullable ReplicaMove findDiscardedMove(ShardInfo shard, Membership membership) {
    ReplicaMove move = shard.move();
    if (membership.generation()
            >= (move == null ? shard.generation() : getStartGeneration(shard, move))
        || membership.voters().containsAll(shard.replicas())
        // The present move replaces the missing voter, which may never return.
        || (move != null && !move.isCancelled() && !membership.voters().contains(move.source()))) {
      return null;
    }
    return new ReplicaMove(
        findFirstAbsent(membership.voters(), shard.replicas()),
        findFirstAbsent(shard.replicas(), membership.voters()),
        /* isCancelled= */ false);
  }

  private static int findFirstAbsent(List<Integer> ids, List<Integer> excludedIds) {
    return ids.stream().filter(id -> !excludedIds.contains(id)).findFirst().orElseThrow();
  }

  /** The generation stays behind that of the map, so that any later leader continues. */
  private void repeatMove(ReplicaMove move, Membership membership, long nowNanos) {
    if (membership.learners().contains(move.target())) {
      promoteIfCaughtUp(move.source(), move.target(), membership, nowNanos);
    } else {
      restartObservation();
      changeMembership(
          membership.withLearners(List.of(move.target()), membership.generation()),
          "move_repetitions");
    }
  }

  /**
   * Returns whether {@code message} requests the vote of an earlier, deleted replica on the target
   * of a move. The new one is empty, and would complete a unanimous quorum of former voters.
   */
  static boolean isVoteRequestObsolete(ShardInfo shard, int receiverId, RaftMessage message) {
    ReplicaMove move = shard.move();
    return move != null
        && move.target() == receiverId
        && message instanceof RaftMessage.VoteRequest request
        && request.generation() < getStartGeneration(shard, move);
  }

  /**
   * Returns whether {@code message} starts to fill the target of a move from the log. Only that
   * first append is optional: a later one may make the target a voter.
   */
  static boolean isFirstAppendOfMove(ShardInfo shard, int receiverId, RaftMessage message) {
    ReplicaMove move = shard.move();
    return move != null
        && move.target() == receiverId
        && message instanceof RaftMessage.AppendRequest request
        && request.previousIndex() == 0
        && !request.entries().isEmpty();
  }

  /**
   * Returns whether {@code receiver} is the target of a move that has not made it a voter. An
   * earlier membership, like the founding one of an empty replica, does not show that.
   */
  static boolean isCopyOptional(ShardInfo shard, RaftReplica receiver) {
    ReplicaMove move = shard.move();
    Membership membership = receiver.getMembership();
    return move != null
        && move.target() == receiver.getMemberId()
        && (membership.generation() < getStartGeneration(shard, move)
            || !membership.voters().contains(move.target()));
  }

  private static long getStartGeneration(ShardInfo shard, ReplicaMove move) {
    return shard.generation() - (move.isCancelled() ? 1 : 0);
  }

  private void advanceLearner(
      ShardInfo shard, ReplicaMove move, Membership membership, long nowNanos) {

    if (membership.voters().contains(move.target())) {
      // With another generation, this is a deposed leader, and the target was a voter earlier.
      if (membership.generation() == getStartGeneration(shard, move)) {
        reportMove(
            shard,
            true,
            move.isCancelled() ? "move_late_cancel_reports" : "move_completion_reports");
      } else if (membership.generation() < getStartGeneration(shard, move)) {
        // The move reverses one that a confirmation has discarded.
        changeMembership(
            membership.withLearners(List.of(), getStartGeneration(shard, move)),
            "move_repetitions");
      }
    } else if (membership.generation() < shard.generation()) {
      restartObservation();
      if (move.isCancelled()) {
        changeMembership(
            membership.withLearners(List.of(), shard.generation()), "move_learner_removals");
      } else {
        LOGGER.info(
            "Shard {} moves a replica from {} to {}",
            shard.shardId(),
            Endpoints.formatEndpoint(move.source()),
            Endpoints.formatEndpoint(move.target()));
        changeMembership(
            membership.withLearners(List.of(move.target()), shard.generation()),
            "move_learner_additions");
      }
    } else if (move.isCancelled()) {
      reportMove(shard, false, "move_cancel_reports");
    } else {
      int sourceId =
          membership.voters().contains(move.source())
              ? move.source()
              : findFirstAbsent(membership.voters(), shard.replicas());
      promoteIfCaughtUp(sourceId, move.target(), membership, nowNanos);
    }
  }

  /**
   * The target's log is written in order, so its acknowledgement of the marker also shows that the
   * end of its recovery is durable. A crash then does not cost the shard a voter.
   */
  private void promoteIfCaughtUp(int sourceId, int targetId, Membership membership, long nowNanos) {
    FollowerStatus target = findReadyFollower(targetId);
    if (target == null) {
      return;
    }
    Membership joint = membership.startReplacement(sourceId, targetId);
    if (markerIndex != 0 && target.matchIndex() >= markerIndex && raft.canChangeMembership(joint)) {
      boolean isTimely = nowNanos <= markerDeadlineNanos;
      markerIndex = 0;
      if (isTimely) {
        changeMembership(joint, "move_joint_entries");
      } else {
        lateMarkerCount++;
      }
    } else if (markerIndex == 0) {
      markerIndex = Math.max(0, raft.changeMembership(membership));
      markerDeadlineNanos =
          nowNanos
              + (lateMarkerCount + 1)
                  * MARKER_TIMEOUT_COUNT
                  * peers.getPeer(targetId).getDetector().getElectionTimeoutNanos();
    }
  }

  /** Discards the markers of an earlier term or move. */
  void restartObservation() {
    lateMarkerCount = 0;
    markerIndex = 0;
  }

  private @Nullable FollowerStatus findReadyFollower(int memberId) {
    for (FollowerStatus status : raft.getFollowerStatuses()) {
      if (status.memberId() == memberId
          && status.matchIndex() > 0
          && status.isResponsive()
          && !status.isRecovering()
          && !status.isSnapshotPending()) {
        return status;
      }
    }
    return null;
  }

  /** Tries one voter after the other, and the move's target last, because its caches are cold. */
  private void transferLeadership(ShardInfo shard, long nowNanos) {
    if (nowNanos < nextTransferNanos) {
      return;
    }
    List<Integer> successorIds =
        Stream.concat(shard.listPlannedReplicas().stream(), raft.getMembership().voters().stream())
            .distinct()
            .filter(id -> id != raft.getMemberId())
            .sorted(
                Comparator.comparing(this::avoidsLeadership)
                    .thenComparing(id -> id == raft.getMembership().joiningId()))
            .toList();
    for (int rank = 0; rank < successorIds.size(); rank++) {
      int successorId = successorIds.get((transferCount + rank) % successorIds.size());
      Peer peer = peers.getPeer(successorId);
      if (peer.isResponsive()
          && !peer.getDetector().isLate()
          && transfers.startImmediateTransfer(successorId)) {
        transferCount++;
        nextTransferNanos =
            nowNanos
                + TRANSFER_INTERVAL_TIMEOUT_COUNT * peer.getDetector().getElectionTimeoutNanos();
        environment.countEvent("move_leader_transfers");
        return;
      }
    }
  }

  private boolean avoidsLeadership(int memberId) {
    ClusterMap map = environment.getClusterMap();
    int nodeId = Endpoints.getNodeId(memberId);
    return !map.hasNode(nodeId) || map.getNode(nodeId).avoidsLeadership();
  }

  private void changeMembership(Membership membership, String counterName) {
    if (raft.changeMembership(membership) != RaftReplica.REFUSED) {
      environment.countEvent(counterName);
    }
  }

  private void reportMove(ShardInfo shard, boolean isCompleted, String counterName) {
    if (reporter.sendReport(
        new Request.ReportMove(shard.shardId(), shard.generation(), isCompleted))) {
      environment.countEvent(counterName);
    }
  }
}
