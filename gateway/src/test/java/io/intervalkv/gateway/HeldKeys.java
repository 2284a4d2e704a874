package io.intervalkv.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.DecisionFunction;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.protocol.TransactionTag;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.message.IntentClaim;
import io.intervalkv.protocol.message.KeyAccess;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.transport.netty.NettyEventLoop;
import io.intervalkv.transport.routing.ShardRequester.ReplyHandler;
import io.intervalkv.transport.routing.ShardRouter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Imitates a commit that was in flight at the start of an outage. Leaders reject later ones. */
final class HeldKeys {
  private HeldKeys() {}

  /** Returns once a vote holds {@code heldKey}, and waits for the shard of the other key. */
  static void holdKey(ClusterMap map, Key heldKey, Key unavailableKey) {
    long nowMicros = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());
    byte[] value = TaggedValues.encodeByteString(new byte[0]);
    Request prepare =
        new Request.Prepare(
            new AttemptId(nowMicros, 1, heldKey.getHashPosition()),
            DecisionFunction.VERSION,
            Stream.of(heldKey, unavailableKey)
                .mapToInt(key -> map.findShardId(key.getHashPosition()))
                .sorted()
                .toArray(),
            /* sessionVersion= */ 0,
            nowMicros,
            /* attemptNumber= */ 1,
            /* transactionBytes= */ 0,
            List.of(new KeyAccess(heldKey, KeyAccess.NOT_READ, true, value)),
            List.of(),
            IntentClaim.NO_OWNER,
            TransactionTag.NONE,
            /* deferredReads= */ null,
            /* areParticipantsConfirmed= */ true);
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    try (NettyEventLoop loop =
        new NettyEventLoop("held-key", true, null, reply::completeExceptionally)) {
      loop.execute(
          () ->
              new ShardRouter(loop, loop, map, Endpoints.NONE)
                  .sendRequest(
                      map.findShardId(heldKey.getHashPosition()),
                      prepare,
                      loop.getMonotonicNanos() + TimeUnit.MINUTES.toNanos(1),
                      ReplyHandler.of(
                          reply::complete,
                          error -> reply.completeExceptionally(new AssertionError(error)))));
      assertThat(reply.join())
          .isInstanceOfSatisfying(
              Reply.StateReply.class,
              answer -> assertThat(answer.state()).isInstanceOf(ParticipantState.Vote.class));
    }
  }
}
