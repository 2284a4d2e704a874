package io.intervalkv.server.restart;

import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.raft.FollowerStatus;
import io.intervalkv.raft.Membership;
import io.intervalkv.raft.RaftReplica;
import io.intervalkv.raft.RaftRole;
import io.intervalkv.server.peer.Peer;
import io.intervalkv.server.peer.PeerFrame;
import io.intervalkv.server.peer.ReplicaReport;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells one replica what is known of its disk, and determines whether it needs an operator's
 * confirmation. The replica's Raft group decides in which quorums it counts.
 */
final class ReplicaCheck {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaCheck.class);

  /** How long a shard must wait for a voter before a confirmation is requested. */
  private static final long CONFIRMATION_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  final int shardId;
  final RaftReplica raft;
  final Promiser promiser;

  DataCondition condition = DataCondition.INTACT;

  private final RestartCheck.Host host;
  private final IntFunction<Witness> witnesses;
  private final long diskId;
  private final PromiseHolder promiseHolder;
  private final Set<Long> confirmedIncarnations = new HashSet<>();
  private long waitStartNanos;
  private boolean isConfirmationRequired;

  /**
   * Whether the shard cannot count on the witness of this replica. The process that holds the
   * promise may still run, and would accept an old copy of this disk.
   */
  private boolean isWitnessAbsent;

  /**
   * @param witnesses gives the witness at an endpoint
   */
  ReplicaCheck(
      int shardId,
      RaftReplica raft,
      RestartCheck.Host host,
      IntFunction<Witness> witnesses,
      long diskId,
      Promiser promiser) {
    this.shardId = shardId;
    this.raft = raft;
    this.host = host;
    this.witnesses = witnesses;
    this.diskId = diskId;
    this.promiser = promiser;
    promiseHolder = new PromiseHolder(shardId, raft, host);
    waitStartNanos = host.getEventLoop().getMonotonicNanos();
    raft.describeDisk(diskId, false);
  }

  List<Integer> listOtherMembers() {
    return host.getClusterMap().getShard(shardId).listMembers().stream()
        .filter(id -> id != raft.getMemberId())
        .toList();
  }

  boolean areReportsRequired() {
    return raft.isRecovering() || raft.getLeaderId() == Endpoints.NONE;
  }

  boolean isConfirmationRequired() {
    return isConfirmationRequired;
  }

  boolean isLost() {
    return condition == DataCondition.LOST;
  }

  /** Returns whether a confirmation must accept a possible loss of commits. */
  boolean isSuspect() {
    return condition == DataCondition.SUSPECT;
  }

  boolean isWitnessAbsent() {
    return isWitnessAbsent;
  }

  void handlePromiseFrame(Peer sender, PeerFrame.PromiseFrame frame) {
    switch (frame) {
      case PeerFrame.PromiseUpdate update -> promiseHolder.handleUpdate(sender, update);
      case PeerFrame.FenceRequest _ -> promiseHolder.handleFenceRequest(sender);
      case PeerFrame.PromiseReply reply -> promiser.handleReply(reply);
    }
  }

  void markSuspect() {
    if (!isLost()) {
      condition = DataCondition.SUSPECT;
    }
  }

  ReplicaReport createReport() {
    return new ReplicaReport(
        shardId,
        isKnownToLackData(),
        isLeadingWithQuorum(),
        listOtherMembers().stream()
            .filter(raft.getMembership().voters()::contains)
            .allMatch(voterId -> witnesses.apply(voterId).peer.canJoinQuorum(shardId)),
        raft.getLastPosition(),
        raft.getMembership(),
        raft.getCommitIndex());
  }

  /** A stalled voter answers heartbeats, so a leader may be unable to admit another. */
  private boolean isLeadingWithQuorum() {
    if (raft.getRole() != RaftRole.LEADER) {
      return false;
    }
    List<FollowerStatus> followers = raft.getFollowerStatuses();
    Predicate<FollowerStatus> isStalled =
        follower -> witnesses.apply(follower.memberId()).peer.isStalled(shardId);
    List<Integer> absentIds =
        followers.stream()
            .filter(isStalled.or(follower -> follower.isRecovering() || !follower.isResponsive()))
            .map(FollowerStatus::memberId)
            .toList();
    return followers.stream().noneMatch(isStalled)
        || raft.getMembership().isQuorum(voterId -> !absentIds.contains(voterId));
  }

  void tick(long nowNanos) {
    promiser.tick(nowNanos);
    promiseHolder.tick();
    if (raft.isRecovering()) {
      describeDisk();
    }
    boolean wasWitnessAbsent = isWitnessAbsent;
    isWitnessAbsent =
        raft.getWitnessId() != Endpoints.NONE && areReportsRequired() && isBlockedByPromise();
    if (isWitnessAbsent != wasWitnessAbsent
        || !(raft.isRecovering() || isWitnessAbsent)
        || !isBlockedByAbsentVoter()) {
      waitStartNanos = nowNanos;
      isConfirmationRequired = false;
    } else if (!isConfirmationRequired && nowNanos - waitStartNanos >= CONFIRMATION_DELAY_NANOS) {
      isConfirmationRequired = true;
      LOGGER.warn(
          "Shard {} {}. See 'intervalkv status'",
          shardId,
          describeWait(condition, isWitnessAbsent ? raft.getWitnessId() : Endpoints.NONE));
    }
  }

  /** Names each condition of a confirmation, the most dangerous one first. */
  static String describeWait(DataCondition condition, int absentWitnessId) {
    String description =
        condition == DataCondition.SUSPECT
            ? "waits for an unreachable member, and may have lost commits that only that member holds, because this node's log cannot prove its end, or another of its logs is old"
            : "waits for an unreachable member, or for one that has no replica of it yet";
    return absentWitnessId != Endpoints.NONE
        ? "%s. It has promised its vote to %s, whose process of that time must have ended before a confirmation"
            .formatted(description, Endpoints.formatEndpoint(absentWitnessId))
        : description;
  }

  /**
   * The disk counts as examined once each voter has reported the position that it remembers. Those
   * are the voters of the log that can win, since this one may still list a dead member.
   */
  void describeDisk() {
    boolean isExamined =
        !confirmedIncarnations.isEmpty()
            || promiser.isPredecessorFenced()
            || listOtherMembers().stream()
                .filter(findLatestMembership(collectReports()).voters()::contains)
                .allMatch(voterId -> witnesses.apply(voterId).uncheckedPosition == null);
    raft.describeDisk(diskId, isExamined && !isLost());
  }

  /** Requires {@link #isConfirmationRequired}. */
  void confirmDisk() {
    isConfirmationRequired = false;
    confirmedIncarnations.addAll(listIncarnations(collectReports()));
    raft.startHistory(TimeUnit.MICROSECONDS.toSeconds(host.getEventLoop().getWallClockMicros()));
    raft.confirmDisk(confirmedIncarnations);
    describeDisk();
    host.countEvent("replicas_confirmed");
    LOGGER.warn(
        "Shard {} votes again, because an operator has confirmed its disk{}",
        shardId,
        isSuspect() ? " and has accepted a possible loss of commits" : "");
    if (isWitnessAbsent) {
      promiser.discardPromise();
    }
  }

  /**
   * Returns whether the witness is no reachable voter with data, or a majority without it may wait
   * for this promise alone. The operator may be unable to confirm the witness's disk.
   */
  private boolean isBlockedByPromise() {
    Map<Integer, ReplicaReport> reports = collectReports();
    Membership membership = findLatestMembership(reports);
    IntPredicate hasData = id -> reports.containsKey(id) && !reports.get(id).isLost();
    int witnessId = raft.getWitnessId();
    return !(hasData.test(witnessId) && membership.voters().contains(witnessId))
        || ((!raft.isRecovering() || !confirmedIncarnations.isEmpty())
            && membership.isQuorum(id -> id != witnessId && hasData.test(id)));
  }

  private boolean isKnownToLackData() {
    return isLost() || raft.isDiskSuperseded(diskId);
  }

  /** Returns whether the reachable voters have no leader, and would be a quorum once confirmed. */
  private boolean isBlockedByAbsentVoter() {
    Map<Integer, ReplicaReport> reports = collectReports();
    Membership membership = findLatestMembership(reports);
    return !isKnownToLackData()
        && reports.values().stream().noneMatch(ReplicaReport::isLeader)
        && (isWitnessAbsent || !confirmedIncarnations.containsAll(listIncarnations(reports)))
        && membership.voters().contains(raft.getMemberId())
        && !(reports.keySet().containsAll(membership.voters()) && canWinUnanimously(reports))
        && membership.isQuorum(id -> reports.containsKey(id) && !reports.get(id).isLost());
  }

  /** Returns whether a member with the longest log reaches all voters. */
  private static boolean canWinUnanimously(Map<Integer, ReplicaReport> reports) {
    return reports.values().stream()
        .filter(ReplicaReport::areVotersReachable)
        .anyMatch(
            candidate ->
                reports.values().stream()
                    .noneMatch(other -> candidate.lastPosition().isBehind(other.lastPosition())));
  }

  /** Returns the membership of the longest log among this replica and the reachable members. */
  Membership findLatestMembership() {
    return findLatestMembership(collectReports());
  }

  private static Membership findLatestMembership(Map<Integer, ReplicaReport> reports) {
    return reports.values().stream()
        .reduce(
            (first, second) ->
                first.lastPosition().isBehind(second.lastPosition()) ? second : first)
        .orElseThrow()
        .membership();
  }

  private List<Long> listIncarnations(Map<Integer, ReplicaReport> reports) {
    return reports.values().stream()
        .map(report -> report.membership().getIncarnation(raft.getMemberId()))
        .toList();
  }

  /** Returns the reports of this replica and of the reachable members, by member id. */
  private Map<Integer, ReplicaReport> collectReports() {
    Map<Integer, ReplicaReport> reports = new TreeMap<>(Map.of(raft.getMemberId(), createReport()));
    long nowNanos = host.getEventLoop().getMonotonicNanos();
    for (int memberId : listOtherMembers()) {
      witnesses
          .apply(memberId)
          .findRecentReport(shardId, nowNanos)
          .ifPresent(report -> reports.put(memberId, report));
    }
    return reports;
  }
}
