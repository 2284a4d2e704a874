package io.intervalkv.simulation.fault;

import static io.intervalkv.simulation.runtime.Draws.drawChance;
import static io.intervalkv.simulation.runtime.Draws.drawDuration;
import static io.intervalkv.simulation.runtime.Draws.drawElement;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;

/**
 * Keeps a minority of one shard unreachable, while the other members restart, are rolled back or
 * are cloned. The unreachable minority changes without a gap, so promises race with their fences.
 */
final class OutageFaults {
  private static final List<FaultKind> SURVIVOR_FAULTS =
      List.of(
          FaultKind.GRACEFUL_STOP,
          FaultKind.KILL,
          FaultKind.POWER_LOSS,
          FaultKind.LONG_PAUSE,
          FaultKind.OLD_DISK,
          FaultKind.CLONED_VOLUME);

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final RepairScheduler repairs;
  private final NetworkFaults networkFaults;
  private final BiConsumer<SimulatedNode, FaultKind> injector;

  OutageFaults(
      SimulatedCluster cluster,
      RandomGenerator random,
      RepairScheduler repairs,
      NetworkFaults networkFaults,
      BiConsumer<SimulatedNode, FaultKind> injector) {
    this.cluster = cluster;
    this.random = random;
    this.repairs = repairs;
    this.networkFaults = networkFaults;
    this.injector = injector;
  }

  /** Starts one outage after another, until all faults stop. */
  void startOutage() {
    Duration duration = drawDuration(random, 700, 6000);
    cluster.findLatestMap().ifPresent(map -> injectOutage(map, duration));
    repairs.scheduleFault(duration, this::startOutage);
  }

  private void injectOutage(ClusterMap map, Duration duration) {
    ShardInfo shard = drawElement(random, map.listAllShards());
    List<SimulatedNode> members =
        new ArrayList<>(
            cluster.getNodes().stream()
                .filter(
                    node ->
                        shard.replicas().stream()
                            .map(map::getHost)
                            .anyMatch(node.findMember(map).stream().toList()::contains))
                .toList());
    Collections.shuffle(members, random);
    int absentCount = members.size() / 2;
    cluster
        .getScheduler()
        .getTrace()
        .recordEvent(
            "fault.outage",
            members.subList(0, absentCount).stream().map(SimulatedNode::getMachine).toList());
    members
        .subList(0, absentCount)
        .forEach(node -> networkFaults.isolateMachine(node.getMachine(), duration));
    for (long delayNanos = drawDuration(random, 500, 1500).toNanos();
        delayNanos < duration.toNanos();
        delayNanos += drawDuration(random, 500, 3000).toNanos()) {
      SimulatedNode survivor = drawElement(random, members.subList(absentCount, members.size()));
      FaultKind kind =
          drawChance(random, 0.3) ? FaultKind.GRACEFUL_STOP : drawElement(random, SURVIVOR_FAULTS);
      repairs.scheduleFault(Duration.ofNanos(delayNanos), () -> injector.accept(survivor, kind));
    }
  }
}
