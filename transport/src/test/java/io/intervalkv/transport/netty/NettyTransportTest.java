package io.intervalkv.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.InvariantViolationError;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.RequestOrigin;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.transport.Acceptor;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.ConnectionRefusedException;
import io.intervalkv.transport.Handshake;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.socket.SocketChannel;
import java.io.DataInputStream;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NettyTransportTest {
  private static final String HOST = "127.0.0.1";
  private static final long CLUSTER_ID = 5;
  private static final byte MALFORMED_MARKER = -1;
  private static final byte FATAL_MARKER = -2;

  private final BlockingQueue<Throwable> fatalErrors = new LinkedBlockingQueue<>();
  private final List<NettyEventLoop> serverLoops = List.of(createLoop(), createLoop());
  private final NettyEventLoop clientLoop = createLoop();
  private final BlockingQueue<byte[]> serverFrames = new LinkedBlockingQueue<>();
  private final BlockingQueue<String> serverCloses = new LinkedBlockingQueue<>();
  private final BlockingQueue<byte[]> clientFrames = new LinkedBlockingQueue<>();
  private final BlockingQueue<String> clientCloses = new LinkedBlockingQueue<>();
  private final BlockingQueue<Connection> serverConnections = new LinkedBlockingQueue<>();
  private NettyServer server;

  @BeforeEach
  void startServer() throws BindException {
    server =
        NettyServer.listen(
            new NodeAddress(HOST, 0),
            serverLoops,
            List.of(createEchoAcceptor(0), createEchoAcceptor(1)));
  }

  @AfterEach
  void stopLoops() {
    server.close();
    clientLoop.close();
    serverLoops.forEach(NettyEventLoop::close);
    assertThat(fatalErrors).isEmpty();
  }

  @Test
  void batchesFramesIntoOneWriteToTheSelectedLoop() throws Exception {
    byte[][] frames = IntStream.range(0, 100).mapToObj(byte[]::new).toArray(byte[][]::new);
    sendFrames(new NodeAddress("localhost", server.getPort()), CLUSTER_ID, 1, frames);
    for (byte[] frame : frames) {
      assertThat(clientFrames.take()).isEqualTo(frame);
    }
    // The opening has its own write, because the frames wait for the socket's format version.
    assertThat(
            CompletableFuture.supplyAsync(clientLoop::getSocketWriteCount, clientLoop::execute)
                .join())
        .isEqualTo(2);
    int chunkHeaderBytes = WireFormat.HEADER_BYTES + ChunkFormat.PREFIX_BYTES;
    int openingBytes = 18;
    assertThat(clientLoop.getSentBytes())
        .isEqualTo(2 * chunkHeaderBytes + openingBytes + 100 * 4 + 99 * 100 / 2);
  }

  @Test
  void recordsTheProgressThatAProxyReportsToANode() throws Exception {
    Connection connection =
        sendFrames(new NodeAddress(HOST, server.getPort()), CLUSTER_ID, 0, new byte[0]);
    clientFrames.take();

    clientLoop.execute(
        () -> {
          connection.reportProgress();
          connection.send(writer -> {});
        });
    clientFrames.take();

    Connection accepted = serverConnections.take();
    assertThat(
            CompletableFuture.supplyAsync(accepted::getProgressNanos, serverLoops.get(0)::execute)
                .join())
        .isNotZero();
  }

  @Test
  void reportsExhaustedDirectMemoryAndKeepsTheLoopRunning() throws Exception {
    OutOfMemoryError error = new OutOfMemoryError("cannot reserve direct memory");
    ByteBufAllocator exhaustedAllocator =
        (ByteBufAllocator)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ByteBufAllocator.class},
                (proxy, method, arguments) -> {
                  throw error;
                });
    try (ServerSocket peer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      SocketChannel channel = Sockets.createChannel();
      clientLoop.getIoLoop().register(channel).sync();
      channel.connect(peer.getLocalSocketAddress()).sync();
      Handshake handshake = new Handshake(Handshake.Purpose.REQUESTS, CLUSTER_ID, 0, 0);
      clientLoop.execute(
          () -> {
            RequestOrigin origin = RequestOrigin.createUnauthenticated(1);
            ListenerContext context =
                new ListenerContext(
                    List.of(), List.of(), new ConnectionBudget(ConnectionLimits.DEFAULT), false, 0);
            AcceptedSocket socket =
                new AcceptedSocket(clientLoop, "peer", handshake, origin, context);
            socket.acceptChannel(channel, FormatRange.SUPPORTED.maxVersion());
            NettyConnection connection =
                new NettyConnection(
                    socket.getSource(clientLoop),
                    socket,
                    1,
                    handshake,
                    origin,
                    (request, accepted) -> createListener(clientFrames::add, clientCloses));
            connection.handleChunk(ChunkFormat.Type.OPEN, new byte[0], 0, 0);
            channel.config().setAllocator(exhaustedAllocator);
            connection.send(writer -> writer.writeInt(1));
          });

      assertThat(fatalErrors.take()).isSameAs(error);
      assertThat(clientCloses.take()).contains("cannot reserve direct memory");
    }
    sendFrames(getAddress(), CLUSTER_ID, 0, new byte[] {1});
    assertThat(clientFrames.take()).containsExactly(1);
  }

  @Test
  void transfersTheLargestFrameBetweenSmallOnes() throws Exception {
    byte[] largest = new byte[Limits.MAX_FRAME_BYTES];
    new SplittableRandom(1).nextBytes(largest);
    largest[0] = 0;
    sendFrames(getAddress(), CLUSTER_ID, 0, new byte[] {1}, largest, new byte[] {2});
    assertThat(clientFrames.take()).containsExactly(1);
    assertThat(Arrays.mismatch(clientFrames.take(), largest)).isEqualTo(-1);
    assertThat(clientFrames.take()).containsExactly(2);
  }

  @Test
  void receivesMoreLargeFramesThanFitTheBudgetAtOnce() throws Exception {
    byte[] frame = new byte[12 << 20];
    for (int index = 0; index < 5; index++) {
      sendFrames(getAddress(), CLUSTER_ID, 0, frame);
    }
    for (int index = 0; index < 5; index++) {
      assertThat(clientFrames.take()).hasSameSizeAs(frame);
    }
  }

  @Test
  void closesSenderThatStopsInALargeFrameOnceAnotherOneWaits() throws Exception {
    try (RawConnection stopped = openRawConnection()) {
      // Exceeds the initial credit, so the server has read the header when this call returns.
      stopped.sendFrame(Limits.MAX_FRAME_BYTES, Limits.MAX_FRAME_BYTES - 1);
      for (int loopIndex = 0; loopIndex < 2; loopIndex++) {
        sendFrames(getAddress(), CLUSTER_ID, loopIndex, new byte[16 << 20]);
      }
      assertThat(serverCloses.take()).contains("other connections wait for memory");
      assertThat(List.of(clientFrames.take().length, clientFrames.take().length))
          .containsOnly(16 << 20);
    }
  }

  @Test
  void deliversFramesThatWereSentJustBeforeTheLoopClosed() throws Exception {
    Connection connection = sendFrames(getAddress(), CLUSTER_ID, 1, new byte[] {1});
    clientFrames.take();
    clientLoop.execute(() -> connection.send(writer -> writer.writeByte(2)));
    clientLoop.close();
    assertThat(serverFrames.take()).containsExactly(1);
    assertThat(serverFrames.take()).containsExactly(2);
    assertThat(serverCloses.take()).isNotEmpty();
    assertThat(clientCloses).isEmpty();
  }

  @Test
  void writesFramesThatPacingDeferredWithoutFurtherInput() throws Exception {
    clientLoop.execute(() -> clientLoop.startPacing(() -> 1000));
    List<Connection> connections =
        IntStream.range(0, 90).mapToObj(index -> sendFrames(getAddress(), CLUSTER_ID, 0)).toList();
    // An idle loop wakes once a second, so stalled rounds would exceed the timeout of the test.
    for (int round = 0; round < 200; round++) {
      clientLoop.execute(
          () -> connections.forEach(connection -> connection.send(writer -> writer.writeByte(1))));
      for (int index = 0; index < connections.size(); index++) {
        assertThat(clientFrames.take()).containsExactly(1);
      }
    }
  }

  @Test
  void reportsRefusals() throws Exception {
    sendFrames(getAddress(), CLUSTER_ID + 1, 1);
    assertThat(clientCloses.take()).isEqualTo("refused: wrong clusterId");
    sendFrames(getAddress(), CLUSTER_ID, 2);
    assertThat(clientCloses.take()).startsWith("refused: loopIndex=2");
  }

  @Test
  void closesOnlyTheConnectionWithABadFrame() throws Exception {
    Connection healthy = sendFrames(getAddress(), CLUSTER_ID, 0);
    sendFrames(getAddress(), CLUSTER_ID, 0, new byte[] {MALFORMED_MARKER});
    assertThat(clientCloses.take()).isEqualTo("failed: malformed frame: bad marker");
    sendFrames(getAddress(), CLUSTER_ID, 0, new byte[Limits.MAX_FRAME_BYTES + 1]);
    assertThat(clientCloses.take()).contains("the limit is " + Limits.MAX_FRAME_BYTES);
    clientLoop.execute(() -> healthy.send(writer -> writer.writeByte(3)));
    assertThat(clientFrames.take()).containsExactly(3);
  }

  @Test
  void explainsInvalidAndMissingHandshakes() throws Exception {
    assertThat(exchangeBytes("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.UTF_8)))
        .contains("magic number");
    assertThat(exchangeBytes(createHandshakeBytes(97, 99)))
        .contains("versions 97 to 99 are not supported");
    assertThat(exchangeBytes(new byte[0])).contains("no handshake within");
  }

  @Test
  void reportsAPeerThatIsNotANodeAndAClosedPort() throws Exception {
    NodeAddress address;
    try (ServerSocket other = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = new NodeAddress(HOST, other.getLocalPort());
      sendFrames(address, CLUSTER_ID, 0);
      try (Socket socket = other.accept()) {
        socket.getOutputStream().write("HTTP/1.1 400".getBytes(StandardCharsets.UTF_8));
        assertThat(clientCloses.take()).contains("not an IntervalKV node");
      }
    }
    sendFrames(address, CLUSTER_ID, 0);
    assertThat(clientCloses.take()).isEqualTo("failed: Connection refused");
  }

  @Test
  void acceptsTheHighestCommonVersion() throws Exception {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
      socket.getOutputStream().write(createHandshakeBytes(1, 9));
      DataInputStream input = new DataInputStream(socket.getInputStream());
      input.skipNBytes(5);
      assertThat(input.readInt()).isEqualTo(FormatRange.SUPPORTED.maxVersion());
    }
  }

  @Test
  void survivesRandomChunks() throws Exception {
    SplittableRandom random = new SplittableRandom(1);
    Handshake handshake = new Handshake(Handshake.Purpose.REQUESTS, CLUSTER_ID, 0, 1);
    for (int socketIndex = 0; socketIndex < 100; socketIndex++) {
      try (RawConnection client = openRawConnection()) {
        for (int connectionId = 2; connectionId < 10; connectionId++) {
          client.sendOpening(connectionId, handshake);
        }
        for (int index = 0; index < 40; index++) {
          // Mostly zeros, which are valid headers. A malformed OPEN ends the socket, so it is last.
          byte[] body = new byte[random.nextInt(20)];
          for (int position = random.nextInt(20); position < body.length; position += 7) {
            body[position] = (byte) random.nextInt();
          }
          client.sendChunk(
              index == 39
                  ? ChunkFormat.Type.OPEN
                  : List.of(ChunkFormat.Type.DATA, ChunkFormat.Type.CREDIT, ChunkFormat.Type.CLOSE)
                      .get(random.nextInt(3)),
              random.nextInt(-1, 12),
              writer -> writer.writeRawBytes(body, 0, body.length));
        }
      }
    }
    for (int loopIndex = 0; loopIndex < 2; loopIndex++) {
      sendFrames(getAddress(), CLUSTER_ID, loopIndex, new byte[] {1});
      assertThat(clientFrames.take()).containsExactly(1);
    }
  }

  @Test
  void reportsABusyPort() {
    assertThatThrownBy(
            () ->
                NettyServer.listen(
                    getAddress(), List.of(clientLoop), List.of(createEchoAcceptor(0))))
        .isInstanceOf(BindException.class)
        .hasMessageContainingAll(getAddress().toString(), "in use");
  }

  @Test
  void withholdsCreditUntilTheClientReadsItsReplies() throws Exception {
    int frameCount = 96;
    int frameBytes = 1 << 20;
    try (RawConnection client = openRawConnection()) {
      client.setReadTimeout(2000);
      assertThatThrownBy(
              () -> {
                for (int index = 0; index < frameCount; index++) {
                  client.sendFrame(frameBytes, frameBytes);
                }
              })
          .isInstanceOf(SocketTimeoutException.class);
      assertThat(serverFrames.size()).isBetween(1, frameCount - 1);
      client.setReadTimeout(0);
      client.awaitBytes(serverFrames.size() * (frameBytes + WireFormat.HEADER_BYTES));
      // Returns only after the server has granted credit again.
      client.sendFrame(0, 0);
    }
  }

  @Test
  void passesUncaughtErrorsToTheFatalErrorHandler() throws Exception {
    clientLoop.execute(() -> throwViolation("task"));
    assertThat(fatalErrors.take()).hasMessage("task");
    clientLoop.execute(
        () -> {
          clientLoop.schedule(1, () -> throwViolation("cancelled timer")).cancel();
          clientLoop.schedule(1000, () -> throwViolation("timer"));
        });
    assertThat(fatalErrors.take()).hasMessage("timer");
    sendFrames(getAddress(), CLUSTER_ID, 1, new byte[] {FATAL_MARKER});
    assertThat(fatalErrors.take()).hasMessage("listener");
  }

  @Test
  void servesSocketsWhileATaskResubmitsItself() throws Exception {
    AtomicBoolean isStopped = new AtomicBoolean();
    clientLoop.execute(
        new Runnable() {
          @Override
          public void run() {
            if (!isStopped.get()) {
              clientLoop.execute(this);
            }
          }
        });
    sendFrames(getAddress(), CLUSTER_ID, 0, new byte[] {1});
    assertThat(clientFrames.take()).containsExactly(1);
    isStopped.set(true);
  }

  private RawConnection openRawConnection() throws IOException {
    RawConnection connection = new RawConnection(server.getPort());
    assertThat(
            connection.sendHandshake(new Handshake(Handshake.Purpose.REQUESTS, CLUSTER_ID, 0, 0)))
        .isEqualTo(RawConnection.ACCEPTED);
    return connection;
  }

  private NettyEventLoop createLoop() {
    return new NettyEventLoop("test", true, fatalErrors::add);
  }

  private NodeAddress getAddress() {
    return new NodeAddress(HOST, server.getPort());
  }

  private static void throwViolation(String message) {
    throw new InvariantViolationError(message);
  }

  private static byte[] createHandshakeBytes(int minVersion, int maxVersion) {
    return ByteBuffer.allocate(WireFormat.HANDSHAKE_BYTES)
        .putInt(WireFormat.MAGIC)
        .putInt(minVersion)
        .putInt(maxVersion)
        .put((byte) 0)
        .putLong(CLUSTER_ID)
        .array();
  }

  private String exchangeBytes(byte[] request) throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
      socket.getOutputStream().write(request);
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  private Connection sendFrames(
      NodeAddress address, long clusterId, int loopIndex, byte[]... frames) {
    Handshake handshake =
        new Handshake(
            Handshake.Purpose.REQUESTS,
            clusterId,
            Endpoints.NONE,
            Endpoints.createEndpoint(1, loopIndex));
    return CompletableFuture.supplyAsync(
            () -> {
              Connection connection =
                  clientLoop.connect(
                      address, handshake, createListener(clientFrames::add, clientCloses));
              for (byte[] frame : frames) {
                connection.send(writer -> writer.writeRawBytes(frame, 0, frame.length));
              }
              return connection;
            },
            clientLoop::execute)
        .join();
  }

  private Acceptor createEchoAcceptor(int loopIndex) {
    return (handshake, connection) -> {
      if (handshake.clusterId() != CLUSTER_ID) {
        throw new ConnectionRefusedException("wrong clusterId");
      }
      serverConnections.add(connection);
      return createListener(
          frame -> {
            assertThat(serverLoops.get(loopIndex).isLoopThread()).isTrue();
            if (frame.length == 1 && frame[0] == MALFORMED_MARKER) {
              throw new MalformedDataException("bad marker");
            }
            if (frame.length == 1 && frame[0] == FATAL_MARKER) {
              throwViolation("listener");
            }
            serverFrames.add(frame);
            connection.send(writer -> writer.writeRawBytes(frame, 0, frame.length));
          },
          serverCloses);
    };
  }

  private static ConnectionListener createListener(
      Consumer<byte[]> frameHandler, BlockingQueue<String> closes) {
    return new ConnectionListener() {
      @Override
      public void handleFrame(BinaryReader frame) {
        frameHandler.accept(frame.readRawBytes(frame.getRemainingBytes()));
      }

      @Override
      public void handleClose(String reason, boolean isRefused) {
        closes.add((isRefused ? "refused: " : "failed: ") + reason);
      }
    };
  }
}
