package io.intervalkv.certificates;

import static io.intervalkv.certificates.CertificateRequest.createForRole;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.cluster.AccessRole;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.transport.Acceptor;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.Handshake;
import io.intervalkv.transport.netty.NettyEventLoop;
import io.intervalkv.transport.netty.NettyServer;
import io.intervalkv.transport.tls.Certificates;
import io.intervalkv.transport.tls.TlsDirectory;
import java.io.IOException;
import java.lang.reflect.Field;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the transport on loopback sockets, with certificates from this module. */
class TlsConnectionTest {
  private static final String HOST = "127.0.0.1";

  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
  private final List<AccessRole> acceptedRoles = new CopyOnWriteArrayList<>();

  @TempDir Path root;
  private CertificateAuthority authority;
  private TlsDirectory node;
  private TlsDirectory client;
  private int socketCount;

  @BeforeEach
  void createCertificates() throws Exception {
    authority = CertificateAuthority.createAuthority(root.resolve("authority"));
    node = issueDirectory(authority, "node", createForRole(AccessRole.NODE));
    client = issueDirectory(authority, "client", createForRole(AccessRole.CLIENT));
  }

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
    assertThat(fatalErrors).isEmpty();
  }

  @Test
  void carriesLargeFramesAndReportsTheRole() throws Exception {
    NodeAddress address = startServer(node);
    String text = "0123456789".repeat(1_000_000);
    assertThat(exchangeFrame(client, address, text).equals(text)).isTrue();
    assertThat(exchangeFrame(node, address, "a")).isEqualTo("a");
    assertThat(acceptedRoles).containsExactly(AccessRole.CLIENT, AccessRole.NODE);
  }

  /** The background thread can take over a call, so the test repeats it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void leavesNoDirectBufferOnTheCallerOfASession(boolean usesTls) throws Exception {
    NodeAddress address = startServer(usesTls ? node : null);
    NettyEventLoop loop =
        NettyEventLoop.startSessionLoop("session", usesTls ? client : null, fatalErrors::add);
    resources.push(loop);
    AtomicReference<CompletableFuture<Thread>> pendingEcho = new AtomicReference<>();
    Recorder recorder =
        new Recorder() {
          @Override
          public void handleFrame(BinaryReader frame) {
            super.handleFrame(frame);
            pendingEcho.get().complete(Thread.currentThread());
          }
        };
    Connection connection =
        CompletableFuture.supplyAsync(
                () -> loop.connect(address, createHandshake(1), recorder), loop::execute)
            .join();
    String text = "0123456789".repeat(300_000);

    for (int ownReadCount = 0; ownReadCount < 3; ) {
      CompletableFuture<Thread> echo = new CompletableFuture<>();
      pendingEcho.set(echo);
      loop.getSessionLoop()
          .runUntilComplete(
              () -> {
                loop.execute(() -> connection.send(writer -> writer.writeString(text)));
                return echo;
              })
          .join();
      assertThat(recorder.events.remove().equals(text)).isTrue();
      ownReadCount += echo.join().equals(Thread.currentThread()) ? 1 : 0;
    }

    // Only the handshake frame passes through the JDK's cache.
    assertThat(getCachedDirectBytes()).isLessThan(1024);
  }

  /** Returns the size of this thread's temporary buffers, which no MXBean of Java 25 counts. */
  private static int getCachedDirectBytes() throws ReflectiveOperationException {
    Field cacheField = Class.forName("sun.nio.ch.Util").getDeclaredField("bufferCache");
    cacheField.setAccessible(true);
    Object cache = ((ThreadLocal<?>) cacheField.get(null)).get();
    Field buffersField = cache.getClass().getDeclaredField("buffers");
    buffersField.setAccessible(true);
    return Arrays.stream((ByteBuffer[]) buffersField.get(cache))
        .filter(Objects::nonNull)
        .mapToInt(ByteBuffer::capacity)
        .sum();
  }

  @Test
  void completesConcurrentHandshakesAndClosesDuringOthers() throws Exception {
    NodeAddress address = startServer(node);
    NettyEventLoop loop = startLoop(client);
    List<BlockingQueue<String>> results = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      results.add(sendOnNewSocket(loop, address, "a"));
    }
    for (BlockingQueue<String> result : results) {
      assertThat(result.poll(30, TimeUnit.SECONDS)).isEqualTo("a");
      sendOnNewSocket(loop, address, "b");
    }
    loop.close();
    loop.awaitTermination();
  }

  @Test
  void acceptsANodeBesideStalledHandshakes() throws Exception {
    NodeAddress address = startServer(node);
    NettyEventLoop loop = startLoop(node);
    for (int round = 0; round < 10; round++) {
      assertThat(sendOnNewSocket(loop, address, "a").poll(30, TimeUnit.SECONDS)).isEqualTo("a");
      for (int index = 0; index < 260; index++) {
        Socket socket = new Socket(InetAddress.ofLiteral(HOST), address.port());
        resources.push(socket);
        socket.getOutputStream().write(0x16); // The type of a TLS handshake record.
      }
    }
  }

  @Test
  void acceptsANodeBesideHandshakesThatStallAfterTheirFirstMessage() throws Exception {
    NodeAddress address = startServer(node);
    byte[] clientHello = captureFirstBytes(client);
    for (int index = 0; index < 300; index++) {
      Socket socket = new Socket(InetAddress.ofLiteral(HOST), address.port());
      resources.push(socket);
      socket.getOutputStream().write(clientHello);
      assertThat(socket.getInputStream().read()).isEqualTo(0x16);
    }
    assertThat(exchangeFrame(node, address, "a")).isEqualTo("a");
  }

  @Test
  void servesOpenConnectionsWhileAHandshakeIsBlocked() throws Exception {
    NodeAddress address = startServer(node);
    NettyEventLoop loop = startLoop(client);
    Recorder recorder = new Recorder();
    BlockingQueue<Connection> connections = new LinkedBlockingQueue<>();
    loop.execute(() -> connections.add(loop.connect(address, createHandshake(0), recorder)));
    Connection connection = connections.take();
    loop.execute(() -> connection.send(writer -> writer.writeString("a")));
    assertThat(recorder.events.poll(30, TimeUnit.SECONDS)).isEqualTo("a");

    // Each handshake begins by taking the lock of its directory.
    for (TlsDirectory blockedSide : List.of(client, node)) {
      BlockingQueue<String> blockedResult;
      synchronized (blockedSide) {
        blockedResult = sendOnNewSocket(loop, address, "b");
        assertThat(blockedResult.poll(200, TimeUnit.MILLISECONDS)).isNull();
        loop.execute(() -> connection.send(writer -> writer.writeString("c")));
        assertThat(recorder.events.poll(30, TimeUnit.SECONDS)).isEqualTo("c");
      }
      assertThat(blockedResult.poll(30, TimeUnit.SECONDS)).isEqualTo("b");
    }
  }

  @Test
  void namesPlaintextOnEitherSide() throws Exception {
    assertAuthenticationFailure(null, startServer(node), "the node requires TLS");
    assertAuthenticationFailure(client, startServer(null), "the other side does not use TLS");
    assertThat(acceptedRoles).isEmpty();
  }

  @Test
  void reportsAServerThatStopsDuringTheHandshakeAsARetryableClose() throws Exception {
    byte[] closeNotify = {21, 3, 3, 0, 2, 1, 0};
    byte[] internalError = {21, 3, 3, 0, 2, 2, 80};
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.ofLiteral(HOST))) {
      for (byte[] lastBytes : List.of(new byte[0], closeNotify, internalError)) {
        BlockingQueue<String> result =
            sendFrame(startLoop(client), new NodeAddress(HOST, server.getLocalPort()), "a");
        try (Socket socket = server.accept()) {
          assertThat(socket.getInputStream().read()).isPositive();
          socket.getOutputStream().write(lastBytes);
          socket.shutdownOutput();
          assertThat(result.poll(30, TimeUnit.SECONDS)).startsWith("closed: ");
        }
      }
    }
  }

  @Test
  void refusesAnotherAuthorityOnEitherSide() throws Exception {
    NodeAddress address = startServer(node);
    TlsDirectory foreignNode =
        issueDirectory(
            CertificateAuthority.createAuthority(root.resolve("other")),
            "foreign",
            createForRole(AccessRole.NODE));
    assertAuthenticationFailure(foreignNode, address, "it may belong to another cluster");

    trustAuthorities("foreign", "other", "authority");
    assertAuthenticationFailure(foreignNode, address, "rejected the local certificate");
    assertThat(acceptedRoles).isEmpty();
  }

  @Test
  void refusesAServerWithTheCertificateOfAGateway() throws Exception {
    TlsDirectory gateway =
        issueDirectory(authority, "gateway", createForRole(AccessRole.CLIENT, HOST));
    assertAuthenticationFailure(client, startServer(gateway), "has the role client; expected node");
  }

  @Test
  void refusesAClientWithoutACertificate() throws Exception {
    NodeAddress address = startServer(node);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, new TrustManager[] {client.loadCredentials().getTrustManager()}, null);
    try (Socket socket = context.getSocketFactory().createSocket(HOST, address.port())) {
      assertThatThrownBy(() -> socket.getInputStream().read())
          .isInstanceOf(IOException.class)
          .hasMessageContaining("certificate");
    }
  }

  @Test
  void namesAnExpiryAfterTheStartAndRecoversByRenewal() throws Exception {
    CertificateRequest request =
        new CertificateRequest(AccessRole.NODE, "old", List.of(), Instant.now().plusSeconds(3));
    TlsDirectory expiring = issueDirectory(authority, "old", request);
    NodeAddress address = startServer(expiring);
    Instant expiry = Certificates.getExpiry(expiring.loadCredentials().getCertificate());
    Thread.sleep(Duration.between(Instant.now(), expiry).plusMillis(50));

    assertAuthenticationFailure(client, address, "\"CN=old,OU=node\" expired at " + expiry);
    assertAuthenticationFailure(expiring, startServer(node), "\"CN=old,OU=node\" expired at");

    authority.renewCertificate(root.resolve("old"), createForRole(AccessRole.NODE));
    assertThat(exchangeFrame(client, address, "a")).isEqualTo("a");
  }

  @Test
  void endsOpenConnectionsAndRefusesResumedSessionsAfterAnExpiry() throws Exception {
    NodeAddress address = startServer(node);
    assertThat(exchangeFrame(client, address, "a")).isEqualTo("a");
    byte[] handshake = captureFirstBytes(null);
    record Holder(TlsDirectory tls, List<BlockingQueue<String>> eventsByConnection) {}
    ExpiringSetup<Holder> setup =
        ExpiringSetup.runBeforeExpiry(
            expiry -> {
              TlsDirectory tls =
                  issueDirectory(
                      authority,
                      "old-" + expiry.getEpochSecond(),
                      new CertificateRequest(AccessRole.NODE, "old", List.of(), expiry));
              Holder holder =
                  new Holder(
                      tls,
                      List.of(
                          sendFrame(startLoop(tls), address, "a"),
                          sendFrame(startLoop(client), startServer(tls), "a")));
              assertThat(isHandshakeAccepted(tls, address, handshake)).isTrue();
              for (BlockingQueue<String> events : holder.eventsByConnection) {
                assertThat(events.poll(30, TimeUnit.SECONDS)).isEqualTo("a");
              }
              return holder;
            });

    List<BlockingQueue<String>> eventsByConnection = setup.result().eventsByConnection;
    assertThat(eventsByConnection.get(0).poll(30, TimeUnit.SECONDS)).startsWith("closed: ");
    assertThat(Instant.now()).isAfter(setup.expiry().minusMillis(100));
    assertThat(eventsByConnection.get(1).poll(30, TimeUnit.SECONDS))
        .contains("\"CN=old,OU=node\" expires at " + setup.expiry());
    setup.waitForExpiry();
    assertThat(isHandshakeAccepted(setup.result().tls, address, handshake)).isFalse();
  }

  /** Returns the bytes with which a connection begins. */
  private byte[] captureFirstBytes(TlsDirectory tls) throws IOException {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.ofLiteral(HOST))) {
      sendFrame(startLoop(tls), new NodeAddress(HOST, server.getLocalPort()), "a");
      try (Socket socket = server.accept()) {
        byte[] bytes = new byte[8192];
        return Arrays.copyOf(bytes, socket.getInputStream().read(bytes));
      }
    }
  }

  /** Unlike the transport, a socket resumes sessions. A failure of the TLS handshake throws. */
  private static boolean isHandshakeAccepted(
      TlsDirectory tls, NodeAddress address, byte[] handshake) throws IOException {
    try (Socket socket =
        tls.loadCredentials().getContext().getSocketFactory().createSocket(HOST, address.port())) {
      socket.getOutputStream().write(handshake);
      return socket.getInputStream().read() >= 0;
    }
  }

  @Test
  void rotatesTheAuthorityWithoutARestart() throws Exception {
    NodeAddress address = startServer(node);
    TlsDirectory retired = issueDirectory(authority, "retired", createForRole(AccessRole.CLIENT));
    CertificateAuthority successor = CertificateAuthority.createAuthority(root.resolve("new"));
    trustAuthorities("retired", "authority", "new");
    for (int step = 0; step < 3; step++) {
      for (AccessRole role : List.of(AccessRole.NODE, AccessRole.CLIENT)) {
        switch (step) {
          case 0 -> trustAuthorities(role.toString(), "authority", "new");
          case 1 -> successor.renewCertificate(root.resolve(role.toString()), createForRole(role));
          default -> trustAuthorities(role.toString(), "new");
        }
        assertThat(exchangeFrame(client, address, "a")).isEqualTo("a");
      }
    }
    assertAuthenticationFailure(retired, address, "rejected the local certificate");
  }

  @Test
  void keepsItsCredentialsWhileTheFilesAreInvalid() throws Exception {
    NodeAddress address = startServer(node);
    Files.writeString(root.resolve("node/tls.crt"), "");
    assertThat(exchangeFrame(client, address, "a")).isEqualTo("a");
  }

  private TlsDirectory issueDirectory(
      CertificateAuthority issuer, String name, CertificateRequest request) throws Exception {
    issuer.issueCertificate(root.resolve(name), request);
    return TlsDirectory.openDirectory(root.resolve(name));
  }

  private void trustAuthorities(String name, String... authorityNames) throws IOException {
    CertificateAuthority.setTrustedAuthorities(
        root.resolve(name), List.of(authorityNames).stream().map(root::resolve).toList());
  }

  private NettyEventLoop startLoop(TlsDirectory tls) {
    NettyEventLoop loop = new NettyEventLoop("test", true, tls, fatalErrors::add);
    resources.push(loop);
    return loop;
  }

  /** Starts a server with two loops that returns each frame. */
  private NodeAddress startServer(TlsDirectory tls) throws IOException {
    List<NettyEventLoop> loops = List.of(startLoop(tls), startLoop(tls));
    NettyServer server =
        NettyServer.listen(
            new NodeAddress(HOST, 0), loops, loops.stream().map(this::createAcceptor).toList());
    resources.push(server);
    return new NodeAddress(HOST, server.getPort());
  }

  private Acceptor createAcceptor(NettyEventLoop loop) {
    return (_, connection) -> {
      acceptedRoles.add(connection.getOrigin().role());
      return new Recorder() {
        @Override
        public void handleFrame(BinaryReader frame) {
          assertThat(loop.isLoopThread()).isTrue();
          String text = frame.readString();
          connection.send(writer -> writer.writeString(text));
        }
      };
    };
  }

  private static Handshake createHandshake(int loopIndex) {
    return new Handshake(
        Handshake.Purpose.REQUESTS, 0, Endpoints.NONE, Endpoints.createEndpoint(1, loopIndex));
  }

  private static BlockingQueue<String> sendFrame(
      NettyEventLoop loop, NodeAddress address, String text) {
    return sendFrame(loop, address, createHandshake(1), text);
  }

  /** Names a new source node, which gets a socket of its own. */
  private BlockingQueue<String> sendOnNewSocket(
      NettyEventLoop loop, NodeAddress address, String text) {
    return sendFrame(
        loop,
        address,
        new Handshake(
            Handshake.Purpose.REQUESTS,
            0,
            Endpoints.createEndpoint(++socketCount, 0),
            Endpoints.NONE),
        text);
  }

  private static BlockingQueue<String> sendFrame(
      NettyEventLoop loop, NodeAddress address, Handshake handshake, String text) {
    Recorder recorder = new Recorder();
    loop.execute(
        () -> loop.connect(address, handshake, recorder).send(writer -> writer.writeString(text)));
    return recorder.events;
  }

  private String exchangeFrame(TlsDirectory tls, NodeAddress address, String text)
      throws InterruptedException {
    return sendFrame(startLoop(tls), address, text).poll(30, TimeUnit.SECONDS);
  }

  private void assertAuthenticationFailure(
      TlsDirectory tls, NodeAddress address, String expectedText) throws InterruptedException {
    assertThat(exchangeFrame(tls, address, "a"))
        .startsWith("unauthenticated: ")
        .contains(expectedText);
  }

  private static class Recorder implements ConnectionListener {
    final BlockingQueue<String> events = new LinkedBlockingQueue<>();

    @Override
    public void handleFrame(BinaryReader frame) {
      events.add(frame.readString());
    }

    @Override
    public void handleClose(String reason, boolean isRefused) {
      events.add("closed: " + reason);
    }

    @Override
    public void handleAuthenticationFailure(String reason) {
      events.add("unauthenticated: " + reason);
    }
  }
}
