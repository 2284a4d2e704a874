package io.intervalkv.simulation.cluster;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.NodeState;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.message.ReplicaStatus;
import io.intervalkv.server.restart.RestartQuorum;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Performs the repairs that docs/operations.md leaves to an operator. */
public final class SimulatedOperator {
  private final SimulatedCluster cluster;
  private final Set<NodeAddress> replacedAddresses = new HashSet<>();

  public SimulatedOperator(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /**
   * Adds one node for each lost or leaving node that still has replicas.
   *
   * @param map has no move, and the planner would start none
   */
  public void addReplacementNodes(ClusterMap map) {
    for (SimulatedNode node : List.copyOf(cluster.getNodes())) {
      NodeInfo member = node.findMember(map).orElse(null);
      if (member != null
          && (node.isLost() ? member.isDown() : member.state() != NodeState.ACTIVE)
          && !map.listHostedShards(member.nodeId()).isEmpty()
          && replacedAddresses.add(member.address())) {
        cluster.addNode(member.zone(), member.loopCount());
      }
    }
  }

  /**
   * Restarts on an empty disk each machine that was removed and added again, and has then stopped
   * because it started with its earlier node id.
   */
  public void restartMembers(ClusterMap map) {
    for (SimulatedNode node : cluster.getNodes()) {
      NodeInfo member = node.findMember(map).orElse(null);
      if (node.isRemoved()
          && member != null
          && member.nodeId() > cluster.getConfiguration().loopCounts().size()
          && isMemberRequired(member, map)) {
        node.wipeDisk();
        node.start();
      }
    }
  }

  /** With {@link RestartQuorum#ALL}, a restarted replica also waits for a member that leaves. */
  private boolean isMemberRequired(NodeInfo member, ClusterMap map) {
    return member.state() != NodeState.REMOVING
        || (cluster.getConfiguration().restartQuorum() == RestartQuorum.ALL
            && map.listHostedShards(member.nodeId()).stream().anyMatch(this::isAwaitingReports));
  }

  private boolean isAwaitingReports(ShardInfo shard) {
    List<ReplicaStatus.Role> roles =
        cluster.getNodes().stream()
            .filter(SimulatedNode::isRunning)
            .flatMap(node -> node.getReplicas().stream())
            .filter(replica -> replica.shardId() == shard.shardId())
            .map(ReplicaStatus::role)
            .toList();
    return roles.contains(ReplicaStatus.Role.RECOVERING)
        && !roles.contains(ReplicaStatus.Role.LEADER);
  }
}
