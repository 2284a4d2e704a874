package io.intervalkv.cli.monitoring;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsExchange;
import com.sun.net.httpserver.HttpsParameters;
import com.sun.net.httpserver.HttpsServer;
import io.intervalkv.protocol.access.AccessList;
import io.intervalkv.protocol.cluster.AccessRole;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.server.runtime.NodeServer;
import io.intervalkv.transport.tls.ListenerPolicy;
import io.intervalkv.transport.tls.ReloadingSslContext;
import io.intervalkv.transport.tls.TlsCredentials;
import io.intervalkv.transport.tls.TlsDirectory;
import io.intervalkv.transport.tls.TlsIdentity;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves {@code /health}, {@code /ready} and {@code /metrics} of one process. */
public final class MonitoringServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(MonitoringServer.class);
  private static final String PLAIN_TEXT = "text/plain; charset=utf-8";

  private final HttpServer server;
  private final @Nullable TlsDirectory tls;
  private final MonitoredService service;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

  /**
   * The metrics of the JVM. Created by the first scrape, because its classes would delay the start
   * of the node.
   */
  private @Nullable PrometheusRegistry registry;

  private MonitoringServer(
      HttpServer server, MonitoredService service, @Nullable TlsDirectory tls) {
    this.server = server;
    this.tls = tls;
    this.service = service;
  }

  public static MonitoringServer startServer(
      NodeAddress address, NodeServer node, Path dataDirectory, @Nullable TlsDirectory tls)
      throws IOException {
    return startServer(
        createHttpServer(address, tls), new NodeProbe(node::collectSnapshot), dataDirectory, tls);
  }

  public static MonitoringServer startServer(
      NodeAddress address, MonitoredService service, @Nullable TlsDirectory tls)
      throws IOException {
    return startServer(createHttpServer(address, tls), service, tls);
  }

  /**
   * Listens with HTTPS if {@code tls} is set and {@code address} is not a loopback address, and
   * otherwise with HTTP. The caller applies the {@link ListenerPolicy}.
   */
  private static HttpServer createHttpServer(NodeAddress address, @Nullable TlsDirectory tls)
      throws IOException {
    // By default the JDK's server bounds neither its connections nor the duration of an exchange.
    System.getProperties().putIfAbsent("jdk.httpserver.maxConnections", "128");
    System.getProperties().putIfAbsent("sun.net.httpserver.maxReqTime", "10");
    System.getProperties().putIfAbsent("sun.net.httpserver.maxRspTime", "10");
    InetSocketAddress socketAddress =
        new InetSocketAddress(InetAddress.getByName(address.host()), address.port());
    return tls == null || socketAddress.getAddress().isLoopbackAddress()
        ? HttpServer.create(socketAddress, 0)
        : createHttpsServer(socketAddress, tls);
  }

  static MonitoringServer startServer(
      HttpServer server, NodeProbe probe, Path dataDirectory, @Nullable TlsDirectory tls) {
    return startServer(
        server, new MonitoredNode(probe, new NodeCollector(probe, dataDirectory, tls)), tls);
  }

  private static MonitoringServer startServer(
      HttpServer server, MonitoredService service, @Nullable TlsDirectory tls) {
    MonitoringServer monitoring = new MonitoringServer(server, service, tls);
    server.setExecutor(monitoring.executor);
    server.createContext("/", monitoring::handleExchange);
    server.start();
    LOGGER.info(
        "Serving /health, /ready and /metrics at {}://{}:{}",
        server instanceof HttpsServer ? "https" : "http",
        server.getAddress().getHostString(),
        server.getAddress().getPort());
    return monitoring;
  }

  static HttpsServer createHttpsServer(InetSocketAddress address, TlsDirectory tls)
      throws IOException {
    HttpsServer server = HttpsServer.create(address, 0);
    server.setHttpsConfigurator(
        new HttpsConfigurator(new ReloadingSslContext(tls)) {
          @Override
          public void configure(HttpsParameters parameters) {
            SSLParameters sslParameters = new SSLParameters();
            sslParameters.setProtocols(new String[] {TlsCredentials.PROTOCOL});
            // The probes of load balancers and of Kubernetes cannot present a certificate.
            sslParameters.setWantClientAuth(true);
            parameters.setSSLParameters(sslParameters);
          }
        });
    return server;
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      if (!List.of("GET", "HEAD").contains(exchange.getRequestMethod())) {
        exchange.getResponseHeaders().set("Allow", "GET, HEAD");
        sendText(exchange, 405, "expected GET or HEAD");
        return;
      }
      switch (exchange.getRequestURI().getPath()) {
        case "/health" -> sendProbeResult(exchange, service.findHealthError(), "healthy");
        case "/ready" -> sendProbeResult(exchange, service.findReadinessError(), "ready");
        case "/metrics" -> sendMetrics(exchange);
        default -> sendText(exchange, 404, "expected /health, /ready or /metrics");
      }
    } catch (RuntimeException exception) {
      LOGGER.error("A monitoring request failed", exception);
      throw exception;
    }
  }

  /** The cause of a failure may name a path of the node, so an anonymous caller does not get it. */
  private void sendProbeResult(
      HttpExchange exchange, @Nullable String failureCause, String stateName) throws IOException {
    if (failureCause == null) {
      sendText(exchange, 200, stateName);
    } else {
      sendText(
          exchange, 503, "not " + stateName + (isAuthorized(exchange) ? ": " + failureCause : ""));
    }
  }

  private void sendMetrics(HttpExchange exchange) throws IOException {
    if (exchange instanceof HttpsExchange) {
      var _ = service.findReadinessError(); // This probe renews the access list.
    }
    if (!isAuthorized(exchange)) {
      sendText(exchange, 403, "/metrics requires a certificate of this cluster");
      return;
    }
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    PrometheusTextFormatWriter writer = PrometheusTextFormatWriter.create();
    writer.write(body, service.collectMetrics(hasCertificate(exchange, AccessRole.CLIENT)));
    writer.write(body, getOrCreateRegistry().scrape());
    sendResponse(exchange, 200, writer.getContentType(), body.toByteArray());
  }

  private synchronized PrometheusRegistry getOrCreateRegistry() {
    if (registry == null) {
      registry = new PrometheusRegistry();
      // The thread metrics are left out: they search for deadlocks, which pauses all event loops.
      JvmGarbageCollectorMetrics.builder().register(registry);
      JvmMemoryMetrics.builder().register(registry);
      ProcessMetrics.builder().register(registry);
    }
    return registry;
  }

  private boolean isAuthorized(HttpExchange exchange) {
    return !(exchange instanceof HttpsExchange) || hasCertificate(exchange, AccessRole.MONITOR);
  }

  private boolean hasCertificate(HttpExchange exchange, AccessRole requiredRole) {
    if (tls == null || !(exchange instanceof HttpsExchange httpsExchange)) {
      return false;
    }
    try {
      TlsIdentity peer = tls.loadCredentials().authenticatePeer(httpsExchange.getSSLSession());
      AccessList.Entry entry = service.getAccessList().getEntry(peer.principal());
      // Only keys need the role client, and they may be of any namespace.
      return peer.role().includesRole(requiredRole)
          && !entry.isRevoked()
          && (requiredRole == AccessRole.MONITOR
              || entry.levelsByNamespace().containsKey(AccessList.ALL_NAMESPACES));
    } catch (SSLPeerUnverifiedException | CertificateException _) {
      return false;
    }
  }

  private static void sendText(HttpExchange exchange, int statusCode, String text)
      throws IOException {
    sendResponse(exchange, statusCode, PLAIN_TEXT, (text + "\n").getBytes(StandardCharsets.UTF_8));
  }

  private static void sendResponse(
      HttpExchange exchange, int statusCode, String contentType, byte[] body) throws IOException {
    exchange.getResponseHeaders().set("Content-Type", contentType);
    exchange.getResponseHeaders().set("X-Content-Type-Options", "nosniff");
    boolean hasBody = !exchange.getRequestMethod().equals("HEAD");
    exchange.sendResponseHeaders(statusCode, hasBody ? body.length : -1);
    if (hasBody) {
      exchange.getResponseBody().write(body);
    }
  }

  @Override
  public void close() {
    server.stop(0);
    executor.shutdownNow();
  }
}
