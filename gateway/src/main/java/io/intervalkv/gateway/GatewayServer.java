package io.intervalkv.gateway;

import io.grpc.Codec;
import io.grpc.DecompressorRegistry;
import io.grpc.Server;
import io.grpc.ServerInterceptors;
import io.grpc.netty.NettyServerBuilder;
import io.intervalkv.protocol.cluster.AccessRole;
import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.transport.netty.ServiceProbe;
import io.intervalkv.transport.tls.ListenerPolicy;
import io.intervalkv.transport.tls.TlsDirectory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Serves {@code gateway.proto} on one port. It has no durable state. */
public final class GatewayServer implements AutoCloseable {
  private static final Duration KEEPALIVE_INTERVAL = Duration.ofSeconds(10);
  private static final Duration DRAIN_TIMEOUT = Requests.DEFAULT_TIMEOUT.plusSeconds(1);

  private final CallBudget budget;
  private final StreamLimiter streamLimiter;
  private final ConnectionLimiter connectionLimiter;
  private final List<SessionLoop> sessions = new ArrayList<>();
  private final List<CallerSessions> callerSessions = new ArrayList<>();
  private final CompletableFuture<Optional<Throwable>> termination = new CompletableFuture<>();
  private final ResponseCounters responseCounters = new ResponseCounters();
  private @Nullable Server server;
  private volatile @Nullable ServiceProbe probe;

  /** The present load, and the totals of the responses. */
  public record Load(int callCount, long bufferedBytes, Map<String, Long> responseCounts) {}

  private GatewayServer(GatewaySettings settings, int maxConnectionCount) {
    this.budget = new CallBudget(settings);
    this.streamLimiter =
        new StreamLimiter(budget.getMaxConnectionCallCount(), settings.loopCount());
    this.connectionLimiter =
        new ConnectionLimiter(
            maxConnectionCount, settings.loopCount(), streamLimiter::addConnection);
  }

  /**
   * Connects to the cluster, and then listens.
   *
   * @throws IllegalArgumentException if the address is unknown, or is not allowed
   * @throws IOException if the port is in use
   */
  public static GatewayServer start(GatewaySettings settings) throws IOException {
    return start(settings, ConnectionLimiter.computeDefaultLimit());
  }

  static GatewayServer start(GatewaySettings settings, int maxConnectionCount) throws IOException {
    NodeAddress listenAddress = settings.listenAddress();
    InetSocketAddress address = new InetSocketAddress(listenAddress.host(), listenAddress.port());
    if (address.isUnresolved()) {
      throw new IllegalArgumentException("cannot resolve the listen address " + listenAddress);
    }
    TlsDirectory tls = TlsDirectory.openIfPresent(settings.cluster().tlsDirectory());
    if (tls != null) {
      tls.requireRole(AccessRole.CLIENT, "a gateway");
    }
    CallerAuthenticator authenticator =
        tls == null || settings.isListenerPlaintext() ? null : new CallerAuthenticator(tls);
    ListenerPolicy.checkAddress(
        "--listen", listenAddress, authenticator != null, settings.isInsecure());
    GatewayServer gateway = new GatewayServer(settings, maxConnectionCount);
    try {
      gateway.connectSessions(settings, tls);
      gateway.startListener(address, authenticator);
      return gateway;
    } catch (IOException exception) {
      gateway.close();
      throw new IOException(
          "cannot listen on %s: %s"
              .formatted(
                  listenAddress,
                  Objects.requireNonNullElse(exception.getCause(), exception).getMessage()),
          exception);
    } catch (RuntimeException exception) {
      gateway.close();
      throw exception;
    }
  }

  private void connectSessions(GatewaySettings settings, @Nullable TlsDirectory tls) {
    ConnectString cluster = settings.cluster();
    for (int index = 0; index < settings.loopCount(); index++) {
      sessions.add(
          SessionLoop.connect(
              "gateway-loop-" + index,
              cluster,
              tls,
              failure -> termination.complete(Optional.of(failure))));
      callerSessions.add(new CallerSessions(sessions.getLast(), cluster));
      // All sessions must use the cluster of the first.
      cluster = cluster.withClusterId(sessions.getFirst().getClusterId());
    }
    probe =
        new ServiceProbe(
            sessions.stream().map(SessionLoop::loop).toList(),
            cluster.seeds(),
            sessions.getFirst().database()::getClusterMap);
  }

  private void startListener(InetSocketAddress address, @Nullable CallerAuthenticator authenticator)
      throws IOException {
    TransportLogFilter.installFilter();
    NettyServerBuilder builder = NettyServerBuilder.forAddress(address);
    connectionLimiter.limitListener(builder);
    if (authenticator != null) {
      authenticator.secureListener(builder);
    }
    GatewayService service =
        new GatewayService(sessions, callerSessions, connectionLimiter::getCurrentThread);
    server =
        builder
            .addService(ServerInterceptors.intercept(service, responseCounters, streamLimiter))
            .addService(service.bindHealthService(getProbe()))
            .directExecutor()
            .addStreamTracerFactory(budget)
            .addTransportFilter(CallBudget.createConnectionFilter())
            // The budget enforces the limit. gRPC would send its trailers concurrently with a
            // response of the session's loop, which fails the whole connection.
            .maxInboundMessageSize(Integer.MAX_VALUE)
            // The budget counts bytes on the wire.
            .decompressorRegistry(
                DecompressorRegistry.emptyInstance()
                    .with(Codec.Identity.NONE, /* advertised= */ false))
            .maxConcurrentCallsPerConnection(budget.getMaxConnectionCallCount())
            .keepAliveTime(KEEPALIVE_INTERVAL.toSeconds(), TimeUnit.SECONDS)
            .keepAliveTimeout(KEEPALIVE_INTERVAL.toSeconds(), TimeUnit.SECONDS)
            .permitKeepAliveTime(1, TimeUnit.SECONDS)
            .permitKeepAliveWithoutCalls(true)
            .build()
            .start();
  }

  public int getPort() {
    return Objects.requireNonNull(server).getPort();
  }

  public ServiceProbe getProbe() {
    return Objects.requireNonNull(probe);
  }

  public Load getLoad() {
    return new Load(budget.getCallCount(), budget.getBufferedBytes(), responseCounters.getCounts());
  }

  CallBudget getBudget() {
    return budget;
  }

  List<SessionLoop> getSessions() {
    return sessions;
  }

  /** Returns empty after {@link #close}, or a defect after which the process must exit. */
  public Optional<Throwable> awaitTermination() {
    return termination.join();
  }

  /** Refuses new calls, lets running ones finish for up to 11 s, and cancels the rest. */
  @Override
  public synchronized void close() {
    if (server != null) {
      getProbe().markStopping();
      try {
        if (!termination.isDone()) {
          server.shutdown().awaitTermination(DRAIN_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        }
        server.shutdownNow().awaitTermination(DRAIN_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      } catch (InterruptedException _) {
        server.shutdownNow();
        Thread.currentThread().interrupt();
      }
    }
    // A session may still be writing a response, which needs the threads of the sockets.
    for (int index = 0; index < sessions.size(); index++) {
      sessions.get(index).loop().execute(callerSessions.get(index)::closeSessions);
      sessions.get(index).close();
    }
    connectionLimiter.close();
    termination.complete(Optional.empty());
  }
}
