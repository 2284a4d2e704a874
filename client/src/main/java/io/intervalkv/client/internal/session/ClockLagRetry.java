package io.intervalkv.client.internal.session;

import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.transport.routing.NonceRetry;
import io.intervalkv.transport.routing.ShardRequester;
import java.util.concurrent.TimeUnit;

/**
 * Repeats a request until its deadline while the shard answers {@link ErrorCode#FUTURE_VERSION}.
 * That refusal is transient: after a clock step, the shards adopt the new time at different
 * moments. The router does not repeat it, because a refused prepare must abort and release its
 * other shards. Confined to the event loop.
 */
public final class ClockLagRetry implements ShardRequester.ReplyHandler {
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final Session session;
  private final int shardId;
  private final Request request;
  private final long deadlineNanos;
  private final ShardRequester.ReplyHandler handler;
  private long backoffNanos = MIN_BACKOFF_NANOS;
  private String refusalPrefix = "";

  private ClockLagRetry(
      Session session,
      int shardId,
      Request request,
      long deadlineNanos,
      ShardRequester.ReplyHandler handler) {
    this.session = session;
    this.shardId = shardId;
    this.request = request;
    this.deadlineNanos = deadlineNanos;
    this.handler = handler;
  }

  /** Like {@link ShardRequester#sendRequest}, but {@code handler} gets no transient refusal. */
  public static void sendRequest(
      Session session,
      int shardId,
      Request request,
      long deadlineNanos,
      ShardRequester.ReplyHandler handler) {
    new ClockLagRetry(session, shardId, request, deadlineNanos, handler).sendCopy();
  }

  /** Like {@link #sendRequest}, for a read whose first copy has {@code priority}. */
  public static void sendRead(
      Session session,
      int shardId,
      Request read,
      int priority,
      long deadlineNanos,
      ShardRequester.ReplyHandler handler) {
    var retry = new ClockLagRetry(session, shardId, read, deadlineNanos, handler);
    session.getRouter().sendRequest(shardId, read, priority, deadlineNanos, retry);
  }

  @Override
  public void handleReply(Reply reply) {
    if (!Replies.hasErrorCode(reply, ErrorCode.FUTURE_VERSION)) {
      handler.handleReply(reply);
      return;
    }
    String refusal = Replies.describeUnexpected(reply);
    refusalPrefix = refusal + ", then ";
    long delayNanos = Math.min(session.getRemainingNanos(deadlineNanos), backoffNanos);
    backoffNanos = Math.min(backoffNanos * 2, MAX_BACKOFF_NANOS);
    session.schedule(
        delayNanos,
        () -> {
          if (session.isClosed() || session.getRemainingNanos(deadlineNanos) == 0) {
            handler.handleTimeout(refusal);
          } else {
            sendCopy();
          }
        });
  }

  @Override
  public void handleTimeout(String lastError) {
    handler.handleTimeout(refusalPrefix + lastError);
  }

  private void sendCopy() {
    NonceRetry.sendRequest(session.getRouter(), shardId, request, deadlineNanos, this);
  }
}
