package io.intervalkv.simulation.cluster;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.NodeState;
import java.time.Duration;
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
          && (node.isLost() || node.isRemoved()
              ? member.isDown()
              : member.state() != NodeState.ACTIVE)
          && !map.listHostedShards(member.nodeId()).isEmpty()
          && replacedAddresses.add(member.address())) {
        cluster.addNode(member.zone(), member.loopCount());
      }
    }
  }

  /**
   * Confirms each disk for which {@code status} would name the command, if the confirmation is
   * true: the disk has lost nothing, and no second process has the node's id.
   */
  public void confirmDisksPeriodically(Duration interval) {
    cluster.getNodes().stream()
        .filter(node -> node.isConfirmationRequired() && !node.isMissingData())
        .forEach(SimulatedNode::confirmDisk);
    cluster.getScheduler().schedule(interval.toNanos(), () -> confirmDisksPeriodically(interval));
  }
}
