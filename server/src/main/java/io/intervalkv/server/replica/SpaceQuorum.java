package io.intervalkv.server.replica;

import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.raft.RaftReplica;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the low disk space of a shard's voters endangers its quorum. Only then may its
 * leader end pins and shorten feeds, which destroys their data on all replicas. See
 * journal/pins-and-disk-space.md.
 */
final class SpaceQuorum {
  /** A node repeats its report every second, for as long as it is true. */
  private static final long REPORT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Outlasts a restart or a brief shortage, and is a third of the time that a reserve covers. */
  private static final long ABSENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(20);

  private final RaftReplica raft;
  private final Shortage lowSpace = new Shortage();
  private final Shortage criticalSpace = new Shortage();

  /** The start of the reports for which no quorum of available voters has had space. */
  private long endangeredSinceNanos;

  private long endangeredUntilNanos = Long.MIN_VALUE;

  /** The nodes that are below one threshold of free space. */
  private final class Shortage {
    final Map<Integer, Long> expiryNanosByNodeId = new HashMap<>();

    boolean endangersQuorum(long nowNanos, IntPredicate isVoterAvailable) {
      expiryNanosByNodeId.values().removeIf(expiryNanos -> expiryNanos <= nowNanos);
      return !expiryNanosByNodeId.isEmpty()
          && !raft.getMembership()
              .isQuorum(
                  voterId ->
                      isVoterAvailable.test(voterId)
                          && !expiryNanosByNodeId.containsKey(Endpoints.getNodeId(voterId)));
    }
  }

  SpaceQuorum(RaftReplica raft) {
    this.raft = raft;
  }

  /** Returns the report that the leader must obey, or null if a quorum has space. */
  Request.@Nullable ReportLowDiskSpace addReport(Request.ReportLowDiskSpace report, long nowNanos) {
    long expiryNanos = nowNanos + REPORT_LIFETIME_NANOS;
    Long previousExpiryNanos = lowSpace.expiryNanosByNodeId.put(report.nodeId(), expiryNanos);
    if (report.isCritical()) {
      criticalSpace.expiryNanosByNodeId.put(report.nodeId(), expiryNanos);
    }
    if (!lowSpace.endangersQuorum(nowNanos, this::isAvailable)) {
      endangeredUntilNanos = Long.MIN_VALUE;
      return null;
    }
    if (nowNanos >= endangeredUntilNanos) {
      endangeredSinceNanos = nowNanos;
    }
    endangeredUntilNanos = expiryNanos;
    boolean isLasting = nowNanos - endangeredSinceNanos >= ABSENCE_TIMEOUT_NANOS;
    IntPredicate isVoterAvailable = voterId -> !isLasting || isAvailable(voterId);
    // Only a report between two of this node shows that both disks were short at once.
    long minExpiryNanos = previousExpiryNanos == null ? expiryNanos : previousExpiryNanos;
    IntPredicate mayHaveSpace =
        voterId ->
            lowSpace.expiryNanosByNodeId.getOrDefault(Endpoints.getNodeId(voterId), Long.MIN_VALUE)
                < minExpiryNanos;
    return isLasting || !raft.getMembership().isQuorum(mayHaveSpace)
        ? new Request.ReportLowDiskSpace(
            report.nodeId(), criticalSpace.endangersQuorum(nowNanos, isVoterAvailable))
        : null;
  }

  private boolean isAvailable(int voterId) {
    return voterId == raft.getMemberId()
        || raft.getFollowerStatuses().stream()
            .anyMatch(
                follower ->
                    follower.memberId() == voterId
                        && follower.isResponsive()
                        && !follower.isRecovering());
  }
}
