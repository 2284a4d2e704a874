package io.intervalkv.transport.routing;

import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.Connector;
import io.intervalkv.transport.Handshake;
import io.intervalkv.transport.routing.ConnectFailureHandler.Reason;
import java.util.function.Consumer;

/** Loads the first map of a client, from the expected cluster or the one that all seeds report. */
final class InitialMapLoader implements ClusterMapLoader.MapHandler {
  /** Names no cluster, so that a node of another cluster tells its id. */
  static final Handshake HANDSHAKE =
      new Handshake(Handshake.Purpose.REQUESTS, 0, Endpoints.NONE, Endpoints.NONE);

  private final EventLoop loop;
  private final Connector connector;
  private final ConnectString cluster;
  private final Consumer<ShardRouter> routerHandler;
  private final ConnectFailureHandler failureHandler;
  private final ClusterMapLoader loader;
  private final long deadlineNanos;
  private final EventLoop.Timer timer;

  InitialMapLoader(
      EventLoop loop,
      Connector connector,
      ConnectString cluster,
      long timeoutNanos,
      Consumer<ShardRouter> routerHandler,
      ConnectFailureHandler failureHandler) {
    if (cluster.seeds().isEmpty()) {
      throw new IllegalArgumentException("seeds is empty");
    }
    this.loop = loop;
    this.connector = connector;
    this.cluster = cluster;
    this.routerHandler = routerHandler;
    this.failureHandler = failureHandler;
    this.loader =
        new ClusterMapLoader(
            loop, connector, cluster.seeds(), HANDSHAKE, cluster.clusterId(), this);
    this.deadlineNanos = loop.getMonotonicNanos() + timeoutNanos;
    this.timer = loop.schedule(timeoutNanos, () -> handleFailure(Reason.TIMEOUT));
  }

  void start() {
    loader.sendNextRequest();
  }

  @Override
  public void handleMap(NodeAddress sender, Reply.MapReply reply, long serverMicros) {
    timer.cancel();
    ClusterMap map = reply.map();
    ShardRouter router = new ShardRouter(loop, connector, map, Endpoints.NONE, cluster.seeds());
    SeedComparison comparison =
        new SeedComparison(
            loop,
            sender,
            map,
            () -> routerHandler.accept(router),
            (reason, message) -> {
              // A task, so that a session knows the reason before its requests fail.
              loop.execute(router::close);
              failureHandler.handleFailure(reason, message);
            });
    router.startSession(serverMicros, reply.minPreferredVersion(), comparison);
    if (cluster.clusterId() != 0) {
      routerHandler.accept(router);
    } else {
      comparison.start(
          connector, cluster.seeds(), Math.max(0, deadlineNanos - loop.getMonotonicNanos()));
    }
  }

  @Override
  public void handleFailure(Reason reason) {
    timer.cancel();
    loader.close();
    failureHandler.handleFailure(reason, loader.describeErrors());
  }
}
