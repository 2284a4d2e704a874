package io.intervalkv.simulation.fault;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.NodeState;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.formation.ClusterSettings;
import io.intervalkv.server.formation.ClusterSource;
import io.intervalkv.simulation.cluster.SimulatedClient;
import io.intervalkv.simulation.cluster.SimulatedCluster;
import io.intervalkv.simulation.cluster.SimulatedDisk;
import io.intervalkv.simulation.cluster.SimulatedNode;
import io.intervalkv.simulation.cluster.SimulatedOperator;
import io.intervalkv.simulation.runtime.Draws;
import io.intervalkv.simulation.runtime.Scheduler;
import io.intervalkv.simulation.runtime.SimulationFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.random.RandomGenerator;

/** Adds, drains, removes and loses nodes at random times, independently of the other faults. */
final class MembershipFaults {
  private static final int MAX_NODE_COUNT = 9;
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration OPERATOR_INTERVAL = Duration.ofSeconds(1);
  private static final double FORMATION_FAULT_PROBABILITY = 0.1;

  private enum Kind {
    NODE_JOIN,
    /** A node is drained, and perhaps made active again soon. */
    NODE_DRAIN,
    NODE_REMOVAL,
    /** A machine fails for good. */
    NODE_LOSS,
    /** A machine is down until all faults end, and then returns with its outdated disk. */
    LONG_OUTAGE,
    /** A removed node starts again: on its disk, on an earlier copy, or on an empty one. */
    RETURN_OF_REMOVED_NODE
  }

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final SimulatedClient operator;
  private final Duration meanInterval;
  private final Map<SimulatedNode, SimulatedDisk> backups = new HashMap<>();
  private final List<SimulatedNode> stoppedNodes = new ArrayList<>();
  private boolean hasFormed;
  private boolean isStopped;

  MembershipFaults(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.scheduler = cluster.getScheduler();
    this.random = scheduler.createRandom();
    this.operator = cluster.startClient();
    this.meanInterval = Draws.drawDuration(random, 150, 1000);
  }

  void scheduleFault() {
    scheduler.schedule(
        random.nextLong(2 * meanInterval.toNanos()),
        () -> {
          if (!isStopped) {
            if (!hasFormed && cluster.getNodes().stream().allMatch(MembershipFaults::hasVoted)) {
              hasFormed = true;
              cluster.getNodes().forEach(node -> cluster.setClusterId(node, drawClusterId()));
            }
            if (hasFormed) {
              injectFault(Draws.drawElement(random, List.of(Kind.values())));
              injectFormationFaults();
            }
            scheduleFault();
          }
        });
  }

  void stop() {
    isStopped = true;
    stoppedNodes.forEach(SimulatedNode::start);
    if (hasFormed) {
      scheduler.schedule(
          OPERATOR_INTERVAL.toNanos(),
          () -> new SimulatedOperator(cluster).configureClusterIdsPeriodically(OPERATOR_INTERVAL));
    }
  }

  /** Returns the flag {@code --cluster-id} of one node, or 0 for a node that has none. */
  private long drawClusterId() {
    return random.nextBoolean() ? cluster.findClusterId() : 0;
  }

  private static boolean hasVoted(SimulatedNode node) {
    return node.isRecovered()
        && node.getReplicas().stream().allMatch(replica -> replica.term() > 0);
  }

  /** Members otherwise restart with the flags of their first start. */
  private void injectFormationFaults() {
    SimulatedNode node = Draws.drawElement(random, cluster.getNodes());
    if (node.isRecovered() && Draws.drawChance(random, FORMATION_FAULT_PROBABILITY)) {
      scheduler.getTrace().recordEvent("fault.FLAGS_WITHOUT_CONTACTS", node.getMachine());
      cluster.setClusterSource(
          node, new ClusterSettings(List.of(node.getConfig().advertisedAddress()), 1));
    }
    if (Draws.drawChance(random, FORMATION_FAULT_PROBABILITY)) {
      scheduler.getTrace().recordEvent("fault.REPEATED_INIT", operator.getMachine());
      CompletableFuture<Long> clusterId =
          cluster.initializeCluster(cluster.listAddresses(), REQUEST_TIMEOUT);
      scheduler.schedule(
          REQUEST_TIMEOUT.toNanos(),
          () -> {
            if (clusterId.state() == Future.State.SUCCESS) {
              throw new SimulationFailure("a repeated init has formed a second cluster");
            }
          });
    }
  }

  private void injectFault(Kind kind) {
    SimulatedNode node = Draws.drawElement(random, cluster.getNodes());
    scheduler.getTrace().recordEvent("fault." + kind, node.getMachine());
    switch (kind) {
      case NODE_JOIN -> {
        if (cluster.getNodes().size() < MAX_NODE_COUNT) {
          String zone =
              random.nextBoolean()
                  ? node.getConfig().zone()
                  : "zone" + (cluster.getNodes().size() + 1);
          cluster.addNode(zone, random.nextInt(1, 3), drawClusterId());
        }
      }
      case NODE_DRAIN -> {
        setNodeState(node, NodeState.DRAINING);
        if (Draws.drawChance(random, 0.7)) {
          scheduler.schedule(
              Draws.drawDuration(random, 20, 2000).toNanos(),
              () -> setNodeState(node, NodeState.ACTIVE));
        }
      }
      case NODE_REMOVAL -> {
        backups.put(node, node.getDisk().copyBlocks());
        setNodeState(node, NodeState.REMOVING);
        cluster.getNodes().stream()
            .filter(SimulatedNode::isLost)
            .forEach(lost -> setNodeState(lost, NodeState.REMOVING));
      }
      case NODE_LOSS -> {
        if (canLoseNode(node)) {
          scheduler.getTrace().recordEvent("node.lost", node.getMachine());
          node.loseMachine();
        }
      }
      case LONG_OUTAGE -> {
        if (stoppedNodes.isEmpty()) {
          node.cutPower();
          stoppedNodes.add(node);
          if (random.nextBoolean()) {
            setNodeState(node, NodeState.REMOVING);
          }
        }
      }
      case RETURN_OF_REMOVED_NODE ->
          cluster.getNodes().stream()
              .filter(SimulatedNode::isRemoved)
              .toList()
              .forEach(this::restartRemovedNode);
    }
  }

  /** An incomplete snapshot on another member would be a second loss. */
  private boolean canLoseNode(SimulatedNode node) {
    return cluster.canWipeDisk(node)
        && cluster.getNodes().stream()
            .allMatch(
                other ->
                    other.equals(node)
                        || other.isLost()
                        || other.isRemoved()
                        // Such a node may receive replicas, and then restart on its other disk.
                        || (other.isRecovered() && !other.hasSecondDisk()));
  }

  private void restartRemovedNode(SimulatedNode node) {
    // Only --join adds a machine again.
    cluster.setClusterSource(node, new ClusterSource.Join(cluster.listAddresses()));
    SimulatedDisk backup = backups.remove(node);
    if (cluster.canWipeDisk(node) && backup != null && random.nextBoolean()) {
      scheduler.getTrace().recordEvent("node.removed_with_old_disk", node.getMachine());
      node.replaceDisk(backup);
    } else if (cluster.canWipeDisk(node) && random.nextBoolean()) {
      node.wipeDiskAfterRemoval(cluster.findLatestMap().orElseThrow());
    }
    node.start();
  }

  private void setNodeState(SimulatedNode node, NodeState state) {
    ClusterMap map = cluster.findLatestMap().orElseThrow();
    NodeInfo member = node.findMember(map).orElse(null);
    if (member != null && !isStopped && operator.isRunning()) {
      CompletableFuture<?> _ =
          operator
              .sendMembershipRequest(
                  map, new Request.SetNodeState(member.nodeId(), state), REQUEST_TIMEOUT)
              .thenAccept(
                  reply ->
                      scheduler
                          .getTrace()
                          .recordEvent(
                              "operator."
                                  + state
                                  + "."
                                  + reply
                                      .map(value -> value.getClass().getSimpleName())
                                      .orElse("timeout"),
                              member.nodeId()));
    }
  }
}
