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
 * Selects the leader of a shard: its preferred leader, unless that node is clearly less healthy
 * than another one. Equally healthy nodes share the leaderships, because one node alone could not
 * serve a burst at the cluster's peak rate.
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
                .thenComparingLong(id -> healthByEndpoint.apply(id).getDelayMicros())
                .thenComparing(Comparator.naturalOrder()));

    boolean isRankTooHigh = rankOrder.compare(bestId, leaderId) < 0;
    // The preferred leader may not reach the target.
    if (shard.move() != null && !isRankTooHigh) {
      return leaderId;
    }
    if (shard.shardId() == ClusterMap.METADATA_SHARD_ID || !map.hasSeparateMachines(shard)) {
      if (candidateIds.contains(preferredId)) {
        return preferredId;
      }
      return isRankTooHigh ? bestId : leaderId;
    }
    if (isTransferExpensive && !isRankTooHigh) {
      return leaderId;
    }
    NodeHealth best = healthByEndpoint.apply(bestId);
    // The nodes that are about as healthy as the best one. A successor has half the margin, and is
    // not overloaded unless the shard belongs to its share.
    List<Integer> healthyIds =
        candidateIds.stream()
            .filter(id -> rankOrder.compare(id, bestId) == 0)
            .filter(
                id ->
                    healthByEndpoint.apply(id).getDelayMicros()
                        <= best.getDelayMicros()
                            + computeMarginMicros(best, settings) / (id == leaderId ? 1 : 2))
            .filter(
                id ->
                    id == leaderId
                        || id == preferredId
                        || isRankTooHigh
                        || !healthByEndpoint.apply(id).isOverloaded())
            .sorted()
            .toList();
    if (healthyIds.contains(preferredId)) {
      return preferredId;
    }
    return healthyIds.isEmpty() || healthyIds.contains(leaderId)
        ? leaderId
        : healthyIds.get(shard.shardId() % healthyIds.size());
  }

  private static long computeMarginMicros(
      NodeHealth health, FailureDetectionSettings.Leadership settings) {
    return TimeUnit.MICROSECONDS.convert(settings.switchMargin())
        + health.getDelayMicros() * settings.switchPercent() / 100;
  }
}
