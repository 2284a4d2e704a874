package io.intervalkv.server.formation;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.Connector;
import io.intervalkv.transport.routing.ShardRequester;
import io.intervalkv.transport.routing.ShardRouter;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Asks the metadata shard to add this node to a cluster whose map lacks it. */
final class NodeRegistration implements ShardRequester.ReplyHandler {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final ShardRouter router;
  private final Consumer<ClusterMap> onAdded;
  private final Consumer<String> onTimeout;

  private NodeRegistration(
      ShardRouter router, Consumer<ClusterMap> onAdded, Consumer<String> onTimeout) {
    this.router = router;
    this.onAdded = onAdded;
    this.onTimeout = onTimeout;
  }

  /** Calls one of the handlers, or throws {@link NodeStartupException} on the loop. */
  static void registerNode(
      EventLoop loop,
      Connector connector,
      ClusterMap map,
      NodeInfo node,
      Consumer<ClusterMap> onAdded,
      Consumer<String> onTimeout) {
    ShardRouter router = new ShardRouter(loop, connector, map, Endpoints.NONE);
    router.sendRequest(
        ClusterMap.METADATA_SHARD_ID,
        new Request.AddNode(node),
        loop.getMonotonicNanos() + TIMEOUT_NANOS,
        new NodeRegistration(router, onAdded, onTimeout));
  }

  @Override
  public void handleReply(Reply reply) {
    router.close();
    if (!(reply instanceof Reply.MapReply mapReply)) {
      throw new NodeStartupException(
          "the cluster refuses this node: "
              + (reply instanceof Reply.Failure failure ? failure.message() : reply));
    }
    onAdded.accept(mapReply.map());
  }

  @Override
  public void handleTimeout(String lastError) {
    router.close();
    onTimeout.accept(lastError);
  }
}
