package io.intervalkv.transport.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.Endpoints;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.cluster.NodeInfo;
import io.intervalkv.protocol.cluster.RequestOrigin;
import io.intervalkv.protocol.cluster.ShardInfo;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.protocol.flow.Priorities;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.ReplyFrame;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.Handshake;
import io.intervalkv.transport.testing.ManualEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ForwardedConnectionTest {
  private final ManualEventLoop loop = new ManualEventLoop();
  private final ForwardingBacklog backlog = new ForwardingBacklog(loop);
  private final SessionTable sessions = new SessionTable(loop);
  private final ProxyLoad load = new ProxyLoad(loop);

  @Test
  void sendsEarlyFramesInOrderAndThenTheClose() {
    Route route = new Route();
    route.sendRequest(0);
    route.sendRequest(7);
    assertThat(route.forwarded.isBacklogged()).isTrue();
    route.connectNode();
    route.sendRequest(0);

    route.forwarded.handleClose("the session has died", false);
    assertThat(route.node.firstBytes).containsExactly(0, 7, 0);
    assertThat(route.node.isClosed).isTrue();
  }

  @Test
  void flushesOnlyARedirectAndTheLastReplyOfAPhase() {
    List<Route> routes = Stream.generate(() -> new Route().connectNode()).limit(4).toList();
    for (int index = 0; index < routes.size(); index++) {
      routes.get(index).sendRequest(index + 1);
    }
    loop.advanceMillis(1);

    routes.get(0).sendReply(1, new Reply.ReadReply(List.of()));
    routes.get(1).sendReply(2, new Reply.Failure(ErrorCode.NOT_LEADER, "follower"));
    routes.get(2).sendReply(3, new Reply.StateReply(new ParticipantState.Vote(9, 9, 9)));
    routes.get(3).sendReply(4, new Reply.ReadReply(List.of()));

    assertThat(routes).map(route -> route.session.flushCount).containsExactly(0, 1, 0, 1);
  }

  @Test
  void reportsTheProgressOfASessionsFrameToTheNode() {
    Route route = new Route().connectNode();

    route.forwarded.handleProgress();

    assertThat(route.node.progressCount).isEqualTo(1);
    assertThat(route.session.progressCount).isZero();
  }

  @Test
  void pausesOnlyTheRepliesOfAStalledSession() {
    Route stalled = new Route().connectNode();
    Route healthy = new Route().connectNode();
    stalled.sendReply(1 << 20);
    healthy.sendReply(100);
    loop.advanceMillis(10_000);
    assertThat(stalled.nodeListener.isBacklogged()).isTrue();
    assertThat(stalled.session.isClosed).isFalse();
    assertThat(healthy.nodeListener.isBacklogged()).isFalse();
  }

  @Test
  void closesOnlyStalledSessionsAboveTheTotalLimit() {
    List<Route> routes = Stream.generate(() -> new Route().connectNode()).limit(5).toList();
    routes.forEach(route -> route.sendReply(16 << 20));
    for (int second = 0; second < 3; second++) {
      routes.get(0).session.queuedBytes--;
      loop.advanceMillis(1000);
    }
    assertThat(routes)
        .map(route -> route.session.isClosed)
        .containsExactly(false, true, true, true, true);
    assertThat(routes).allMatch(route -> route.node.isClosed == route.session.isClosed);
  }

  @Test
  void raisesTheThresholdOfRepliesWhileItsLoopIsSlow() {
    Route route = new Route().connectNode();
    int priority = 9 * Priorities.SCALE;
    for (int iteration = 0; iteration < 10; iteration++) {
      for (int index = 0; index < 100; index++) {
        route.sendRequest(0, priority);
      }
      loop.advanceClocks(Duration.ofMillis(100));
      loop.runTask();
    }
    assertThat(route.forwardThreshold(0)).isGreaterThan(priority);
    assertThat(route.forwardThreshold(2000)).isEqualTo(2000);

    loop.advanceMillis(3000);
    assertThat(route.forwardThreshold(0)).isZero();
  }

  @Test
  void convertsAReplyIntoTheFormatOfTheSession() {
    Route route = new Route().connectNode();
    int sessionVersion = FormatRange.SUPPORTED.minVersion();
    List<Integer> replicas = List.of(Endpoints.createEndpoint(1, 0));
    // A map has the version of its encoding.
    ClusterMap map =
        new ClusterMap(
            1,
            1,
            List.of(new NodeInfo(1, new NodeAddress("node1", 7400), "zone", 1)),
            new ShardInfo(0, HashRange.EMPTY, replicas),
            List.of(new ShardInfo(1, new HashRange(0, HashRange.SPACE_SIZE), replicas)));
    ReplyFrame frame = new ReplyFrame(1, 1, 0, 300, 3, 0, true, new Reply.MapReply(map));
    byte[] nodeBytes = frame.encodeToBytes(sessionVersion + 1);

    route.nodeListener.handleFrame(new BinaryReader(nodeBytes, sessionVersion + 1));

    assertThat(route.session.lastFrame)
        .isEqualTo(frame.encodeToBytes(sessionVersion))
        .isNotEqualTo(nodeBytes);
  }

  private final class Route {
    final UnreadConnection session = new UnreadConnection();
    final UnreadConnection node = new UnreadConnection();
    ConnectionListener nodeListener;
    final ForwardedConnection forwarded =
        new ForwardedConnection(
            loop,
            session,
            new Handshake(Handshake.Purpose.REQUESTS, 1, 0, 0),
            (address, handshake, listener) -> {
              nodeListener = listener;
              return node;
            },
            null,
            backlog,
            sessions,
            load);

    Route connectNode() {
      forwarded.handleAddress(new NodeAddress("node1", 7400));
      return this;
    }

    void sendRequest(int requestId) {
      sendRequest(requestId, RequestFrame.ADMITTED);
    }

    void sendRequest(int requestId, int priority) {
      var frame =
          new RequestFrame(requestId, 1, 1, new Request.GetClusterMap(), 0, 0, 0, priority, null);
      forwarded.handleFrame(new BinaryReader(frame.encodeToBytes()));
    }

    int forwardThreshold(int nodeThreshold) {
      var frame =
          new ReplyFrame(1, 1, 0, 300, 3, nodeThreshold, true, new Reply.ReadReply(List.of()));
      nodeListener.handleFrame(new BinaryReader(frame.encodeToBytes()));
      ReplyFrame copy = ReplyFrame.decode(new BinaryReader(session.lastFrame));
      assertThat(copy)
          .usingRecursiveComparison()
          .ignoringFields("admissionThreshold")
          .isEqualTo(frame);
      return copy.admissionThreshold();
    }

    void sendReply(long requestId, Reply reply) {
      nodeListener.handleFrame(
          new BinaryReader(
              new ReplyFrame(requestId, 1, 0, 300, 3, 0, true, reply).encodeToBytes()));
    }

    void sendReply(int sizeBytes) {
      nodeListener.handleFrame(new BinaryReader(new byte[sizeBytes]));
    }
  }

  private static final class UnreadConnection implements Connection {
    final List<Integer> firstBytes = new ArrayList<>();
    byte[] lastFrame;
    long queuedBytes;
    boolean isClosed;
    int flushCount;
    int progressCount;

    @Override
    public void reportProgress() {
      progressCount++;
    }

    @Override
    public void flush() {
      flushCount++;
    }

    @Override
    public void send(Encodable frame) {
      byte[] bytes = frame.encodeToBytes();
      lastFrame = bytes;
      firstBytes.add((int) bytes[0]);
      queuedBytes += bytes.length;
    }

    @Override
    public long getQueuedBytes() {
      return queuedBytes;
    }

    @Override
    public RequestOrigin getOrigin() {
      return RequestOrigin.createUnauthenticated(1);
    }

    @Override
    public void close() {
      isClosed = true;
    }
  }
}
