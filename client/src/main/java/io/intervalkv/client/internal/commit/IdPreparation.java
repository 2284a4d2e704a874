package io.intervalkv.client.internal.commit;

import io.intervalkv.client.internal.session.Session;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.transport.routing.ShardRequester;
import io.intervalkv.transport.routing.ShardRouter;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Gets what an id needs that is created before the commit: a recent cluster time, and a home shard
 * that answers. The commit would abort without either. Confined to the event loop.
 */
public final class IdPreparation implements ShardRequester.ReplyHandler {
  private final Session session;
  private final long deadlineNanos;
  private final IntConsumer handler;
  private int homePosition;

  private IdPreparation(Session session, long deadlineNanos, IntConsumer handler) {
    this.session = session;
    this.deadlineNanos = deadlineNanos;
    this.handler = handler;
  }

  /**
   * Passes the home position to {@code handler}, within half of the time until {@code
   * deadlineNanos}, also if no node answers.
   */
  public static void prepareId(
      Session session, @Nullable Key firstKey, long deadlineNanos, IntConsumer handler) {
    if (firstKey == null) {
      long probeDeadlineNanos = deadlineNanos - session.getRemainingNanos(deadlineNanos) / 2;
      new IdPreparation(session, probeDeadlineNanos, handler).selectHome();
    } else if (session.getRouter().hasRecentServerTime()) {
      handler.accept(firstKey.getHashPosition());
    } else {
      int position = firstKey.getHashPosition();
      session
          .getServerTimeQuery()
          .runAfterReport(
              session.findShardId(position), deadlineNanos, () -> handler.accept(position));
    }
  }

  private void selectHome() {
    homePosition = session.selectHomePosition();
    int shardId = session.findShardId(homePosition);
    ShardRouter router = session.getRouter();
    if (session.isClosed()
        || session.getRemainingNanos(deadlineNanos) == 0
        || session.hasOutage(shardId)
        || (router.hasRecentReply(shardId) && router.hasRecentServerTime())) {
      handler.accept(homePosition);
    } else {
      router.probeShard(shardId, deadlineNanos, this);
    }
  }

  @Override
  public void handleReply(Reply reply) {
    handler.accept(homePosition);
  }

  @Override
  public void handleTimeout(String lastError) {
    selectHome();
  }
}
