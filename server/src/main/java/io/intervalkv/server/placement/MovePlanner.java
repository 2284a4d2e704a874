package io.intervalkv.server.placement;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.NodeState;
import io.intervalkv.protocol.cluster.ReplicaMove;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.server.placement.Layout.Step;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Starts the steps of the {@link GoalPlanner} that the limits on concurrent moves allow. A move
 * between available nodes must by itself improve the zones of its shard or the balance of the two
 * nodes, or bring a replica to its group or its target loop, so the moves come to an end. Such a
 * balancing move is cancelled if it blocks a drain or a rebuild.
 */
final class MovePlanner {
  private record RunningMove(
      ShardInfo shard, int senderId, int targetId, boolean isBalancing, boolean isUnreached) {}

  private final MapDraft draft;
  private final int maxMovesPerNode;
  private final ClusterCondition condition;
  private final Layout layout;
  private final List<RunningMove> runningMoves = new ArrayList<>();

  MovePlanner(MapDraft draft, int maxMovesPerNode, ClusterCondition condition) {
    this.condition = condition;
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
      if (!visitedShardIds.add(step.shardId())
          || !canProgress(shard)
          || !isValidSource.test(draft.getHost(step.source()))
          || !isValidTarget.test(step.target())) {
        continue;
      }
      int senderId = findSenderId(shard);
      NodeInfo source = draft.getHost(step.source());
      // Each limit applies to the moves that its predicate selects. The replicas of a lost node
      // are rebuilt on all targets at once, since the surviving replicas pace their total rate. An
      // operator can remove such a node long before the map marks it as down.
      boolean mayBeLost = source.isDown() || source.state() == NodeState.REMOVING;
      List<Predicate<RunningMove>> limits =
          List.of(
              move ->
                  move.targetId == step.target().nodeId()
                      && (!move.isUnreached || move.senderId == senderId),
              move -> move.senderId == senderId && !move.isUnreached && !mayBeLost);
      if (source.isDown()
          || (!source.isAvailable()
              && condition.capacitiesByNodeId().containsKey(step.target().nodeId()))) {
        preemptBalancingMoves(shard, limits);
      }
      if (shard.move() == null
          && limits.stream().noneMatch(this::isExhausted)
          && hasSpace(step.target().nodeId())
          && isImprovement(step)) {
        ShardInfo moving =
            shard.withMove(new ReplicaMove(step.source(), step.getTargetEndpoint(), false));
        draft.putShard(moving);
        layout.applyStep(step);
        countMove(moving);
      }
    }
  }

  /** Cancels the moves that block a step of {@code shard}, if they all only balance. */
  private void preemptBalancingMoves(ShardInfo shard, List<Predicate<RunningMove>> limits) {
    if (limits.stream().anyMatch(limit -> isExhausted(limit.and(move -> !move.isBalancing)))) {
      return;
    }
    if (shard.move() != null) {
      cancelBalancingMove(move -> move.shard.shardId() == shard.shardId());
      return;
    }
    for (Predicate<RunningMove> limit : limits) {
      while (isExhausted(limit)) {
        cancelBalancingMove(limit);
      }
    }
  }

  private void cancelBalancingMove(Predicate<RunningMove> selector) {
    runningMoves.stream()
        .filter(selector.and(RunningMove::isBalancing))
        .findFirst()
        .ifPresent(
            move -> {
              runningMoves.remove(move);
              draft.cancelMove(move.shard);
            });
  }

  private void countMove(ShardInfo shard) {
    ReplicaMove move = shard.move();
    // A move without progress must not block others.
    if (move != null && !move.isCancelled() && canProgress(shard)) {
      runningMoves.add(
          new RunningMove(
              shard,
              findSenderId(shard),
              Endpoints.getNodeId(move.target()),
              draft.getHost(move.source()).isAvailable(),
              condition.isUnreached(Endpoints.getNodeId(move.target()), shard.shardId())));
    }
  }

  private boolean canProgress(ShardInfo shard) {
    return draft.hasMajority(shard) && !condition.stalledShardIds().contains(shard.shardId());
  }

  /**
   * Counts each running copy of a data shard whole, so a further one may wait until those have
   * ended.
   */
  private boolean hasSpace(int targetId) {
    return runningMoves.stream()
            .filter(
                move ->
                    move.targetId == targetId
                        && !move.isUnreached
                        && move.shard.shardId() != ClusterMap.METADATA_SHARD_ID)
            .count()
        < condition.getCapacity(targetId);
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

  private boolean isExhausted(Predicate<RunningMove> limit) {
    return runningMoves.stream().filter(limit).count() >= maxMovesPerNode;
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
