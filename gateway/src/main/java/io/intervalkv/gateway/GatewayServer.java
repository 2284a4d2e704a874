package io.intervalkv.gateway;

import io.grpc.Codec;
import io.grpc.DecompressorRegistry;
import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import io.intervalkv.protocol.cluster.AccessRole;
import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.transport.tls.ListenerPolicy;
import io.intervalkv.transport.tls.TlsDirectory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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
  private final ConnectionLimiter connectionLimiter;
  private final List<SessionLoop> sessions = new ArrayList<>();
  private final CompletableFuture<Optional<Throwable>> termination = new CompletableFuture<>();
  private @Nullable Server server;

  private GatewayServer(GatewaySettings settings, int maxConnectionCount) {
    this.connectionLimiter = new ConnectionLimiter(maxConnectionCount, settings.loopCount());
    this.budget = new CallBudget(settings);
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
      // All sessions must use the cluster of the first.
      cluster = cluster.withClusterId(sessions.getFirst().getClusterId());
    }
  }

  private void startListener(InetSocketAddress address, @Nullable CallerAuthenticator authenticator)
      throws IOException {
    TransportLogFilter.installFilter();
    NettyServerBuilder builder = NettyServerBuilder.forAddress(address);
    connectionLimiter.limitListener(builder);
    if (authenticator != null) {
      authenticator.secureListener(builder);
    }
    server =
        builder
            .addService(new GatewayService(sessions))
            .directExecutor()
            .addStreamTracerFactory(budget)
            // The budget enforces the limit. gRPC would send its trailers concurrently with a
            // response of the session's loop, which fails the whole connection.
            .maxInboundMessageSize(Integer.MAX_VALUE)
            // The budget counts bytes on the wire.
            .decompressorRegistry(
                DecompressorRegistry.emptyInstance()
                    .with(Codec.Identity.NONE, /* advertised= */ false))
            // The excess then waits in its caller. A refusal would cost half as much as a commit.
            .maxConcurrentCallsPerConnection(CallBudget.MAX_CONNECTION_CALL_COUNT)
            .addTransportFilter(CallBudget.createConnectionFilter())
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
    sessions.forEach(SessionLoop::close);
    connectionLimiter.close();
    termination.complete(Optional.empty());
  }
}
