package io.intervalkv.client.internal.session;

import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.routing.ShardRequester.ReplyHandler;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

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

  public interface ResultHandler {
    /** {@code failure} is null if all shards answered, and otherwise describes the first error. */
    void handleResult(@Nullable String failure);
  }

  private final Session session;
  private Set<Caller> nextCallers = new LinkedHashSet<>();
  private boolean isRoundPending;
  private long nextRoundNanos;

  FreshVersionQuery(Session session) {
    this.session = session;
  }

  /** Calls {@code handler} once, within half of the time until {@code deadlineNanos}. */
  public void raiseSessionVersion(long deadlineNanos, ResultHandler handler) {
    nextCallers.add(new Caller(nextCallers, session.getRemainingNanos(deadlineNanos) / 2, handler));
    scheduleRound();
  }

  private void scheduleRound() {
    if (!isRoundPending && !nextCallers.isEmpty() && !session.isClosed()) {
      isRoundPending = true;
      session.schedule(session.getRemainingNanos(nextRoundNanos), this::startRound);
    }
  }

  private void startRound() {
    List<ShardInfo> shards = session.getRouter().getClusterMap().getDataShards();
    long nowNanos = session.getNowNanos();
    nextRoundNanos = nowNanos + shards.size() * INTERVAL_NANOS_PER_SHARD;
    Round round = new Round(nextCallers, shards.size());
    nextCallers = new LinkedHashSet<>();
    shards.forEach(shard -> round.queryShard(shard.shardId(), nowNanos + ROUND_TIMEOUT_NANOS));
  }

  private final class Caller {
    private final Set<Caller> roundCallers;
    private final ResultHandler handler;
    private final EventLoop.Timer timer;

    Caller(Set<Caller> roundCallers, long timeoutNanos, ResultHandler handler) {
      this.roundCallers = roundCallers;
      this.handler = handler;
      this.timer =
          session.schedule(
              timeoutNanos, () -> reportResult("not all shards answered in half of the timeout"));
    }

    void reportResult(@Nullable String failure) {
      timer.cancel();
      roundCallers.remove(this);
      handler.handleResult(failure);
    }
  }

  private final class Round {
    private final Set<Caller> callers;
    private int pendingShardCount;
    private long maxVersion;
    private @Nullable String failure;

    Round(Set<Caller> callers, int shardCount) {
      this.callers = callers;
      this.pendingShardCount = shardCount;
    }

    void queryShard(int shardId, long deadlineNanos) {
      if (session.getRouter().isShardUnavailable(shardId)) {
        finishShard("shard " + shardId + " has no reachable leader");
        return;
      }
      ReplyHandler handler =
          ReplyHandler.of(
              reply -> {
                if (reply instanceof Reply.VersionReply versionReply) {
                  maxVersion = Math.max(maxVersion, versionReply.version());
                  finishShard(null);
                } else {
                  finishShard(Replies.describeRefusal("the version query", shardId, reply));
                }
              },
              error -> finishShard("shard " + shardId + " did not answer: " + error));
      session
          .getRouter()
          .sendRequest(shardId, new Request.GetFreshVersion(), deadlineNanos, handler);
    }

    private void finishShard(@Nullable String shardFailure) {
      if (failure == null) {
        failure = shardFailure;
      }
      if (--pendingShardCount > 0) {
        return;
      }
      session.versions.raiseVersion(maxVersion);
      isRoundPending = false;
      scheduleRound();
      List.copyOf(callers).forEach(caller -> caller.reportResult(failure));
    }
  }
}
