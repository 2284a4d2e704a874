package io.intervalkv.bench.fault;

import io.intervalkv.admin.ConvergenceCheck;
import io.intervalkv.bench.measurement.Timeline;
import io.intervalkv.client.ClusterStatus;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.localcluster.LocalCluster;
import io.intervalkv.localcluster.LocalClusterException;
import io.intervalkv.localcluster.NodeProcess;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeState;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Performs the procedures of docs/operations.md on a local cluster, one after the other. */
final class MaintenanceScenario implements AutoCloseable {
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration STATUS_TIMEOUT = Duration.ofMillis(800);

  private final LocalCluster cluster;
  private final Database database;
  private final Duration maxLeaderDelay;
  private final Consumer<String> eventConsumer;

  MaintenanceScenario(LocalCluster cluster, Timeline timeline, Consumer<String> eventConsumer) {
    this.cluster = cluster;
    this.database =
        Database.connect(
            cluster.getConnectString(), DatabaseOptions.DEFAULT.withStatusTimeout(STATUS_TIMEOUT));
    // Only latency depends on this wait, and a run without a warm-up does not measure it well.
    this.maxLeaderDelay =
        timeline.warmupSeconds() == 0 ? Duration.ZERO : ConvergenceCheck.DEFAULT_MAX_LEADER_DELAY;
    this.eventConsumer = eventConsumer;
  }

  /**
   * Adds the nodes that are not initial ones, loses node 1 permanently, drains and removes node 2,
   * and restarts the others. Those two are in the clients' first map, and in different zones.
   */
  void changeMembership() throws InterruptedException {
    eventConsumer.accept("adding nodes");
    cluster.start();
    waitForConvergence();
    reportReplicas("balanced " + cluster.getNodes().size() + " nodes");

    NodeProcess lostNode = cluster.getNodes().get(0);
    lostNode.retire();
    eventConsumer.accept("killed " + lostNode);
    waitUntilEmpty(lostNode);
    reportReplicas("rebuilt the replicas of " + lostNode);
    removeNode(lostNode);

    NodeProcess drainedNode = cluster.getNodes().get(1);
    eventConsumer.accept("draining " + drainedNode);
    database.setNodeState(findNodeId(drainedNode), NodeState.DRAINING);
    waitUntilEmpty(drainedNode);
    reportReplicas("drained " + drainedNode);
    drainedNode.stop();
    drainedNode.retire();
    removeNode(drainedNode);

    restartNodes();
  }

  /** Restarts each running node with SIGTERM, once the cluster has converged. */
  void restartNodes() throws InterruptedException {
    List<NodeProcess> nodes = cluster.getNodes().stream().filter(NodeProcess::isRunning).toList();
    for (NodeProcess node : nodes) {
      eventConsumer.accept("restarting " + node);
      node.stop();
      // This would never hold if the node had been needed for the majority of a shard.
      waitUntilDone(
          status ->
              Optional.of("the shards " + status.getUnavailableShardIds() + " do not commit")
                  .filter(_ -> !status.isServing()));
      node.start();
      waitForConvergence();
    }
    reportReplicas("restarted " + nodes.size() + " nodes");
  }

  private void removeNode(NodeProcess node) throws InterruptedException {
    int nodeId = findNodeId(node);
    database.setNodeState(nodeId, NodeState.REMOVING);
    waitUntilDone(
        status -> Optional.of(node + " is a member").filter(_ -> status.map().hasNode(nodeId)));
    waitForConvergence();
    eventConsumer.accept("removed " + node);
  }

  private void waitUntilEmpty(NodeProcess node) throws InterruptedException {
    int nodeId = findNodeId(node);
    waitUntilDone(
        status ->
            status.map().listHostedShards(nodeId).stream()
                .findFirst()
                .map(shard -> node + " has a replica of shard " + shard.shardId()));
  }

  private void waitForConvergence() throws InterruptedException {
    ConvergenceCheck check = new ConvergenceCheck(maxLeaderDelay);
    waitUntilDone(status -> check.findPendingWork(status, System.nanoTime()));
  }

  private void waitUntilDone(Function<ClusterStatus, Optional<String>> pendingWorkFinder)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      Optional<String> work = pendingWorkFinder.apply(database.getClusterStatus());
      if (work.isEmpty()) {
        return;
      }
      cluster.checkNoNodeFailed();
      if (System.nanoTime() - startNanos > STEP_TIMEOUT.toNanos()) {
        throw new LocalClusterException(
            "a step has not ended after %d s: %s".formatted(STEP_TIMEOUT.toSeconds(), work.get()));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private int findNodeId(NodeProcess node) {
    return database.getClusterMap().findNode(node.getAddress()).orElseThrow().nodeId();
  }

  private void reportReplicas(String event) {
    ClusterMap map = database.getClusterMap();
    eventConsumer.accept(
        map.getNodes().stream()
            .map(node -> Integer.toString(map.listHostedShards(node.nodeId()).size()))
            .collect(Collectors.joining(" ", event + "; replicas per node: ", "")));
  }

  @Override
  public void close() {
    database.close();
  }
}
