package io.intervalkv.simulation.fault;

import static io.intervalkv.simulation.runtime.Draws.drawDuration;
import static io.intervalkv.simulation.runtime.Draws.drawElement;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.NodeState;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.message.ReplicaStatus;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.peer.PeerFrame;
import io.intervalkv.simulation.cluster.SimulatedClient;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.network.FrameRule;
import io.intervalkv.simulation.runtime.Draws;
import io.intervalkv.storage.file.StorageFile;
import io.intervalkv.storage.memory.InMemoryDirectory;
import io.intervalkv.storage.memory.MemoryEngine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Overlaps a slow repair with an outage. A minority of one shard is absent until it needs
 * snapshots, and its repairs then stall, sometimes on a full disk. Meanwhile a second minority is
 * absent, and a remaining member is drained, gets a new neighbor or more loops, or has its log
 * damaged.
 */
final class RepairFaults {
  private static final int MAX_NODE_COUNT = 9;
  private static final int MAX_LOOP_COUNT = 4;
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final double LOW_SPACE_PROBABILITY = 0.2;
  private static final int MAX_POLL_COUNT = 50;

  private enum Kind {
    JOIN,
    DRAIN,
    ADDED_LOOP,
    DAMAGED_LOG,
    DAMAGED_LOG_AND_RESTARTS
  }

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final RepairScheduler repairs;
  private final NetworkFaults networkFaults;
  private final SimulatedClient operator;

  RepairFaults(
      SimulatedCluster cluster,
      RandomGenerator random,
      RepairScheduler repairs,
      NetworkFaults networkFaults) {
    this.cluster = cluster;
    this.random = random;
    this.repairs = repairs;
    this.networkFaults = networkFaults;
    this.operator = cluster.startClient();
  }

  /** Starts one overlap after another, until all faults stop. */
  void startOverlap() {
    ClusterMap map = cluster.findLatestMap().orElse(null);
    if (map == null) {
      repairs.scheduleFault(POLL_INTERVAL, this::startOverlap);
      return;
    }
    ShardInfo shard = drawElement(random, map.getDataShards());
    List<NodeInfo> hosts = shard.replicas().stream().map(map::getHost).toList();
    List<SimulatedNode> members = new ArrayList<>(cluster.getNodes());
    members.removeIf(node -> node.findMember(map).filter(hosts::contains).isEmpty());
    Collections.shuffle(members, random);
    List<SimulatedNode> receivers = members.subList(0, members.size() / 2);
    Duration absence = drawDuration(random, 1500, 3500);
    receivers.forEach(node -> networkFaults.isolateMachine(node.getMachine(), absence));
    repairs.scheduleFault(absence, () -> stallRepairs(shard.shardId(), members, receivers));
  }

  private void stallRepairs(
      int shardId, List<SimulatedNode> members, List<SimulatedNode> receivers) {
    FrameRule rangeQueries =
        cluster
            .getNetwork()
            .holdFrames(
                frame ->
                    frame.message() instanceof PeerFrame.RepairRequest request
                        && !request.query().isSnapshotQuery()
                        && receivers.stream()
                            .anyMatch(node -> node.getMachine().equals(frame.source())));
    Duration outage = drawDuration(random, 1500, 4000);
    Duration stall = outage.plus(POLL_INTERVAL.multipliedBy(2 * MAX_POLL_COUNT));
    repairs.scheduleRepair(stall, rangeQueries::remove);
    if (Draws.drawChance(random, LOW_SPACE_PROBABILITY)) {
      List<MemoryEngine> engines = List.copyOf(members.getFirst().getDisk().engines());
      cluster
          .getScheduler()
          .getTrace()
          .recordEvent("fault." + FaultKind.LOW_DISK_SPACE, members.getFirst().getMachine());
      FaultInjector.setFreeBytes(engines, 0);
      repairs.scheduleRepair(
          stall, () -> FaultInjector.setFreeBytes(engines, FaultInjector.DISK_BYTES / 2));
    }
    repairs.scheduleFault(stall.plusMillis(500), this::startOverlap);
    startOutageAfterInstall(shardId, members, outage, MAX_POLL_COUNT);
  }

  private void startOutageAfterInstall(
      int shardId, List<SimulatedNode> members, Duration outage, int remainingPollCount) {
    boolean isRepairing =
        members.getFirst().getReplicas().stream()
            .anyMatch(
                replica ->
                    replica.shardId() == shardId && replica.role() == ReplicaStatus.Role.REPAIRING);
    if (!isRepairing && remainingPollCount > 0) {
      repairs.scheduleFault(
          POLL_INTERVAL,
          () -> startOutageAfterInstall(shardId, members, outage, remainingPollCount - 1));
      return;
    }
    int minorityCount = members.size() / 2;
    members
        .subList(minorityCount, 2 * minorityCount)
        .forEach(node -> networkFaults.isolateMachine(node.getMachine(), outage));
    Kind kind = drawElement(random, List.of(Kind.values()));
    SimulatedNode survivor = members.getLast();
    cluster
        .getScheduler()
        .getTrace()
        .recordEvent(
            (isRepairing ? "fault.beside_repair." : "fault.beside_outage.") + kind,
            survivor.getMachine());
    Runnable fault =
        switch (kind) {
          case JOIN -> () -> addNeighbor(survivor);
          case DRAIN -> () -> drainNode(survivor);
          case ADDED_LOOP -> () -> addLoop(survivor);
          case DAMAGED_LOG -> () -> corruptSegments(survivor);
          case DAMAGED_LOG_AND_RESTARTS ->
              () -> {
                corruptSegments(survivor);
                restartNode(survivor);
                repairs.scheduleFault(drawDuration(random, 100, 1000), () -> restartNode(survivor));
              };
        };
    // A move needs the rest of the outage, and damage the entries of its start.
    boolean isDamage = kind == Kind.DAMAGED_LOG || kind == Kind.DAMAGED_LOG_AND_RESTARTS;
    repairs.scheduleFault(outage.multipliedBy(isDamage ? 7 : 1).dividedBy(8), fault);
  }

  private void addNeighbor(SimulatedNode node) {
    if (cluster.getNodes().size() < MAX_NODE_COUNT) {
      cluster.addNode(node.getConfig().zone(), random.nextInt(1, 3));
    }
  }

  private void drainNode(SimulatedNode node) {
    ClusterMap map = cluster.findLatestMap().orElseThrow();
    NodeInfo member = node.findMember(map).orElse(null);
    if (member != null && operator.isRunning()) {
      addNeighbor(node);
      var _ =
          operator.sendMembershipRequest(
              map, new Request.SetNodeState(member.nodeId(), NodeState.DRAINING), REQUEST_TIMEOUT);
    }
  }

  private void addLoop(SimulatedNode node) {
    cluster.setLoopCount(node, Math.min(MAX_LOOP_COUNT, node.getConfig().loopCount() + 1));
    restartNode(node);
  }

  private static void restartNode(SimulatedNode node) {
    if (node.isRunning()) {
      node.kill();
      node.start();
    }
  }

  private void corruptSegments(SimulatedNode node) {
    if (!DiskDamage.isInFormedCluster(node) || !cluster.canWipeDisk(node)) {
      return;
    }
    node.markDamaged(/* isLatent= */ true);
    for (InMemoryDirectory directory : node.getDisk().logDirectories()) {
      List<String> names =
          directory.listFiles().stream().filter(name -> name.startsWith("segment-")).toList();
      for (String name : Draws.drawSubset(random, names, random.nextInt(1, 8))) {
        try (StorageFile file = directory.openFile(name)) {
          for (int count = 0; count < 4 && file.getSizeBytes() > 0; count++) {
            directory.corruptByte(name, random.nextLong(file.getSizeBytes()));
          }
        }
      }
    }
  }
}
