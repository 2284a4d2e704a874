package io.intervalkv.cli.node;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import io.intervalkv.cli.ClientOptions;
import io.intervalkv.cli.FieldEscaper;
import io.intervalkv.client.ClusterStatus;
import io.intervalkv.client.ClusterStatus.NodeReport;
import io.intervalkv.protocol.cluster.FormatState;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.server.node.Build;
import io.intervalkv.server.placement.Finalization;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The output of {@code upgrade status}, and what it implies for {@code upgrade finalize}. */
record UpgradeListing(ClusterStatus status) {
  /** Returns the next version if this command or any member has it, and else the active one. */
  int getTargetVersion() {
    FormatState format = status.map().getFormat();
    boolean hasNextVersion =
        Stream.concat(
                Stream.of(Build.RELEASE), status.map().getNodes().stream().map(NodeInfo::release))
            .anyMatch(release -> release.formats().maxVersion() > format.activeVersion());
    return hasNextVersion ? format.getNextVersion() : format.activeVersion();
  }

  /** Returns why the target version cannot be activated now, or null. */
  @Nullable String findObstacle() {
    List<NodeInfo> nodes =
        status.nodes().stream()
            // The map marks an unreachable node as down only after the rebuild delay.
            .map(
                report ->
                    report.node().withIsDown(report.node().isDown() || report.status() == null))
            .toList();
    return isFinalized() ? null : Finalization.findObstacle(nodes, getTargetVersion());
  }

  private boolean isFinalized() {
    return getTargetVersion() == status.map().getFormat().activeVersion();
  }

  private String getState() {
    if (status.map().getFormat().isFinalizing()) {
      return "finalizing";
    }
    if (isFinalized()) {
      return "finalized";
    }
    return findObstacle() == null ? "ready" : "incomplete";
  }

  void printListing(boolean isJson) {
    if (isJson) {
      ClientOptions.printJson(createJson());
    } else {
      formatLines().stream().map(FieldEscaper::escapeText).forEach(System.out::println);
    }
  }

  List<String> formatLines() {
    List<String> lines = new ArrayList<>();
    String obstacle = findObstacle();
    lines.add(
        "active format version %d: %s"
            .formatted(status.map().getFormat().activeVersion(), getState()));
    for (NodeReport report : status.nodes()) {
      NodeInfo node = report.node();
      lines.add(
          "node %d  %s  build %s  formats %s  %s"
              .formatted(
                  node.nodeId(),
                  node.address(),
                  node.release().build(),
                  node.release().formats(),
                  NodeListing.describeLiveness(report)));
    }
    if (obstacle != null) {
      lines.add(obstacle);
    }
    return lines;
  }

  private JsonObject createJson() {
    JsonArray nodes = new JsonArray();
    for (NodeReport report : status.nodes()) {
      NodeInfo node = report.node();
      JsonObject fields = new JsonObject();
      fields.addProperty("node_id", node.nodeId());
      fields.addProperty("address", node.address().toString());
      fields.addProperty("build", node.release().build());
      fields.addProperty("min_format_version", node.release().formats().minVersion());
      fields.addProperty("max_format_version", node.release().formats().maxVersion());
      fields.addProperty("liveness", NodeListing.describeLiveness(report));
      nodes.add(fields);
    }
    JsonObject listing = new JsonObject();
    listing.addProperty("active_format_version", status.map().getFormat().activeVersion());
    listing.addProperty("state", getState());
    listing.addProperty("obstacle", findObstacle());
    listing.add("nodes", nodes);
    return listing;
  }
}
