package io.intervalkv.server.replica;

import io.intervalkv.raft.FollowerStatus;
import io.intervalkv.raft.RaftReplica;
import io.intervalkv.raft.RaftRole;
import io.intervalkv.storage.engine.DiskBudget;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Decides which flushed entries one replica keeps. Safety requires those after the secured index.
 * While its disk has space, it also keeps those of a member that the leader has seen lag for a
 * short time, which then needs no repair.
 */
final class LogRetention {
  /**
   * A member has yet to store {@code commitIndex}, which was committed at {@code startNanos}.
   *
   * @param snapshotIndex the member needs no entry through this index
   */
  private record Lag(long commitIndex, long startNanos, long snapshotIndex) {}

  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final RepairSettings settings;
  private final RaftReplica raft;
  private final CopySpaceBudget spaceBudget;
  private Map<Integer, Lag> lagsByMemberId = new TreeMap<>();
  private long nextSampleNanos = Long.MIN_VALUE;

  LogRetention(RepairSettings settings, RaftReplica raft, CopySpaceBudget spaceBudget) {
    this.settings = settings;
    this.raft = raft;
    this.spaceBudget = spaceBudget;
  }

  /** Reports that {@code memberId} gets a snapshot at the applied index. */
  void recordSnapshot(int memberId, long nowNanos) {
    long index = raft.getAppliedIndex();
    lagsByMemberId.put(memberId, new Lag(index, nowNanos, index));
  }

  void tick(long nowNanos) {
    if (nowNanos < nextSampleNanos) {
      return;
    }
    nextSampleNanos = nowNanos + SAMPLE_INTERVAL_NANOS;
    Map<Integer, Lag> lags = new TreeMap<>();
    for (FollowerStatus follower : raft.getFollowerStatuses()) {
      Lag lag = lagsByMemberId.get(follower.memberId());
      lags.put(
          follower.memberId(),
          lag == null || follower.matchIndex() >= lag.commitIndex
              ? new Lag(raft.getCommitIndex(), nowNanos, 0)
              : lag);
    }
    lagsByMemberId = lags;
    if (raft.getRole() == RaftRole.LEADER) {
      raft.setRetainedIndex(findLaggingIndex(nowNanos));
    }
  }

  /** Returns the index after which all entries are retained. */
  long findRetainedIndex(long nowNanos) {
    if (!spaceBudget.hasSpace(DiskBudget.Use.SPARE)) {
      return raft.getSecuredIndex();
    }
    return raft.getRole() == RaftRole.LEADER
        ? findLaggingIndex(nowNanos)
        : Math.min(raft.getSecuredIndex(), raft.getRetainedIndex());
  }

  private long findLaggingIndex(long nowNanos) {
    long index = raft.getSecuredIndex();
    for (FollowerStatus follower : raft.getFollowerStatuses()) {
      Lag lag = lagsByMemberId.get(follower.memberId());
      Duration timeout =
          follower.isResponsive() ? settings.progressTimeout() : settings.absenceTimeout();
      if (lag != null && nowNanos - lag.startNanos < timeout.toNanos()) {
        index = Math.min(index, Math.max(follower.matchIndex(), lag.snapshotIndex));
      }
    }
    return index;
  }
}
