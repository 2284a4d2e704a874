package io.intervalkv.server.request;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.NodeStatus;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.ReplyFrame;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.testing.ManualEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class RequestDispatcherTest {
  private static final int SHARD_ID = 1;
  private static final AttemptId ID = new AttemptId(1, 2, 3);
  private static final Request READ =
      new Request.Read(0, Request.Read.LATEST, List.of(Key.of("a")));
  private static final Request PREPARE =
      new Request.Prepare(ID, 1, new int[] {SHARD_ID}, 0, 1, 1, 1, List.of(), List.of(), 0);
  private static final Reply ANSWER = new Reply.WatermarkReply(1, 0);

  private final ManualEventLoop loop = new ManualEventLoop();
  private final RequestDispatcher dispatcher =
      new RequestDispatcher(loop, new RequestLimits(4, 1 << 20));
  private final List<InboundRequest> servedRequests = new ArrayList<>();
  private final List<Long> closedConnectionIds = new ArrayList<>();
  private final List<Reply> replies = new ArrayList<>();
  private final ConnectionListener listener = dispatcher.acceptConnection(new ReplyRecorder());
  private long queuedBytes;

  @Test
  void asksForRetryBeforeStartAndReportsWrongShardAfter() {
    sendRequest(SHARD_ID, READ);
    dispatcher.startServing(new SingleShardHost());
    sendRequest(SHARD_ID + 1, READ);

    assertThat(getErrorCodes()).containsExactly(ErrorCode.OVERLOADED, ErrorCode.WRONG_SHARD);
  }

  @Test
  void refusesOnlyNewWorkAboveLimit() {
    dispatcher.startServing(new SingleShardHost());
    Request decide = new Request.Decide(ID, new ParticipantState.Committed(1), false);
    for (Request request : List.of(decide, READ, READ, READ, decide, new Request.Resolve(ID))) {
      sendRequest(SHARD_ID, request);
    }
    assertThat(getErrorCodes()).containsExactly(ErrorCode.OVERLOADED);
    assertThat(servedRequests).hasSize(5);

    servedRequests.forEach(request -> request.sendReply(ANSWER));
    sendRequest(SHARD_ID, READ);
    assertThat(servedRequests).hasSize(6);
  }

  @Test
  void refusesPreparesOnlyAtTwiceTheLimitOfReads() {
    dispatcher.startServing(new SingleShardHost());
    for (Request request : List.of(READ, READ, READ, PREPARE, PREPARE, PREPARE)) {
      sendRequest(SHARD_ID, request);
    }

    assertThat(getErrorCodes()).containsExactly(ErrorCode.OVERLOADED, ErrorCode.OVERLOADED);
    assertThat(servedRequests)
        .map(request -> request.getFrame().request() instanceof Request.Prepare)
        .containsExactly(false, false, true, true);
  }

  @Test
  void removesAnsweredRequestFromListAndIgnoresSecondReply() {
    dispatcher.startServing(new SingleShardHost());
    RequestList list = new RequestList();
    for (int index = 0; index < 3; index++) {
      sendRequest(SHARD_ID, new Request.Resolve(ID));
      list.add(servedRequests.getLast());
    }

    servedRequests.get(1).sendReply(ANSWER);
    servedRequests.get(1).sendReply(ANSWER);

    assertThat(replies).containsExactly(ANSWER);
    assertThat(list.pollFirst()).isSameAs(servedRequests.get(0));
    assertThat(list.pollFirst()).isSameAs(servedRequests.get(2));
    assertThat(list.pollFirst()).isNull();
  }

  @Test
  void closesConnectionThatDoesNotReadAndReportsItOutsideTheReply() {
    dispatcher.startServing(new SingleShardHost());
    sendRequest(SHARD_ID, READ);
    queuedBytes = 1L << 30;

    servedRequests.getFirst().sendReply(ANSWER);
    assertThat(closedConnectionIds).isEmpty();
    loop.advanceTime(Duration.ZERO);

    assertThat(replies).isEmpty();
    assertThat(closedConnectionIds).containsExactly(servedRequests.getFirst().getConnectionId());
  }

  private void sendRequest(int shardId, Request request) {
    listener.handleFrame(
        new BinaryReader(new RequestFrame(1, shardId, 1, request).encodeToBytes()));
  }

  private List<ErrorCode> getErrorCodes() {
    return replies.stream().map(reply -> ((Reply.Failure) reply).code()).toList();
  }

  private final class ReplyRecorder implements Connection {
    @Override
    public void send(Encodable frame) {
      replies.add(((ReplyFrame) frame).reply());
    }

    @Override
    public long getQueuedBytes() {
      return queuedBytes;
    }

    @Override
    public void close() {}
  }

  private final class SingleShardHost implements RequestDispatcher.Host, RequestTarget {
    @Override
    public ClusterMap getClusterMap() {
      throw new UnsupportedOperationException();
    }

    @Override
    public long getServerMicros() {
      return 1;
    }

    @Override
    public RequestTarget findReplica(int shardId) {
      return shardId == SHARD_ID ? this : null;
    }

    @Override
    public boolean isForming() {
      return false;
    }

    @Override
    public List<RequestTarget> getReplicas() {
      return List.of(this);
    }

    @Override
    public void collectNodeStatus(Consumer<NodeStatus> callback) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void countEvent(String counterName) {}

    @Override
    public void handleRequest(InboundRequest request) {
      servedRequests.add(request);
    }

    @Override
    public void handleConnectionClosed(long connectionId) {
      closedConnectionIds.add(connectionId);
    }
  }
}
