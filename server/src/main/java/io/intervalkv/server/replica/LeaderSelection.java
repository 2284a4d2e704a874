package io.intervalkv.server.replica;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.server.peer.FailureDetectionSettings;
import io.intervalkv.server.peer.NodeHealth;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Selects the leader of a shard by one lexicographic comparison of its replicas.
 *
 * <p>A commit waits for its slowest leader, so each shard takes the healthy node that leads the
 * most shards. That gathers a group on one node without any agreement between its shards. While a
 * node of the group is saturated, each shard takes its preferred leader instead.
 */
final class LeaderSelection {
  /** The replica that should take over, and the first criterion in which it is better. */
  record Successor(int memberId, LeaderCriterion criterion) {}

  private LeaderSelection() {}

  /** Returns whether the leader of {@code shard} follows the health and the load of its nodes. */
  static boolean isFollowingHealth(ClusterMap map, ShardInfo shard) {
    return shard.shardId() != ClusterMap.METADATA_SHARD_ID && map.hasSeparateMachines(shard);
  }

  /**
   * Adds the penalties that follow from the map and from {@link NodeHealth}, and compares.
   *
   * @param candidates the present leader, and then its followers in the order of their succession
   * @return null if the present leader is the best one
   */
  static @Nullable Successor selectSuccessor(
      ClusterMap map,
      ShardInfo shard,
      List<LeaderCandidate> candidates,
      FailureDetectionSettings.Leadership settings) {
    int preferredId = shard.replicas().getFirst();
    for (int index = 0; index < candidates.size(); index++) {
      LeaderCandidate candidate = candidates.get(index);
      candidate.setFailed(LeaderCriterion.PREFERENCE, candidate.memberId != preferredId);
      candidate.setPenalty(LeaderCriterion.SUCCESSION_ORDER, index);
    }
    if (isFollowingHealth(map, shard)) {
      assessHealth(candidates, preferredId, settings);
    }
    LeaderCandidate leader = candidates.getFirst();
    LeaderCandidate best = Collections.min(candidates, LeaderCandidate::compareAll);
    return best.memberId == leader.memberId
        ? null
        : new Successor(best.memberId, best.findFirstDifference(leader));
  }

  private static void assessHealth(
      List<LeaderCandidate> candidates,
      int preferredId,
      FailureDetectionSettings.Leadership settings) {
    LeaderCandidate leader = candidates.getFirst();
    boolean isGathering = true;
    for (LeaderCandidate candidate : candidates) {
      boolean isPreferred = candidate.memberId == preferredId;
      NodeHealth health = candidate.health;
      // The requests of a failing node queue too, which says nothing about the others' capacity.
      isGathering &= !health.isSaturated() || candidate.hasFailed(LeaderCriterion.PROBATION_ENDED);
      candidate.setFailed(LeaderCriterion.HEADROOM, health.isSaturated() && !isPreferred);
      candidate.setPenalty(LeaderCriterion.WARMUP, health.isWarm() ? 1 : isPreferred ? 0 : 2);
    }

    // Only a replica that could lead sets the standard for the others.
    LeaderCandidate usable =
        Collections.min(
            candidates, (first, second) -> first.compareBefore(second, LeaderCriterion.HEALTH));
    long bestMicros = Long.MAX_VALUE;
    for (LeaderCandidate candidate : candidates) {
      if (candidate.compareBefore(usable, LeaderCriterion.HEALTH) == 0) {
        bestMicros = Math.min(bestMicros, candidate.health.getExpectedDelayMicros());
      }
    }
    long marginMicros =
        TimeUnit.MICROSECONDS.convert(settings.switchMargin())
            + bestMicros * settings.switchPercent() / 100;

    for (LeaderCandidate candidate : candidates) {
      NodeHealth health = candidate.health;
      boolean isAttracting = isGathering && health.isWarm();
      // A node that keeps most shards must also get the others, or the group would stay divided.
      boolean isIncumbent =
          candidate.memberId == leader.memberId
              || (isAttracting && health.leaderPercent() > leader.health.leaderPercent());
      candidate.setFailed(
          LeaderCriterion.HEALTH,
          isIncumbent
              ? health.getDelayMicros() > bestMicros + marginMicros
              : health.getExpectedDelayMicros() > bestMicros + marginMicros / 2);
      candidate.setPenalty(
          LeaderCriterion.GATHERING, isAttracting ? computeGatheringPenalty(candidate) : 0);
    }
  }

  /**
   * Orders nodes by their share of the leaderships. Equal shares are ordered by node id, on which
   * all of their leaders agree. Nodes without any are ordered by their delay.
   */
  private static long computeGatheringPenalty(LeaderCandidate candidate) {
    int leaderPercent = candidate.health.leaderPercent();
    long tiebreaker =
        leaderPercent == 0
            ? Math.min(candidate.health.getExpectedDelayMicros(), Integer.MAX_VALUE)
            : Endpoints.getNodeId(candidate.memberId);
    return ((100L - leaderPercent) << Integer.SIZE) + tiebreaker;
  }
}
