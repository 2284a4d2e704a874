package io.intervalkv.verification;

import io.intervalkv.localcluster.LocalCluster;
import io.intervalkv.localcluster.NodeProcess;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.verification.load.Threads;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Replaces members of a local cluster by spare nodes, as docs/operations.md describes it. */
final class NodeReplacer {
  private final LocalCluster cluster;
  private final ClusterOperator operator;
  private final SplittableRandom random;
  private final Consumer<String> faultListener;
  private final List<NodeProcess> members = new ArrayList<>();
  private final Deque<NodeProcess> spares = new ArrayDeque<>();

  /** The nodes of {@code cluster} that do not run are the spare ones. */
  NodeReplacer(
      LocalCluster cluster,
      ClusterOperator operator,
      SplittableRandom random,
      Consumer<String> faultListener) {
    this.cluster = cluster;
    this.operator = operator;
    this.random = random;
    this.faultListener = faultListener;
    for (NodeProcess node : cluster.getNodes()) {
      if (node.isRunning()) {
        members.add(node);
      } else {
        spares.add(node);
      }
    }
  }

  List<NodeProcess> listMembers() {
    return List.copyOf(members);
  }

  /**
   * Joins a spare node, if one is left, and removes a member of its zone. That member is in turn
   * drained, or lost for good.
   */
  void replaceNextNode() {
    NodeProcess spare = spares.poll();
    if (spare == null) {
      return;
    }
    faultListener.accept("JOIN of node " + spare.getNumber());
    spare.start();
    operator.waitUntil(
        spare + " did not join", () -> getMap().findNode(spare.getAddress()).isPresent());
    ClusterMap map = getMap();
    String zone = map.findNode(spare.getAddress()).orElseThrow().zone();
    NodeInfo replaced =
        map.getNodes().stream()
            .filter(node -> node.zone().equals(zone) && !node.address().equals(spare.getAddress()))
            .findFirst()
            .orElseThrow();
    NodeProcess process = cluster.getNode(replaced.address());
    String nodeId = Integer.toString(replaced.nodeId());
    members.add(spare);
    if (spares.size() % 2 == 1) {
      faultListener.accept("DRAIN of node " + process.getNumber());
      operator.runRequiredCommand("node", "drain", nodeId, "--no-wait");
      killMemberDuringMoves();
      operator.runRequiredCommand("node", "wait");
    } else {
      faultListener.accept("PERMANENT_LOSS of node " + process.getNumber());
      process.retire();
    }
    operator.waitUntil(
        process + " still has replicas",
        () -> getMap().listHostedShards(replaced.nodeId()).isEmpty());
    faultListener.accept("REMOVE of node " + process.getNumber());
    operator.runRequiredCommand("node", "remove", nodeId);
    operator.waitUntil(process + " did not exit after its removal", () -> !process.isRunning());
    members.remove(process);
    operator.runRequiredCommand("node", "wait");
  }

  private void killMemberDuringMoves() {
    Threads.sleep(Duration.ofMillis(random.nextInt(500)));
    NodeProcess member = members.get(random.nextInt(members.size()));
    faultListener.accept("KILL of node " + member.getNumber() + " during the drain");
    member.kill();
    member.start();
  }

  private ClusterMap getMap() {
    return operator.getStatus().map();
  }
}
