package io.intervalkv.server.formation;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.Connector;
import io.intervalkv.transport.routing.NonceRetry;
import io.intervalkv.transport.routing.ShardRequester;
import io.intervalkv.transport.routing.ShardRouter;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** One request of a joining node to the metadata shard, which replies with its map. */
final class JoinRequest implements ShardRequester.ReplyHandler {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final ShardRouter router;
  private final Consumer<ClusterMap> onReply;
  private final Consumer<String> onTimeout;

  private JoinRequest(
      ShardRouter router, Consumer<ClusterMap> onReply, Consumer<String> onTimeout) {
    this.router = router;
    this.onReply = onReply;
    this.onTimeout = onTimeout;
  }

  /**
   * Calls one of the handlers, or throws {@link NodeStartupException} on the loop.
   *
   * @param onTimeout receives the last error
   */
  static void sendRequest(
      EventLoop loop,
      Connector connector,
      ClusterMap map,
      Request.MembershipRequest request,
      Consumer<ClusterMap> onReply,
      Consumer<String> onTimeout) {
    // A node must be able to join a cluster that has reached its limit of client connections.
    Connector administrativeConnector =
        (address, handshake, listener) ->
            connector.connect(address, handshake.toAdministrative(), listener);
    ShardRouter router = new ShardRouter(loop, administrativeConnector, map, Endpoints.NONE);
    NonceRetry.sendRequest(
        router,
        ClusterMap.METADATA_SHARD_ID,
        request,
        loop.getMonotonicNanos() + TIMEOUT_NANOS,
        new JoinRequest(router, onReply, onTimeout));
  }

  @Override
  public void handleReply(Reply reply) {
    router.close();
    if (!(reply instanceof Reply.MapReply mapReply)) {
      throw new NodeStartupException(
          "the cluster refuses this node: "
              + (reply instanceof Reply.Failure failure ? failure.message() : reply));
    }
    onReply.accept(mapReply.map());
  }

  @Override
  public void handleTimeout(String lastError) {
    router.close();
    onTimeout.accept(lastError);
  }
}
