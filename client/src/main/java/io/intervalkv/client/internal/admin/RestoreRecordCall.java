package io.intervalkv.client.internal.admin;

import io.intervalkv.client.internal.session.ClockLagRetry;
import io.intervalkv.client.internal.session.Replies;
import io.intervalkv.client.internal.session.Session;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RestoreRecord;
import io.intervalkv.transport.routing.ShardRequester;
import java.util.concurrent.CompletableFuture;

/** Offers a restore record to one shard. */
final class RestoreRecordCall implements ShardRequester.ReplyHandler {
  private final Session session;
  private final int shardId;
  private final CompletableFuture<RestoreRecord> result = new CompletableFuture<>();

  private RestoreRecordCall(Session session, int shardId) {
    this.session = session;
    this.shardId = shardId;
  }

  /** Returns the record that the shard has afterwards. */
  static CompletableFuture<RestoreRecord> sendRecord(
      Session session, int shardId, RestoreRecord record) {
    RestoreRecordCall call = new RestoreRecordCall(session, shardId);
    Request request = new Request.UpdateRestore(record);
    session.submitOperation(
        call.result,
        () ->
            ClockLagRetry.sendRequest(
                session, shardId, request, session.computeDeadlineNanos(), call));
    return call.result;
  }

  @Override
  public void handleReply(Reply reply) {
    if (reply instanceof Reply.RestoreReply restore) {
      result.complete(restore.record());
    } else {
      result.completeExceptionally(Replies.createRefusalException("the restore", shardId, reply));
    }
  }

  @Override
  public void handleTimeout(String lastError) {
    result.completeExceptionally(
        session.createTimeoutException("the restore request", shardId, lastError));
  }
}
