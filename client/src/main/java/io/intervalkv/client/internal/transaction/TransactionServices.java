package io.intervalkv.client.internal.transaction;

import io.intervalkv.client.internal.attempt.ContentionHistory;
import io.intervalkv.client.internal.session.Session;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.transport.routing.ShardRequester.ReplyHandler;
import java.util.concurrent.TimeUnit;

/** The state that the read-write transactions of one session share. */
public final class TransactionServices {
  private static final long VERSION_QUERY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  final Session session;
  public final ContentionHistory contention = new ContentionHistory();
  final KnownFences knownFences;

  // Separate, so that the retries for an unavailable shard cannot starve those on healthy shards.
  final RetryBudget conflictBudget;
  final RetryBudget failureBudget;

  /** Confined to the event loop. */
  private long nextVersionQueryNanos = Long.MIN_VALUE;

  public TransactionServices(Session session) {
    this.session = session;
    this.knownFences =
        session.getOptions().isShared()
            ? KnownFences.getSharedInstance(session.getClusterId())
            : new KnownFences();
    knownFences.raiseMinPreferredVersion(session.getRouter().getInitialMinPreferredVersion());
    this.conflictBudget = new RetryBudget(session);
    this.failureBudget = new RetryBudget(session);
  }

  /**
   * Asks the shard of {@code rowKey}, at most once a second, for the version below which {@link
   * KnownFences} needs no entry. After a timeout, the next unknown fence repeats that. Thread-safe.
   */
  void renewMinPreferredVersion(Key rowKey) {
    session.submitTask(
        () -> {
          if (session.getNowNanos() >= nextVersionQueryNanos) {
            nextVersionQueryNanos = session.getNowNanos() + VERSION_QUERY_INTERVAL_NANOS;
            ReplyHandler handler = ReplyHandler.of(this::handleMapReply, error -> {});
            int shardId = session.findShardId(rowKey);
            session
                .getRouter()
                .sendRequest(shardId, new Request.GetClusterMap(), nextVersionQueryNanos, handler);
          }
        });
  }

  /** See {@link KnownFences#getPrecedingVersion}. Thread-safe. */
  public long getPrecedingFenceVersion(Key rowKey) {
    return knownFences.getPrecedingVersion(rowKey);
  }

  private void handleMapReply(Reply reply) {
    if (reply instanceof Reply.MapReply mapReply) {
      knownFences.raiseMinPreferredVersion(mapReply.minPreferredVersion());
    }
  }
}
