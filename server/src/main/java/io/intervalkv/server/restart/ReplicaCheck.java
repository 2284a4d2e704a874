package io.intervalkv.server.restart;

import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.raft.LogPosition;
import io.intervalkv.raft.Membership;
import io.intervalkv.raft.RaftReplica;
import io.intervalkv.server.peer.ReplicaReport;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when one restarted replica may vote, from the reports of the other members.
 *
 * <p>Witnessed positions miss the last writes: nobody sees a leader count its own disk, and a
 * witness that restarts forgets what it had not logged. The other members' logs and terms miss
 * nothing, because each commit and each won election involves one of them. So the replica forfeits
 * its vote up to their highest term, and votes for no log behind theirs until it has caught up.
 *
 * <p>An old disk may also have lost membership changes. The members to hear from are therefore
 * those of the latest log among the reports, and those of a map as recent as any reporter's.
 */
final class ReplicaCheck {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaCheck.class);

  /** A member whose latest report is older than this is unreachable. */
  private static final long MAX_REPORT_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** How long a majority must answer without the other members before it suffices. */
  private static final long MAJORITY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  final int shardId;
  final RaftReplica raft;
  DiskSuspicion suspicion = DiskSuspicion.NONE;
  private final RestartCheck.Host host;
  private LogPosition voteFloor = LogPosition.START;
  private long majorityWaitStartNanos;

  ReplicaCheck(int shardId, RaftReplica raft, RestartCheck.Host host) {
    this.shardId = shardId;
    this.raft = raft;
    this.host = host;
  }

  ShardInfo getShard() {
    return host.getClusterMap().getShard(shardId);
  }

  List<Integer> listOtherMembers() {
    return getShard().listMembers().stream().filter(id -> id != raft.getMemberId()).toList();
  }

  /** Omits a log that cannot win an election, since a floor at its end would block all others. */
  ReplicaReport createReport() {
    boolean canLead =
        suspicion != DiskSuspicion.OLD
            && raft.isStateMachineUsable()
            && raft.getMembership().voters().contains(raft.getMemberId());
    return new ReplicaReport(
        shardId,
        raft.getTerm(),
        canLead ? raft.getLastPosition() : LogPosition.START,
        raft.getMembership(),
        getShard().generation());
  }

  /** Ends the check, and returns true, if the replica's own log covers all that it confirmed. */
  boolean finishIfCurrent() {
    if (raft.isRecovering() || raft.getLastPosition().isBehind(voteFloor)) {
      return false;
    }
    raft.setVoteFloor(LogPosition.START);
    suspicion = DiskSuspicion.NONE;
    return true;
  }

  /**
   * @param witnesses those of {@link #listOtherMembers}
   */
  void evaluateReports(List<Witness> witnesses, RestartQuorum quorum, long nowNanos) {
    if (suspicion == DiskSuspicion.OLD) {
      return;
    }
    Set<Integer> reporterIds = new HashSet<>(Set.of(raft.getMemberId()));
    Set<Integer> reachableIds = new HashSet<>(reporterIds);
    long maxTerm = 0;
    LogPosition maxPosition = LogPosition.START;
    Membership membership = raft.getMembership();
    for (Witness witness : witnesses) {
      ReplicaReport report = witness.findReplicaReport(shardId);
      if (report == null || report.generation() > getShard().generation()) {
        continue;
      }
      reporterIds.add(witness.peer.getEndpoint());
      if (nowNanos - witness.reportNanos <= MAX_REPORT_AGE_NANOS) {
        reachableIds.add(witness.peer.getEndpoint());
      }
      maxTerm = Math.max(maxTerm, report.term());
      if (maxPosition.isBehind(report.lastPosition())) {
        maxPosition = report.lastPosition();
        membership =
            raft.getLastPosition().isBehind(maxPosition) ? report.membership() : membership;
      }
    }
    Set<Integer> requiredIds = new HashSet<>(getShard().listMembers());
    requiredIds.addAll(membership.listMembers());
    // Each complete set of reports gives a safe floor. The lowest one applies, because a member
    // can lose the uncommitted end of its log, which no candidate would then reach.
    if (reporterIds.containsAll(requiredIds)
        && (raft.isRecovering() || maxPosition.isBehind(voteFloor))) {
      if (raft.isRecovering()) {
        host.countEvent("restart_checks_by_all");
      }
      permitVotes(maxTerm, maxPosition);
    }
    boolean isWaitingWithMajority =
        !reachableIds.containsAll(requiredIds) && membership.isQuorum(reachableIds::contains);
    if (!isWaitingWithMajority || majorityWaitStartNanos == 0) {
      majorityWaitStartNanos = isWaitingWithMajority ? nowNanos : 0;
    } else if (quorum == RestartQuorum.MAJORITY
        && suspicion == DiskSuspicion.NONE
        && nowNanos - majorityWaitStartNanos >= MAJORITY_DELAY_NANOS) {
      host.countEvent("restart_checks_by_majority");
      LOGGER.info(
          "Shard {} votes again, although only {} of its {} other members confirm its disk",
          shardId,
          reachableIds.size() - 1,
          requiredIds.size() - 1);
      permitVotes(maxTerm, LogPosition.START);
    }
  }

  private void permitVotes(long maxTerm, LogPosition floor) {
    voteFloor = floor;
    raft.setVoteFloor(floor);
    if (raft.isRecovering()) {
      raft.forfeitVote(maxTerm);
      raft.finishRecovery();
    }
  }
}
