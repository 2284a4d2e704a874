package io.intervalkv.cli.node;

import com.google.gson.JsonObject;
import io.intervalkv.cli.ClientOptions;
import io.intervalkv.client.ClusterStatus;
import io.intervalkv.client.ClusterStatus.NodeReport;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseException;
import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.status.NodeDetails;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.message.CounterNames;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "confirm-disk",
    sortOptions = false,
    description = {
      "Let a restarted node vote although a member of its shards is unreachable.",
      "You assert that its disk was not rolled back, that no other process has its id, and that a member to which it has promised its vote has stopped or restarted. A false assertion can lose commits. It applies to this one restart."
    })
final class ConfirmDiskCommand implements Runnable {
  @Parameters(paramLabel = "NODE", description = "The node's id, or its advertised host:port.")
  String nodeName = "";

  @Option(
      names = "--accept-data-loss",
      description =
          "Also confirm replicas that may have lost commits, for example because their log ends with a torn or damaged write. Use it only if the unreachable member will never return.")
  boolean isDataLossAccepted;

  @Mixin ClientOptions clientOptions;

  @Override
  public void run() {
    try (Database database = clientOptions.connect()) {
      ClusterStatus status = database.getClusterStatus();
      NodeInfo node = NodeChange.findNode(status.map(), nodeName);
      NodeDetails details = findDetails(status, node);
      long replicaCount = details.counters().getOrDefault(CounterNames.UNCONFIRMED_REPLICAS, 0L);
      long suspectCount = details.counters().getOrDefault(CounterNames.SUSPECT_REPLICAS, 0L);
      if (replicaCount > 0 && isDataLossAccepted) {
        database.getAdministration().confirmDiskAcceptingDataLoss(node.nodeId());
      } else if (replicaCount > 0) {
        database.getAdministration().confirmDisk(node.nodeId());
      } else if (details.counters().getOrDefault(CounterNames.DAMAGED_STORES, 0L) > 0) {
        throw new DatabaseException(
            "node %d has damaged files, which its log names, and no replica that can be confirmed; nothing was changed"
                .formatted(node.nodeId()));
      }
      if (clientOptions.isJson) {
        JsonObject fields = new JsonObject();
        fields.addProperty("node_id", node.nodeId());
        fields.addProperty("confirmed_replica_count", replicaCount);
        fields.addProperty("has_discarded_log_tail", suspectCount > 0);
        ClientOptions.printJson(fields);
      } else {
        System.out.printf(
            "node %d (%s) %s%n",
            node.nodeId(),
            node.address(),
            replicaCount > 0
                ? "votes again in " + replicaCount + " shards"
                : "has no replica that a confirmation would help; nothing was changed");
        if (suspectCount > 0) {
          System.out.printf("%d of these shards may have lost commits%n", suspectCount);
        }
      }
    }
  }

  private static NodeDetails findDetails(ClusterStatus status, NodeInfo node) {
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
    return nodeStatus;
  }
}
