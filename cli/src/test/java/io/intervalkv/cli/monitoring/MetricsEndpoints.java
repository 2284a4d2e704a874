package io.intervalkv.cli.monitoring;

import com.sun.net.httpserver.HttpServer;
import io.intervalkv.certificates.TlsAlerts;
import io.intervalkv.cli.HttpProbe;
import io.intervalkv.server.metrics.NodeSnapshot;
import io.intervalkv.transport.tls.TlsCredentials;
import io.intervalkv.transport.tls.TlsDirectory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** An HTTP and an HTTPS monitoring listener on loopback, which serve one fixed snapshot. */
final class MetricsEndpoints implements AutoCloseable {
  private final HttpServer httpServer;
  private final HttpServer httpsServer;
  private final List<MonitoringServer> servers;

  MetricsEndpoints(Path tlsDirectory, CompletableFuture<NodeSnapshot> snapshot) throws IOException {
    TlsDirectory tls = TlsDirectory.openDirectory(tlsDirectory);
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    httpServer = HttpServer.create(address, 0);
    httpsServer = MonitoringServer.createHttpsServer(address, tls);
    NodeProbe probe = new NodeProbe(() -> snapshot);
    servers =
        Stream.of(httpServer, httpsServer)
            .map(server -> MonitoringServer.startServer(server, probe, tlsDirectory, tls))
            .toList();
  }

  HttpProbe.Response fetchOverHttp() {
    return fetchMetrics(HttpClient.newBuilder(), "http", httpServer);
  }

  /** Opens a new connection, which offers to resume an earlier session of {@code caller}. */
  HttpProbe.Response fetchOverHttps(TlsCredentials caller) {
    return fetchMetrics(
        HttpClient.newBuilder().sslContext(caller.getContext()), "https", httpsServer);
  }

  void receiveAlert(TlsCredentials caller) throws IOException {
    TlsAlerts.receiveAlert(caller.getContext(), "localhost", httpsServer.getAddress().getPort());
  }

  private static HttpProbe.Response fetchMetrics(
      HttpClient.Builder builder, String scheme, HttpServer server) {
    try (HttpClient client = builder.build()) {
      return HttpProbe.fetchUri(
          client, "%s://localhost:%d/metrics".formatted(scheme, server.getAddress().getPort()));
    }
  }

  @Override
  public void close() {
    servers.forEach(MonitoringServer::close);
  }
}
