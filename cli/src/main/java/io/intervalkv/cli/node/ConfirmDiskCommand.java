package io.intervalkv.cli.node;

import com.google.gson.JsonObject;
import io.intervalkv.cli.ClientOptions;
import io.intervalkv.client.ClusterStatus;
import io.intervalkv.client.ClusterStatus.NodeReport;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.status.NodeDetails;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.message.CounterNames;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "confirm-disk",
    sortOptions = false,
    description = {
      "Let a restarted node vote although a member of its shards is unreachable.",
      "You assert that its disk was not rolled back, and that no other process has its id. A false assertion can lose commits. It applies to this one restart."
    })
final class ConfirmDiskCommand implements Runnable {
  @Parameters(paramLabel = "NODE", description = "The node's id, or its advertised host:port.")
  String nodeName = "";

  @Mixin ClientOptions clientOptions;

  @Override
  public void run() {
    try (Database database = clientOptions.connect()) {
      ClusterStatus status = database.getClusterStatus();
      NodeInfo node = NodeChange.findNode(status.map(), nodeName);
      long replicaCount = countWaitingReplicas(status, node);
      if (replicaCount > 0) {
        database.getAdministration().confirmDisk(node.nodeId());
      }
      if (clientOptions.isJson) {
        JsonObject fields = new JsonObject();
        fields.addProperty("node_id", node.nodeId());
        fields.addProperty("confirmed_replica_count", replicaCount);
        ClientOptions.printJson(fields);
      } else {
        System.out.printf(
            "node %d (%s) %s%n",
            node.nodeId(),
            node.address(),
            replicaCount > 0
                ? "votes again in " + replicaCount + " shards"
                : "has no replica that a confirmation would help; nothing was changed");
      }
    }
  }

  private static long countWaitingReplicas(ClusterStatus status, NodeInfo node) {
    NodeReport report =
        status.nodes().stream()
            .filter(other -> other.node().nodeId() == node.nodeId())
            .findFirst()
            .orElseThrow();
    NodeDetails nodeStatus = report.status();
    if (nodeStatus == null) {
      throw new DatabaseUnavailableException(
          "node " + node.nodeId() + " is unreachable: " + report.error());
    }
    return nodeStatus.counters().getOrDefault(CounterNames.UNCONFIRMED_REPLICAS, 0L);
  }
}
