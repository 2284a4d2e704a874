package io.intervalkv.server.metadata;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.ReplicaMove;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.server.statemachine.LoopContext;
import io.intervalkv.transport.routing.ShardRequester;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the data shards that have a running move but no leader. The map does not show them all: a
 * shard can wait for the confirmation of a disk, and only a leader reports a node as down.
 */
final class LeaderProbe {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Exceeds the silence of its sender after which a copy starts again in any case. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(8);

  /** Only a leader answers it, also during an overload, and it changes nothing. */
  private static final Request PROBE_REQUEST = new Request.ListUndecided(Long.MAX_VALUE);

  private final LoopContext context;
  private final EventLoop loop;
  private final Consumer<ShardInfo> timeoutListener;
  private Map<Integer, Long> generationsByShardId = Map.of();
  private @Nullable ClusterMap map;

  LeaderProbe(LoopContext context, EventLoop loop, Consumer<ShardInfo> timeoutListener) {
    this.context = context;
    this.loop = loop;
    this.timeoutListener = timeoutListener;
  }

  /** Probes exactly the shards with a running move in {@code map}, each until it is reported. */
  void applyMap(ClusterMap map) {
    this.map = map;
    Map<Integer, Long> newGenerations = new HashMap<>();
    for (ShardInfo shard : map.getDataShards()) {
      ReplicaMove move = shard.move();
      if (move != null && !move.isCancelled()) {
        newGenerations.put(shard.shardId(), shard.generation());
        if (!isProbed(shard)) {
          scheduleProbe(shard);
        }
      }
    }
    generationsByShardId = newGenerations;
  }

  void stop() {
    generationsByShardId = Map.of();
  }

  private boolean isProbed(ShardInfo shard) {
    return Objects.equals(generationsByShardId.get(shard.shardId()), shard.generation());
  }

  private void scheduleProbe(ShardInfo shard) {
    loop.schedule(INTERVAL_NANOS, () -> sendProbe(shard));
  }

  private void sendProbe(ShardInfo shard) {
    if (!isProbed(shard)) {
      return;
    }
    ProbeHandler handler = new ProbeHandler(shard);
    long deadlineNanos = loop.getMonotonicNanos() + TIMEOUT_NANOS;
    context.getRequester().sendRequest(shard.shardId(), PROBE_REQUEST, deadlineNanos, handler);
    loop.schedule(TIMEOUT_NANOS / 2, handler::checkMembersIfUnanswered);
  }

  /** Ignores a timeout if no member is reachable, because this node's links may be the cause. */
  private final class ProbeHandler implements ShardRequester.ReplyHandler {
    private final ShardInfo shard;
    private final MemberReplyHandler memberHandler = new MemberReplyHandler();
    private boolean isAnswered;

    ProbeHandler(ShardInfo shard) {
      this.shard = shard;
    }

    void checkMembersIfUnanswered() {
      if (isAnswered || !isProbed(shard)) {
        return;
      }
      // Precedes the deadline of the probe, which then has time to use a restored link.
      long deadlineNanos = loop.getMonotonicNanos() + TIMEOUT_NANOS / 4;
      for (int endpoint : shard.listMembers()) {
        // A member that is down may itself have no link to the leader.
        if (!Objects.requireNonNull(map).getHost(endpoint).isDown()) {
          context.sendToNode(
              Endpoints.getNodeId(endpoint),
              new Request.GetClusterMap(),
              deadlineNanos,
              memberHandler);
        }
      }
    }

    @Override
    public void handleReply(Reply reply) {
      isAnswered = true;
      scheduleProbe(shard);
    }

    @Override
    public void handleTimeout(String lastError) {
      if (!memberHandler.hasReply) {
        scheduleProbe(shard);
      } else if (isProbed(shard)) {
        timeoutListener.accept(shard);
      }
    }
  }

  private static final class MemberReplyHandler implements ShardRequester.ReplyHandler {
    private boolean hasReply;

    @Override
    public void handleReply(Reply reply) {
      hasReply = true;
    }

    @Override
    public void handleTimeout(String lastError) {}
  }
}
