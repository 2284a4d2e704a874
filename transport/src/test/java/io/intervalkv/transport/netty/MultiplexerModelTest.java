package io.intervalkv.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.cluster.RequestOrigin;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.transport.Acceptor;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.Handshake;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares the connections of one socket with independent queues of frames. Both ends run on one
 * loop, with one step per iteration, and the seed decides when bytes move between them.
 */
@Timeout(60)
class MultiplexerModelTest {
  private static final int OPEN_CONNECTION_COUNT = 5;
  private static final int PHASE_COUNT = 8;
  private static final int STEPS_PER_PHASE = 400;

  /** A resumed connection writes only in the second iteration after a transfer. */
  private static final int QUIESCENT_STEP_COUNT = 3;

  private static final int MAX_FRAME_BYTES = 1 << 20;
  private static final Handshake HANDSHAKE = new Handshake(Handshake.Purpose.REQUESTS, 0, 0, 0);
  private static final RequestOrigin ORIGIN = RequestOrigin.createUnauthenticated(1);

  private final CompletableFuture<Void> result = new CompletableFuture<>();
  private final NettyEventLoop loop =
      new NettyEventLoop("model", true, result::completeExceptionally);
  private final ManualChannel clientChannel = new ManualChannel();
  private final ManualChannel serverChannel = new ManualChannel();
  private final MultiplexedSocket clientSocket = new ClientSocket();

  /** The client's and then the server's end of each connection. */
  private final List<ConnectionEnd> ends = new ArrayList<>();

  private SplittableRandom random;
  private int stepCount;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void deliversEachConnectionInOrderWithinItsOwnWindow(long seed) throws Exception {
    random = new SplittableRandom(seed);
    try (loop) {
      scheduleStep(this::connectSockets);
      try {
        result.get();
      } finally {
        loop.execute(clientChannel::close);
        loop.execute(serverChannel::close);
      }
    }
  }

  private void scheduleStep(Runnable step) {
    if (!result.isDone()) {
      loop.schedule(1, step);
    }
  }

  private void connectSockets() {
    Acceptor acceptor =
        (handshake, connection) -> {
          ConnectionEnd end = ends.get((int) handshake.clusterId());
          end.connection = connection;
          return end;
        };
    ConnectionBudget budget = new ConnectionBudget(ConnectionLimits.DEFAULT);
    ListenerContext context =
        new ListenerContext(List.of(loop), List.of(acceptor), budget, false, 0);
    new AcceptedSocket(loop, "client", HANDSHAKE, ORIGIN, context)
        .acceptChannel(serverChannel.asSocketChannel(), FormatRange.SUPPORTED.maxVersion());
    clientSocket.attachChannel(clientChannel.asSocketChannel());
    for (int index = 0; index < OPEN_CONNECTION_COUNT; index++) {
      openConnection();
    }
    scheduleStep(this::runRandomStep);
  }

  private void openConnection() {
    ConnectionEnd client = new ConnectionEnd(ends.size());
    ConnectionEnd server = new ConnectionEnd(ends.size() + 1);
    ends.addAll(List.of(client, server));
    // The cluster id tells the acceptor the index of its end.
    Handshake handshake = new Handshake(HANDSHAKE.purpose(), server.index, 0, 0);
    NettyConnection connection =
        new NettyConnection(
            clientSocket.getSource(loop), clientSocket, server.index, handshake, ORIGIN, null);
    clientSocket.addConnection(server.index, connection);
    connection.startConnecting(client);
    client.connection = connection;
  }

  private void runRandomStep() {
    List<ConnectionEnd> openEnds =
        ends.stream().filter(end -> end.connection != null && end.isOpen()).toList();
    ConnectionEnd end = openEnds.get(random.nextInt(openEnds.size()));
    int percentile = random.nextInt(100);
    if (percentile < 60) {
      for (int count = random.nextInt(4); count >= 0; count--) {
        end.sendFrame(drawByteCount());
      }
    } else if (percentile < 78) {
      clientChannel.transferBytes(serverChannel, drawByteCount());
    } else if (percentile < 96) {
      serverChannel.transferBytes(clientChannel, drawByteCount());
    } else if (percentile < 99) {
      end.toggleBacklog();
    } else {
      end.isClosedLocally = true;
      end.connection.close();
      openConnection();
    }
    scheduleStep(++stepCount % STEPS_PER_PHASE == 0 ? () -> drainChannels(0) : this::runRandomStep);
  }

  private int drawByteCount() {
    return random.nextInt(MAX_FRAME_BYTES >> random.nextInt(20));
  }

  private void drainChannels(int idleStepCount) {
    if (idleStepCount < QUIESCENT_STEP_COUNT) {
      int byteCount =
          clientChannel.transferBytes(serverChannel, 1 + drawByteCount())
              + serverChannel.transferBytes(clientChannel, 1 + drawByteCount());
      scheduleStep(() -> drainChannels(byteCount == 0 ? idleStepCount + 1 : 0));
      return;
    }
    ends.forEach(ConnectionEnd::checkQuiescentState);
    if (stepCount < PHASE_COUNT * STEPS_PER_PHASE) {
      scheduleStep(this::runRandomStep);
    } else {
      result.complete(null);
    }
  }

  private final class ConnectionEnd implements ConnectionListener {
    final int index;
    final ArrayDeque<byte[]> expectedFrames = new ArrayDeque<>();
    Connection connection;
    boolean isClosedLocally;
    boolean isCloseReported;
    boolean isBacklogged;

    /** The frames received during the backlog, of which the first may have begun before it. */
    final List<Integer> backlogFrameSizes = new ArrayList<>();

    ConnectionEnd(int index) {
      this.index = index;
    }

    ConnectionEnd getOtherEnd() {
      return ends.get(index ^ 1);
    }

    boolean isOpen() {
      return !isClosedLocally && !getOtherEnd().isClosedLocally;
    }

    void sendFrame(int byteCount) {
      byte[] frame = new byte[byteCount];
      random.nextBytes(frame);
      getOtherEnd().expectedFrames.add(frame);
      connection.send(writer -> writer.writeRawBytes(frame, 0, byteCount));
    }

    void toggleBacklog() {
      isBacklogged = !isBacklogged;
      backlogFrameSizes.clear();
      // The transport would otherwise notice the end of the backlog only after a real delay.
      sendFrame(0);
    }

    void checkQuiescentState() {
      if (!isClosedLocally) {
        assertThat(isCloseReported).isEqualTo(getOtherEnd().isClosedLocally);
      }
      if (isOpen() && !isBacklogged && !getOtherEnd().isBacklogged) {
        assertThat(expectedFrames.size()).as("undelivered frames of end %d", index).isZero();
        assertThat(connection.getQueuedBytes()).isZero();
      }
    }

    @Override
    public void handleFrame(BinaryReader reader) {
      assertThat(isClosedLocally || isCloseReported).isFalse();
      byte[] frame = reader.readRawBytes(reader.getRemainingBytes());
      assertThat(Arrays.mismatch(frame, expectedFrames.remove())).isEqualTo(-1);
      if (isBacklogged) {
        backlogFrameSizes.add(WireFormat.HEADER_BYTES + frame.length);
        assertThat(backlogFrameSizes.stream().skip(1).mapToInt(Integer::intValue).sum())
            .as("bytes that end %d has received during its backlog", index)
            .isLessThanOrEqualTo(ChunkFormat.getWindowBytes(HANDSHAKE.purpose(), index % 2 == 1));
      }
    }

    @Override
    public boolean isBacklogged() {
      return isBacklogged;
    }

    @Override
    public void handleClose(String reason, boolean isRefused) {
      assertThat(isClosedLocally || isCloseReported).isFalse();
      assertThat(reason).isEqualTo(ChunkFormat.CloseReason.NORMAL.text());
      isCloseReported = true;
    }
  }

  /** Replaces {@link OpenedSocket}, which creates its own channel. */
  private final class ClientSocket extends MultiplexedSocket {
    ClientSocket() {
      super(MultiplexerModelTest.this.loop, "server", HANDSHAKE, false);
    }

    @Override
    RouteTable.Route routeChunk(ChunkFormat.Type type, int connectionId, BinaryReader body) {
      return findRoute(connectionId);
    }

    @Override
    void handleControlFrame(WireFormat.ControlType type, BinaryReader body) {
      assertThat(type).isEqualTo(WireFormat.ControlType.ACCEPTED);
      completeHandshake(FormatRange.SUPPORTED.maxVersion());
    }

    @Override
    void releaseResources(boolean hasFailed) {}
  }
}
