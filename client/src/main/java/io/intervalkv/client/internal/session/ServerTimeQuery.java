package io.intervalkv.client.internal.session;

import io.intervalkv.protocol.message.Request;
import io.intervalkv.transport.routing.ShardRequester.ReplyHandler;
import java.util.concurrent.TimeUnit;

/**
 * Renews a session's estimate of the cluster time before a commit. An id from an old estimate, such
 * as after a suspension of the machine, could have an expired outcome from the start. The same
 * reply renews the name to which the id is bound. Confined to the event loop.
 */
public final class ServerTimeQuery {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Session session;
  private final QueryCallers callers = new QueryCallers();
  private boolean isPending;

  ServerTimeQuery(Session session) {
    this.session = session;
  }

  /**
   * Runs {@code callback} once a node of {@code shardId} has reported its time, or within half of
   * the time until {@code deadlineNanos}. After an outage of that shard, it asks another one.
   */
  public void runAfterReport(int shardId, long deadlineNanos, Runnable callback) {
    if (session.isClosed() || session.getRouter().isShardUnavailable(shardId)) {
      callback.run();
      return;
    }
    callers.addCaller(session, deadlineNanos, failure -> callback.run());
    if (!isPending) {
      isPending = true;
      boolean hadOutage = session.getRouter().wasShardUnavailable(shardId);
      sendQuery(hadOutage ? session.findShardId(session.selectHomePosition()) : shardId);
    }
  }

  private void sendQuery(int shardId) {
    long deadlineNanos = session.getNowNanos() + session.getRouter().extendTimeout(TIMEOUT_NANOS);
    if (session.getRouter().wasShardUnavailable(shardId)) {
      // A follower's map would count as the end of the outage. Its redirect has the time too.
      ReplyHandler handler =
          ReplyHandler.of(
              reply -> handleProbeReply(shardId, deadlineNanos), error -> finishQuery());
      session.getRouter().probeShard(shardId, deadlineNanos, handler);
    } else {
      requestMap(shardId, deadlineNanos);
    }
  }

  private void handleProbeReply(int shardId, long deadlineNanos) {
    if (session.getRouter().canCreateId()) {
      finishQuery();
    } else {
      requestMap(shardId, deadlineNanos);
    }
  }

  private void requestMap(int shardId, long deadlineNanos) {
    ReplyHandler handler = ReplyHandler.of(reply -> finishQuery(), error -> finishQuery());
    session.getRouter().sendRequest(shardId, new Request.GetClusterMap(), deadlineNanos, handler);
  }

  private void finishQuery() {
    isPending = false;
    callers.reportResults(/* failure= */ null);
  }
}
