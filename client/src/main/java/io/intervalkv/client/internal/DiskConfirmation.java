package io.intervalkv.client.internal;

import io.intervalkv.client.DatabaseException;
import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.transport.routing.ShardRequester;
import java.util.concurrent.CompletableFuture;

/** Sends an operator's confirmation of its disk to one node. */
record DiskConfirmation(int nodeId, CompletableFuture<Boolean> result)
    implements ShardRequester.ReplyHandler {
  void sendRequest(Session session) {
    session
        .getRouter()
        .sendToNode(nodeId, new Request.ConfirmDisk(), session.computeStatusDeadlineNanos(), this);
  }

  @Override
  public void handleReply(Reply reply) {
    if (reply instanceof Reply.StatusReply) {
      result.complete(true);
    } else {
      result.completeExceptionally(
          new DatabaseException(
              "node "
                  + nodeId
                  + " refused the confirmation: "
                  + Replies.describeUnexpected(reply)));
    }
  }

  @Override
  public void handleTimeout(String lastError) {
    result.completeExceptionally(
        new DatabaseUnavailableException(
            "node " + nodeId + " did not answer the confirmation: " + lastError));
  }
}
