package io.intervalkv.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.transport.Acceptor;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.Handshake;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.DefaultChannelPipeline;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.logging.Handler;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import java.util.logging.StreamHandler;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ConnectionResourcesTest {
  private static final String HOST = "127.0.0.1";
  private static final String ACCEPTED = RawConnection.ACCEPTED;
  private static final int NODE_ENDPOINT = Endpoints.createEndpoint(2, 0);
  private static final Handshake APPLICATION =
      new Handshake(Handshake.Purpose.REQUESTS, 0, Endpoints.NONE, Endpoints.NONE);
  private static final Handshake RESOLVER =
      new Handshake(Handshake.Purpose.REQUESTS, 0, NODE_ENDPOINT, Endpoints.NONE);
  private static final Handshake PEER =
      new Handshake(Handshake.Purpose.REPLICATION, 0, NODE_ENDPOINT, Endpoints.NONE);

  private final BlockingQueue<Throwable> fatalErrors = new LinkedBlockingQueue<>();
  private final BlockingQueue<String> closeReasons = new LinkedBlockingQueue<>();
  private final NettyEventLoop loop = new NettyEventLoop("test", true, fatalErrors::add);
  private final List<NettyConnection> connections = new ArrayList<>();
  private final List<RawConnection> sockets = new ArrayList<>();
  private NettyServer server;

  @AfterEach
  void stopServer() throws IOException {
    for (RawConnection socket : sockets) {
      socket.close();
    }
    server.close();
    loop.close();
    assertThat(fatalErrors).isEmpty();
  }

  @Test
  void keepsNoBufferForAnIdleConnection() throws Exception {
    startServer(ConnectionLimits.DEFAULT);
    for (int frameBytes : new int[] {1, 33_000, 132_000, 1_000_000}) {
      RawConnection socket = openSocket();
      assertThat(socket.sendHandshake(APPLICATION)).isEqualTo(ACCEPTED);
      socket.sendFrame(frameBytes, frameBytes);
      socket.awaitBytes(WireFormat.HEADER_BYTES + frameBytes);
    }
    assertThat(sumInputBytes()).isZero();
  }

  @Test
  void closesTheOldestIncompleteFrameAtTheBudget() throws Exception {
    startServer(ConnectionLimits.DEFAULT);
    int frameBytes = 250_000;
    while (sockets.size() < IncompleteFrameBudget.BUDGET_BYTES / frameBytes + 20) {
      RawConnection socket = openSocket();
      assertThat(socket.sendHandshake(APPLICATION)).isEqualTo(ACCEPTED);
      socket.sendFrame(frameBytes, frameBytes - 1);
    }
    assertThat(sockets.get(0).awaitCloseReason()).contains("incomplete frames of all clients");
    assertThat(sumInputBytes()).isLessThanOrEqualTo(IncompleteFrameBudget.BUDGET_BYTES);

    RawConnection newest = sockets.get(sockets.size() - 1);
    newest.sendChunk(
        ChunkFormat.Type.DATA, RawConnection.CONNECTION_ID, writer -> writer.writeByte(0));
    newest.awaitBytes(WireFormat.HEADER_BYTES + frameBytes);
    assertThat(closeReasons).hasSizeLessThanOrEqualTo(20);
  }

  @Test
  void refusesExcessApplicationsAndKeepsEachReserve() throws Exception {
    startServer(new ConnectionLimits(3, 1));
    for (int index = 0; index < 3; index++) {
      assertThat(openSocket().sendHandshake(APPLICATION)).isEqualTo(ACCEPTED);
    }
    assertThat(openSocket().sendHandshake(APPLICATION)).contains("limit of 3 client connections");
    for (Handshake handshake : List.of(APPLICATION.toAdministrative(), RESOLVER, PEER)) {
      assertThat(openSocket().sendHandshake(handshake)).isEqualTo(ACCEPTED);
      assertThat(openSocket().sendHandshake(handshake)).contains("limit of 3");
    }
    assertThat(server.getSharedConnectionCount()).isEqualTo(3);
    assertThat(server.getRefusedConnectionCount()).isGreaterThanOrEqualTo(4);

    sockets.get(0).close();
    closeReasons.take();
    assertThat(openSocket().sendHandshake(APPLICATION)).isEqualTo(ACCEPTED);
  }

  @Test
  void acceptsAPeerWhileSilentSocketsFillTheLimit() throws Exception {
    startServer(new ConnectionLimits(3, 1));
    for (int index = 0; index < 50; index++) {
      openSocket();
    }
    assertThat(openSocket().sendHandshake(PEER)).isEqualTo(ACCEPTED);
    assertThat(server.getSharedConnectionCount()).isLessThanOrEqualTo(3);
    assertThat(server.getRefusedConnectionCount()).isPositive();
  }

  @Test
  void limitsTheConnectionsWithinSockets() throws Exception {
    startServer(ConnectionLimits.DEFAULT);
    RawConnection socket = openSocket();
    assertThat(socket.sendHandshake(APPLICATION)).isEqualTo(ACCEPTED);
    for (int index = 1; index <= ConnectionBudget.MIN_CONNECTION_LIMIT; index++) {
      socket.sendOpening(RawConnection.CONNECTION_ID + index, APPLICATION);
    }
    assertThat(socket.awaitCloseReason()).contains("limit of 32768 streams");
    exchangeFrame(RESOLVER);

    socket.close();
    for (int index = 0; index < ConnectionBudget.MIN_CONNECTION_LIMIT; index++) {
      closeReasons.take();
    }
    exchangeFrame(APPLICATION);
  }

  /** Without an SLF4J provider, Netty logs to {@link Logger}. */
  @Test
  void logsNoWarningForAResetAfterTheHandshake() throws Exception {
    startServer(ConnectionLimits.DEFAULT);
    ByteArrayOutputStream warnings = new ByteArrayOutputStream();
    Handler handler = new StreamHandler(warnings, new SimpleFormatter());
    Logger logger = Logger.getLogger(DefaultChannelPipeline.class.getName());
    logger.addHandler(handler);
    // The loop then finds the handshake and the reset in one read event.
    CompletableFuture.runAsync(this::sendHandshakeAndReset, loop::execute).get();
    exchangeFrame(APPLICATION);
    logger.removeHandler(handler);
    handler.close();

    assertThat(warnings.toString(StandardCharsets.UTF_8)).isEmpty();
    assertThat(server.getSharedConnectionCount()).isEqualTo(1);
  }

  private void sendHandshakeAndReset() {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
      socket.setSoLinger(true, 0);
      socket
          .getOutputStream()
          .write(
              ByteBufUtil.getBytes(WireFormat.encodeHandshake(APPLICATION, FormatRange.SUPPORTED)));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void exchangeFrame(Handshake handshake) throws IOException {
    RawConnection socket = openSocket();
    assertThat(socket.sendHandshake(handshake)).isEqualTo(ACCEPTED);
    socket.sendFrame(1, 1);
    socket.awaitBytes(WireFormat.HEADER_BYTES + 1);
  }

  private void startServer(ConnectionLimits limits) throws IOException {
    Acceptor echoAcceptor =
        (handshake, connection) -> {
          connections.add((NettyConnection) connection);
          return new ConnectionListener() {
            @Override
            public void handleFrame(BinaryReader frame) {
              byte[] payload = frame.readRawBytes(frame.getRemainingBytes());
              connection.send(writer -> writer.writeRawBytes(payload, 0, payload.length));
            }

            @Override
            public void handleClose(String reason, boolean isRefused) {
              closeReasons.add(reason);
            }
          };
        };
    server =
        NettyServer.listen(new NodeAddress(HOST, 0), List.of(loop), List.of(echoAcceptor), limits);
  }

  private long sumInputBytes() throws Exception {
    return CompletableFuture.supplyAsync(
            () ->
                connections.stream()
                    .mapToLong(
                        connection ->
                            connection.getUngrantedInputBytes()
                                + connection.socket.getUngrantedInputBytes())
                    .sum(),
            loop::execute)
        .get(30, TimeUnit.SECONDS);
  }

  private RawConnection openSocket() throws IOException {
    RawConnection socket = new RawConnection(server.getPort());
    sockets.add(socket);
    return socket;
  }
}
