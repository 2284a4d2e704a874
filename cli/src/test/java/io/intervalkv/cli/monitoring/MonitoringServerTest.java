package io.intervalkv.cli.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.certificates.CertificateAuthority;
import io.intervalkv.certificates.CertificateRequest;
import io.intervalkv.cli.HttpProbe;
import io.intervalkv.cli.HttpProbe.Response;
import io.intervalkv.localcluster.LoopbackPorts;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.AccessRole;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.message.ContendedKey;
import io.intervalkv.server.formation.ClusterSettings;
import io.intervalkv.server.node.NodeConfig;
import io.intervalkv.server.node.NodeTuning;
import io.intervalkv.server.runtime.NodeServer;
import io.intervalkv.transport.tls.TlsCredentials;
import io.intervalkv.transport.tls.TlsDirectory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MonitoringServerTest {
  @TempDir Path directory;

  @Test
  void requiresACertificateOnlyForMetricsAndFollowsItsRenewal() throws Exception {
    CertificateAuthority authority =
        CertificateAuthority.createAuthority(directory.resolve("authority"));
    Path nodeDirectory = directory.resolve("node");
    authority.issueCertificate(
        nodeDirectory, CertificateRequest.createForRole(AccessRole.NODE, "localhost"));
    authority.issueCertificate(
        directory.resolve("client"), CertificateRequest.createForRole(AccessRole.CLIENT));
    TlsDirectory tls = TlsDirectory.openDirectory(nodeDirectory);
    TlsCredentials client = TlsCredentials.readDirectory(directory.resolve("client"));
    SSLContext anonymousContext = SSLContext.getInstance("TLSv1.3");
    anonymousContext.init(null, new TrustManager[] {client.getTrustManager()}, null);
    int port = LoopbackPorts.findFreeRange(2);
    NodeAddress address = new NodeAddress(LoopbackPorts.HOST, port);
    // The second node never starts.
    ClusterSettings settings =
        new ClusterSettings(List.of(address, new NodeAddress(LoopbackPorts.HOST, port + 1)), 1, 2);
    NodeConfig config =
        new NodeConfig(
            address, "a", settings, 1, NodeConfig.MIN_MEMORY_BUDGET_BYTES, NodeTuning.DEFAULT);
    InetSocketAddress httpAddress =
        new InetSocketAddress(InetAddress.getLoopbackAddress(), port + 1000);
    String uri = "https://localhost:" + httpAddress.getPort();

    NodeServer node = NodeServer.start(config, address, directory.resolve("data"));
    try (node;
        MonitoringServer _ =
            MonitoringServer.startServer(
                MonitoringServer.createHttpsServer(httpAddress, tls),
                new NodeProbe(node::collectSnapshot),
                directory,
                tls)) {
      assertThat(fetchUri(anonymousContext, uri + "/health").statusCode()).isEqualTo(200);
      assertThat(fetchUri(anonymousContext, uri + "/ready"))
          .isEqualTo(new Response(503, "not ready\n"));
      assertThat(fetchUri(anonymousContext, uri + "/metrics").statusCode()).isEqualTo(403);
      assertThat(fetchUri(client.getContext(), uri + "/ready").body())
          .contains("'intervalkv init'");
      assertThat(fetchUri(client.getContext(), uri + "/other").statusCode()).isEqualTo(404);
      node.close();
      assertThat(fetchUri(client.getContext(), uri + "/health").statusCode()).isEqualTo(503);
      assertThat(fetchUri(client.getContext(), uri + "/metrics").body())
          .contains("intervalkv_node_healthy 0", "intervalkv_disk_free_bytes");

      Path renewedDirectory = directory.resolve("renewed");
      authority.issueCertificate(
          renewedDirectory, CertificateRequest.createForRole(AccessRole.NODE, "localhost"));
      for (String name : List.of("tls.crt", "tls.key")) {
        Files.copy(
            renewedDirectory.resolve(name),
            nodeDirectory.resolve(name),
            StandardCopyOption.REPLACE_EXISTING);
      }
      SSLContext newContext =
          TlsCredentials.readDirectory(directory.resolve("client")).getContext();
      try (SSLSocket socket =
          (SSLSocket)
              newContext
                  .getSocketFactory()
                  .createSocket(httpAddress.getAddress(), httpAddress.getPort())) {
        assertThat(socket.getSession().getPeerCertificates()[0])
            .isEqualTo(TlsCredentials.readDirectory(renewedDirectory).getCertificate());
      }
    }
  }

  @Test
  void reportsAStalledLoop() {
    assertThat(new NodeProbe(CompletableFuture::new).probeNode().error())
        .contains("has not answered");
  }

  @Test
  void boundsTheKeyLabelsWhileHotKeysChange() {
    ContendedKeyLabels labels = new ContendedKeyLabels();
    Set<Key> namedKeys = new HashSet<>();
    ContendedKey steady = new ContendedKey(Key.of("steady"), 1000);
    for (int second = 0; second < 3600; second += 5) {
      List<ContendedKey> candidates = new ArrayList<>(List.of(steady));
      for (int index = 0; index < 20; index++) {
        candidates.add(new ContendedKey(Key.of(second + "/" + index), 100));
      }
      List<ContendedKey> selected = labels.selectKeys(candidates, TimeUnit.SECONDS.toNanos(second));
      assertThat(selected).contains(steady).hasSizeLessThanOrEqualTo(5);
      selected.forEach(contended -> namedKeys.add(contended.key()));
    }
    assertThat(namedKeys).hasSizeBetween(60, 65);
  }

  private static Response fetchUri(SSLContext context, String uri) {
    try (HttpClient client = HttpClient.newBuilder().sslContext(context).build()) {
      return HttpProbe.fetchUri(client, uri);
    }
  }
}
