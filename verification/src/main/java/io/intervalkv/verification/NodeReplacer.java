package io.intervalkv.verification;

import io.intervalkv.bench.cluster.LocalCluster;
import io.intervalkv.bench.cluster.NodeProcess;
import io.intervalkv.bench.cluster.Polling;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.verification.load.ChildProcesses;
import io.intervalkv.verification.load.ChildProcesses.CommandResult;
import io.intervalkv.verification.load.Load;
import io.intervalkv.verification.load.Threads;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Replaces members of a local cluster by spare nodes, as docs/operations.md describes it. */
final class NodeReplacer {
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(2);

  private final LocalCluster cluster;
  private final Load load;
  private final SplittableRandom random;
  private final Consumer<String> faultListener;
  private final List<NodeProcess> members = new ArrayList<>();
  private final Deque<NodeProcess> spares = new ArrayDeque<>();

  /** The nodes of {@code cluster} that do not run are the spare ones. */
  NodeReplacer(
      LocalCluster cluster, Load load, SplittableRandom random, Consumer<String> faultListener) {
    this.cluster = cluster;
    this.load = load;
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
    waitUntil(spare + " did not join", () -> getMap().findNode(spare.getAddress()).isPresent());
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
      runNodeCommand("drain", nodeId, "--no-wait");
      killMemberDuringMoves();
      runNodeCommand("wait");
    } else {
      faultListener.accept("PERMANENT_LOSS of node " + process.getNumber());
      process.retire();
    }
    waitUntil(
        process + " still has replicas",
        () -> getMap().listHostedShards(replaced.nodeId()).isEmpty());
    faultListener.accept("REMOVE of node " + process.getNumber());
    runNodeCommand("remove", nodeId);
    waitUntil(process + " did not exit after its removal", () -> !process.isRunning());
    members.remove(process);
    runNodeCommand("wait");
  }

  private void killMemberDuringMoves() {
    Threads.sleep(Duration.ofMillis(random.nextInt(500)));
    NodeProcess member = members.get(random.nextInt(members.size()));
    faultListener.accept("KILL of node " + member.getNumber() + " during the drain");
    member.kill();
    member.start();
  }

  private ClusterMap getMap() {
    return load.getClusterStatus().map();
  }

  private void runNodeCommand(String... commandArguments) {
    List<String> arguments = new ArrayList<>(List.of("node"));
    arguments.addAll(List.of(commandArguments));
    arguments.addAll(List.of("--connect", cluster.getConnectString()));
    CommandResult result = ChildProcesses.runCommand(arguments, STEP_TIMEOUT);
    if (result.exitCode() != 0) {
      throw new NodeFailureException(arguments + " gave " + result);
    }
  }

  private static void waitUntil(String failureMessage, BooleanSupplier condition) {
    if (!Polling.waitUntil(condition, STEP_TIMEOUT)) {
      throw new NodeFailureException(failureMessage + " within " + STEP_TIMEOUT.toSeconds() + " s");
    }
  }
}
