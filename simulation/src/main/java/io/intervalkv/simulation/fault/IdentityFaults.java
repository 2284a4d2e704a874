package io.intervalkv.simulation.fault;

import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedDisk;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.runtime.Draws;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** Lets a second disk, or a second process, claim the id of a node. */
final class IdentityFaults {
  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final RepairScheduler repairs;
  private final NetworkFaults networkFaults;

  IdentityFaults(
      SimulatedCluster cluster,
      RandomGenerator random,
      RepairScheduler repairs,
      NetworkFaults networkFaults) {
    this.cluster = cluster;
    this.random = random;
    this.repairs = repairs;
    this.networkFaults = networkFaults;
  }

  /**
   * Starts a second machine for {@code node}, usually while the first is paused. A partition then
   * gives each of them some of the other machines. Finally the node restarts on either disk.
   */
  void duplicateNode(SimulatedNode node, boolean isClone, Duration duration) {
    if (!DiskDamage.isInFormedCluster(node) || !cluster.canWipeDisk(node)) {
      return;
    }
    if (Draws.drawChance(random, 0.7)) {
      node.pause(duration);
    }
    SimulatedNode duplicate =
        cluster.startDuplicate(
            node, isClone ? node.getDisk().copyBlocks() : node.createEmptyDisk());
    if (random.nextBoolean()) {
      cluster.getNetwork().resetConnections(node.getMachine());
    }
    repairs.scheduleFault(
        duration,
        () -> networkFaults.separateMachines(node.getMachine(), duplicate.getMachine(), duration));
    repairs.scheduleRepair(
        duration.multipliedBy(random.nextInt(2, 4)),
        () -> {
          duplicate.loseMachine();
          node.replaceDisk(random.nextBoolean() ? node.getDisk() : duplicate.getDisk());
          node.setSecondDisk(false);
          node.start();
        });
  }

  /**
   * Starts nodes without their volumes, and later with them. The empty disk of a single node can be
   * admitted, which outdates its volume. If each shard lacks a majority of its volumes, none can.
   */
  void unmountVolumes(SimulatedNode node, Duration duration) {
    List<SimulatedNode> nodes = cluster.getNodes();
    if (random.nextBoolean()) {
      if (DiskDamage.isInFormedCluster(node) && cluster.canWipeDisk(node)) {
        runWithoutVolumes(List.of(node), duration);
      }
    } else if (nodes.stream()
        .allMatch(other -> DiskDamage.isInFormedCluster(other) && !other.hasSecondDisk())) {
      int minorityCount = cluster.getConfiguration().replicationFactor() / 2;
      runWithoutVolumes(Draws.drawSubset(random, nodes, nodes.size() - minorityCount), duration);
    }
  }

  private void runWithoutVolumes(List<SimulatedNode> nodes, Duration duration) {
    boolean isAdmissionPossible = nodes.size() == 1;
    cluster
        .getScheduler()
        .getTrace()
        .recordEvent(
            isAdmissionPossible ? "node.absent_volume" : "node.absent_majority_of_volumes",
            nodes.stream().map(SimulatedNode::getMachine).toList());
    List<SimulatedDisk> volumes = nodes.stream().map(SimulatedNode::unmountVolume).toList();
    nodes.forEach(SimulatedNode::start);
    repairs.scheduleRepair(
        duration,
        () -> {
          for (int index = 0; index < nodes.size(); index++) {
            nodes.get(index).mountVolume(volumes.get(index));
          }
          if (isAdmissionPossible) {
            nodes.getFirst().replaceDisk(volumes.getFirst());
          }
          nodes.forEach(SimulatedNode::start);
        });
  }
}
