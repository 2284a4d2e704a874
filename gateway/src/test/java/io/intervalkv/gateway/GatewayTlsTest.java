package io.intervalkv.gateway;

import static io.intervalkv.certificates.CertificateRequest.createForRole;
import static io.intervalkv.gateway.TestGateway.createCommit;
import static io.intervalkv.gateway.TestGateway.createPut;
import static io.intervalkv.gateway.TestGateway.createRead;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Channel;
import io.grpc.netty.GrpcSslContexts;
import io.intervalkv.certificates.CertificateAuthority;
import io.intervalkv.certificates.CertificateRequest;
import io.intervalkv.certificates.ExpiringSetup;
import io.intervalkv.certificates.TlsAlerts;
import io.intervalkv.gateway.v1.Row;
import io.intervalkv.gateway.v1.TransactionOptions;
import io.intervalkv.protocol.cluster.AccessRole;
import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.testkit.EmbeddedCluster;
import io.intervalkv.transport.netty.PortAllocator;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GatewayTlsTest {
  private static final CertificateRequest GATEWAY_REQUEST =
      createForRole(AccessRole.CLIENT, PortAllocator.HOST);

  @TempDir static Path root;
  private static CertificateAuthority authority;
  private static EmbeddedCluster cluster;

  @AutoClose private final TestGateway gateway = startGateway("gateway");

  @BeforeAll
  static void startCluster() throws Exception {
    authority = CertificateAuthority.createAuthority(root.resolve("authority"));
    for (AccessRole role : AccessRole.values()) {
      authority.issueCertificate(root.resolve(role.toString()), createForRole(role));
    }
    authority.issueCertificate(root.resolve("gateway"), GATEWAY_REQUEST);
    cluster =
        EmbeddedCluster.start(
            List.of(PortAllocator.allocateRange(1)), 1, root, root.resolve("node"));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void refusesAnExpiredCertificateOnOpenStreamsAndConnectionsAndResumesNoSession()
      throws Exception {
    assertThat(readRow(connect(createContext("client", "TLSv1.3"))).hasData()).isFalse();
    ExpiringSetup<Caller> setup = ExpiringSetup.runBeforeExpiry(this::startCaller);
    Caller caller = setup.result();
    setup.waitForExpiry();

    String expectedText = "the certificate \"CN=old,OU=client\" expired at " + setup.expiry();
    assertThat(
            caller.stream.sendRequest(createCommit(createPut("key", "a"))).getError().getMessage())
        .contains(expectedText);
    assertThatThrownBy(() -> readRow(caller.channel))
        .hasMessage("UNAUTHENTICATED: " + expectedText);
    // A resumed session would pass the handshake with the old chain, also after a renewal.
    assertThatThrownBy(() -> readRow(connect(caller.context)))
        .hasMessageStartingWith("UNAVAILABLE");
    SSLContext context = ((JdkSslContext) caller.context).context();
    assertThatThrownBy(
            () -> TlsAlerts.receiveAlert(context, PortAllocator.HOST, gateway.server.getPort()))
        .hasMessageContaining("Received fatal alert: certificate_unknown");
    assertThat(readRow(connect(createContext("client", "TLSv1.3"))).hasData()).isFalse();
  }

  @Test
  void refusesTls12() {
    assertThatThrownBy(() -> readRow(connect(createContext("client", "TLSv1.2"))))
        .hasMessageStartingWith("UNAVAILABLE")
        .hasStackTraceContaining("protocol_version");
  }

  @Test
  void requiresTheRoleClientOfCallersAndOfItself() throws Exception {
    assertThatThrownBy(() -> readRow(connect(createContext("monitor", "TLSv1.3"))))
        .hasMessageStartingWith("PERMISSION_DENIED: the gateway requires the role client");
    assertThat(readRow(connect(createContext("administrator", "TLSv1.3"))).hasData()).isFalse();
    assertThatThrownBy(() -> startGateway("monitor"))
        .hasMessageContaining("a gateway requires the role client");
  }

  @Test
  void presentsARenewedCertificateWithoutARestart() throws Exception {
    X509Certificate renewed = authority.renewCertificate(root.resolve("gateway"), GATEWAY_REQUEST);
    var factory = ((JdkSslContext) createContext("client", "TLSv1.3")).context().getSocketFactory();
    try (var socket =
        (SSLSocket) factory.createSocket(PortAllocator.HOST, gateway.server.getPort())) {
      assertThat(socket.getSession().getPeerCertificates()).containsExactly(renewed);
    }
  }

  private record Caller(SslContext context, Channel channel, TestGateway.Stream stream) {}

  private Caller startCaller(Instant expiry) throws Exception {
    String directoryName = "old-" + expiry.getEpochSecond();
    authority.issueCertificate(
        root.resolve(directoryName),
        new CertificateRequest(AccessRole.CLIENT, "old", List.of(), expiry));
    SslContext context = createContext(directoryName, "TLSv1.3");
    Channel channel = connect(context);
    TestGateway.Stream stream = TestGateway.openStream(channel);
    var read = createRead("key").setOptions(TransactionOptions.newBuilder().setTimeoutMs(120_000));
    assertThat(stream.sendRequest(read).hasRows()).isTrue();
    return new Caller(context, channel, stream);
  }

  private static TestGateway startGateway(String directoryName) {
    return new TestGateway(
        ConnectString.parse(cluster.getConnectString())
            .overrideTlsDirectory(root.resolve(directoryName)),
        100,
        32 << 20);
  }

  private static SslContext createContext(String directoryName, String protocol)
      throws SSLException {
    Path directory = root.resolve(directoryName);
    return GrpcSslContexts.forClient()
        .protocols(protocol)
        .trustManager(directory.resolve("ca.crt").toFile())
        .keyManager(directory.resolve("tls.crt").toFile(), directory.resolve("tls.key").toFile())
        .build();
  }

  private Channel connect(SslContext context) {
    return gateway.openChannel(builder -> builder.sslContext(context));
  }

  private static Row readRow(Channel channel) throws Exception {
    return TestGateway.openStream(channel).sendRequest(createRead("key")).getRows().getRows(0);
  }
}
