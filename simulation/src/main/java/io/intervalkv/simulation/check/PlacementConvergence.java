package io.intervalkv.simulation.check;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.NodeState;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.message.ReplicaStatus;
import io.intervalkv.server.placement.MapDraft;
import io.intervalkv.server.placement.PlacementPlanner;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.runtime.Scheduler;
import io.intervalkv.simulation.runtime.SimulationFailure;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Waits until no replica has to move, and all nodes host exactly what the latest map demands. */
public final class PlacementConvergence {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);

  private final SimulatedCluster cluster;
  private final Set<NodeAddress> replacedAddresses = new HashSet<>();

  private PlacementConvergence(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Like an operator, it adds a node for each one whose replicas have no other node to go to. */
  public static ClusterMap waitForConvergence(SimulatedCluster cluster) {
    PlacementConvergence convergence = new PlacementConvergence(cluster);
    Scheduler scheduler = cluster.getScheduler();
    long deadlineNanos = scheduler.getNowNanos() + SimulatedCluster.PROGRESS_TIMEOUT.toNanos();
    while (true) {
      ClusterMap map = cluster.findLatestMap().orElseThrow();
      boolean isFinal = convergence.isPlanFinal(map);
      if (isFinal) {
        convergence.replaceStuckNodes(map);
      }
      restartMembers(cluster, map);
      if (isFinal && cluster.getNodes().stream().allMatch(node -> hasConverged(node, map))) {
        return map;
      }
      if (scheduler.getNowNanos() > deadlineNanos) {
        throw new SimulationFailure(
            "the placement does not converge in epoch %d: %s; %s; %s"
                .formatted(
                    map.getEpoch(), map.getNodes(), map.listAllShards(), cluster.getNodes()));
      }
      scheduler.advanceTime(CHECK_INTERVAL);
    }
  }

  private boolean isPlanFinal(ClusterMap map) {
    MapDraft draft = new MapDraft(map);
    PlacementPlanner.planChanges(
        draft, cluster.getConfiguration().tuning().membership().maxMovesPerNode());
    return draft.buildMap().getEpoch() == map.getEpoch()
        && map.listAllShards().stream().allMatch(shard -> shard.move() == null);
  }

  private void replaceStuckNodes(ClusterMap map) {
    for (SimulatedNode node : List.copyOf(cluster.getNodes())) {
      NodeInfo member = map.findNode(node.getConfig().advertisedAddress()).orElse(null);
      if (member != null
          && (node.isLost() ? member.isDown() : member.state() != NodeState.ACTIVE)
          && !map.listHostedShards(member.nodeId()).isEmpty()
          && replacedAddresses.add(member.address())) {
        cluster.addNode(member.zone(), member.loopCount());
      }
    }
  }

  /** A machine that was removed and added again may have started with its earlier node id. */
  public static void restartMembers(SimulatedCluster cluster, ClusterMap map) {
    for (SimulatedNode node : cluster.getNodes()) {
      NodeInfo member = map.findNode(node.getConfig().advertisedAddress()).orElse(null);
      if (node.isRemoved()
          && member != null
          && member.nodeId() > cluster.getConfiguration().loopCounts().size()
          && member.state() != NodeState.REMOVING) {
        node.wipeDisk();
        node.start();
      }
    }
  }

  private static boolean hasConverged(SimulatedNode node, ClusterMap map) {
    NodeInfo member = map.findNode(node.getConfig().advertisedAddress()).orElse(null);
    if (member == null) {
      return !node.isRunning();
    }
    List<Integer> shardIds =
        map.listHostedShards(member.nodeId()).stream().map(ShardInfo::shardId).toList();
    if (node.isLost()) {
      return shardIds.isEmpty();
    }
    return !member.isDown()
        && (member.state() == NodeState.ACTIVE || shardIds.isEmpty())
        && node.isRecovered()
        && node.listMaps().stream().allMatch(loopMap -> loopMap.getEpoch() == map.getEpoch())
        && node.getReplicas().stream()
            .map(ReplicaStatus::shardId)
            .sorted()
            .toList()
            .equals(shardIds)
        && shardIds.containsAll(node.getDisk().listStoredShardIds());
  }
}
