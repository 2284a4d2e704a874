package io.intervalkv.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.RequestOrigin;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.transport.Acceptor;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.Handshake;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannelConfig;
import java.io.DataInputStream;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MultiplexingTest {
  private static final int LOOP_COUNT = 3;
  private static final byte DEFERRED_MARKER = -1;
  private static final byte BACKLOG_MARKER = -2;

  private final BlockingQueue<Throwable> fatalErrors = new LinkedBlockingQueue<>();
  private final List<NettyEventLoop> serverLoops = createLoops();
  private final List<NettyEventLoop> clientLoops = createLoops();
  private final BlockingQueue<Runnable> deferredReplies = new LinkedBlockingQueue<>();
  private final BlockingQueue<Long> sessionIds = new LinkedBlockingQueue<>();
  private final BlockingQueue<String> serverCloseReasons = new LinkedBlockingQueue<>();
  private volatile boolean isBacklogDrained;
  private NettyServer server;

  @BeforeEach
  void startServer() throws BindException {
    server =
        NettyServer.listen(
            new NodeAddress("127.0.0.1", 0),
            serverLoops,
            serverLoops.stream().map(this::createEchoAcceptor).toList());
  }

  @AfterEach
  void stopLoops() {
    server.close();
    clientLoops.forEach(NettyEventLoop::close);
    serverLoops.forEach(NettyEventLoop::close);
    assertThat(fatalErrors).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"REQUESTS", "REPLICATION", "CONTROL"})
  void keepsTheOrderOfEachLoopPairOnOneSocket(Handshake.Purpose purpose) throws Exception {
    verifyOrderOfEchoes(purpose);
  }

  @Test
  void keepsTheOrderOfRequestsWhileDeferralsStartAndEnd() throws Exception {
    serverLoops.forEach(loop -> loop.execute(() -> deferRequestsRepeatedly(loop)));
    verifyOrderOfEchoes(Handshake.Purpose.REQUESTS);
  }

  private static void deferRequestsRepeatedly(NettyEventLoop loop) {
    loop.deferRequests(loop.getMonotonicNanos() + 2 * RequestPoller.INTERVAL_NANOS);
    loop.schedule(3 * RequestPoller.INTERVAL_NANOS, () -> deferRequestsRepeatedly(loop));
  }

  private void verifyOrderOfEchoes(Handshake.Purpose purpose) throws Exception {
    SplittableRandom random = new SplittableRandom(1);
    List<Client> clients =
        IntStream.range(0, LOOP_COUNT * LOOP_COUNT)
            .mapToObj(index -> new Client(purpose, index / LOOP_COUNT, index % LOOP_COUNT))
            .toList();
    List<Map.Entry<Client, byte[]>> sentFrames = new ArrayList<>();
    for (int index = 0; index < 1500; index++) {
      byte[] frame = new byte[2 + random.nextInt(1 << random.nextInt(21))];
      random.nextBytes(frame);
      Client client = clients.get(random.nextInt(clients.size()));
      client.sendFrame(frame);
      sentFrames.add(Map.entry(client, frame));
    }
    for (Map.Entry<Client, byte[]> sent : sentFrames) {
      assertThat(Arrays.mismatch(sent.getKey().frames.take(), sent.getValue())).isEqualTo(-1);
    }
    assertThat(Set.copyOf(sessionIds)).hasSize(1);
  }

  @Test
  void pacesForwardedConnectionsBesideAConnectionOfTheProxyItself() {
    NettyEventLoop loop = clientLoops.get(0);
    NodeAddress address = new NodeAddress("127.0.0.1", server.getPort());
    Function<RequestOrigin, SocketOutput.Batching> connectAndGetBatching =
        origin -> {
          Handshake handshake =
              new Handshake(
                  Handshake.Purpose.REQUESTS, 0, Endpoints.NONE, Endpoints.NONE, false, origin);
          return loop.group.createConnection(loop, address, handshake).socket.output.batching;
        };
    assertThat(
            CompletableFuture.supplyAsync(() -> connectAndGetBatching.apply(null), loop::execute)
                .join())
        .isNotEqualTo(SocketOutput.Batching.PER_PASS);
    RequestOrigin session = RequestOrigin.createUnauthenticated(7);
    assertThat(
            CompletableFuture.supplyAsync(() -> connectAndGetBatching.apply(session), loop::execute)
                .join())
        .isEqualTo(SocketOutput.Batching.PER_PASS);
  }

  @Test
  void letsTheKernelCloseTheSocketOfALostMachineWithinMinutes() throws Exception {
    assumeTrue(Epoll.isAvailable());
    Client client = new Client(Handshake.Purpose.REQUESTS, 0, 0);
    client.sendFrame(new byte[2]);
    client.frames.take();
    EpollSocketChannelConfig config =
        (EpollSocketChannelConfig)
            ((NettyConnection) client.connection).socket.getChannel().config();
    assertThat(config.isKeepAlive()).isTrue();
    assertThat(config.getTcpKeepIdle() * 1000).isLessThan(config.getTcpUserTimeout());
    assertThat(config.getTcpUserTimeout()).isLessThanOrEqualTo(180_000);
  }

  /** With a request that stays unanswered, only the commit of the round can cause the write. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void answersTheRequestsOfOneWriteWithOneWrite(boolean hasUnansweredRequest) throws Exception {
    if (hasUnansweredRequest) {
      new Client(Handshake.Purpose.REQUESTS, 0, 0).sendFrame(new byte[] {DEFERRED_MARKER});
      deferredReplies.take();
      runOnServerLoops(loop -> loop.reportProposals(1, TimeUnit.HOURS.toNanos(1)));
    }
    List<Client> clients =
        IntStream.range(0, LOOP_COUNT)
            .mapToObj(index -> new Client(Handshake.Purpose.REQUESTS, 0, index))
            .toList();
    clientLoops
        .get(0)
        .execute(
            () ->
                clients.forEach(
                    client -> client.connection.send(writer -> writer.writeByte(DEFERRED_MARKER))));
    List<Runnable> replies =
        List.of(deferredReplies.take(), deferredReplies.take(), deferredReplies.take());
    // A loop reports its pending reply only after the listener has returned.
    runOnServerLoops(loop -> {});
    replies.forEach(Runnable::run);
    if (hasUnansweredRequest) {
      runOnServerLoops(loop -> loop.reportCommit(1));
    }
    for (Client client : clients) {
      assertThat(client.frames.take()).containsExactly(DEFERRED_MARKER);
    }
    assertThat(
            serverLoops.stream()
                .mapToLong(
                    loop ->
                        CompletableFuture.supplyAsync(loop::getSocketWriteCount, loop::execute)
                            .join())
                .sum())
        .isEqualTo(1);
  }

  private void runOnServerLoops(Consumer<NettyEventLoop> action) {
    serverLoops.forEach(loop -> runIteration(loop, () -> action.accept(loop)));
  }

  /** Returns after the iteration of {@code task} has ended, which a later timer shows. */
  private static void runIteration(NettyEventLoop loop, Runnable task) {
    CompletableFuture<Void> end = new CompletableFuture<>();
    loop.execute(
        () -> {
          task.run();
          loop.schedule(0, () -> end.complete(null));
        });
    end.join();
  }

  @Test
  void sendsTheEntriesOfAllLoopsOfARoundInOneWrite() throws Exception {
    Client early = new Client(Handshake.Purpose.REPLICATION, 0, 0);
    Client late = new Client(Handshake.Purpose.REPLICATION, 1, 1);
    for (Client client : List.of(early, late)) {
      client.sendFrame(new byte[1]);
      client.frames.take();
    }
    clientLoops.forEach(loop -> runIteration(loop, () -> {}));
    long initialWriteCount = late.loop.group.sumSocketWriteCounts();
    CompletableFuture<Void> roundStart = new CompletableFuture<>();
    CompletableFuture<Void> earlyEnd = new CompletableFuture<>();
    late.loop.execute(
        () -> {
          late.loop.deferRequests(late.loop.getMonotonicNanos() + TimeUnit.SECONDS.toNanos(1));
          late.loop.deferRequests(late.loop.getMonotonicNanos());
          // As if the previous iteration had ended, and this one were that of the deadline.
          late.loop.poller.publishRound();
          roundStart.complete(null);
          earlyEnd.join();
          late.connection.send(writer -> writer.writeByte(0));
          late.loop.schedule(0, () -> {});
        });
    roundStart.join();

    runIteration(early.loop, () -> early.connection.send(writer -> writer.writeByte(0)));
    earlyEnd.complete(null);

    early.frames.take();
    late.frames.take();
    clientLoops.forEach(loop -> runIteration(loop, () -> {}));
    assertThat(late.loop.group.sumSocketWriteCounts()).isEqualTo(initialWriteCount + 1);
  }

  /** The previous test publishes its round itself, because a late timer would end the wait. */
  @Test
  void publishesARoundUntilTheIterationOfItsDeadlineHasEnded() {
    NettyEventLoop loop = clientLoops.get(0);
    long distantNanos = loop.getMonotonicNanos() + TimeUnit.HOURS.toNanos(1);
    runIteration(loop, () -> loop.deferRequests(distantNanos));
    assertThat(loop.poller.getUnfinishedRoundNanos()).isEqualTo(distantNanos);

    CompletableFuture<Void> deadline = new CompletableFuture<>();
    loop.execute(
        () -> {
          long delayNanos = TimeUnit.MILLISECONDS.toNanos(20);
          loop.deferRequests(loop.getMonotonicNanos() + delayNanos);
          loop.schedule(delayNanos, () -> deadline.complete(null));
        });
    deadline.join();
    runIteration(loop, () -> {});
    assertThat(loop.poller.getUnfinishedRoundNanos()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void reportsTheBacklogOfAnotherLoopOnTheReplicationSocket() throws Exception {
    try (ServerSocket silentNode = new ServerSocket(0, 5, InetAddress.getLoopbackAddress())) {
      Client bulk = new Client(Handshake.Purpose.REPLICATION, 0, 0, silentNode.getLocalPort());
      Client idle = new Client(Handshake.Purpose.REPLICATION, 1, 1, silentNode.getLocalPort());
      try (Socket socket = silentNode.accept()) {
        socket
            .getOutputStream()
            .write(
                ByteBufUtil.getBytes(
                    WireFormat.encodeAcceptance(FormatRange.SUPPORTED.maxVersion(), 0)));
        bulk.sendFrame(new byte[3 << 20]);
        while (CompletableFuture.supplyAsync(idle.connection::getQueuedBytes, idle.loop::execute)
                .join()
            <= 256 << 10) {
          assertThat(idle.frames.poll(1, TimeUnit.MILLISECONDS)).isNull();
        }
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"REQUESTS", "REPLICATION", "CONTROL"})
  void receivesFramesAndClosesWhileRequestsAreDeferred(Handshake.Purpose purpose) throws Exception {
    for (int index = 0; index < LOOP_COUNT; index++) {
      // Without a peer's socket, the loop would not use its second epoll instance.
      Client peer = new Client(Handshake.Purpose.REPLICATION, 1, index);
      peer.sendFrame(new byte[] {0});
      peer.frames.take();
      NettyEventLoop loop = serverLoops.get(index);
      CompletableFuture.runAsync(() -> loop.deferRequests(Long.MAX_VALUE), loop::execute).join();
    }
    for (int index = 0; index < 4 * LOOP_COUNT; index++) {
      Client client = new Client(purpose, 0, index % LOOP_COUNT);
      client.sendFrame(new byte[1 << 20]);
      assertThat(client.frames.take().length).isEqualTo(1 << 20);
      client.loop.execute(client.connection::close);
      assertThat(serverCloseReasons.take()).isEqualTo(ChunkFormat.CloseReason.NORMAL.text());
    }
  }

  @Test
  void servesTheSocketWhileOneConnectionIsBacklogged() throws Exception {
    Client backlogged = new Client(Handshake.Purpose.REQUESTS, 0, 1);
    Client healthy = new Client(Handshake.Purpose.REQUESTS, 0, 1);
    backlogged.sendFrame(new byte[] {BACKLOG_MARKER});
    backlogged.frames.take();
    backlogged.sendFrame(new byte[4 << 20]);
    for (int index = 0; index < 10; index++) {
      healthy.sendFrame(new byte[1 << 20]);
      assertThat(healthy.frames.take().length).isEqualTo(1 << 20);
    }
    assertThat(backlogged.frames).isEmpty();
    isBacklogDrained = true;
    assertThat(backlogged.frames.take().length).isEqualTo(4 << 20);
  }

  @Test
  void grantsNoLargeFrameToABackloggedConnection() throws Exception {
    List<Client> backloggedClients = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      Client client = new Client(Handshake.Purpose.REQUESTS, 0, 1);
      client.sendFrame(new byte[] {BACKLOG_MARKER});
      client.frames.take();
      client.sendFrame(new byte[12 << 20]);
      backloggedClients.add(client);
    }
    Client healthy = new Client(Handshake.Purpose.REQUESTS, 0, 1);
    for (int index = 0; index < 2; index++) {
      healthy.sendFrame(new byte[1 << 20]);
      assertThat(healthy.frames.take().length).isEqualTo(1 << 20);
    }

    isBacklogDrained = true;

    for (Client client : backloggedClients) {
      assertThat(client.frames.take().length).as("no connection was closed").isEqualTo(12 << 20);
    }
  }

  @Test
  void replacesAResponsiveSocketAfterItsUserHasRefusedAConnection() throws Exception {
    Client refusing = new Client(Handshake.Purpose.REQUESTS, 0, 0);
    Client remaining = new Client(Handshake.Purpose.REQUESTS, 0, 1);
    long firstSessionId = sessionIds.take();
    assertThat(sessionIds.take()).isEqualTo(firstSessionId);

    refusing.loop.execute(() -> refusing.connection.closeWithReason("wrong machine", true));
    serverCloseReasons.take();
    new Client(Handshake.Purpose.REQUESTS, 0, 0).sendFrame(new byte[0]);

    assertThat(sessionIds.take()).isNotEqualTo(firstSessionId);
    remaining.sendFrame(new byte[1]);
    assertThat(remaining.frames.take()).hasSize(1);
  }

  @Test
  void replacesASilentSocketWithTheFirstOfItsConnections() throws Exception {
    try (ServerSocket silentNode = new ServerSocket(0, 5, InetAddress.getLoopbackAddress())) {
      int port = silentNode.getLocalPort();
      Client replaced = new Client(Handshake.Purpose.REQUESTS, 0, 0, port);
      Client remaining = new Client(Handshake.Purpose.REQUESTS, 0, 1, port);
      try (Socket first = silentNode.accept()) {
        first
            .getOutputStream()
            .write(
                ByteBufUtil.getBytes(
                    WireFormat.encodeAcceptance(FormatRange.SUPPORTED.maxVersion(), 0)));
        assertThat(remaining.frames.poll(2, TimeUnit.SECONDS)).isNull();
        clientLoops.get(0).execute(replaced.connection::close);
        new Client(Handshake.Purpose.REQUESTS, 0, 0, port).sendFrame(new byte[0]);
        try (Socket second = silentNode.accept()) {
          assertThat(new DataInputStream(second.getInputStream()).readInt())
              .isEqualTo(WireFormat.MAGIC);
        }
      }
    }
  }

  /** The loops never write because of the time limit, so a missing write blocks a test. */
  private List<NettyEventLoop> createLoops() {
    LoopGroup group = new LoopGroup(TimeUnit.HOURS.toNanos(1));
    return Stream.generate(() -> new NettyEventLoop(group, "test", true, null, fatalErrors::add))
        .limit(LOOP_COUNT)
        .toList();
  }

  private Acceptor createEchoAcceptor(NettyEventLoop loop) {
    return (handshake, connection) -> {
      sessionIds.add(connection.getOrigin().sessionId());
      return new ConnectionListener() {
        private boolean hasPendingReply;
        private boolean hasBacklog;

        @Override
        public void handleFrame(BinaryReader frame) {
          assertThat(
                  serverLoops
                      .get(Endpoints.getLoopIndex(handshake.targetEndpoint()))
                      .isLoopThread())
              .isTrue();
          byte[] bytes = frame.readRawBytes(frame.getRemainingBytes());
          hasBacklog |= Arrays.equals(bytes, new byte[] {BACKLOG_MARKER});
          hasPendingReply = Arrays.equals(bytes, new byte[] {DEFERRED_MARKER});
          Runnable reply =
              () -> {
                hasPendingReply = false;
                connection.send(writer -> writer.writeRawBytes(bytes, 0, bytes.length));
              };
          if (hasPendingReply) {
            deferredReplies.add(() -> CompletableFuture.runAsync(reply, loop::execute).join());
          } else {
            reply.run();
          }
        }

        @Override
        public boolean hasPendingReply() {
          return hasPendingReply;
        }

        @Override
        public boolean isBacklogged() {
          return hasBacklog && !isBacklogDrained;
        }

        @Override
        public void handleClose(String reason, boolean isRefused) {
          serverCloseReasons.add(reason);
        }
      };
    };
  }

  private final class Client implements ConnectionListener {
    final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();
    final Connection connection;
    private final NettyEventLoop loop;

    Client(Handshake.Purpose purpose, int sourceIndex, int targetIndex) {
      this(purpose, sourceIndex, targetIndex, server.getPort());
    }

    Client(Handshake.Purpose purpose, int sourceIndex, int targetIndex, int port) {
      loop = clientLoops.get(sourceIndex);
      Handshake handshake =
          new Handshake(
              purpose,
              0,
              Endpoints.createEndpoint(2, sourceIndex),
              Endpoints.createEndpoint(1, targetIndex));
      connection =
          CompletableFuture.supplyAsync(
                  () -> loop.connect(new NodeAddress("127.0.0.1", port), handshake, this),
                  loop::execute)
              .join();
    }

    void sendFrame(byte[] frame) {
      loop.execute(() -> connection.send(writer -> writer.writeRawBytes(frame, 0, frame.length)));
    }

    @Override
    public void handleFrame(BinaryReader frame) {
      frames.add(frame.readRawBytes(frame.getRemainingBytes()));
    }

    @Override
    public void handleClose(String reason, boolean isRefused) {}
  }
}
