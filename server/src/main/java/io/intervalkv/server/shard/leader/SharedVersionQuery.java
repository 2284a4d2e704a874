package io.intervalkv.server.shard.leader;

import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.server.statemachine.LoopContext;
import io.intervalkv.server.statemachine.Responder;
import io.intervalkv.transport.routing.ShardRequester.ReplyHandler;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Serves {@link Request.GetClusterVersion}. Each round asks all data shards once, for all callers
 * that arrived before it began. It needs no authority, because every answer follows a barrier.
 */
final class SharedVersionQuery {
  /** Limits a leader to 30,000 requests per second, for any number of callers and shards. */
  private static final long INTERVAL_NANOS_PER_SHARD = 33_333;

  /** The callers ask a slower shard themselves. */
  private static final long ROUND_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A slower round no longer delays the next one. */
  private static final long OVERLAP_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final LoopContext loopContext;
  private final EventLoop term;

  /** The shards that have missed a round and not answered since. No round waits for them. */
  private final BitSet lateShardIds = new BitSet();

  /** The late shards with a request that has no result yet. They get no second one. */
  private final BitSet probedShardIds = new BitSet();

  private List<Responder> nextCallers = new ArrayList<>();
  private boolean isRoundPending;
  private long nextRoundNanos = Long.MIN_VALUE;

  /**
   * @param term must cancel its timers at the end of the term
   */
  SharedVersionQuery(LoopContext loopContext, EventLoop term) {
    this.loopContext = loopContext;
    this.term = term;
  }

  void addCaller(Responder responder) {
    nextCallers.add(responder);
    scheduleRound();
  }

  private void scheduleRound() {
    if (!isRoundPending && !nextCallers.isEmpty()) {
      isRoundPending = true;
      long nowNanos = term.getMonotonicNanos();
      term.schedule(Math.max(nextRoundNanos, nowNanos) - nowNanos, this::startRound);
    }
  }

  private void startRound() {
    List<ShardInfo> shards = loopContext.getClusterMap().getDataShards();
    nextRoundNanos = term.getMonotonicNanos() + shards.size() * INTERVAL_NANOS_PER_SHARD;
    loopContext.countEvent("shared_version_rounds");
    Round round = new Round(nextCallers);
    nextCallers = new ArrayList<>();
    shards.forEach(shard -> round.queryShard(shard.shardId()));
    round.finishIfComplete();
  }

  private final class Round {
    private final List<Responder> callers;
    private final EventLoop.Timer timer = term.schedule(ROUND_TIMEOUT_NANOS, this::finishRound);
    private final EventLoop.Timer overlapTimer =
        term.schedule(OVERLAP_DELAY_NANOS, this::allowNextRound);
    private final BitSet silentShardIds = new BitSet();
    private final BitSet awaitedShardIds = new BitSet();
    private long version;
    private boolean isFinished;
    private boolean isNextRoundAllowed;

    Round(List<Responder> callers) {
      this.callers = callers;
    }

    void queryShard(int shardId) {
      silentShardIds.set(shardId);
      if (probedShardIds.get(shardId)) {
        return;
      }
      (lateShardIds.get(shardId) ? probedShardIds : awaitedShardIds).set(shardId);
      loopContext
          .getRequester()
          .sendRequest(
              shardId,
              new Request.GetFreshVersion(),
              term.getMonotonicNanos() + REQUEST_TIMEOUT_NANOS,
              ReplyHandler.of(
                  reply -> handleReply(shardId, reply), _ -> probedShardIds.clear(shardId)));
    }

    private void handleReply(int shardId, Reply reply) {
      probedShardIds.clear(shardId);
      if (reply instanceof Reply.VersionReply(long shardVersion)) {
        version = Math.max(version, shardVersion);
        silentShardIds.clear(shardId);
        lateShardIds.clear(shardId);
      }
      awaitedShardIds.clear(shardId);
      finishIfComplete();
    }

    void finishIfComplete() {
      if (!isFinished && awaitedShardIds.isEmpty()) {
        timer.cancel();
        finishRound();
      }
    }

    private void finishRound() {
      isFinished = true;
      lateShardIds.or(awaitedShardIds);
      Reply reply =
          new Reply.ClusterVersionReply(version, silentShardIds.stream().boxed().toList());
      callers.forEach(caller -> caller.sendReply(reply));
      overlapTimer.cancel();
      allowNextRound();
    }

    private void allowNextRound() {
      if (!isNextRoundAllowed) {
        isNextRoundAllowed = true;
        isRoundPending = false;
        scheduleRound();
      }
    }
  }
}
