package io.intervalkv.server.placement;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.NodeState;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.message.Request;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies the requests of administrators and nodes to a draft. Each one is idempotent. */
public final class MembershipChanges {
  private MembershipChanges() {}

  /** Returns null, or the reason why {@code request} is refused and has no effect. */
  public static @Nullable String applyRequest(MapDraft draft, Request.MembershipRequest request) {
    switch (request) {
      case Request.ListNodes _, Request.ReportNode _ -> {}
      case Request.SetNodeState change -> {
        return setNodeState(draft, change.nodeId(), change.state());
      }
      case Request.AddNode addition -> {
        return addNode(draft, addition.node());
      }
      case Request.ReportNodeHealth report -> {
        NodeInfo node = draft.findNode(report.nodeId());
        if (node != null) {
          draft.putNode(node.withIsDown(report.isDown()));
        }
      }
      case Request.RaiseLoopCount change -> {
        return raiseLoopCount(draft, change.nodeId(), change.loopCount());
      }
      case Request.ReportRelease report -> Finalization.recordRelease(draft, report);
      case Request.FinalizeUpgrade upgrade -> {
        return Finalization.startFinalization(draft, upgrade.formatVersion());
      }
      case Request.SetGrant grant -> {
        return draft.changeAccessList(
            list -> list.withGrant(grant.name(), grant.namespace(), grant.level()));
      }
      case Request.SetRevocation change -> {
        return draft.changeAccessList(
            list -> list.withRevocation(change.name(), change.isRevoked()));
      }
      case Request.ReportMove report -> {
        ShardInfo shard = draft.findShard(report.shardId());
        if (shard != null && shard.move() != null && shard.generation() == report.generation()) {
          draft.putShard(shard.endMove(report.isCompleted()));
        }
      }
      case Request.ReportVoters report -> {
        return adoptVoters(draft, report);
      }
    }
    return null;
  }

  /**
   * If a voter's node cannot be listed, this only raises the generation, so that the leader moves
   * that replica back. Its node then deletes it, which only a minority may do.
   */
  private static @Nullable String adoptVoters(MapDraft draft, Request.ReportVoters report) {
    ShardInfo shard = draft.findShard(report.shardId());
    if (shard == null || report.generation() <= shard.generation()) {
      return null;
    }
    if (Set.copyOf(report.voters()).size() != shard.replicas().size()) {
      return "shard %d cannot have the voters %s".formatted(shard.shardId(), report.voters());
    }
    report.nodes().forEach(draft::restoreNode);
    List<Integer> keptIds = shard.replicas().stream().filter(report.voters()::contains).toList();
    List<Integer> replicas;
    if (report.voters().stream()
        .allMatch(id -> keptIds.contains(id) || hasSameHost(draft, report, id))) {
      replicas = Stream.concat(keptIds.stream(), report.voters().stream()).distinct().toList();
    } else if (2 * keptIds.size() > shard.replicas().size()) {
      replicas = shard.replicas();
    } else {
      return "the map lacks the nodes of most voters of shard " + shard.shardId();
    }
    draft.putShard(
        new ShardInfo(shard.shardId(), shard.range(), replicas, null, report.generation() + 1));
    return null;
  }

  /** Another node may have the address, or after a confirmation in format 6 the id. */
  private static boolean hasSameHost(MapDraft draft, Request.ReportVoters report, int endpoint) {
    NodeInfo host = draft.findNode(Endpoints.getNodeId(endpoint));
    return host != null
        && Endpoints.getLoopIndex(endpoint) < host.loopCount()
        && report.nodes().stream()
            .anyMatch(
                node -> node.nodeId() == host.nodeId() && node.address().equals(host.address()));
  }

  private static @Nullable String findLoopCountError(int loopCount) {
    return loopCount < 1 || loopCount > Endpoints.MAX_LOOP_COUNT
        ? "loop count " + loopCount + " is outside 1 to " + Endpoints.MAX_LOOP_COUNT
        : null;
  }

  private static @Nullable String addNode(MapDraft draft, NodeInfo node) {
    String error = findLoopCountError(node.loopCount());
    // A node that lacks the active format learns that from the map in the reply.
    if (error == null
        && node.release().formats().containsVersion(draft.getFormat().activeVersion())
        && draft.listNodes().stream()
            .noneMatch(member -> member.address().equals(node.address()))) {
      draft.addNode(node);
    }
    return error;
  }

  private static @Nullable String raiseLoopCount(MapDraft draft, int nodeId, int loopCount) {
    String error = findLoopCountError(loopCount);
    NodeInfo node = draft.findNode(nodeId);
    if (error == null && node != null && loopCount > node.loopCount()) {
      draft.putNode(node.withLoopCount(loopCount));
    }
    return error;
  }

  private static @Nullable String setNodeState(MapDraft draft, int nodeId, NodeState state) {
    NodeInfo node = draft.findNode(nodeId);
    if (node == null) {
      if (!draft.wasRemoved(nodeId)) {
        return "the cluster has no node " + nodeId;
      }
      return state == NodeState.REMOVING ? null : "node " + nodeId + " was removed";
    }
    if (state != NodeState.ACTIVE && node.state() == NodeState.ACTIVE) {
      String error = findEvacuationError(draft, node.withState(state));
      if (error != null) {
        return error;
      }
    }
    draft.putNode(node.withState(state));
    return null;
  }

  /**
   * Returns why the replicas of {@code nodeId} cannot move to the nodes that are not in {@code
   * unreachableNodeIds}, or null. The map marks a node as down only after the rebuild delay.
   */
  public static @Nullable String findEvacuationError(
      ClusterMap map, int nodeId, NodeState state, Collection<Integer> unreachableNodeIds) {
    MapDraft draft = new MapDraft(map);
    unreachableNodeIds.forEach(id -> applyRequest(draft, new Request.ReportNodeHealth(id, true)));
    return findEvacuationError(
        draft, Objects.requireNonNull(draft.findNode(nodeId)).withState(state));
  }

  private static @Nullable String findEvacuationError(MapDraft draft, NodeInfo node) {
    List<NodeInfo> remainingNodes =
        draft.listNodes().stream()
            .filter(other -> other.nodeId() != node.nodeId() && other.state() == NodeState.ACTIVE)
            // A node that is down serves no replica, so its change may wait for another's restart.
            .filter(other -> !other.isDown() || node.isDown())
            .toList();
    int replicationFactor = draft.listShards().getFirst().replicas().size();
    if (remainingNodes.size() < replicationFactor) {
      return "without node %d, %d active nodes would remain for %d replicas per shard; add a node first, or restart one that is down"
          .formatted(node.nodeId(), remainingNodes.size(), replicationFactor);
    }
    if (MapDraft.mayLoseZone(node)) {
      return null;
    }
    Layout layout = new Layout(draft);
    for (ShardInfo shard : draft.listShards()) {
      int shardId = shard.shardId();
      int source = layout.findReplica(shardId, node);
      if (source != Endpoints.NONE
          && remainingNodes.stream()
              .noneMatch(
                  target ->
                      layout.findReplica(shardId, target) == Endpoints.NONE
                          && layout.compareZones(shardId, source, target.zone()) <= 0)) {
        return "without node %d, more replicas of shard %d would share a zone; add a node in zone \"%s\" or in a new zone first, or restart one that is down"
            .formatted(node.nodeId(), shardId, node.zone());
      }
    }
    return null;
  }
}
