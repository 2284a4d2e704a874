package io.intervalkv.cli.node;

import com.google.gson.JsonObject;
import io.intervalkv.cli.ClientOptions;
import io.intervalkv.cli.EnumNames;
import io.intervalkv.cli.ExitCode;
import io.intervalkv.client.ClusterStatus;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseException;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.NodeState;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.server.placement.MembershipChanges;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The flags and the steps that {@code node drain} and {@code node remove} share. */
final class NodeChange {
  private static final String NODE_ID_PATTERN = "[0-9]{1,9}";
  private static final Duration CONFIRMATION_PERIOD = Duration.ofSeconds(2);
  private static final Duration SAMPLE_DELAY = Duration.ofMillis(100);

  @Parameters(paramLabel = "NODE", description = "The node's id, or its advertised host:port.")
  String nodeName = "";

  @Mixin ClientOptions clientOptions;
  @Mixin WaitOptions waitOptions;

  @Option(names = "--no-wait", description = "Return once the cluster has accepted the change.")
  boolean isWaitSkipped;

  private boolean wasLastSampleBlocked;

  int changeState(NodeState state) throws InterruptedException {
    waitOptions.checkFlags();
    try (Database database = clientOptions.connect()) {
      ClusterStatus status = database.getClusterStatus();
      if (state == NodeState.REMOVING && wasRemoved(status.map())) {
        printRemoval();
        return ExitCode.SUCCESS;
      }
      NodeInfo node = findNode(status.map(), nodeName);
      if (state != NodeState.ACTIVE) {
        confirmBlockingCause(database, status, node.nodeId(), state)
            .ifPresent(
                cause -> {
                  throw new DatabaseException(
                      "the replicas of node %d cannot move, and nothing was changed: %s"
                          .formatted(node.nodeId(), cause));
                });
      }
      ClusterMap map = database.setNodeState(node.nodeId(), state);
      if (state != NodeState.ACTIVE && !isWaitSkipped) {
        map =
            waitOptions
                .waitUntilDone(database, sample -> findPendingWork(sample, node.nodeId(), state))
                .map();
      }
      printResult(node, map);
      return ExitCode.SUCCESS;
    }
  }

  private boolean wasRemoved(ClusterMap map) {
    int nodeId = nodeName.matches(NODE_ID_PATTERN) ? Integer.parseInt(nodeName) : 0;
    return nodeId >= 1 && nodeId <= map.getLastNodeId() && !map.hasNode(nodeId);
  }

  /** The map no longer has the address of the node. */
  private void printRemoval() {
    if (clientOptions.isJson) {
      JsonObject fields = new JsonObject();
      fields.addProperty("node_id", Integer.parseInt(nodeName));
      fields.addProperty("state", "removed");
      fields.addProperty("replica_count", 0);
      ClientOptions.printJson(fields);
    } else {
      System.out.printf("node %s is removed, and has 0 replicas%n", nodeName);
    }
  }

  static NodeInfo findNode(ClusterMap map, String nodeName) {
    Optional<NodeInfo> node =
        nodeName.matches(NODE_ID_PATTERN)
            ? Optional.of(Integer.parseInt(nodeName)).filter(map::hasNode).map(map::getNode)
            : map.findNode(NodeAddress.parse(nodeName));
    return node.orElseThrow(
        () ->
            new IllegalArgumentException(
                "the cluster has no node " + nodeName + "; see 'intervalkv node list'"));
  }

  /** One sample can show no leader for a healthy shard whose leadership is being transferred. */
  private static Optional<String> confirmBlockingCause(
      Database database, ClusterStatus firstStatus, int nodeId, NodeState state)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + CONFIRMATION_PERIOD.toNanos();
    Optional<String> cause = findBlockingCause(firstStatus, nodeId, state);
    while (cause.isPresent() && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(SAMPLE_DELAY);
      cause = findBlockingCause(database.getClusterStatus(), nodeId, state);
    }
    return cause;
  }

  /** The metadata shard checks the map alone, in which a node is down only after a delay. */
  static Optional<String> findBlockingCause(ClusterStatus status, int nodeId, NodeState state) {
    List<ShardInfo> shards = status.map().listHostedShards(nodeId);
    List<Integer> leaderlessIds =
        status.getLeaderlessShardIds().stream()
            .filter(
                shardId ->
                    shardId == ClusterMap.METADATA_SHARD_ID
                        || shards.stream().anyMatch(shard -> shard.shardId() == shardId))
            .toList();
    if (!leaderlessIds.isEmpty()) {
      return Optional.of(
          "%d shards, such as shard %d, have no leader, and a move needs a majority; restart their nodes first"
              .formatted(leaderlessIds.size(), leaderlessIds.getFirst()));
    }
    long targetCount =
        status.nodes().stream()
            .filter(report -> report.status() != null && report.node().nodeId() != nodeId)
            .filter(report -> report.node().state() == NodeState.ACTIVE)
            .count();
    int replicaCount = shards.stream().mapToInt(shard -> shard.replicas().size()).max().orElse(0);
    if (targetCount < replicaCount) {
      return Optional.of(
          "a shard has %d replicas, but only %d other nodes are active and reachable; add or restart a node first"
              .formatted(replicaCount, targetCount));
    }
    List<Integer> unreachableIds =
        status.nodes().stream()
            .filter(report -> report.status() == null)
            .map(report -> report.node().nodeId())
            .toList();
    return shards.isEmpty()
        ? Optional.empty()
        : Optional.ofNullable(
                MembershipChanges.findEvacuationError(status.map(), nodeId, state, unreachableIds))
            .map(cause -> cause + describeRunningDownNode(status));
  }

  /** Returns a suffix for the advice to restart a node, or "" if no running node is down. */
  private static String describeRunningDownNode(ClusterStatus status) {
    return status.nodes().stream()
        .filter(report -> report.status() != null && report.node().isDown())
        .filter(report -> report.node().state() == NodeState.ACTIVE)
        .findFirst()
        .map(
            report ->
                "; node %d is running, but is marked as down: repair its links to the other nodes"
                    .formatted(report.node().nodeId()))
        .orElse("");
  }

  private Optional<String> findPendingWork(ClusterStatus status, int nodeId, NodeState state) {
    ClusterMap map = status.map();
    if (!map.hasNode(nodeId)) {
      return Optional.empty();
    }
    NodeState currentState = map.getNode(nodeId).state();
    if (currentState.compareTo(state) < 0) {
      throw new DatabaseException(
          "another command has set the state of node %d to %s"
              .formatted(nodeId, EnumNames.formatName(currentState)));
    }
    List<ShardInfo> shards = map.listHostedShards(nodeId);
    if (shards.isEmpty() && state == NodeState.DRAINING) {
      return Optional.empty();
    }
    return Optional.of(
        String.format(
            Locale.ROOT,
            "replicas on node %d: %d, of which %d are moving%s",
            nodeId,
            shards.size(),
            shards.stream().filter(shard -> shard.move() != null).count(),
            describeRepeatedCause(status, nodeId, state)));
  }

  /** Returns a suffix for the progress, or "" unless this sample and the last one are blocked. */
  String describeRepeatedCause(ClusterStatus status, int nodeId, NodeState state) {
    Optional<String> cause = findBlockingCause(status, nodeId, state);
    String suffix = wasLastSampleBlocked && cause.isPresent() ? "; blocked: " + cause.get() : "";
    wasLastSampleBlocked = cause.isPresent();
    return suffix;
  }

  private void printResult(NodeInfo node, ClusterMap map) {
    int nodeId = node.nodeId();
    String state =
        map.hasNode(nodeId) ? NodeListing.describeState(map, map.getNode(nodeId)) : "removed";
    int replicaCount = map.listHostedShards(nodeId).size();
    if (clientOptions.isJson) {
      JsonObject fields = new JsonObject();
      fields.addProperty("node_id", nodeId);
      fields.addProperty("address", node.address().toString());
      fields.addProperty("state", state);
      fields.addProperty("replica_count", replicaCount);
      ClientOptions.printJson(fields);
    } else {
      System.out.printf(
          "node %d (%s) is %s, and has %d replicas%n", nodeId, node.address(), state, replicaCount);
    }
  }
}
