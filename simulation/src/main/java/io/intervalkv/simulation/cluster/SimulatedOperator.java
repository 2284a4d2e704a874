package io.intervalkv.simulation.cluster;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.NodeState;
import io.intervalkv.server.formation.ClusterSource;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Performs the repairs that docs/operations.md leaves to an operator. */
public final class SimulatedOperator {
  private final SimulatedCluster cluster;
  private final Set<NodeAddress> replacedAddresses = new HashSet<>();
  private boolean haveFaultsStopped;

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
          && (node.isMemberLost(member) ? member.isDown() : member.state() != NodeState.ACTIVE)
          && !map.listHostedShards(member.nodeId()).isEmpty()
          && replacedAddresses.add(member.address())) {
        cluster.addNode(member.zone(), member.loopCount());
      }
    }
  }

  /**
   * Returns whether {@code node} runs with an empty disk, is no member, and has no running member
   * in its flags. It knows no address of the cluster, and the cluster knows none of it.
   */
  public boolean isJoinRequired(SimulatedNode node, ClusterMap map) {
    return node.isRunning()
        && node.listMaps().isEmpty()
        && node.findMember(map).isEmpty()
        && !hasRunningContact(node, map);
  }

  /**
   * Restarts with {@code --cluster-id} each empty node that cannot join without it: no contact is a
   * running member, or one is neither a present nor a former member. All others must join unaided.
   */
  private void configureRequiredClusterIds(ClusterMap map) {
    for (SimulatedNode node : cluster.getNodes()) {
      if (node.getConfig().clusterId() == 0
          && node.isRunning()
          && node.listMaps().isEmpty()
          && (!hasRunningContact(node, map) || hasUnverifiableContact(node, map))) {
        cluster.getScheduler().getTrace().recordEvent("operator.set_cluster_id", node.getMachine());
        cluster.setClusterId(node, map.getClusterId());
        node.kill();
        node.start();
      }
    }
  }

  private boolean hasRunningContact(SimulatedNode node, ClusterMap map) {
    return cluster.getNodes().stream()
        .filter(other -> !other.equals(node) && other.isRunning())
        .filter(other -> other.findMember(map).isPresent())
        .map(other -> other.getConfig().advertisedAddress())
        .anyMatch(node.getConfig().cluster().contacts()::contains);
  }

  private static boolean hasUnverifiableContact(SimulatedNode node, ClusterMap map) {
    return node.getConfig().cluster().contacts().stream()
        .filter(address -> !address.equals(node.getConfig().advertisedAddress()))
        .anyMatch(
            address ->
                map.findNode(address).isEmpty() && !map.getRemovedAddresses().contains(address));
  }

  public void restartWithJoin(SimulatedNode node) {
    cluster
        .getScheduler()
        .getTrace()
        .recordEvent("operator.restarted_with_join", node.getMachine());
    cluster.setClusterSource(node, new ClusterSource.Join(cluster.listAddresses()));
    node.kill();
    node.start();
  }

  /** Calls {@link #configureRequiredClusterIds} now and after each {@code interval}. */
  public void configureClusterIdsPeriodically(Duration interval) {
    cluster.findLatestMap().ifPresent(this::configureRequiredClusterIds);
    cluster
        .getScheduler()
        .schedule(interval.toNanos(), () -> configureClusterIdsPeriodically(interval));
  }

  /** Runs each confirmation that {@code status} names, also if that loses commits. */
  public void acceptDataLossPeriodically(Duration interval) {
    for (SimulatedNode node : cluster.getNodes()) {
      if (node.hasSuspectReplica()) {
        node.confirmDiskAcceptingDataLoss();
      } else if (node.isConfirmationRequired()) {
        node.confirmDisk();
      }
    }
    cluster.getScheduler().schedule(interval.toNanos(), () -> acceptDataLossPeriodically(interval));
  }

  /** From now on, the shards must recover without a confirmation unless a machine does not run. */
  public void recordEndOfFaults() {
    haveFaultsStopped = true;
  }

  /**
   * Confirms each disk for which {@code status} would name the command, unless it was rolled back
   * or a second process has the node's id. The operator cannot see corruption, and so confirms a
   * corrupt disk too. A possible loss is accepted only if the logs have lost nothing. A promise to
   * a witness that may still run is ended only once no rollback can follow.
   */
  public void confirmDisksPeriodically(Duration interval) {
    if (!haveFaultsStopped || !cluster.getNodes().stream().allMatch(SimulatedNode::isRunning)) {
      for (SimulatedNode node : cluster.getNodes()) {
        if (node.hasPromisedReplica() && !haveFaultsStopped) {
          continue;
        }
        if (node.hasSuspectReplica() && !node.isMissingLogData()) {
          node.confirmDiskAcceptingDataLoss();
        } else if (node.isConfirmationRequired() && node.isConfirmableInGoodFaith()) {
          node.confirmDisk();
        }
      }
    }
    cluster.getScheduler().schedule(interval.toNanos(), () -> confirmDisksPeriodically(interval));
  }
}
