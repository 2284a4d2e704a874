package io.intervalkv.simulation.fault;

import static io.intervalkv.simulation.runtime.Draws.drawDuration;
import static io.intervalkv.simulation.runtime.Draws.drawElement;
import static io.intervalkv.simulation.runtime.Draws.drawLogUniform;
import static io.intervalkv.simulation.runtime.Draws.drawSubset;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.network.Partition;
import io.intervalkv.simulation.runtime.Machine;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * Makes the nodes disagree about the cluster time, also in ways that no node can detect. That loses
 * the real-time order of versions, but must leave every read and default snapshot fresh.
 */
final class ClusterTimeFaults {
  private enum Kind {
    /** The raw clocks of some nodes gain or lose the same time. */
    RAW_CLOCK_JUMP,
    /** The same for the replicas of one shard, which are cut off from the other nodes. */
    RAW_CLOCK_JUMP_OF_SHARD,
    /** All nodes but one restart with earlier wall clocks, and are cut off from that one. */
    RESTART_BESIDE_SURVIVOR
  }

  private static final long MAX_JUMP_MICROS = TimeUnit.SECONDS.toMicros(2);

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final RepairScheduler repairs;

  ClusterTimeFaults(SimulatedCluster cluster, RandomGenerator random, RepairScheduler repairs) {
    this.cluster = cluster;
    this.random = random;
    this.repairs = repairs;
  }

  void scheduleFault() {
    repairs.scheduleFault(
        drawDuration(random, 500, 6000),
        () -> {
          injectFault(drawElement(random, List.of(Kind.values())));
          scheduleFault();
        });
  }

  /**
   * Repeatedly keeps nodes from the reference for longer than a lease. The raw clocks stay correct,
   * so real-time order holds.
   */
  void scheduleReferenceOutage() {
    repairs.scheduleFault(
        drawDuration(random, 1000, 12_000),
        () -> {
          injectReferenceOutage(drawDuration(random, 4000, 25_000));
          scheduleReferenceOutage();
        });
  }

  private void injectReferenceOutage(Duration duration) {
    List<SimulatedNode> group =
        listReplicaNodes(random.nextInt(cluster.getConfiguration().shardCount() + 1));
    cluster.getScheduler().getTrace().recordEvent("fault.reference_outage", "for " + duration);
    if (random.nextBoolean()) {
      separateNodes(group.stream().map(SimulatedNode::getMachine).toList(), duration);
      return;
    }
    List<SimulatedNode> hosts = listReplicaNodes(ClusterMap.METADATA_SHARD_ID);
    for (SimulatedNode host : drawSubset(random, hosts, random.nextInt(hosts.size() + 1))) {
      host.kill();
      repairs.scheduleRepair(drawDuration(random, 1000, duration.toMillis()), host::start);
    }
  }

  private void injectFault(Kind kind) {
    List<SimulatedNode> nodes = cluster.getNodes();
    List<SimulatedNode> targets =
        switch (kind) {
          case RAW_CLOCK_JUMP -> drawSubset(random, nodes, random.nextInt(1, nodes.size()));
          case RAW_CLOCK_JUMP_OF_SHARD ->
              listReplicaNodes(random.nextInt(cluster.getConfiguration().shardCount() + 1));
          case RESTART_BESIDE_SURVIVOR -> drawSubset(random, nodes, nodes.size() - 1);
        };
    List<Machine> machines = targets.stream().map(SimulatedNode::getMachine).toList();
    long jumpMicros = drawLogUniform(random, 1000, MAX_JUMP_MICROS);
    cluster.getScheduler().getTrace().recordEvent("fault." + kind, machines + " by " + jumpMicros);
    if (kind != Kind.RAW_CLOCK_JUMP) {
      separateNodes(machines, drawDuration(random, 2000, 10_000));
    }
    if (kind == Kind.RESTART_BESIDE_SURVIVOR) {
      for (SimulatedNode node : targets) {
        node.kill();
        node.getMachine().setClockOffsetMicros(-jumpMicros);
        repairs.scheduleRepair(drawDuration(random, 100, 3000), node::start);
      }
    } else if (random.nextBoolean()) {
      machines.forEach(machine -> machine.advanceRawClock(jumpMicros));
    } else {
      machines.forEach(machine -> machine.stopRawClock(jumpMicros));
    }
  }

  private List<SimulatedNode> listReplicaNodes(int shardId) {
    return cluster.getNodes().stream()
        .filter(node -> node.getReplicas().stream().anyMatch(status -> status.shardId() == shardId))
        .toList();
  }

  /** Clients still reach both sides. Watermarks and recoveries would carry the time across. */
  private void separateNodes(List<Machine> side, Duration duration) {
    List<Machine> otherSide =
        cluster.getNodes().stream()
            .map(SimulatedNode::getMachine)
            .filter(machine -> !side.contains(machine))
            .toList();
    Partition partition =
        new Partition(side, otherSide, /* isSymmetric= */ true, /* isLossy= */ true);
    cluster.getNetwork().addPartition(partition);
    repairs.scheduleRepair(duration, () -> cluster.getNetwork().removePartition(partition));
  }
}
