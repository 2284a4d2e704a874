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

/** One step of repair and rebalancing: a pure function of the cluster map. */
public final class PlacementPlanner {
  private PlacementPlanner() {}

  /** Cancels and starts moves, drops nodes whose removal is complete, and balances the leaders. */
  public static void planChanges(MapDraft draft, int maxMovesPerNode) {
    cancelMoves(draft);
    removeEmptyNodes(draft);
    new MovePlanner(draft, maxMovesPerNode).startMoves();
    List<ShardInfo> shards = draft.listShards();
    assignLeaders(draft, shards.subList(0, 1));
    assignLeaders(draft, shards.subList(1, shards.size()));
  }

  private static void cancelMoves(MapDraft draft) {
    for (ShardInfo shard : draft.listShards()) {
      ReplicaMove move = shard.move();
      if (move != null && !move.isCancelled() && !draft.getHost(move.target()).isAvailable()) {
        draft.putShard(shard.withMove(new ReplicaMove(move.source(), move.target(), true)));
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
