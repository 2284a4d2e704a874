package io.intervalkv.client.internal.transaction;

import io.intervalkv.client.internal.session.Session;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.transport.routing.ShardRequester;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Renews the version below which {@link KnownFences} needs no entry for a fence. */
final class MinPreferredVersionQuery implements ShardRequester.ReplyHandler {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Session session;
  private final KnownFences knownFences;

  /** Confined to the event loop. */
  private long nextQueryNanos = Long.MIN_VALUE;

  MinPreferredVersionQuery(Session session, KnownFences knownFences) {
    this.knownFences = knownFences;
    this.session = session;
  }

  /** Asks a node of the shard of {@code rowKey}, at most once a second. Thread-safe. */
  void sendIfDue(Key rowKey) {
    session.submitOperation(
        CompletableFuture.completedFuture(null),
        () -> {
          long nowNanos = session.getNowNanos();
          if (nowNanos >= nextQueryNanos) {
            nextQueryNanos = nowNanos + INTERVAL_NANOS;
            int shardId = session.findShardId(rowKey);
            session
                .getRouter()
                .sendRequest(shardId, new Request.GetClusterMap(), nextQueryNanos, this);
          }
        });
  }

  @Override
  public void handleReply(Reply reply) {
    if (reply instanceof Reply.MapReply mapReply) {
      knownFences.raiseMinPreferredVersion(mapReply.minPreferredVersion());
    }
  }

  @Override
  public void handleTimeout(String lastError) {
    // The next call that reads an unknown fence repeats the query.
  }
}
