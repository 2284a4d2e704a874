package io.intervalkv.server.placement;

import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.ReplicaMove;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.server.placement.Layout.Step;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Starts the steps of the {@link GoalPlanner} that the limits on concurrent moves allow. A move
 * between available nodes must by itself improve the zones of its shard or the balance of the two
 * nodes, or bring a replica to its group or its target loop, so the moves come to an end.
 */
final class MovePlanner {
  private final MapDraft draft;
  private final int maxMovesPerNode;
  private final Layout layout;
  private final Map<Integer, Integer> incomingCounts = new HashMap<>();
  private final Map<Integer, Integer> outgoingCounts = new HashMap<>();

  MovePlanner(MapDraft draft, int maxMovesPerNode) {
    this.draft = draft;
    this.maxMovesPerNode = maxMovesPerNode;
    this.layout = new Layout(draft);
  }

  void startMoves(Predicate<NodeInfo> isValidSource, Predicate<NodeInfo> isValidTarget) {
    draft.listShards().forEach(this::countMove);
    Set<Integer> visitedShardIds = new HashSet<>();
    for (Step step : GoalPlanner.listSteps(draft, isValidTarget)) {
      ShardInfo shard = Objects.requireNonNull(draft.findShard(step.shardId()));
      // The later steps of a shard assume that its first has ended.
      if (visitedShardIds.add(step.shardId())
          && shard.move() == null
          && isValidSource.test(draft.getHost(step.source()))
          && isValidTarget.test(step.target())
          && isWithinLimits(shard, step)
          && isImprovement(step)) {
        ShardInfo moving =
            shard.withMove(new ReplicaMove(step.source(), step.getTargetEndpoint(), false));
        draft.putShard(moving);
        layout.applyStep(step);
        countMove(moving);
      }
    }
  }

  private void countMove(ShardInfo shard) {
    ReplicaMove move = shard.move();
    // The move of a shard without a majority makes no progress, and must not block others.
    if (move != null && !move.isCancelled() && draft.hasMajority(shard)) {
      incomingCounts.merge(Endpoints.getNodeId(move.target()), 1, Integer::sum);
      outgoingCounts.merge(findSenderId(shard), 1, Integer::sum);
    }
  }

  /** Returns the node that probably leads the shard. */
  private int findSenderId(ShardInfo shard) {
    return shard.replicas().stream()
        .map(draft::getHost)
        .filter(node -> !node.isDown())
        .findFirst()
        .orElseThrow()
        .nodeId();
  }

  private boolean isWithinLimits(ShardInfo shard, Step step) {
    return incomingCounts.getOrDefault(step.target().nodeId(), 0) < maxMovesPerNode
        && outgoingCounts.getOrDefault(findSenderId(shard), 0) < maxMovesPerNode;
  }

  private boolean isImprovement(Step step) {
    NodeInfo source = draft.getHost(step.source());
    return step.isGroupMove()
        || !source.isAvailable()
        || source.nodeId() == step.target().nodeId()
        || layout.compareZones(step.shardId(), step.source(), step.target().zone()) < 0
        || layout.getLoad(source) > layout.getLoad(step.target()) + 1;
  }
}
