package io.intervalkv.client.internal.admin;

import io.intervalkv.client.ClusterStatus;
import io.intervalkv.client.ClusterStatus.NodeReport;
import io.intervalkv.client.internal.session.Replies;
import io.intervalkv.client.internal.session.Session;
import io.intervalkv.client.status.PinDetails;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.message.PinStatus;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.transport.routing.ShardRequester.ReplyHandler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Collects the status of all nodes. */
final class StatusQuery {
  private final Session session;
  private final CompletableFuture<ClusterStatus> result;
  private final Map<Integer, NodeReport> reportsByNodeId = new HashMap<>();
  private final List<PinStatus> reportedPins = new ArrayList<>();
  private int pendingCount;

  StatusQuery(Session session, CompletableFuture<ClusterStatus> result) {
    this.session = session;
    this.result = result;
  }

  /** Asks the nodes that have no report yet. The replies may reveal a map with further nodes. */
  void sendRequests() {
    ClusterMap map = session.getRouter().getClusterMap();
    List<NodeInfo> pendingNodes =
        map.getNodes().stream()
            .filter(node -> !reportsByNodeId.containsKey(node.nodeId()))
            .toList();
    pendingCount = pendingNodes.size();
    if (pendingCount == 0) {
      completeQuery(map);
      return;
    }
    long deadlineNanos = session.computeStatusDeadlineNanos();
    for (NodeInfo node : pendingNodes) {
      ReplyHandler handler =
          ReplyHandler.of(
              reply -> handleReply(node, reply),
              error -> addReport(new NodeReport(node, null, error)));
      session
          .getRouter()
          .sendToNode(node.nodeId(), new Request.GetStatus(), deadlineNanos, handler);
    }
  }

  private void handleReply(NodeInfo node, Reply reply) {
    if (reply instanceof Reply.StatusReply statusReply) {
      reportedPins.addAll(statusReply.status().pins());
      addReport(new NodeReport(node, StatusConverter.convertNode(statusReply.status()), null));
    } else {
      addReport(new NodeReport(node, null, Replies.describeUnexpected(reply)));
    }
  }

  private void addReport(NodeReport report) {
    reportsByNodeId.put(report.node().nodeId(), report);
    if (--pendingCount == 0) {
      session.getRouter().runWithCurrentMap(this::sendRequests);
    }
  }

  private void completeQuery(ClusterMap map) {
    List<NodeReport> reports = new ArrayList<>();
    for (NodeInfo node : map.getNodes()) {
      NodeReport report = Objects.requireNonNull(reportsByNodeId.get(node.nodeId()));
      reports.add(new NodeReport(node, report.status(), report.error()));
    }
    List<PinDetails> pins =
        PinStatus.mergePins(reportedPins.stream()).stream()
            .map(StatusConverter::convertPin)
            .toList();
    result.complete(new ClusterStatus(map, reports, pins));
  }
}
