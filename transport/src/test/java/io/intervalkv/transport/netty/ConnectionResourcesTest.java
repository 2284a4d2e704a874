package io.intervalkv.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.transport.Acceptor;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.Handshake;
import io.intervalkv.transport.netty.WireFormat.ControlType;
import io.netty.buffer.ByteBufUtil;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ConnectionResourcesTest {
  private static final String HOST = "127.0.0.1";
  private static final String ACCEPTED = "accepted";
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
  private final List<Socket> sockets = new ArrayList<>();
  private NettyServer server;

  @AfterEach
  void stopServer() throws IOException {
    for (Socket socket : sockets) {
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
      Socket socket = openSocket();
      assertThat(sendHandshake(socket, APPLICATION)).isEqualTo(ACCEPTED);
      sendFrame(socket, frameBytes, frameBytes);
      socket.getInputStream().skipNBytes(WireFormat.HEADER_BYTES + frameBytes);
    }
    assertThat(sumInputBytes()).isZero();
  }

  @Test
  void closesTheOldestIncompleteFrameAtTheBudget() throws Exception {
    startServer(ConnectionLimits.DEFAULT);
    int frameBytes = 250_000;
    while (sockets.size() < IncompleteFrameBudget.BUDGET_BYTES / frameBytes + 20) {
      Socket socket = openSocket();
      assertThat(sendHandshake(socket, APPLICATION)).isEqualTo(ACCEPTED);
      sendFrame(socket, frameBytes, frameBytes - 1);
    }
    assertThat(readControlFrame(sockets.get(0))).contains("incomplete frames of all clients");
    assertThat(sumInputBytes()).isLessThanOrEqualTo(IncompleteFrameBudget.BUDGET_BYTES);

    Socket newest = sockets.get(sockets.size() - 1);
    newest.getOutputStream().write(0);
    assertThat(new DataInputStream(newest.getInputStream()).readInt()).isEqualTo(frameBytes);
    assertThat(closeReasons).hasSizeLessThanOrEqualTo(20);
  }

  @Test
  void refusesExcessApplicationsAndKeepsEachReserve() throws Exception {
    startServer(new ConnectionLimits(3, 1));
    for (int index = 0; index < 3; index++) {
      assertThat(sendHandshake(openSocket(), APPLICATION)).isEqualTo(ACCEPTED);
    }
    assertThat(sendHandshake(openSocket(), APPLICATION)).contains("limit of 3 client connections");
    for (Handshake handshake : List.of(APPLICATION.toAdministrative(), RESOLVER, PEER)) {
      assertThat(sendHandshake(openSocket(), handshake)).isEqualTo(ACCEPTED);
      assertThat(sendHandshake(openSocket(), handshake)).contains("limit of 3");
    }
    assertThat(server.getSharedConnectionCount()).isEqualTo(3);
    assertThat(server.getRefusedConnectionCount()).isGreaterThanOrEqualTo(4);

    sockets.get(0).close();
    closeReasons.take();
    assertThat(sendHandshake(openSocket(), APPLICATION)).isEqualTo(ACCEPTED);
  }

  @Test
  void acceptsAPeerWhileSilentSocketsFillTheLimit() throws Exception {
    startServer(new ConnectionLimits(3, 1));
    for (int index = 0; index < 50; index++) {
      openSocket();
    }
    assertThat(sendHandshake(openSocket(), PEER)).isEqualTo(ACCEPTED);
    assertThat(server.getSharedConnectionCount()).isLessThanOrEqualTo(3);
    assertThat(server.getRefusedConnectionCount()).isPositive();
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
            () -> connections.stream().mapToLong(NettyConnection::getUngrantedInputBytes).sum(),
            loop::execute)
        .get(30, TimeUnit.SECONDS);
  }

  private Socket openSocket() throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort());
    sockets.add(socket);
    return socket;
  }

  private static void sendFrame(Socket socket, int frameBytes, int sentBytes) throws IOException {
    socket
        .getOutputStream()
        .write(ByteBuffer.allocate(WireFormat.HEADER_BYTES + sentBytes).putInt(frameBytes).array());
  }

  private static String sendHandshake(Socket socket, Handshake handshake) throws IOException {
    socket.getOutputStream().write(ByteBufUtil.getBytes(WireFormat.encodeHandshake(handshake)));
    return readControlFrame(socket);
  }

  private static String readControlFrame(Socket socket) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    BinaryReader frame =
        new BinaryReader(input.readNBytes(input.readInt() & ~WireFormat.CONTROL_FLAG));
    return frame.readEnum(ControlType.values()) == ControlType.ACCEPTED
        ? ACCEPTED
        : frame.readString();
  }
}
