package io.intervalkv.simulation.check;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.NodeState;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.message.ReplicaStatus;
import io.intervalkv.server.placement.MapDraft;
import io.intervalkv.server.placement.PlacementPlanner;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.cluster.SimulatedOperator;
import io.intervalkv.simulation.runtime.Scheduler;
import io.intervalkv.simulation.runtime.SimulationFailure;
import java.time.Duration;
import java.util.List;

/** Waits until no replica has to move, and all nodes host exactly what the latest map demands. */
public final class PlacementConvergence {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);

  private PlacementConvergence() {}

  /** A {@link SimulatedOperator} acts meanwhile. */
  public static ClusterMap waitForConvergence(SimulatedCluster cluster) {
    SimulatedOperator operator = new SimulatedOperator(cluster);
    Scheduler scheduler = cluster.getScheduler();
    long deadlineNanos = scheduler.getNowNanos() + SimulatedCluster.PROGRESS_TIMEOUT.toNanos();
    while (true) {
      ClusterMap map = cluster.findLatestMap().orElseThrow();
      boolean isFinal = isPlanFinal(cluster, map);
      if (isFinal) {
        operator.addReplacementNodes(map);
        List<SimulatedNode> pendingNodes =
            cluster.getNodes().stream().filter(node -> !hasConverged(node, map)).toList();
        if (pendingNodes.isEmpty()) {
          return map;
        }
        // All members must have converged without these machines.
        if (pendingNodes.stream().allMatch(node -> operator.isJoinRequired(node, map))) {
          pendingNodes.forEach(operator::restartWithJoin);
        }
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

  private static boolean isPlanFinal(SimulatedCluster cluster, ClusterMap map) {
    MapDraft draft = new MapDraft(map);
    PlacementPlanner.planChanges(
        draft, cluster.getConfiguration().tuning().membership().maxMovesPerNode());
    return draft.buildMap().getEpoch() == map.getEpoch()
        && map.listAllShards().stream().allMatch(shard -> shard.move() == null);
  }

  private static boolean hasConverged(SimulatedNode node, ClusterMap map) {
    NodeInfo member = node.findMember(map).orElse(null);
    if (member == null) {
      return !node.isRunning();
    }
    List<Integer> shardIds =
        map.listHostedShards(member.nodeId()).stream().map(ShardInfo::shardId).toList();
    if (node.isMemberLost(member)) {
      return shardIds.isEmpty();
    }
    return !member.isDown()
        && (member.state() == NodeState.ACTIVE || shardIds.isEmpty())
        && node.isRecovered()
        && node.getLoops().size() == member.loopCount()
        && node.listMaps().stream().allMatch(loopMap -> loopMap.getEpoch() == map.getEpoch())
        && node.getReplicas().stream()
            .map(ReplicaStatus::shardId)
            .sorted()
            .toList()
            .equals(shardIds)
        && shardIds.containsAll(node.getDisk().listStoredShardIds());
  }
}
