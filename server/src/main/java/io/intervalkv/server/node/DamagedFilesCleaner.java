package io.intervalkv.server.node;

import io.intervalkv.server.replica.CopySpaceBudget;
import io.intervalkv.server.replica.ReplicaDriver;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Deletes the files that a node has set aside after the loss of its records, if its disk is almost
 * full. They may be the last copy of a shard, unless that shard has a leader, which has all
 * commits. Each loop has one cleaner, which is confined to it.
 */
final class DamagedFilesCleaner {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Ten seconds, in which a leader without a quorum steps down. It may lack commits. */
  private static final int MIN_LEADER_CHECK_COUNT = 40;

  /** How long after the start of the loop its snapshots may wait for the deletion. */
  private static final long WAIT_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final Node node;
  private final List<ReplicaDriver> replicas;
  private final CopySpaceBudget spaceBudget;
  private final long waitDeadlineNanos;
  private long lastCheckNanos;
  private int leaderCheckCount;

  DamagedFilesCleaner(
      Node node, List<ReplicaDriver> replicas, CopySpaceBudget spaceBudget, long nowNanos) {
    this.node = node;
    this.replicas = replicas;
    this.spaceBudget = spaceBudget;
    waitDeadlineNanos = nowNanos + WAIT_TIMEOUT_NANOS;
    lastCheckNanos = nowNanos;
  }

  void tick(long nowNanos) {
    boolean hasDamagedFiles = node.hasDamagedFiles();
    spaceBudget.setDeletionExpected(hasDamagedFiles && nowNanos < waitDeadlineNanos);
    if (!hasDamagedFiles || nowNanos - lastCheckNanos < CHECK_INTERVAL_NANOS) {
      return;
    }
    lastCheckNanos = nowNanos;
    if (!replicas.stream().allMatch(ReplicaDriver::hasLeader)) {
      if (leaderCheckCount == MIN_LEADER_CHECK_COUNT) {
        node.stableLoopCount.decrementAndGet();
      }
      leaderCheckCount = 0;
    } else if (leaderCheckCount < MIN_LEADER_CHECK_COUNT
        && ++leaderCheckCount == MIN_LEADER_CHECK_COUNT) {
      node.stableLoopCount.incrementAndGet();
    }
    if (spaceBudget.isExhausted() && node.stableLoopCount.get() == node.getLoopCount()) {
      node.startDamagedFilesDeletion();
    }
  }
}
