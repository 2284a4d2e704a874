package io.intervalkv.server.replica;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.server.peer.FailureDetectionSettings;
import io.intervalkv.server.peer.NodeHealth;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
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

  /** Smaller differences change between two views, and would divide the loops of a node. */
  private static final long DELAY_STEP_MICROS = 100;

  /** Exceeds the fluctuation between equal machines, which would shorten an overload's backoff. */
  private static final double MAX_SIMILAR_COST_RATIO = 1.3;

  private LeaderSelection() {}

  /** Returns whether the leader of {@code shard} follows the health and the load of its nodes. */
  static boolean isFollowingHealth(ClusterMap map, ShardInfo shard) {
    return shard.shardId() != ClusterMap.METADATA_SHARD_ID && map.hasSeparateMachines(shard);
  }

  /**
   * Adds the penalties that follow from the map and from {@link NodeHealth}, and compares.
   *
   * @param successionOffset see {@link ElectionPolicy#getSuccessionOffset}
   * @param candidates the present leader, and then its followers in the order of their succession
   * @return null if the present leader is the best one
   */
  static @Nullable Successor selectSuccessor(
      ClusterMap map,
      ShardInfo shard,
      int successionOffset,
      List<LeaderCandidate> candidates,
      FailureDetectionSettings.Leadership settings) {
    int preferredId = shard.replicas().getFirst();
    for (int index = 0; index < candidates.size(); index++) {
      LeaderCandidate candidate = candidates.get(index);
      candidate.setFailed(LeaderCriterion.PREFERENCE, candidate.memberId != preferredId);
      candidate.setPenalty(LeaderCriterion.SUCCESSION_ORDER, index);
    }
    if (isFollowingHealth(map, shard)) {
      double maxCostNanos = computeMaxWakeupCostNanos(candidates);
      boolean isGathering = isGatheringPossible(candidates, maxCostNanos);
      int ownerId = findOwnerId(shard, successionOffset, candidates);
      for (LeaderCandidate candidate : candidates) {
        NodeHealth health = candidate.health;
        candidate.setFailed(
            LeaderCriterion.HEADROOM,
            health.isSaturated()
                && (candidate.memberId != ownerId || health.wakeupCostNanos() > maxCostNanos));
        boolean isWarmingUp =
            !health.isWarm()
                && candidate.memberId == preferredId
                && (!isGathering || (candidate.isWarmupDue && isFirstPreferredShard(map, shard)));
        candidate.setPenalty(LeaderCriterion.WARMUP, isWarmingUp ? 0 : health.isWarm() ? 1 : 2);
      }
      assessHealth(candidates, isGathering, settings);
    }
    LeaderCandidate leader = candidates.getFirst();
    LeaderCandidate best = Collections.min(candidates, LeaderCandidate::compareAll);
    return best.memberId == leader.memberId
        ? null
        : new Successor(best.memberId, best.findFirstDifference(leader));
  }

  /**
   * Returns the replica to whose share the shard belongs: its preferred leader, or while that one
   * cannot lead, the first to campaign after it. The other nodes thus divide its share evenly.
   */
  private static int findOwnerId(
      ShardInfo shard, int successionOffset, List<LeaderCandidate> candidates) {
    List<Integer> memberIds = new ArrayList<>(shard.replicas());
    Collections.rotate(memberIds.subList(1, memberIds.size()), successionOffset);
    for (int memberId : memberIds) {
      for (LeaderCandidate candidate : candidates) {
        if (candidate.memberId == memberId
            && !candidate.hasFailed(LeaderCriterion.PROBATION_ENDED)) {
          return memberId;
        }
      }
    }
    return Endpoints.NONE;
  }

  /**
   * Returns the cost above which a machine is slow, and so keeps no share while it is saturated.
   */
  private static double computeMaxWakeupCostNanos(List<LeaderCandidate> candidates) {
    long bestNanos =
        findBestValue(
            candidates,
            LeaderCriterion.HEADROOM,
            health -> health.isWarm() ? health.wakeupCostNanos() : Integer.MAX_VALUE);
    return bestNanos == 0 ? Double.POSITIVE_INFINITY : MAX_SIMILAR_COST_RATIO * bestNanos;
  }

  /** The saturation of a failing or a slow node says nothing about the others' capacity. */
  private static boolean isGatheringPossible(
      List<LeaderCandidate> candidates, double maxCostNanos) {
    return candidates.stream()
        .noneMatch(
            candidate ->
                candidate.health.isSaturated()
                    && !candidate.hasFailed(LeaderCriterion.PROBATION_ENDED)
                    && candidate.health.wakeupCostNanos() <= maxCostNanos);
  }

  /** One shard gives the compiler of a new process its profile, and leaves it the CPU time. */
  private static boolean isFirstPreferredShard(ClusterMap map, ShardInfo shard) {
    int nodeId = Endpoints.getNodeId(shard.replicas().getFirst());
    return map.getDataShards().stream()
        .filter(other -> Endpoints.getNodeId(other.replicas().getFirst()) == nodeId)
        .allMatch(other -> other.shardId() >= shard.shardId());
  }

  private static void assessHealth(
      List<LeaderCandidate> candidates,
      boolean isGathering,
      FailureDetectionSettings.Leadership settings) {
    LeaderCandidate leader = candidates.getFirst();
    // The discount for a leader's load excuses its delay, but must not make its followers
    // unhealthy.
    int minPercent =
        candidates.stream()
            .mapToInt(candidate -> candidate.health.utilizationPercent())
            .min()
            .orElseThrow();
    long bestMicros =
        findBestValue(
            candidates,
            LeaderCriterion.HEALTH,
            health -> health.computeExpectedDelayMicros(minPercent));
    long marginMicros =
        TimeUnit.MICROSECONDS.convert(settings.switchMargin())
            + bestMicros * settings.switchPercent() / 100;

    for (LeaderCandidate candidate : candidates) {
      NodeHealth health = candidate.health;
      boolean isAttracting = isGathering && health.isWarm();
      candidate.setFailed(
          LeaderCriterion.HEALTH,
          !candidate.isTakingOver
              && (isIncumbent(candidate, leader, isAttracting)
                  ? health.getDelayMicros() - candidate.ownDelayMicros > bestMicros + marginMicros
                  : health.getExpectedDelayMicros() > bestMicros + marginMicros / 2));
      candidate.setPenalty(
          LeaderCriterion.GATHERING, isAttracting ? computeGatheringPenalty(candidate) : 0);
    }
  }

  /** Only a replica that the earlier criteria would let lead sets the standard for the others. */
  private static long findBestValue(
      List<LeaderCandidate> candidates,
      LeaderCriterion criterion,
      ToLongFunction<NodeHealth> valueFunction) {
    LeaderCandidate usable =
        Collections.min(candidates, (first, second) -> first.compareBefore(second, criterion));
    long bestValue = Long.MAX_VALUE;
    for (LeaderCandidate candidate : candidates) {
      if (candidate.compareBefore(usable, criterion) == 0) {
        bestValue = Math.min(bestValue, valueFunction.applyAsLong(candidate.health));
      }
    }
    return bestValue;
  }

  /** A node that keeps most shards must also get the others, or the group would stay divided. */
  private static boolean isIncumbent(
      LeaderCandidate candidate, LeaderCandidate leader, boolean isAttracting) {
    return candidate.memberId == leader.memberId
        || (isAttracting && candidate.health.leaderPercent() > leader.health.leaderPercent());
  }

  /**
   * Orders nodes by their share of the leaderships, those without any by their delay, and then by
   * node id, on which all leaders of a group agree.
   */
  private static long computeGatheringPenalty(LeaderCandidate candidate) {
    int leaderPercent = candidate.health.leaderPercent();
    long delayStepCount =
        leaderPercent == 0 ? candidate.health.getExpectedDelayMicros() / DELAY_STEP_MICROS : 0;
    return ((100 - leaderPercent + delayStepCount) << Integer.SIZE)
        + Endpoints.getNodeId(candidate.memberId);
  }
}
