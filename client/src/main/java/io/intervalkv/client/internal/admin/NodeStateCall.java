package io.intervalkv.client.internal.admin;

import io.intervalkv.client.DatabaseException;
import io.intervalkv.client.internal.session.Replies;
import io.intervalkv.client.internal.session.Session;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.transport.routing.NonceRetry;
import io.intervalkv.transport.routing.ShardRequester;
import java.util.concurrent.CompletableFuture;

/** Asks the metadata shard to change the state of a node. */
final class NodeStateCall implements ShardRequester.ReplyHandler {
  private final Session session;
  private final CompletableFuture<ClusterMap> result;

  NodeStateCall(Session session, CompletableFuture<ClusterMap> result) {
    this.session = session;
    this.result = result;
  }

  void sendRequest(Request.SetNodeState request) {
    long deadlineNanos = session.computeDeadlineNanos();
    NonceRetry.sendRequest(
        session.getRouter(), ClusterMap.METADATA_SHARD_ID, request, deadlineNanos, this);
  }

  @Override
  public void handleReply(Reply reply) {
    if (reply instanceof Reply.MapReply mapReply) {
      session.getRouter().updateClusterMap(mapReply.map());
      result.complete(mapReply.map());
    } else {
      result.completeExceptionally(
          new DatabaseException(
              reply instanceof Reply.Failure failure
                  ? failure.message()
                  : Replies.describeUnexpected(reply)));
    }
  }

  @Override
  public void handleTimeout(String lastError) {
    result.completeExceptionally(
        session.createTimeoutException(
            "the change of the node's state", ClusterMap.METADATA_SHARD_ID, lastError));
  }
}
