package io.intervalkv.server.replica;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.server.peer.FailureDetectionSettings;
import io.intervalkv.server.peer.NodeHealth;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;

/**
 * Selects the leader of a shard. Each shard takes the healthiest of its nodes, and a node counts as
 * healthier the more shards it leads. That gathers the shards of a group on one node without any
 * agreement, and keeps them there until another one is clearly better.
 */
final class LeaderSelection {
  private LeaderSelection() {}

  /**
   * Returns one of {@code candidateIds}.
   *
   * @param candidateIds the present leader, and then the replicas that could take over
   * @param isTransferExpensive whether better health alone is no reason for a transfer
   */
  static int selectLeader(
      ClusterMap map,
      ShardInfo shard,
      List<Integer> candidateIds,
      boolean isTransferExpensive,
      IntFunction<NodeHealth> healthByEndpoint,
      FailureDetectionSettings.Leadership settings) {
    int leaderId = candidateIds.getFirst();
    int preferredId = shard.replicas().getFirst();
    Comparator<Integer> rankOrder = Comparator.comparingInt(id -> map.getHost(id).getLeaderRank());
    int bestId =
        Collections.min(
            candidateIds,
            rankOrder
                .thenComparingLong(id -> computeCostMicros(healthByEndpoint.apply(id), settings))
                .thenComparing(Comparator.naturalOrder()));

    boolean isRankTooHigh = rankOrder.compare(bestId, leaderId) < 0;
    if (shard.shardId() == ClusterMap.METADATA_SHARD_ID
        || !map.hasSeparateMachines(shard)
        || settings.maxBusyPercent() == 0) {
      if (candidateIds.contains(preferredId)) {
        return preferredId;
      }
      return isRankTooHigh ? bestId : leaderId;
    }
    if (isTransferExpensive && !isRankTooHigh) {
      return leaderId;
    }
    NodeHealth best = healthByEndpoint.apply(bestId);
    // The nodes that are about as healthy as the best one. The leader has twice the margin.
    List<Integer> healthyIds =
        candidateIds.stream()
            .filter(id -> rankOrder.compare(id, bestId) == 0)
            .filter(
                id ->
                    healthByEndpoint.apply(id).getDelayMicros()
                        <= best.getDelayMicros()
                            + (id == leaderId ? 2 : 1) * computeMarginMicros(best, settings))
            .sorted()
            .toList();
    if (healthyIds.stream().noneMatch(id -> healthByEndpoint.apply(id).isSaturated())) {
      return bestId;
    }
    if (healthyIds.contains(preferredId)) {
      return preferredId;
    }
    return healthyIds.contains(leaderId)
        ? leaderId
        : healthyIds.get(shard.shardId() % healthyIds.size());
  }

  private static long computeCostMicros(
      NodeHealth health, FailureDetectionSettings.Leadership settings) {
    return health.getDelayMicros()
        + computeMarginMicros(health, settings) * (100 - health.leaderPercent()) / 100;
  }

  private static long computeMarginMicros(
      NodeHealth health, FailureDetectionSettings.Leadership settings) {
    return TimeUnit.MICROSECONDS.convert(settings.switchMargin())
        + health.getDelayMicros() * settings.switchPercent() / 100;
  }
}
