package io.intervalkv.bench.fault;

import io.intervalkv.bench.cluster.LocalCluster;
import io.intervalkv.bench.cluster.NodeProcess;
import java.util.List;
import java.util.function.Consumer;

/** Performs an operator's procedures on a local cluster. Each step waits for the previous one. */
final class MaintenanceScenario {
  private final LocalCluster cluster;
  private final Consumer<String> eventConsumer;

  MaintenanceScenario(LocalCluster cluster, Consumer<String> eventConsumer) {
    this.cluster = cluster;
    this.eventConsumer = eventConsumer;
  }

  /** Restarts each running node with SIGTERM, once the previous one votes again. */
  void restartNodes() {
    List<NodeProcess> nodes = cluster.getNodes().stream().filter(NodeProcess::isRunning).toList();
    for (NodeProcess node : nodes) {
      eventConsumer.accept("stopping " + node);
      node.stop();
      node.start();
      cluster.waitUntilServing();
    }
    eventConsumer.accept("restarted " + nodes.size() + " nodes");
  }
}
