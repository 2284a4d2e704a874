package io.intervalkv.cli;

import static io.intervalkv.cli.Commands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.TlsChannelCredentials;
import io.intervalkv.certificates.CertificateAuthority;
import io.intervalkv.certificates.CertificateRequest;
import io.intervalkv.client.AuthenticationException;
import io.intervalkv.client.CounterException;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.gateway.v1.GatewayGrpc;
import io.intervalkv.gateway.v1.GetOutcomeRequest;
import io.intervalkv.localcluster.LoopbackPorts;
import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.cluster.AccessRole;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.NodeState;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.message.KeyAccess;
import io.intervalkv.protocol.message.ReplyFrame;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.Handshake;
import io.intervalkv.transport.Handshake.Purpose;
import io.intervalkv.transport.netty.NettyEventLoop;
import io.intervalkv.transport.tls.TlsDirectory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/security.md with one node process, which logs at the most detailed level. */
@Timeout(120)
class TlsCommandsTest {
  private static final DatabaseOptions OPTIONS =
      DatabaseOptions.DEFAULT.withConnectTimeout(Duration.ofHours(1));

  @TempDir static Path root;
  private static NodeAddress address;
  private static Process server;

  @BeforeAll
  static void startServer() throws Exception {
    runCommand("certificates", "create-authority", createFlag("directory", "authority"))
        .assertSuccess();
    assertThat(issueCertificate("node").assertSuccess()).contains("CN=node,OU=node");
    CertificateAuthority authority = CertificateAuthority.openAuthority(root.resolve("authority"));
    for (AccessRole role : List.of(AccessRole.CLIENT, AccessRole.ADMINISTRATOR)) {
      authority.issueCertificate(
          root.resolve(role.toString()), CertificateRequest.createForRole(role));
    }
    authority.issueCertificate(
        root.resolve("gateway"), CertificateRequest.createForRole(AccessRole.CLIENT, "localhost"));
    address = new NodeAddress(LoopbackPorts.HOST, LoopbackPorts.findFreeRange(1));
    Files.write(
        root.resolve("node.properties"),
        List.of(
            "data-directory=" + root.resolve("data"),
            "tls-directory=" + root.resolve("node"),
            "listen=" + address,
            "shards=2",
            "loops=2",
            "memory-mib=1024"));
    ProcessBuilder builder =
        Commands.createCommand("server", createFlag("config", "node.properties"))
            .redirectErrorStream(true)
            .redirectOutput(root.resolve("node.log").toFile());
    builder
        .environment()
        .merge(
            "INTERVALKV_JAVA_OPTIONS",
            "-Dorg.slf4j.simpleLogger.defaultLogLevel=trace",
            (first, second) -> first + " " + second);
    server = builder.start();
    Commands.runClient(address.toString(), "init", createFlag("tls-directory", "client"))
        .assertError(ExitCode.FAILURE, "permission denied", "administrator");
    Commands.runClient(address.toString(), "init", createFlag("tls-directory", "administrator"))
        .assertSuccess();
    try (Database database = connectAs("client")) {
      database.runTransaction(transaction -> transaction.get(Key.of("a")));
    }
  }

  @AfterAll
  static void stopServer() throws InterruptedException {
    server.destroyForcibly().waitFor();
  }

  @Test
  void runsCommandsWithTheFlagOrTheConnectString() {
    runClient("client", "put", "a", "b").assertSuccess();
    String connectString = address + "?tls-directory=" + root.resolve("client");
    assertThat(Commands.runClient(connectString, "get", "a").assertSuccess()).isEqualTo("b");
    runClient("client", "status", "--verify-replicas")
        .assertError(ExitCode.USAGE_ERROR, "requires the role administrator");
    assertThat(runClient("administrator", "status", "--verify-replicas").assertSuccess())
        .contains("3 shards have equal replicas");
  }

  @Test
  void failsBeforeTheConnectTimeout() throws Exception {
    assertThatThrownBy(() -> Database.connect(address.toString(), OPTIONS))
        .isInstanceOf(AuthenticationException.class)
        .hasMessageContaining(address + ": the node requires TLS");
    CertificateAuthority.createAuthority(root.resolve("other"))
        .issueCertificate(
            root.resolve("foreign"), CertificateRequest.createForRole(AccessRole.NODE));
    runClient("foreign", "get", "a", "--timeout=3600")
        .assertError(ExitCode.FAILURE, "authentication failed", "another cluster");
    assertThatThrownBy(() -> connectAs("absent"))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("absent/ca.crt: no such file");
  }

  @Test
  void checksTheListenerAndTheRoleOfAServer() {
    assertThat(checkServer("--insecure").assertSuccess()).contains("insecure=true");
    checkServer("--zone=a").assertError(ExitCode.USAGE_ERROR, "--tls-directory", "--insecure");
    checkServer(createFlag("tls-directory", "node")).assertSuccess();
    checkServer(createFlag("tls-directory", "administrator"))
        .assertError(ExitCode.USAGE_ERROR, "a server requires the role node");
  }

  @Test
  void keepsKeysAndReportsANearExpiry() {
    issueCertificate("node").assertError(ExitCode.USAGE_ERROR, "tls.key already exists");
    CommandResult result =
        runCommand("certificates", "check", createFlag("directory", "node"), "--days=731");
    assertThat(result.exitCode()).isEqualTo(ExitCode.FAILURE);
    assertThat(result.stderr()).contains("expires within --days 731");
  }

  @Test
  void refusesMessagesAboveTheRoleOfTheCertificate() throws Exception {
    for (String role : List.of("client", "administrator")) {
      String denial = "requires the role node, but the certificate has the role " + role;
      for (Purpose purpose : EnumSet.complementOf(EnumSet.of(Purpose.INITIALIZATION))) {
        int source = purpose == Purpose.REQUESTS ? Endpoints.createEndpoint(2, 0) : Endpoints.NONE;
        assertThat(sendFrame(role, new Handshake(purpose, 0, source, Endpoints.NONE), _ -> {}))
            .contains(denial);
      }
      for (Request request :
          List.of(
              new Request.ReportResolved(1, 1, 1),
              new Request.ReportNodeHealth(1, true),
              new Request.Decide(
                  new AttemptId(1, 2, 3), new ParticipantState.Committed(1), true))) {
        assertThat(sendRequest(role, request)).contains(denial);
      }
    }
    Handshake initialization =
        new Handshake(Purpose.INITIALIZATION, 0, Endpoints.NONE, Endpoints.NONE);
    assertThat(sendFrame("client", initialization, _ -> {}))
        .contains("init requires the role administrator");
    for (Request request :
        List.of(new Request.GetChecksum(), new Request.SetNodeState(99, NodeState.DRAINING))) {
      assertThat(sendRequest("client", request)).contains("requires the role administrator");
      assertThat(sendRequest("administrator", request)).doesNotContain("permission denied");
    }
  }

  @Test
  void logsNoValues() throws Exception {
    String text = "confidential-value";
    byte[] value = text.getBytes(StandardCharsets.UTF_8);
    long counter = 987_654_321_987L;
    try (Database database = connectAs("client")) {
      database.runTransaction(
          transaction -> {
            transaction.put(Key.of("text"), value);
            transaction.putCounter(Key.of("counter"), counter);
            return null;
          });
      assertThatThrownBy(
              () ->
                  database.runTransaction(
                      transaction -> {
                        transaction.add(Key.of("counter"), counter, 0, 1);
                        return null;
                      }))
          .isInstanceOf(CounterException.class)
          .hasMessageNotContaining(Long.toString(counter));
    }
    KeyAccess write = new KeyAccess(Key.of("text"), KeyAccess.NOT_READ, true, value);
    Request prepare =
        new Request.Prepare(
            new AttemptId(1, 2, 3), 1, new int[0], 0, 1, 1, 1, List.of(write, write), List.of(), 0);
    assertThat(sendRequest("client", prepare)).contains("Failure").doesNotContain(text);
    Encodable malformedFrame =
        writer -> {
          new RequestFrame(1, 1, 1, prepare).encode(writer);
          writer.writeString(text);
        };
    assertThat(sendFrame("client", createClientHandshake(), malformedFrame)).contains("malformed");
    assertThat(sendFrame(null, createClientHandshake(), malformedFrame)).contains("requires TLS");

    // The node writes its log asynchronously, and this is the last line.
    Conditions.waitUntil(
        Duration.ofSeconds(30),
        () -> Files.readString(root.resolve("node.log")).contains("requires TLS"));
    assertThat(root.resolve("node.log"))
        .content()
        .contains("DEBUG", "malformed frame", "requires TLS")
        .doesNotContain(
            text,
            Long.toString(counter),
            HexFormat.of().formatHex(value),
            Base64.getEncoder().encodeToString(value),
            value[0] + ", " + value[1] + ", " + value[2]);
  }

  @Test
  void refusesACallerOfTheGatewayWithoutACertificate() throws Exception {
    int port = LoopbackPorts.findFreeRange(1);
    Process gateway =
        Commands.createCommand(
                "gateway",
                "--connect=" + address,
                "--listen=" + LoopbackPorts.HOST + ":" + port,
                "--loops=1",
                createFlag("tls-directory", "gateway"))
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    try {
      assertThat(gateway.inputReader().readLine()).endsWith(":" + port);
      assertRefusalWithoutCertificate(port);
    } finally {
      gateway.destroyForcibly().waitFor();
    }
  }

  private static void assertRefusalWithoutCertificate(int port) throws Exception {
    ManagedChannel channel =
        Grpc.newChannelBuilderForAddress(
                "localhost",
                port,
                TlsChannelCredentials.newBuilder()
                    .trustManager(root.resolve("client/ca.crt").toFile())
                    .build())
            .build();
    try {
      assertThatThrownBy(
              () ->
                  GatewayGrpc.newBlockingV2Stub(channel)
                      .getOutcome(GetOutcomeRequest.getDefaultInstance()))
          .hasMessageStartingWith("UNAVAILABLE");
    } finally {
      channel.shutdownNow();
    }
  }

  private static String createFlag(String name, String fileName) {
    return "--" + name + "=" + root.resolve(fileName);
  }

  private static CommandResult issueCertificate(String role) {
    return runCommand(
        "certificates",
        "issue",
        "--role=" + role,
        createFlag("authority", "authority"),
        createFlag("directory", role));
  }

  /** Opens no port, because of {@code --check}. */
  private static CommandResult checkServer(String flag) {
    return runCommand(
        "server",
        "--check",
        "--memory-mib=1024",
        createFlag("data-directory", "unused"),
        "--listen=0.0.0.0:" + address.port(),
        "--advertise=" + address,
        flag);
  }

  private static CommandResult runClient(String directoryName, String... arguments) {
    ProcessBuilder builder = Commands.createCommand(arguments);
    builder
        .command()
        .addAll(List.of("--connect=" + address, createFlag("tls-directory", directoryName)));
    return Commands.runProcess(builder);
  }

  private static Database connectAs(String directoryName) {
    return Database.connect(
        address.toString(),
        DatabaseOptions.DEFAULT
            .withConnectTimeout(Duration.ofMinutes(1))
            .withTlsDirectory(root.resolve(directoryName)));
  }

  private static Handshake createClientHandshake() {
    return new Handshake(Purpose.REQUESTS, 0, Endpoints.NONE, Endpoints.NONE);
  }

  private static String sendRequest(String role, Request request) throws Exception {
    return sendFrame(
        role, createClientHandshake(), new RequestFrame(request.hasReply() ? 1 : 0, 1, 1, request));
  }

  /** Returns the first reply or the reason of the close. A null {@code role} selects plaintext. */
  private static String sendFrame(String role, Handshake handshake, Encodable frame)
      throws Exception {
    CompletableFuture<String> result = new CompletableFuture<>();
    ConnectionListener listener =
        new ConnectionListener() {
          @Override
          public void handleFrame(BinaryReader reply) {
            result.complete(ReplyFrame.decode(reply).reply().toString());
          }

          @Override
          public void handleClose(String reason, boolean isRefused) {
            result.complete(reason);
          }
        };
    TlsDirectory tls = role == null ? null : TlsDirectory.openDirectory(root.resolve(role));
    try (NettyEventLoop loop =
        new NettyEventLoop("test", true, tls, result::completeExceptionally)) {
      loop.execute(() -> loop.connect(address, handshake, listener).send(frame));
      return result.get(30, TimeUnit.SECONDS);
    }
  }
}
