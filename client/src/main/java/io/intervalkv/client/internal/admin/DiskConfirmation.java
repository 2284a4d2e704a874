package io.intervalkv.client.internal.admin;

import io.intervalkv.client.DatabaseException;
import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.internal.session.Replies;
import io.intervalkv.client.internal.session.Session;
import io.intervalkv.protocol.message.CounterNames;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.transport.routing.ShardRequester;
import java.util.concurrent.CompletableFuture;

/** Sends an operator's confirmation of its disk to one node. */
record DiskConfirmation(int nodeId, boolean isDataLossAccepted, CompletableFuture<Boolean> result)
    implements ShardRequester.ReplyHandler {
  void sendRequest(Session session) {
    session
        .getRouter()
        .sendToNode(
            nodeId,
            new Request.ConfirmDisk(isDataLossAccepted),
            session.computeStatusDeadlineNanos(),
            this);
  }

  @Override
  public void handleReply(Reply reply) {
    if (!(reply instanceof Reply.StatusReply statusReply)) {
      reportRefusal(Replies.describeUnexpected(reply));
      return;
    }
    long suspectCount =
        statusReply.status().counters().getOrDefault(CounterNames.SUSPECT_REPLICAS, 0L);
    if (suspectCount == 0 || isDataLossAccepted) {
      result.complete(true);
    } else {
      reportRefusal(
          "%d of its replicas may have lost commits, and still wait. Start the unreachable member, or see 'intervalkv status'"
              .formatted(suspectCount));
    }
  }

  private void reportRefusal(String reason) {
    result.completeExceptionally(
        new DatabaseException("node " + nodeId + " refused the confirmation: " + reason));
  }

  @Override
  public void handleTimeout(String lastError) {
    result.completeExceptionally(
        new DatabaseUnavailableException(
            "node " + nodeId + " did not answer the confirmation: " + lastError));
  }
}
