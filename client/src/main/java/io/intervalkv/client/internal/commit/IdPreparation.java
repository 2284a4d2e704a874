package io.intervalkv.client.internal.commit;

import io.intervalkv.client.internal.session.Session;
import io.intervalkv.protocol.Key;
import io.intervalkv.transport.routing.ShardRequester.ReplyHandler;
import io.intervalkv.transport.routing.ShardRouter;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Gets what an id needs that is created before the commit: a recent cluster time, and a home shard
 * that answers. The commit would abort without either. Confined to the event loop.
 */
public final class IdPreparation {
  private IdPreparation() {}

  /**
   * Passes the home position to {@code handler}, within half of the time until {@code
   * deadlineNanos}, also if no node answers.
   */
  public static void prepareId(
      Session session, @Nullable Key firstKey, long deadlineNanos, IntConsumer handler) {
    if (firstKey == null) {
      long probeDeadlineNanos = deadlineNanos - session.getRemainingNanos(deadlineNanos) / 2;
      selectHome(session, probeDeadlineNanos, handler);
    } else if (session.getRouter().canCreateId()) {
      handler.accept(firstKey.getHashPosition());
    } else {
      int position = firstKey.getHashPosition();
      session
          .getServerTimeQuery()
          .runAfterReport(
              session.findShardId(position), deadlineNanos, () -> handler.accept(position));
    }
  }

  private static void selectHome(Session session, long deadlineNanos, IntConsumer handler) {
    int homePosition = session.selectHomePosition();
    int shardId = session.findShardId(homePosition);
    ShardRouter router = session.getRouter();
    if (session.isClosed()
        || session.getRemainingNanos(deadlineNanos) == 0
        || session.hasOutage(shardId)
        || (router.hasRecentReply(shardId) && router.canCreateId())) {
      handler.accept(homePosition);
    } else {
      router.probeShard(
          shardId,
          deadlineNanos,
          ReplyHandler.of(
              reply -> handler.accept(homePosition),
              error -> selectHome(session, deadlineNanos, handler)));
    }
  }
}
