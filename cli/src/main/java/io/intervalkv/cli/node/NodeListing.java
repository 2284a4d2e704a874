package io.intervalkv.cli.node;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import io.intervalkv.cli.ClientOptions;
import io.intervalkv.cli.EnumNames;
import io.intervalkv.client.ClusterStatus;
import io.intervalkv.client.ClusterStatus.NodeReport;
import io.intervalkv.client.ClusterStatus.ShardHealth;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.NodeState;
import io.intervalkv.protocol.cluster.ReplicaMove;
import io.intervalkv.protocol.cluster.ShardInfo;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.IntFunction;

/** The output of {@code node list}. */
final class NodeListing {
  private final ClusterStatus status;
  private final ClusterMap map;
  private final List<ShardHealth> shardHealth;

  NodeListing(ClusterStatus status) {
    this.status = status;
    this.map = status.map();
    this.shardHealth = status.getShardHealth();
  }

  static String describeState(ClusterMap map, NodeInfo node) {
    return node.state() == NodeState.DRAINING && map.listHostedShards(node.nodeId()).isEmpty()
        ? "drained"
        : EnumNames.formatName(node.state());
  }

  void printListing(boolean isJson) {
    if (isJson) {
      ClientOptions.printJson(createJson());
    } else {
      printText();
    }
  }

  private void printText() {
    int addressWidth = "ADDRESS".length();
    int zoneWidth = "ZONE".length();
    for (NodeInfo node : map.getNodes()) {
      addressWidth = Math.max(addressWidth, node.address().toString().length());
      zoneWidth = Math.max(zoneWidth, node.zone().length());
    }
    String format = "%-4s  %-" + addressWidth + "s  %-" + zoneWidth + "s  %-8s  %-11s  %8s  %7s%n";
    System.out.printf(
        format, "NODE", "ADDRESS", "ZONE", "STATE", "LIVENESS", "REPLICAS", "LEADERS");
    for (NodeReport report : status.nodes()) {
      NodeInfo node = report.node();
      System.out.printf(
          format,
          node.nodeId(),
          node.address(),
          node.zone(),
          describeState(map, node),
          describeLiveness(report),
          map.listHostedShards(node.nodeId()).size(),
          countLeaders(node));
    }
    for (ShardInfo shard : map.listAllShards()) {
      ReplicaMove move = shard.move();
      if (move != null) {
        boolean isWithinNode =
            Endpoints.getNodeId(move.source()) == Endpoints.getNodeId(move.target());
        IntFunction<String> formatter =
            isWithinNode
                ? Endpoints::formatEndpoint
                : endpoint -> "node " + Endpoints.getNodeId(endpoint);
        System.out.printf(
            "shard %d is moving from %s to %s%s%n",
            shard.shardId(),
            formatter.apply(move.source()),
            formatter.apply(move.target()),
            move.isCancelled() ? " (cancelled)" : "");
      }
    }
  }

  private JsonObject createJson() {
    JsonArray nodes = new JsonArray();
    for (NodeReport report : status.nodes()) {
      NodeInfo node = report.node();
      JsonObject fields = new JsonObject();
      fields.addProperty("node_id", node.nodeId());
      fields.addProperty("address", node.address().toString());
      fields.addProperty("zone", node.zone());
      fields.addProperty("state", describeState(map, node));
      fields.addProperty("liveness", describeLiveness(report));
      fields.addProperty("replica_count", map.listHostedShards(node.nodeId()).size());
      fields.addProperty("leader_count", countLeaders(node));
      nodes.add(fields);
    }
    JsonArray moves = new JsonArray();
    for (ShardInfo shard : map.listAllShards()) {
      ReplicaMove move = shard.move();
      if (move != null) {
        JsonObject fields = new JsonObject();
        fields.addProperty("shard_id", shard.shardId());
        fields.addProperty("source_node_id", Endpoints.getNodeId(move.source()));
        fields.addProperty("target_node_id", Endpoints.getNodeId(move.target()));
        fields.addProperty("cancelled", move.isCancelled());
        moves.add(fields);
      }
    }
    JsonObject listing = new JsonObject();
    listing.addProperty("epoch", map.getEpoch());
    listing.add("nodes", nodes);
    listing.add("moves", moves);
    return listing;
  }

  static String describeLiveness(NodeReport report) {
    if (report.status() != null) {
      return "up";
    }
    return report.node().isDown() ? "down" : "unreachable";
  }

  private long countLeaders(NodeInfo node) {
    return shardHealth.stream()
        .filter(shard -> shard.leaderNodeId().equals(OptionalInt.of(node.nodeId())))
        .count();
  }
}
