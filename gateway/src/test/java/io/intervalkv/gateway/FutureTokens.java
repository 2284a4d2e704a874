package io.intervalkv.gateway;

import io.intervalkv.client.SessionToken;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.testkit.EmbeddedCluster;
import io.intervalkv.transport.netty.NettyEventLoop;
import io.intervalkv.transport.routing.ShardRequester;
import io.intervalkv.transport.routing.ShardRouter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Creates valid tokens that are ahead of the clock, like those of a shard whose clock is fast. */
final class FutureTokens {
  private static final Key KEY = Key.of("future");
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  private FutureTokens() {}

  /** Makes one shard promise {@code version} in a read. */
  static SessionToken createToken(EmbeddedCluster cluster, long version) {
    CompletableFuture<SessionToken> token = new CompletableFuture<>();
    NettyEventLoop loop = new NettyEventLoop("future-tokens", true, token::completeExceptionally);
    loop.execute(
        () ->
            ShardRouter.connect(
                loop,
                loop,
                ConnectString.parse(cluster.getConnectString()),
                TIMEOUT_NANOS,
                router -> sendRead(router, version, loop.getMonotonicNanos(), token),
                (reason, details) -> token.completeExceptionally(new AssertionError(details))));
    try {
      return token.join();
    } finally {
      loop.close();
    }
  }

  private static void sendRead(
      ShardRouter router, long version, long nowNanos, CompletableFuture<SessionToken> token) {
    router.sendRequest(
        router.getClusterMap().findShard(KEY.getHashPosition()).shardId(),
        new Request.Read(version, Request.Read.LATEST, List.of(KEY)),
        nowNanos + TIMEOUT_NANOS,
        new ShardRequester.ReplyHandler() {
          @Override
          public void handleReply(Reply reply) {
            if (reply instanceof Reply.ReadReply) {
              token.complete(new SessionToken(router.getClusterMap().getClusterId(), version));
            } else {
              handleTimeout(reply.toString());
            }
          }

          @Override
          public void handleTimeout(String lastError) {
            token.completeExceptionally(new AssertionError(lastError));
          }
        });
  }
}
