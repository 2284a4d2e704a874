package io.intervalkv.cli.monitoring;

import static io.intervalkv.cli.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.certificates.CertificateAuthority;
import io.intervalkv.certificates.CertificateRequest;
import io.intervalkv.cli.CommandResult;
import io.intervalkv.cli.Commands;
import io.intervalkv.cli.ContendedCounter;
import io.intervalkv.cli.ExitCode;
import io.intervalkv.client.ClusterStatus;
import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Database;
import io.intervalkv.client.PermissionDeniedException;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.tooling.ToolAccess;
import io.intervalkv.localcluster.LoopbackPorts;
import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.access.AccessLevel;
import io.intervalkv.protocol.cluster.AccessRole;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.message.NodeStatus;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.server.metrics.NodeSnapshot;
import io.intervalkv.server.metrics.TransactionMetrics;
import io.intervalkv.testkit.EmbeddedCluster;
import io.intervalkv.transport.netty.NettyEventLoop;
import io.intervalkv.transport.routing.ShardRequester;
import io.intervalkv.transport.routing.ShardRouter;
import io.intervalkv.transport.tls.TlsCredentials;
import io.intervalkv.transport.tls.TlsDirectory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MonitorRoleTest {
  @TempDir static Path root;
  private static EmbeddedCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    CertificateAuthority authority =
        CertificateAuthority.createAuthority(root.resolve("authority"));
    for (AccessRole role : AccessRole.values()) {
      authority.issueCertificate(
          getDirectory(role), CertificateRequest.createForRole(role, "localhost"));
    }
    cluster = startSingleNode();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void readsTheStatusButNoRows() {
    String connectString = getConnectString(cluster, AccessRole.MONITOR);
    assertThat(Commands.runClient(connectString, "status").assertSuccess()).contains(": healthy");
    for (String command : List.of("get a", "delete a", "export " + root.resolve("rows"))) {
      CommandResult result = Commands.runClient(connectString, command.split(" ", 2));
      result.assertError(
          ExitCode.FAILURE, "requires the role client, but the certificate has the role monitor");
    }
  }

  @Test
  void reportsARefusedWriteAsAFailureAndNotAsAnUnknownOutcome() {
    Commands.runClient(getConnectString(cluster, AccessRole.MONITOR), "put", "a", "1")
        .assertError(ExitCode.FAILURE, "requires the role client");
  }

  @Test
  void abortsAWriteOfTheRoleMonitorWithoutARetry() {
    String denial = "a write requires the role client, but the certificate has the role monitor";
    try (Database monitor = Database.connect(getConnectString(cluster, AccessRole.MONITOR))) {
      Transaction transaction = monitor.beginTransaction();
      transaction.put(Key.of("bin"), new byte[1 << 20]);
      assertThat(transaction.commit())
          .isEqualTo(
              new CommitResult.Aborted(
                  AbortReason.PERMISSION_DENIED, null, "permission denied: " + denial));

      AtomicInteger attemptCount = new AtomicInteger();
      Function<Transaction, CompletionStage<Integer>> body =
          attempt -> {
            attempt.put(Key.of("bin"), new byte[1]);
            return CompletableFuture.completedFuture(attemptCount.incrementAndGet());
          };
      assertThatThrownBy(() -> monitor.runTransaction(body))
          .isExactlyInstanceOf(PermissionDeniedException.class)
          .hasMessageEndingWith(denial);
      assertThatThrownBy(monitor.runTransactionAsync(body)::join)
          .hasCauseExactlyInstanceOf(PermissionDeniedException.class)
          .hasMessageEndingWith(denial);
      assertThat(attemptCount).hasValue(2);
    }
  }

  @Test
  void refusesTheRestoreLockToTheRoleClient() {
    try (Database client = Database.connect(getConnectString(cluster, AccessRole.CLIENT))) {
      assertThatThrownBy(ToolAccess.getAccess(client).createRestoreRun().beginDeleting()::join)
          .hasMessageContaining("requires the role administrator");
    }
  }

  @Test
  void namesContendedKeysOnlyToTheRoleClient() throws Exception {
    AtomicReference<ClusterStatus> status = new AtomicReference<>();
    try (Database client = Database.connect(getConnectString(cluster, AccessRole.CLIENT));
        Database monitor = Database.connect(getConnectString(cluster, AccessRole.MONITOR))) {
      ContendedCounter counter = new ContendedCounter(client, Key.of("truck\n\"7\""));
      waitUntil(
          Duration.ofMinutes(1),
          () -> {
            counter.runConcurrentAdds();
            assertThat(monitor.getClusterStatus().toString())
                .contains("LEADER")
                .doesNotContain("truck");
            status.set(client.getClusterStatus());
            return status.get().nodes().getFirst().status().replicas().stream()
                .flatMap(replica -> replica.contendedKeys().stream())
                .anyMatch(key -> key.conflictCount() >= ContendedKeyLabels.MIN_CONFLICT_COUNT);
          });
    }
    assertThat(status.get().toString()).contains("truck");

    try (MetricsEndpoints endpoints = startEndpoints(status.get())) {
      assertThat(fetchMetrics(endpoints, AccessRole.CLIENT))
          .contains(
              "intervalkv_contended_key_conflicts{key=\"\\\"truck\\\\x0a\\\\x227\\\\x22\\\"\",shard=");
      for (String metrics :
          List.of(fetchMetrics(endpoints, AccessRole.MONITOR), endpoints.fetchOverHttp().body())) {
        assertThat(metrics)
            .containsPattern("\nintervalkv_max_key_conflicts [1-9]")
            .doesNotContain("truck");
      }
    }
    assertGrantsApplyToMetrics(status.get());
  }

  private static void assertGrantsApplyToMetrics(ClusterStatus status) throws Exception {
    ClusterMap map;
    try (Database operator =
        Database.connect(getConnectString(cluster, AccessRole.ADMINISTRATOR))) {
      operator.getAdministration().setGrant("proxy", "bins", AccessLevel.WRITE);
      map = operator.getAdministration().setRevoked("administrator", true);
    }
    try (MetricsEndpoints endpoints =
            startEndpoints(new ClusterStatus(map, status.nodes(), status.pins()));
        Database restricted = Database.connect(getConnectString(cluster, AccessRole.PROXY))) {
      assertThat(fetchMetrics(endpoints, AccessRole.ADMINISTRATOR))
          .contains("requires a certificate");
      assertThat(fetchMetrics(endpoints, AccessRole.PROXY))
          .contains("intervalkv_max_key_conflicts")
          .doesNotContain("truck");
      assertThat(restricted.getClusterStatus().toString())
          .contains("LEADER")
          .doesNotContain("truck");
    }
  }

  @Test
  void showsARestoreLockWithoutItsBackup() throws Exception {
    try (EmbeddedCluster lockedCluster = startSingleNode();
        Database client =
            Database.connect(getConnectString(lockedCluster, AccessRole.ADMINISTRATOR))) {
      ToolAccess.getAccess(client)
          .createRestoreRun()
          .beginWriting("secret id", "/secret", false)
          .join();
      String connectString = getConnectString(lockedCluster, AccessRole.MONITOR);

      CommandResult text = Commands.runClient(connectString, "status");
      assertThat(text.getStdout()).contains(": locked by a restore").doesNotContain("secret");
      assertThat(text.exitCode()).isEqualTo(ExitCode.UNAVAILABLE);
      assertThat(Commands.runClient(connectString, "status", "--json").getStdout())
          .contains("\"healthy\":false", "\"serving\":false", "\"restore_lock\"")
          .doesNotContain("secret");
      try (MetricsEndpoints endpoints = startEndpoints(client.getClusterStatus())) {
        assertThat(fetchMetrics(endpoints, AccessRole.MONITOR))
            .contains("\nintervalkv_restore_locked_replicas 1");
      }
    }
  }

  private static EmbeddedCluster startSingleNode() throws Exception {
    return EmbeddedCluster.start(
        List.of(LoopbackPorts.findFreeRange(1)), 1, root, getDirectory(AccessRole.NODE));
  }

  private static MetricsEndpoints startEndpoints(ClusterStatus status) throws Exception {
    NodeSnapshot snapshot =
        new NodeSnapshot(
            status.map(), 1, fetchNodeStatus(status.map().getNode(1)), new TransactionMetrics());
    return new MetricsEndpoints(
        getDirectory(AccessRole.NODE), CompletableFuture.completedFuture(snapshot));
  }

  /** Returns the wire record that {@code node} sends to the role client. */
  private static NodeStatus fetchNodeStatus(NodeInfo node) throws Exception {
    CompletableFuture<Reply> result = new CompletableFuture<>();
    ShardRequester.ReplyHandler handler =
        new ShardRequester.ReplyHandler() {
          @Override
          public void handleReply(Reply reply) {
            result.complete(reply);
          }

          @Override
          public void handleTimeout(String lastError) {
            result.completeExceptionally(new AssertionError(lastError));
          }
        };
    long timeoutNanos = Duration.ofMinutes(1).toNanos();
    TlsDirectory tls = TlsDirectory.openIfPresent(getDirectory(AccessRole.CLIENT));
    try (NettyEventLoop loop =
        new NettyEventLoop("status", true, tls, result::completeExceptionally)) {
      loop.execute(
          () ->
              ShardRouter.connect(
                  loop,
                  loop,
                  new ConnectString(List.of(node.address())),
                  timeoutNanos,
                  router ->
                      router.sendToNode(
                          node.nodeId(),
                          new Request.GetStatus(),
                          loop.getMonotonicNanos() + timeoutNanos,
                          handler),
                  (_, details) -> handler.handleTimeout(details)));
      return ((Reply.StatusReply) result.get()).status();
    }
  }

  private static String fetchMetrics(MetricsEndpoints endpoints, AccessRole role) {
    return endpoints.fetchOverHttps(TlsCredentials.readDirectory(getDirectory(role))).body();
  }

  private static Path getDirectory(AccessRole role) {
    return root.resolve(role.toString());
  }

  private static String getConnectString(EmbeddedCluster target, AccessRole role) {
    return ConnectString.parse(target.getConnectString())
        .overrideTlsDirectory(getDirectory(role))
        .toString();
  }
}
