package io.intervalkv.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.certificates.CertificateAuthority;
import io.intervalkv.certificates.CertificateRequest;
import io.intervalkv.client.AuthenticationException;
import io.intervalkv.client.ChangeFeeds;
import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.IdempotencyKey;
import io.intervalkv.client.PermissionDeniedException;
import io.intervalkv.client.PinnedSnapshot;
import io.intervalkv.client.ResultCodec;
import io.intervalkv.client.ScanQuery;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.client.UnsettledRequestException;
import io.intervalkv.localcluster.LoopbackPorts;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.access.AccessLevel;
import io.intervalkv.protocol.cluster.AccessRole;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.testkit.EmbeddedCluster;
import io.intervalkv.transport.netty.NettyProxy;
import io.intervalkv.transport.netty.ProxySettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Grants on a real cluster with TLS, directly and through proxies. The packages test the gateway.
 */
@Timeout(300)
class GrantsTest {
  private static final Key BIN = Key.of("a").withNamespace("bins");
  private static final Key RATE = Key.of("a").withNamespace("rates");
  private static final Key SHIPMENT = Key.of("a").withNamespace("shipments");
  private static final byte[] VALUE = {1};
  private static final Duration PIN_DURATION = Duration.ofMinutes(10);
  private static final DatabaseOptions OPTIONS =
      DatabaseOptions.DEFAULT.withTimeout(Duration.ofSeconds(60));

  @TempDir static Path root;
  private static CertificateAuthority authority;
  private static EmbeddedCluster cluster;
  private static Database operator;

  enum Route {
    DIRECT,
    PROXY,
    PLAINTEXT_PROXY
  }

  @BeforeAll
  static void startCluster() throws Exception {
    authority = CertificateAuthority.createAuthority(root.resolve("authority"));
    Path nodeDirectory = issueCertificate("node", AccessRole.NODE);
    cluster =
        EmbeddedCluster.start(List.of(LoopbackPorts.findFreeRange(1)), 2, root, nodeDirectory);
    operator =
        connect(cluster.getConnectString(), issueCertificate("operator", AccessRole.ADMINISTRATOR));
    operator.getFeeds().createFeed("rates", PIN_DURATION);
    operator.getFeeds().createFeed("shipments", PIN_DURATION);
  }

  @AfterAll
  static void stopCluster() {
    operator.close();
    cluster.close();
  }

  @ParameterizedTest
  @EnumSource
  void enforcesChangesOnAnOpenSession(Route route) throws Exception {
    String name = route == Route.PLAINTEXT_PROXY ? "proxy-" + route : "app-" + route;
    Path directory = issueCertificate("app-" + route, AccessRole.CLIENT);
    try (NettyProxy proxy =
            startProxy(
                issueCertificate("proxy-" + route, AccessRole.PROXY),
                route == Route.PLAINTEXT_PROXY);
        Database database =
            switch (route) {
              case DIRECT -> connect(cluster.getConnectString(), directory);
              case PROXY -> connect(formatAddress(proxy), directory);
              case PLAINTEXT_PROXY -> Database.connect(formatAddress(proxy), OPTIONS);
            }) {
      writeValue(database, SHIPMENT);
      setGrant(name, "bins", AccessLevel.WRITE);
      setGrant(name, "rates", AccessLevel.READ);
      assertDataAccess(database);
      assertPinsAndFeeds(database);
      assertOwnership(database);

      setGrant(name, "bins", AccessLevel.NONE);
      assertDenied(() -> writeValue(database, BIN), "no grant to write namespace \"bins\"");
      setGrant(name, "bins", AccessLevel.WRITE);
      String revokedName = route == Route.DIRECT ? name : "proxy-" + route;
      waitForMap(operator.getAdministration().setRevoked(revokedName, true));
      assertDenied(() -> readValue(database, BIN), revokedName + "\" are revoked");
      waitForMap(operator.getAdministration().setRevoked(revokedName, false));
      writeValue(database, BIN);
    }
  }

  private static void assertDataAccess(Database database) {
    database.runTransaction(
        transaction -> {
          transaction.put(BIN, transaction.get(RATE).orElse(VALUE));
          return null;
        });
    assertDenied(() -> readValue(database, SHIPMENT), "no grant to read namespace \"shipments\"");
    assertDenied(() -> database.beginSnapshotTransaction().get(SHIPMENT), "no grant to read");
    assertDenied(
        () -> database.runTransaction(view -> view.scan(ScanQuery.of(SHIPMENT))),
        "no grant to read");
    // The permitted write of a denied transaction has no effect either, on any shard.
    List<Key> bins =
        IntStream.range(0, 16)
            .mapToObj(index -> Key.of("b" + index).withNamespace("bins"))
            .toList();
    assertDenied(
        () ->
            database.runTransaction(
                transaction -> {
                  bins.forEach(bin -> transaction.put(bin, VALUE));
                  transaction.delete(SHIPMENT);
                  return null;
                }),
        "no grant to write");
    assertThat(operator.<List<Optional<byte[]>>>runTransaction(view -> view.getAll(bins)))
        .allMatch(Optional::isEmpty);
    assertThat(readValue(operator, SHIPMENT)).isPresent();

    String requestName = UUID.randomUUID().toString();
    assertDenied(() -> runRequest(database, "bins.book", requestName, RATE), "no grant to write");
    assertThat(runRequest(database, "bins.book", requestName, BIN)).isFalse();
    assertThat(runRequest(database, "bins.book", requestName, BIN)).isTrue();
    assertThatThrownBy(() -> runRequest(database, "shipments.load", requestName, BIN))
        .isInstanceOf(UnsettledRequestException.class)
        .hasStackTraceContaining("the scope \"shipments.load\"");
  }

  private static void assertPinsAndFeeds(Database database) {
    try (PinnedSnapshot foreign = operator.pinSnapshot(PIN_DURATION);
        PinnedSnapshot own = database.pinSnapshot(PIN_DURATION)) {
      assertThat(own.createCursors("bins"))
          .anyMatch(cursor -> !own.readPage(cursor).rows().isEmpty());
      assertDenied(() -> own.visitRows("shipments", _ -> {}), "no grant to read");
      assertDenied(
          () -> own.readPage(own.createCursorsForAllNamespaces().getFirst()), "all namespaces");
      own.renew(PIN_DURATION);
      assertDenied(
          () -> database.openSnapshot(foreign.getToken()).release(), "was not created under");
      foreign.renew(PIN_DURATION);
    }
    ChangeFeeds feeds = database.getFeeds();
    assertThat(feeds.readChanges(feeds.createCursor("rates")).changes()).isEmpty();
    assertDenied(() -> feeds.createCursor("shipments"), "no grant to read");
    assertDenied(
        () -> feeds.readChanges(operator.getFeeds().createCursor("shipments")), "no grant to read");
  }

  private static void assertOwnership(Database database) {
    Transaction foreign = operator.beginTransaction();
    foreign.put(Key.of(UUID.randomUUID().toString()), VALUE);
    Transaction own = database.beginTransaction();
    own.put(BIN, VALUE);
    assertThat(database.getOutcome(own.getId())).isInstanceOf(CommitResult.Aborted.class);
    assertDenied(() -> database.getOutcome(foreign.getId()), "was not created under");
    assertThat(foreign.commit()).isInstanceOf(CommitResult.Committed.class);
  }

  @Test
  void keepsTheChangesOfTheCommandsAcrossARestart() throws Exception {
    Path directory = issueCertificate("analytics", AccessRole.CLIENT);
    runCommand("analytics", "grant", "analytics", "--all-namespaces", "write")
        .assertError(ExitCode.FAILURE, "requires the role administrator");
    runCommand("operator", "grant", "analytics", "bins")
        .assertError(ExitCode.USAGE_ERROR, "expected read or write");
    runCommand("operator", "grant", "analytics", "bins", "write").assertSuccess();
    runCommand("analytics", "status", "--wait=60").assertSuccess();
    runCommand("analytics", "export", root.resolve("export").toString(), "--namespace=bins")
        .assertSuccess();
    assertThat(
            runCommand("operator", "grant", "analytics", "--all-namespaces", "read")
                .assertSuccess())
        .isEqualTo("\"analytics\" may read all namespaces, write namespace \"bins\"\n");
    runCommand("operator", "revoke", "analytics", "bins").assertSuccess();
    cluster.stopNode(0);
    cluster.startNode(0);
    cluster.waitUntilHealthy();

    runCommand("analytics", "delete", "a", "--namespace=bins")
        .assertError(ExitCode.FAILURE, "no grant to write");
    runCommand("analytics", "backup", root.resolve("backup").toString()).assertSuccess();
    runCommand("operator", "revoke", "analytics", "--certificate").assertSuccess();
    assertThatThrownBy(() -> connect(cluster.getConnectString(), directory))
        .isInstanceOf(AuthenticationException.class)
        .hasMessageContaining("are revoked");
    assertThat(runCommand("operator", "grants", "--json").assertSuccess())
        .contains(
            "{\"name\":\"analytics\",\"revoked\":true,\"grants\":[{\"namespace\":\"\",\"level\":\"read\"}]}");
  }

  private static CommandResult runCommand(String name, String... arguments) {
    ConnectString target =
        ConnectString.parse(cluster.getConnectString()).overrideTlsDirectory(root.resolve(name));
    return Commands.runClient(target.toString(), arguments);
  }

  private static void assertDenied(ThrowingCallable call, String reason) {
    assertThatThrownBy(call)
        .isInstanceOf(PermissionDeniedException.class)
        .hasMessageContaining(reason);
  }

  private static void setGrant(String name, String namespace, AccessLevel level) {
    waitForMap(operator.getAdministration().setGrant(name, namespace, level));
  }

  private static void waitForMap(ClusterMap map) {
    while (operator.getClusterStatus().nodes().getFirst().status().loops().stream()
        .anyMatch(loop -> loop.mapEpoch() < map.getEpoch())) {
      LockSupport.parkNanos(1_000_000);
    }
  }

  /** Returns whether the request was a repetition. */
  private static boolean runRequest(Database database, String scope, String name, Key key) {
    return database
        .runTransactionForResult(
            TransactionOptions.DEFAULT.withIdempotencyKey(new IdempotencyKey(scope, name, VALUE)),
            ResultCodec.BYTES,
            transaction -> {
              transaction.put(key, VALUE);
              return VALUE;
            })
        .isReplayed();
  }

  private static Optional<byte[]> readValue(Database database, Key key) {
    return database.runTransaction(view -> view.get(key));
  }

  private static void writeValue(Database database, Key key) {
    database.runTransaction(
        transaction -> {
          transaction.put(key, VALUE);
          return null;
        });
  }

  private static Database connect(String address, Path directory) {
    return Database.connect(address, OPTIONS.withTlsDirectory(directory));
  }

  private static Path issueCertificate(String name, AccessRole role) throws Exception {
    Instant expiry = Instant.now().plus(Duration.ofDays(1));
    authority.issueCertificate(
        root.resolve(name), new CertificateRequest(role, name, List.of(), expiry));
    return root.resolve(name);
  }

  private static NettyProxy startProxy(Path directory, boolean isListenerPlaintext)
      throws IOException {
    return NettyProxy.start(
        new ProxySettings(
            new NodeAddress(LoopbackPorts.HOST, 0),
            ConnectString.parse(cluster.getConnectString()).overrideTlsDirectory(directory),
            isListenerPlaintext,
            /* isInsecure= */ false,
            2));
  }

  private static String formatAddress(NettyProxy proxy) {
    return LoopbackPorts.HOST + ":" + proxy.getPort();
  }
}
