package io.intervalkv.server.placement;

import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.NodeState;
import io.intervalkv.protocol.cluster.ReplicaMove;
import io.intervalkv.protocol.cluster.ShardInfo;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/** One step of repair and rebalancing: a pure function of its arguments. */
public final class PlacementPlanner {
  private PlacementPlanner() {}

  /** Plans for a cluster from which no node has reported. */
  public static void planChanges(MapDraft draft, int maxMovesPerNode) {
    planChanges(draft, maxMovesPerNode, ClusterCondition.UNKNOWN);
  }

  /** Cancels and starts moves, drops nodes whose removal is complete, and balances the leaders. */
  public static void planChanges(MapDraft draft, int maxMovesPerNode, ClusterCondition condition) {
    Set<Integer> refusingNodeIds = condition.refusingNodeIds();
    Predicate<NodeInfo> isValidTarget =
        node -> node.isAvailable() && !refusingNodeIds.contains(node.nodeId());
    Predicate<NodeInfo> mayReportBack =
        node -> node.isDown() && refusingNodeIds.contains(node.nodeId());
    cancelMoves(draft, isValidTarget, mayReportBack);
    removeEmptyNodes(draft);
    new MovePlanner(draft, maxMovesPerNode, condition)
        .startMoves(
            mayReportBack.negate(),
            isValidTarget.and(node -> condition.getCapacity(node.nodeId()) > 0));
    List<ShardInfo> shards = draft.listShards();
    assignLeaders(draft, shards.subList(0, 1));
    assignLeaders(draft, shards.subList(1, shards.size()));
  }

  /** Only a cancellation ends a move that balances, if its leader does not reach the target. */
  private static void cancelMoves(
      MapDraft draft, Predicate<NodeInfo> isValidTarget, Predicate<NodeInfo> mayReportBack) {
    for (ShardInfo shard : draft.listShards()) {
      ReplicaMove move = shard.move();
      if (move != null
          && !move.isCancelled()
          && !isValidTarget.test(draft.getHost(move.target()))
          && (draft.getHost(move.source()).isAvailable()
              || !mayReportBack.test(draft.getHost(move.target())))) {
        draft.cancelMove(shard);
      }
    }
  }

  private static void removeEmptyNodes(MapDraft draft) {
    Set<Integer> hostIds = new HashSet<>();
    draft
        .listShards()
        .forEach(shard -> shard.listMembers().forEach(id -> hostIds.add(Endpoints.getNodeId(id))));
    for (NodeInfo node : draft.listNodes()) {
      if (node.state() == NodeState.REMOVING && !hostIds.contains(node.nodeId())) {
        draft.removeNode(node.nodeId());
      }
    }
  }

  /** A moving shard keeps its preferred leader, which a target inherits from its source. */
  private static void assignLeaders(MapDraft draft, List<ShardInfo> shards) {
    List<List<Integer>> replicaLists = new ArrayList<>();
    for (ShardInfo shard : shards) {
      replicaLists.add(
          shard.move() == null
              ? new ArrayList<>(shard.replicas())
              : shard.listPlannedReplicas().subList(0, 1));
    }
    LeaderBalancer.balanceLeaders(
        replicaLists, nodeId -> Objects.requireNonNull(draft.findNode(nodeId)).getLeaderRank());
    for (int index = 0; index < shards.size(); index++) {
      if (shards.get(index).move() == null) {
        draft.putShard(shards.get(index).withPreferredLeader(replicaLists.get(index).getFirst()));
      }
    }
  }
}
