package io.intervalkv.server.metadata;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.ReplicaMove;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.statemachine.LoopContext;
import io.intervalkv.transport.routing.ShardRequester;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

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
  private final Consumer<ShardInfo> timeoutListener;
  private Map<Integer, Long> generationsByShardId = Map.of();

  LeaderProbe(LoopContext context, Consumer<ShardInfo> timeoutListener) {
    this.context = context;
    this.timeoutListener = timeoutListener;
  }

  /** Probes exactly the shards with a running move in {@code map}, each until its first timeout. */
  void applyMap(ClusterMap map) {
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
    context.getEventLoop().schedule(INTERVAL_NANOS, () -> sendProbe(shard));
  }

  private void sendProbe(ShardInfo shard) {
    if (!isProbed(shard)) {
      return;
    }
    ShardRequester.ReplyHandler handler =
        new ShardRequester.ReplyHandler() {
          @Override
          public void handleReply(Reply reply) {
            scheduleProbe(shard);
          }

          @Override
          public void handleTimeout(String lastError) {
            if (isProbed(shard)) {
              timeoutListener.accept(shard);
            }
          }
        };
    long deadlineNanos = context.getEventLoop().getMonotonicNanos() + TIMEOUT_NANOS;
    context.getRequester().sendRequest(shard.shardId(), PROBE_REQUEST, deadlineNanos, handler);
  }
}
