package io.intervalkv.client.internal.session;

import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.transport.routing.ShardRequester.ReplyHandler;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Raises the session version to at least the version of every acknowledged commit, without relying
 * on clocks. Each round asks all data shards, and serves all callers that arrived before it began.
 * Confined to the event loop.
 */
public final class FreshVersionQuery {
  /** Limits a session to 10,000 requests per second, for any number of callers and shards. */
  private static final long INTERVAL_NANOS_PER_SHARD = TimeUnit.MICROSECONDS.toNanos(100);

  /** Longer than a failover. */
  private static final long ROUND_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Session session;
  private QueryCallers nextCallers = new QueryCallers();
  private boolean isRoundPending;
  private long nextRoundNanos;

  FreshVersionQuery(Session session) {
    this.session = session;
  }

  /** Calls {@code handler} once, within half of the time until {@code deadlineNanos}. */
  public void raiseSessionVersion(long deadlineNanos, QueryCallers.ResultHandler handler) {
    nextCallers.addCaller(session, deadlineNanos, handler);
    scheduleRound();
  }

  private void scheduleRound() {
    if (!isRoundPending && !nextCallers.isEmpty() && !session.isClosed()) {
      isRoundPending = true;
      session.schedule(session.getRemainingNanos(nextRoundNanos), this::startRound);
    }
  }

  private void startRound() {
    List<Integer> shardIds = session.listDataShardIds();
    nextRoundNanos = session.getNowNanos() + shardIds.size() * INTERVAL_NANOS_PER_SHARD;
    QueryCallers callers = nextCallers;
    nextCallers = new QueryCallers();
    RequestResult.collectResults(
        shardIds, this::queryShard, results -> finishRound(callers, results));
  }

  private void queryShard(int shardId, ReplyHandler handler) {
    if (session.getRouter().isShardUnavailable(shardId)) {
      handler.handleTimeout("it has no reachable leader");
    } else {
      long deadlineNanos = session.getNowNanos() + ROUND_TIMEOUT_NANOS;
      session
          .getRouter()
          .sendRequest(shardId, new Request.GetFreshVersion(), deadlineNanos, handler);
    }
  }

  private void finishRound(QueryCallers callers, List<RequestResult<Integer>> results) {
    String failure = null;
    for (RequestResult<Integer> result : results) {
      if (result.reply() instanceof Reply.VersionReply reply) {
        session.versions.raiseVersion(reply.version());
      } else if (failure == null) {
        failure = "shard " + result.target() + " did not answer: " + result.describeFailure();
      }
    }
    isRoundPending = false;
    scheduleRound();
    callers.reportResults(failure);
  }
}
