package io.intervalkv.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.certificates.CertificateAuthority;
import io.intervalkv.certificates.CertificateRequest;
import io.intervalkv.client.AuthenticationException;
import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.localcluster.LoopbackPorts;
import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.AccessRole;
import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.NodeState;
import io.intervalkv.protocol.cluster.RequestOrigin;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.testkit.EmbeddedCluster;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.Handshake;
import io.intervalkv.transport.netty.NettyEventLoop;
import io.intervalkv.transport.netty.NettyInitializer;
import io.intervalkv.transport.netty.NettyProxy;
import io.intervalkv.transport.netty.ProxySettings;
import io.intervalkv.transport.tls.TlsDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(180)
class ProxyTlsTest {
  @TempDir static Path root;
  @AutoClose private static EmbeddedCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    CertificateAuthority authority =
        CertificateAuthority.createAuthority(root.resolve("authority"));
    for (AccessRole role : AccessRole.values()) {
      authority.issueCertificate(getDirectory(role), CertificateRequest.createForRole(role));
    }
    cluster =
        EmbeddedCluster.start(
            List.of(LoopbackPorts.findFreeRange(1)), 2, root, getDirectory(AccessRole.NODE));
  }

  @Test
  void givesASessionItsOwnRoleUpToClient() throws IOException {
    try (NettyProxy proxy = startProxy(AccessRole.PROXY, /* isListenerPlaintext= */ false)) {
      for (AccessRole role : AccessRole.values()) {
        try (Database database =
            Database.connect(formatAddress(proxy) + "?tls-directory=" + getDirectory(role))) {
          if (role == AccessRole.MONITOR) {
            assertThatThrownBy(() -> writeValue(database))
                .hasMessageContaining("has the role monitor");
            Transaction blindWrite = database.beginTransaction();
            blindWrite.put(Key.of("a"), new byte[1]);
            assertThat(blindWrite.commit())
                .isInstanceOfSatisfying(
                    CommitResult.Aborted.class,
                    aborted ->
                        assertThat(aborted.reason()).isEqualTo(AbortReason.PERMISSION_DENIED));
          } else {
            assertClientRole(database);
          }
        }
      }
      assertThatThrownBy(() -> Database.connect(formatAddress(proxy)))
          .isInstanceOf(AuthenticationException.class);
    }
  }

  @Test
  void givesPlaintextSessionsTheRoleClient() throws IOException {
    try (NettyProxy proxy = startProxy(AccessRole.PROXY, /* isListenerPlaintext= */ true);
        Database database = Database.connect(formatAddress(proxy))) {
      assertClientRole(database);
    }
  }

  /** TLS and the handshake together take longer than the timeout for one of them. */
  @Test
  void connectsOverALinkWithALongRoundTrip() throws IOException {
    Duration timeout = Duration.ofSeconds(80);
    try (NettyProxy proxy = startProxy(AccessRole.PROXY, /* isListenerPlaintext= */ false);
        DelayingForwarder link = new DelayingForwarder(proxy.getPort(), Duration.ofMillis(1600));
        Database database =
            Database.connect(
                LoopbackPorts.HOST
                    + ":"
                    + link.getPort()
                    + "?tls-directory="
                    + getDirectory(AccessRole.CLIENT),
                new DatabaseOptions(timeout, timeout, timeout))) {
      assertThat(database.beginSnapshotTransaction().get(Key.of("absent"))).isEmpty();
    }
  }

  @Test
  void namesAProxyThatHasStopped() throws IOException {
    NettyProxy proxy = startProxy(AccessRole.PROXY, /* isListenerPlaintext= */ true);
    String address = formatAddress(proxy);
    try (Database database = Database.connect(address)) {
      proxy.close();
      TransactionOptions options = TransactionOptions.DEFAULT.withTimeout(Duration.ofSeconds(5));
      assertThatThrownBy(() -> database.beginTransaction(options).get(Key.of("a")))
          .isInstanceOf(DatabaseUnavailableException.class)
          .hasMessageContaining("through the proxy " + address);
    }
  }

  @Test
  void acceptsAProxyCertificateOnlyForRequests() throws IOException {
    try (NettyProxy proxy = startProxy(AccessRole.PROXY, /* isListenerPlaintext= */ false)) {
      ConnectString target =
          ConnectString.parse(formatAddress(proxy))
              .overrideTlsDirectory(getDirectory(AccessRole.NODE));
      assertThatThrownBy(() -> NettyInitializer.initializeCluster(target, Duration.ofSeconds(30)))
          .hasMessageContaining("has the role proxy; expected node");
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"CLIENT", "ADMINISTRATOR"})
  void refusesAnotherRoleAsAProxy(AccessRole role) throws Exception {
    assertThatThrownBy(() -> startProxy(role, /* isListenerPlaintext= */ false))
        .hasMessageContaining("a proxy requires the role proxy");
    CompletableFuture<String> closeReason = new CompletableFuture<>();
    ConnectionListener listener =
        new ConnectionListener() {
          @Override
          public void handleFrame(BinaryReader frame) {}

          @Override
          public void handleClose(String reason, boolean isRefused) {
            closeReason.complete(reason);
          }
        };
    Handshake handshake =
        new Handshake(
            Handshake.Purpose.REQUESTS,
            0,
            0,
            0,
            false,
            new RequestOrigin(1, "CN=other", AccessRole.CLIENT));
    NodeAddress node = ConnectString.parse(cluster.getConnectString()).seeds().getFirst();
    try (NettyEventLoop loop =
        new NettyEventLoop(
            "test",
            true,
            TlsDirectory.openDirectory(getDirectory(role)),
            closeReason::completeExceptionally)) {
      loop.execute(() -> loop.connect(node, handshake, listener));
      assertThat(closeReason.get()).contains("asserting an origin requires the role proxy or node");
    }
  }

  private static void assertClientRole(Database database) {
    writeValue(database);
    assertThatThrownBy(() -> database.setNodeState(1, NodeState.DRAINING))
        .hasMessageContainingAll("requires the role administrator", "has the role client");
  }

  private static void writeValue(Database database) {
    database.runTransaction(
        transaction -> {
          transaction.put(Key.of("a"), transaction.get(Key.of("a")).orElse(new byte[1 << 20]));
          return true;
        });
  }

  private static NettyProxy startProxy(AccessRole role, boolean isListenerPlaintext)
      throws IOException {
    return NettyProxy.start(
        new ProxySettings(
            new NodeAddress(LoopbackPorts.HOST, 0),
            ConnectString.parse(cluster.getConnectString())
                .overrideTlsDirectory(getDirectory(role)),
            isListenerPlaintext,
            /* isInsecure= */ false,
            2));
  }

  private static String formatAddress(NettyProxy proxy) {
    return LoopbackPorts.HOST + ":" + proxy.getPort();
  }

  private static Path getDirectory(AccessRole role) {
    return root.resolve(role.toString());
  }
}
