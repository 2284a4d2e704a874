package io.intervalkv.transport.routing;

import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;

/**
 * Repeats a {@link Request.Guarded} request with the nonce that the leader expects. Only the
 * original sender may do that: a relay does not know whether the call has ended.
 */
public final class NonceRetry implements ShardRequester.ReplyHandler {
  private final ShardRequester requester;
  private final int shardId;
  private final Request request;
  private final long deadlineNanos;
  private final ShardRequester.ReplyHandler handler;

  private NonceRetry(
      ShardRequester requester,
      int shardId,
      Request request,
      long deadlineNanos,
      ShardRequester.ReplyHandler handler) {
    this.requester = requester;
    this.shardId = shardId;
    this.request = request;
    this.deadlineNanos = deadlineNanos;
    this.handler = handler;
  }

  /** Like {@link ShardRequester#sendRequest}, but handles each {@link Reply.StaleNonce}. */
  public static void sendRequest(
      ShardRequester requester,
      int shardId,
      Request request,
      long deadlineNanos,
      ShardRequester.ReplyHandler handler) {
    requester.sendRequest(
        shardId,
        request,
        deadlineNanos,
        new NonceRetry(requester, shardId, request, deadlineNanos, handler));
  }

  @Override
  public void handleReply(Reply reply) {
    if (reply instanceof Reply.StaleNonce stale && request instanceof Request.Guarded guarded) {
      requester.sendRequest(shardId, guarded.withNonce(stale.nonce()), deadlineNanos, this);
    } else {
      handler.handleReply(reply);
    }
  }

  @Override
  public void handleTimeout(String lastError) {
    handler.handleTimeout(lastError);
  }
}
