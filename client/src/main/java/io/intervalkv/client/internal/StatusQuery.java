package io.intervalkv.client.internal;

import io.intervalkv.client.ClusterStatus;
import io.intervalkv.client.ClusterStatus.NodeReport;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.transport.routing.ShardRequester;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Collects the status of all nodes. */
final class StatusQuery {
  private final Session session;
  private final ClusterMap map;
  private final CompletableFuture<ClusterStatus> result;
  private final Map<Integer, NodeReport> reportsByNodeId = new HashMap<>();

  StatusQuery(Session session, CompletableFuture<ClusterStatus> result) {
    this.session = session;
    this.map = session.getRouter().getClusterMap();
    this.result = result;
  }

  void sendRequests() {
    long deadlineNanos =
        session.getLoop().getMonotonicNanos() + session.getOptions().statusTimeout().toNanos();
    for (NodeInfo node : map.getNodes()) {
      ShardRequester.ReplyHandler handler =
          new ShardRequester.ReplyHandler() {
            @Override
            public void handleReply(Reply reply) {
              addReport(
                  reply instanceof Reply.StatusReply statusReply
                      ? new NodeReport(node, statusReply.status(), null)
                      : new NodeReport(node, null, Replies.describeUnexpected(reply)));
            }

            @Override
            public void handleTimeout(String lastError) {
              addReport(new NodeReport(node, null, lastError));
            }
          };
      session
          .getRouter()
          .sendToNode(node.nodeId(), new Request.GetStatus(), deadlineNanos, handler);
    }
  }

  private void addReport(NodeReport report) {
    reportsByNodeId.put(report.node().nodeId(), report);
    if (reportsByNodeId.size() == map.getNodes().size()) {
      result.complete(
          new ClusterStatus(
              map,
              map.getNodes().stream()
                  .map(node -> Objects.requireNonNull(reportsByNodeId.get(node.nodeId())))
                  .toList()));
    }
  }
}
