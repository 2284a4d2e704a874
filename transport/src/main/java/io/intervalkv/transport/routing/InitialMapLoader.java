package io.intervalkv.transport.routing;

import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.Connector;
import io.intervalkv.transport.Handshake;
import io.intervalkv.transport.routing.ConnectFailureHandler.Reason;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Loads the first map of a client, from the cluster that its connect string names. */
final class InitialMapLoader implements ClusterMapLoader.MapHandler {
  /** Names no cluster, so that a node of another cluster tells its id. */
  private static final Handshake HANDSHAKE =
      new Handshake(Handshake.Purpose.REQUESTS, 0, Endpoints.NONE, Endpoints.NONE);

  private final EventLoop loop;
  private final Connector connector;
  private final ConnectString cluster;
  private final Consumer<ShardRouter> routerHandler;
  private final ConnectFailureHandler failureHandler;
  private final ClusterMapLoader loader;
  private final EventLoop.Timer timer;
  private @Nullable ShardRouter router;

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
    this.timer = loop.schedule(timeoutNanos, () -> handleFailure(Reason.TIMEOUT));
  }

  void start() {
    loader.sendFirstRequests();
  }

  @Override
  public void handleMap(NodeAddress sender, Reply.MapReply reply, long serverMicros) {
    timer.cancel();
    router = new ShardRouter(loop, connector, reply.map(), Endpoints.NONE, cluster.seeds());
    router.startSession(sender, serverMicros, reply, loader);
    routerHandler.accept(router);
  }

  @Override
  public void handleFailure(Reason reason) {
    timer.cancel();
    loader.close();
    if (router != null) {
      // A task, so that a session knows the reason before its requests fail.
      loop.execute(router::close);
    }
    String conflict = loader.getSelector().findConflict();
    String unverified = loader.getSelector().describeUnverifiedAddresses();
    if (conflict != null) {
      failureHandler.handleFailure(Reason.CLUSTER_MISMATCH, addRemedy(conflict));
    } else if (unverified != null) {
      failureHandler.handleFailure(Reason.UNVERIFIED_CLUSTER, addRemedy(unverified));
    } else {
      failureHandler.handleFailure(reason, loader.describeErrors());
    }
  }

  private String addRemedy(String problem) {
    String connectStrings =
        loader.getSelector().listAnsweringClusterIds().stream()
            .map(clusterId -> cluster.withClusterId(clusterId).toString())
            .collect(Collectors.joining(" or "));
    return "%s. Correct the addresses or, if that is the intended cluster, use the connect string %s"
        .formatted(problem, connectStrings);
  }
}
