package io.intervalkv.client.internal.session;

import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.routing.ShardRequester.ReplyHandler;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Raises the session version to at least the version of every acknowledged commit, without relying
 * on clocks. Each round needs the answers of all data shards, and serves all callers that arrived
 * before it began. In a large cluster, one leader collects them for many sessions. Confined to the
 * event loop.
 */
public final class FreshVersionQuery {
  /** The shards without an answer, of which there is at least one, and the first error. */
  public record Failure(List<Integer> silentShardIds, String cause) {}

  public interface ResultHandler {
    /** {@code failure} is null if all shards answered. */
    void handleResult(@Nullable Failure failure);
  }

  /** Limits a session to 10,000 requests per second, for any number of callers and shards. */
  private static final long INTERVAL_NANOS_PER_REQUEST = TimeUnit.MICROSECONDS.toNanos(100);

  /** A slower round no longer delays the next one. */
  private static final long OVERLAP_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Longer than a failover. */
  private static final long SHARD_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Longer than two rounds of a collecting leader. */
  private static final long COLLECTOR_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /** With up to this many shards, a collector saves too few requests for its round trip. */
  private static final int MAX_DIRECT_SHARD_COUNT = 4;

  /** The leaders of this many shards share the sessions. Each of them asks all shards. */
  private static final int MAX_COLLECTOR_COUNT = 8;

  private final Session session;
  private Round nextRound = new Round();
  private boolean isRoundPending;
  private long nextRoundNanos;

  FreshVersionQuery(Session session) {
    this.session = session;
  }

  /** Calls {@code handler} once, within half of the time until {@code deadlineNanos}. */
  public void raiseSessionVersion(long deadlineNanos, ResultHandler handler) {
    Round round = nextRound;
    round.callers.addCaller(
        session, deadlineNanos, cause -> handler.handleResult(round.createFailure(cause)));
    scheduleRound();
  }

  private void scheduleRound() {
    if (!isRoundPending && !nextRound.callers.isEmpty() && !session.isClosed()) {
      isRoundPending = true;
      session.schedule(session.getRemainingNanos(nextRoundNanos), this::startRound);
    }
  }

  private void startRound() {
    if (session.getRemainingNanos(nextRoundNanos) > 0 && !session.isClosed()) {
      // An earlier round has sent further requests meanwhile.
      session.schedule(session.getRemainingNanos(nextRoundNanos), this::startRound);
      return;
    }
    Round round = nextRound;
    nextRound = new Round();
    nextRoundNanos = session.getNowNanos();
    round.overlapTimer = session.schedule(OVERLAP_DELAY_NANOS, round::allowNextRound);
    List<Integer> shardIds = session.listDataShardIds();
    List<Integer> collectorIds =
        shardIds.stream()
            .limit(shardIds.size() > MAX_DIRECT_SHARD_COUNT ? MAX_COLLECTOR_COUNT : 0)
            .filter(shardId -> !session.hasOutage(shardId))
            .toList();
    if (collectorIds.isEmpty()) {
      round.querySilentShards();
    } else {
      round.queryCollector(
          collectorIds.get(session.getLoop().getRandom().nextInt(collectorIds.size())));
    }
  }

  private void sendRequest(int shardId, Request request, long timeoutNanos, ReplyHandler handler) {
    nextRoundNanos += INTERVAL_NANOS_PER_REQUEST;
    long deadlineNanos = session.getNowNanos() + session.getRouter().extendTimeout(timeoutNanos);
    session.getRouter().sendRequest(shardId, request, deadlineNanos, handler);
  }

  private final class Round {
    final QueryCallers callers = new QueryCallers();

    /** The shards whose answer the session version covers. */
    private final BitSet answeredShardIds = new BitSet();

    /** Null once the next round may start. */
    private EventLoop.@Nullable Timer overlapTimer;

    private int pendingCount;
    private @Nullable String firstError;

    void queryCollector(int collectorId) {
      sendRequest(
          collectorId,
          new Request.GetClusterVersion(),
          COLLECTOR_TIMEOUT_NANOS,
          ReplyHandler.of(this::handleCollectorReply, error -> querySilentShards()));
    }

    private void handleCollectorReply(Reply reply) {
      if (reply instanceof Reply.ClusterVersionReply result) {
        session.versions.raiseVersion(result.version());
        listSilentShardIds().stream()
            .filter(shardId -> !result.silentShardIds().contains(shardId))
            .forEach(answeredShardIds::set);
      }
      querySilentShards();
    }

    void querySilentShards() {
      pendingCount = 1;
      listSilentShardIds().forEach(this::queryShard);
      finishRequest();
    }

    private void queryShard(int shardId) {
      pendingCount++;
      if (session.getRouter().isShardUnavailable(shardId)) {
        handleError(shardId, "it has no reachable leader");
      } else {
        sendRequest(
            shardId,
            new Request.GetFreshVersion(),
            SHARD_TIMEOUT_NANOS,
            ReplyHandler.of(
                reply -> handleReply(shardId, reply), error -> handleError(shardId, error)));
      }
    }

    private void handleReply(int shardId, Reply reply) {
      if (reply instanceof Reply.VersionReply result) {
        session.versions.raiseVersion(result.version());
        answeredShardIds.set(shardId);
        finishRequest();
      } else {
        handleError(shardId, Replies.describeUnexpected(reply));
      }
    }

    private void handleError(int shardId, String error) {
      if (firstError == null) {
        firstError = "shard " + shardId + " did not answer: " + error;
      }
      finishRequest();
    }

    private void finishRequest() {
      if (--pendingCount == 0) {
        allowNextRound();
        callers.reportResults(firstError);
      }
    }

    void allowNextRound() {
      if (overlapTimer != null) {
        overlapTimer.cancel();
        overlapTimer = null;
        isRoundPending = false;
        scheduleRound();
      }
    }

    private List<Integer> listSilentShardIds() {
      return session.listDataShardIds().stream()
          .filter(shardId -> !answeredShardIds.get(shardId))
          .toList();
    }

    @Nullable Failure createFailure(@Nullable String cause) {
      return cause == null ? null : new Failure(listSilentShardIds(), cause);
    }
  }
}
