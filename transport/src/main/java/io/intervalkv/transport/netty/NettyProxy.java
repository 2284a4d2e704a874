package io.intervalkv.transport.netty;

import io.intervalkv.protocol.cluster.AccessRole;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.transport.Acceptor;
import io.intervalkv.transport.proxy.ProxyAcceptor;
import io.intervalkv.transport.routing.MemberLocator;
import io.intervalkv.transport.routing.ShardRouter;
import io.intervalkv.transport.tls.ListenerPolicy;
import io.intervalkv.transport.tls.TlsDirectory;
import java.io.IOException;
import java.net.BindException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The threads and the listener of {@code intervalkv proxy}. */
public final class NettyProxy implements AutoCloseable {
  private static final long CONNECT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int MAX_SESSION_COUNT = 16_384;

  private final LoopGroup group;
  private final List<NettyEventLoop> loops = new ArrayList<>();
  private final CompletableFuture<Optional<Throwable>> termination = new CompletableFuture<>();
  private volatile @Nullable NettyServer server;
  private volatile @Nullable ServiceProbe probe;

  private NettyProxy(
      int loopCount, @Nullable TlsDirectory tls, UnaryOperator<Runnable> threadWrapper) {
    group = new LoopGroup(threadWrapper);
    group.enableSharedThreads();
    for (int index = 0; index < loopCount; index++) {
      loops.add(
          new NettyEventLoop(
              group,
              "proxy-" + index,
              /* isDaemon= */ true,
              tls,
              error -> termination.complete(Optional.of(error))));
    }
  }

  /** Starts a proxy whose threads keep the default scheduling policy. */
  public static NettyProxy start(ProxySettings settings) throws IOException {
    return start(settings, UnaryOperator.identity());
  }

  /**
   * Loads the cluster map, and then listens.
   *
   * @param threadWrapper is applied to the body of each thread that runs the loops
   * @throws IOException if no node answers, or the listen address is in use
   */
  public static NettyProxy start(ProxySettings settings, UnaryOperator<Runnable> threadWrapper)
      throws IOException {
    TlsDirectory tls = TlsDirectory.openIfPresent(settings.cluster().tlsDirectory());
    if (tls != null) {
      AccessRole role = tls.loadCredentials().getIdentity().role();
      if (role != AccessRole.PROXY) {
        throw new IllegalArgumentException(
            "the certificate in %s has the role %s, but a proxy requires the role proxy"
                .formatted(tls.getPath(), role));
      }
    }
    boolean isTlsRequired = tls != null && !settings.isListenerPlaintext();
    if (!settings.listenAddress().isUnixSocket()) {
      ListenerPolicy.checkAddress(
          "--listen", settings.listenAddress(), isTlsRequired, settings.isInsecure());
    }
    NettyProxy proxy = new NettyProxy(settings.loopCount(), tls, threadWrapper);
    try {
      proxy.startListener(settings, isTlsRequired, proxy.connectRouter(settings.cluster()));
      return proxy;
    } catch (IOException | RuntimeException exception) {
      proxy.close();
      throw exception;
    }
  }

  public int getPort() {
    return Objects.requireNonNull(server).getPort();
  }

  public ServiceProbe getProbe() {
    return Objects.requireNonNull(probe);
  }

  public NettyServer getListener() {
    return Objects.requireNonNull(server);
  }

  public long getSocketWriteCount() {
    return group.sumSocketWriteCounts();
  }

  /** Blocks until the proxy is closed or has an internal error, and returns that error. */
  public Optional<Throwable> awaitTermination() {
    return termination.join();
  }

  @Override
  public void close() {
    NettyServer listener = server;
    if (listener != null) {
      listener.close();
    }
    loops.forEach(NettyEventLoop::close);
    termination.complete(Optional.empty());
  }

  /** Returns a router that sends no request, so that all loops can read its map and timeouts. */
  private ShardRouter connectRouter(ConnectString cluster) throws IOException {
    CompletableFuture<ShardRouter> result = new CompletableFuture<>();
    NettyEventLoop loop = loops.get(0);
    loop.execute(
        () ->
            ShardRouter.connect(
                loop,
                loop,
                cluster,
                CONNECT_TIMEOUT_NANOS,
                router -> {
                  result.complete(router);
                  // Until then, a slower seed can report a second cluster, which stops the proxy.
                  loop.schedule(CONNECT_TIMEOUT_NANOS, router::close);
                },
                (reason, details) -> termination.complete(Optional.of(new IOException(details)))));
    CompletableFuture.anyOf(result, termination).join();
    if (!result.isDone()) {
      Throwable cause = termination.join().orElseThrow();
      throw new IOException("cannot connect to the cluster: " + cause.getMessage(), cause);
    }
    return result.join();
  }

  private void startListener(ProxySettings settings, boolean isTlsRequired, ShardRouter router)
      throws BindException {
    ClusterMap map = router.getClusterMap();
    List<Acceptor> acceptors = new ArrayList<>();
    AtomicReference<ClusterMap> latestMap = new AtomicReference<>(map);
    probe =
        new ServiceProbe(
            loops, settings.cluster().seeds(), () -> Objects.requireNonNull(latestMap.get()));
    for (NettyEventLoop loop : loops) {
      MemberLocator locator =
          new MemberLocator(
              loop, loop, settings.cluster().seeds(), latestMap, router::extendTimeout);
      loop.execute(locator::scheduleReloads);
      acceptors.add(new ProxyAcceptor(loop, loop, locator));
    }
    ConnectionLimits limits =
        new ConnectionLimits(
            Math.min(MAX_SESSION_COUNT, OpenFileLimit.getMaxCount() / 2),
            ConnectionLimits.DEFAULT.reservedCount());
    server =
        NettyServer.bindAddress(
            settings.listenAddress(),
            new ListenerContext(
                loops, acceptors, new ConnectionBudget(limits), isTlsRequired, map.getClusterId()));
  }
}
