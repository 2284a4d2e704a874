package io.intervalkv.server.request;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.RequestOrigin;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.KeyAccess;
import io.intervalkv.protocol.message.NodeStatus;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.ReplyFrame;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.protocol.runtime.IntrusiveList;
import io.intervalkv.server.metrics.LoopDiagnostics;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.diagnostics.Phase;
import io.intervalkv.transport.diagnostics.SlowLog;
import io.intervalkv.transport.testing.ManualEventLoop;
import io.intervalkv.transport.testing.ScriptedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestDispatcherTest {
  private static final ClusterMap MAP = ScriptedCluster.createMap(1, List.of(1));
  private static final int SHARD_ID = 1;
  private static final AttemptId ID = new AttemptId(1, 2, 3);
  private static final Request READ =
      new Request.Read(0, Request.Read.LATEST, List.of(Key.of("a")));
  private static final Request PREPARE =
      new Request.Prepare(ID, 1, new int[] {SHARD_ID}, 0, 1, 1, 1, List.of(), List.of(), 0);
  private static final Reply REPLY = new Reply.WatermarkReply(1, 0);

  private final ManualEventLoop loop = new ManualEventLoop();
  private final RequestDispatcher dispatcher =
      new RequestDispatcher(
          loop,
          new RequestLimits(4, 1 << 20, 32 << 10, 2 << 20),
          new LoopDiagnostics(loop, SlowLog.DEFAULT_THRESHOLD));
  private final List<InboundRequest> servedRequests = new ArrayList<>();
  private final List<Long> closedConnectionIds = new ArrayList<>();
  private final List<Reply> replies = new ArrayList<>();
  private final ConnectionListener listener = dispatcher.acceptConnection(new ReplyRecorder());
  private long queuedBytes;
  private boolean isStorageCongested;

  @Test
  void asksForRetryBeforeStartAndReportsWrongShardAfter() {
    sendRequest(SHARD_ID, READ);
    dispatcher.startServing(new SingleShardHost());
    sendRequest(SHARD_ID + 1, READ);

    assertThat(getErrorCodes()).containsExactly(ErrorCode.NOT_READY, ErrorCode.WRONG_SHARD);
  }

  @Test
  void refusesOnlyNewWorkAboveLimit() {
    dispatcher.startServing(new SingleShardHost());
    Request decide = new Request.Decide(ID, new ParticipantState.Committed(1), false);
    for (Request request : List.of(decide, READ, READ, READ, decide, new Request.Resolve(ID))) {
      sendRequest(SHARD_ID, request);
    }
    assertThat(getErrorCodes()).containsExactly(ErrorCode.QUEUE_FULL);
    assertThat(servedRequests).hasSize(5);

    servedRequests.forEach(request -> request.sendReply(REPLY));
    sendRequest(SHARD_ID, READ);
    assertThat(servedRequests).hasSize(6);
  }

  @Test
  void boundsBlockedReadsApartFromOthers() {
    dispatcher.startServing(new SingleShardHost());
    sendRequest(SHARD_ID, READ);
    sendRequest(SHARD_ID, READ);

    assertThat(servedRequests.get(0).tryMarkBlocked()).isTrue();
    assertThat(servedRequests.get(1).tryMarkBlocked()).isFalse();
    sendRequest(SHARD_ID, READ);
    assertThat(servedRequests).hasSize(3);

    servedRequests.get(0).detachResponder();
    assertThat(servedRequests.get(1).tryMarkBlocked()).isTrue();
  }

  @Test
  void countsReadAgainAfterItsWaitForAnIntent() {
    dispatcher.startServing(new SingleShardHost());
    for (int index = 0; index < 3; index++) {
      sendRequest(SHARD_ID, READ);
      servedRequests.getLast().startIntentWait();
    }
    assertThat(servedRequests).hasSize(3);

    servedRequests.get(0).sendReply(REPLY);
    servedRequests.get(1).endPhase(Phase.INTENT_WAIT, null);
    servedRequests.get(2).detachResponder();
    sendRequest(SHARD_ID, READ);
    assertThat(servedRequests).hasSize(3);
  }

  @Test
  void refusesSmallReadsOfConnectionWhoseRepliesOverflowTheLoop() {
    dispatcher.startServing(new SingleShardHost());
    sendRequest(SHARD_ID, READ);
    queuedBytes = 2 << 20;
    servedRequests.getFirst().sendReply(REPLY);
    replies.clear();

    sendRequest(SHARD_ID, READ);

    assertThat(getErrorCodes()).containsExactly(ErrorCode.QUEUE_FULL);
  }

  @Test
  void refusesPreparesOnlyAtTwiceTheLimitOfReads() {
    dispatcher.startServing(new SingleShardHost());
    for (Request request : List.of(READ, READ, READ, PREPARE, PREPARE, PREPARE)) {
      sendRequest(SHARD_ID, request);
    }

    assertThat(getErrorCodes()).containsExactly(ErrorCode.QUEUE_FULL, ErrorCode.QUEUE_FULL);
    assertThat(servedRequests)
        .map(request -> request.getFrame().request() instanceof Request.Prepare)
        .containsExactly(false, false, true, true);
  }

  @Test
  void removesAnsweredRequestFromListAndIgnoresSecondReply() {
    dispatcher.startServing(new SingleShardHost());
    IntrusiveList<InboundRequest> list = new IntrusiveList<>();
    for (int index = 0; index < 3; index++) {
      sendRequest(SHARD_ID, new Request.Resolve(ID));
      list.addLast(servedRequests.getLast());
    }

    servedRequests.get(1).sendReply(REPLY);
    servedRequests.get(1).sendReply(REPLY);

    assertThat(replies).containsExactly(REPLY);
    assertThat(list.pollFirst()).isSameAs(servedRequests.get(0));
    assertThat(list.pollFirst()).isSameAs(servedRequests.get(2));
    assertThat(list.pollFirst()).isNull();
  }

  @Test
  void closesConnectionThatDoesNotReadAndReportsItOutsideTheReply() {
    dispatcher.startServing(new SingleShardHost());
    sendRequest(SHARD_ID, READ);
    queuedBytes = 1L << 30;

    servedRequests.getFirst().sendReply(REPLY);
    assertThat(closedConnectionIds).isEmpty();
    loop.advanceTime(Duration.ZERO);

    assertThat(replies).isEmpty();
    assertThat(closedConnectionIds).containsExactly(servedRequests.getFirst().getConnectionId());
  }

  @Test
  void queuesLargePreparesAndLetsSmallOnesPass() {
    dispatcher.startServing(new SingleShardHost());
    for (Request request : List.of(createLargePrepare(1), createLargePrepare(2), PREPARE)) {
      sendRequest(SHARD_ID, request);
    }
    assertThat(servedRequests).hasSize(2);
    assertThat(servedRequests.getLast().getFrameBytes()).isLessThan(100);
    // The waiting prepare has exhausted the bound of 1 MiB.
    sendRequest(SHARD_ID, createLargePrepare(3));
    assertThat(getErrorCodes()).containsExactly(ErrorCode.QUEUE_FULL);

    servedRequests.getFirst().sendReply(REPLY);
    loop.advanceTime(Duration.ZERO);
    assertThat(servedRequests).hasSize(3);
  }

  @Test
  void queuesPrepareOfManySmallKeysLikeALargeOne() {
    dispatcher.startServing(new SingleShardHost());
    isStorageCongested = true;
    List<KeyAccess> accesses =
        IntStream.range(0, 200)
            .mapToObj(index -> new KeyAccess(Key.of("k" + index), KeyAccess.NOT_READ, true, null))
            .toList();

    sendRequest(
        SHARD_ID,
        new Request.Prepare(ID, 1, new int[] {SHARD_ID}, 0, 1, 1, 1, accesses, List.of(), 0));
    assertThat(servedRequests).isEmpty();

    isStorageCongested = false;
    loop.advanceTime(Duration.ofMillis(2));
    assertThat(servedRequests).hasSize(1);
  }

  @Test
  void refusesLargePrepareThatWaitsTooLongForTheStorage() {
    dispatcher.startServing(new SingleShardHost());
    isStorageCongested = true;
    sendRequest(SHARD_ID, createLargePrepare(1));
    loop.advanceTime(Duration.ofMillis(200));
    sendRequest(SHARD_ID + 1, READ);
    loop.advanceTime(Duration.ofMillis(100));
    assertThat(getErrorCodes()).containsExactly(ErrorCode.WRONG_SHARD, ErrorCode.QUEUE_FULL);

    sendRequest(SHARD_ID, createLargePrepare(2));
    assertThat(servedRequests).isEmpty();
    isStorageCongested = false;
    loop.advanceTime(Duration.ofMillis(2));
    assertThat(servedRequests).hasSize(1);
  }

  @Test
  void discardsWaitingPrepareOfAbortedAttempt() {
    dispatcher.startServing(new SingleShardHost());
    isStorageCongested = true;
    Request.Prepare prepare = createLargePrepare(1);
    sendRequest(SHARD_ID, prepare);
    var abort = new ParticipantState.Aborted(AbortReason.STALE_READ, null);
    sendRequest(SHARD_ID, new Request.Decide(prepare.id(), abort, false));
    isStorageCongested = false;
    loop.advanceTime(Duration.ofMillis(2));
    assertThat(servedRequests).singleElement().matches(request -> !request.hasReply());
  }

  @Test
  void runsOneLargePrepareAtATimeAfterAnOlderReservationHasOvertakenAnother() {
    dispatcher.startServing(new SingleShardHost());
    List<Request.Prepare> prepares = List.of(createLargePrepare(2), createLargePrepare(1));
    prepares.forEach(
        prepare -> sendRequest(SHARD_ID, new Request.Reserve(prepare.id(), 1, 3 << 19)));
    servedRequests.forEach(InboundRequest::reservePrepare);
    servedRequests.clear();
    assertThat(replies).hasSize(2);

    prepares.forEach(prepare -> sendRequest(SHARD_ID, prepare));
    assertThat(servedRequests).hasSize(1);

    servedRequests.getFirst().sendReply(REPLY);
    loop.advanceTime(Duration.ZERO);
    assertThat(servedRequests).hasSize(2);
  }

  @Test
  void startsLargeLookupOnlyWithCapacityInTheWindowAndTheConnection() {
    dispatcher.startServing(new SingleShardHost());
    sendRequest(SHARD_ID, READ);
    sendRequest(SHARD_ID, READ);
    List<String> lookups = new ArrayList<>();
    servedRequests.get(0).reserveValueBytes(4 << 20, () -> lookups.add("first"));
    servedRequests.get(1).reserveValueBytes(100, () -> lookups.add("small"));
    servedRequests.get(1).reserveValueBytes(4 << 20, () -> lookups.add("second"));
    queuedBytes = 4 << 20;
    // As in a leadership transfer, after which no reply releases the window.
    servedRequests.get(0).detachResponder();
    loop.advanceTime(Duration.ofMillis(10));
    assertThat(lookups).containsExactly("first", "small");

    queuedBytes = 0;
    loop.advanceTime(Duration.ofMillis(2));
    assertThat(lookups).containsExactly("first", "small", "second");
  }

  @Test
  void boundsTheBytesOfSmallLookupsAndOfTheirUnsentReplies() {
    RequestDispatcher largeDispatcher =
        new RequestDispatcher(
            loop,
            new RequestLimits(1000, 1 << 20, 32 << 10, 2 << 20),
            new LoopDiagnostics(loop, SlowLog.DEFAULT_THRESHOLD));
    largeDispatcher.startServing(new SingleShardHost());
    ConnectionListener connection = largeDispatcher.acceptConnection(new ReplyRecorder());
    for (int index = 0; index < 100; index++) {
      connection.handleFrame(
          new BinaryReader(new RequestFrame(index, SHARD_ID, 1, READ).encodeToBytes()));
    }
    loop.advanceTime(Duration.ofMillis(10));
    assertThat(servedRequests).hasSize(100);
    List<InboundRequest> lookups = new ArrayList<>();

    servedRequests.forEach(
        request -> request.reserveValueBytes(31_000, () -> lookups.add(request)));
    assertThat(lookups).hasSize(16);

    queuedBytes = 2 << 20;
    List.copyOf(lookups).forEach(request -> request.sendReply(REPLY));
    loop.advanceTime(Duration.ofMillis(10));
    assertThat(lookups).hasSize(16);

    queuedBytes = 0;
    loop.advanceTime(Duration.ofMillis(2));
    assertThat(lookups).hasSize(32);
  }

  @Test
  void closesConnectionWhoseRepliesFillTheLoopOnlyOnceItStopsReading() {
    dispatcher.startServing(new SingleShardHost());
    sendRequest(SHARD_ID, READ);
    queuedBytes = 4 << 20;
    servedRequests.getFirst().sendReply(REPLY);
    for (int second = 0; second < 3; second++) {
      queuedBytes -= 1000;
      loop.advanceTime(Duration.ofSeconds(1));
    }
    assertThat(closedConnectionIds).isEmpty();
    loop.advanceTime(Duration.ofSeconds(2));
    assertThat(closedConnectionIds).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"1500000,0", "4000000,1"})
  void servesPagesOfOtherConnectionsBesideStalledOne(int stalledBytes, int expectedClosedCount) {
    dispatcher.startServing(new SingleShardHost());
    sendRequest(SHARD_ID, READ);
    queuedBytes = stalledBytes;
    servedRequests.getFirst().sendReply(REPLY);
    dispatcher
        .acceptConnection(
            new ReplyRecorder() {
              @Override
              public long getQueuedBytes() {
                return 0;
              }
            })
        .handleFrame(new BinaryReader(new RequestFrame(1, SHARD_ID, 1, READ).encodeToBytes()));
    loop.advanceTime(Duration.ZERO);
    List<String> lookups = new ArrayList<>();

    servedRequests.getLast().reservePage(() -> lookups.add("page"));
    loop.advanceTime(Duration.ofMillis(240));

    assertThat(lookups).containsExactly("page");
    assertThat(closedConnectionIds).hasSize(expectedClosedCount);
  }

  @Test
  void slowsLargeLookupsOnlyWhileThatMayHelpSmallPrepares() {
    dispatcher.startServing(new SingleShardHost());
    assertThat(countLargeLookups(200, 5)).isEqualTo(200);
    countLargeLookups(30, 20);
    // The minimum rate of 32 MB/s allows one lookup of 4 MiB in 131 ms.
    assertThat(countLargeLookups(30, 20)).isBetween(3, 10);
    countLargeLookups(400, 20);
    assertThat(countLargeLookups(50, 20)).as("after 20 ms became the baseline").isEqualTo(50);
    countLargeLookups(15, 40);
    assertThat(countLargeLookups(15, 40)).isLessThan(10);
  }

  /** Runs small prepares of that latency, each beside a lookup, and counts the started ones. */
  private int countLargeLookups(int prepareCount, int prepareMillis) {
    int[] startedCount = {0};
    for (int index = 0; index < prepareCount; index++) {
      servedRequests.clear();
      sendRequest(SHARD_ID, PREPARE);
      sendRequest(SHARD_ID, READ);
      loop.advanceTime(Duration.ZERO);
      servedRequests.stream()
          .filter(request -> request.getFrame().request() instanceof Request.Read)
          .forEach(request -> request.reserveValueBytes(4 << 20, () -> startedCount[0]++));
      loop.advanceTime(Duration.ofMillis(prepareMillis));
      servedRequests.forEach(request -> request.sendReply(REPLY));
    }
    return startedCount[0];
  }

  private static Request.Prepare createLargePrepare(long nonce) {
    return new Request.Prepare(
        new AttemptId(1, nonce, 3),
        1,
        new int[] {SHARD_ID},
        0,
        1,
        1,
        1,
        List.of(new KeyAccess(Key.of("a"), KeyAccess.NOT_READ, true, new byte[3 << 19])),
        List.of(),
        0);
  }

  private void sendRequest(int shardId, Request request) {
    listener.handleFrame(
        new BinaryReader(new RequestFrame(1, shardId, 1, request).encodeToBytes()));
    loop.advanceTime(Duration.ZERO);
  }

  private List<ErrorCode> getErrorCodes() {
    return replies.stream().map(reply -> ((Reply.Failure) reply).code()).toList();
  }

  private class ReplyRecorder implements Connection {
    @Override
    public void send(Encodable frame) {
      replies.add(ReplyFrame.decode(new BinaryReader(frame.encodeToBytes())).reply());
    }

    @Override
    public RequestOrigin getOrigin() {
      return RequestOrigin.createUnauthenticated(1);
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
      return MAP;
    }

    @Override
    public long getMinPreferredVersion() {
      return 0;
    }

    @Override
    public long computeUnconfirmedMicros() {
      return 0;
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
    public boolean isStorageCongested() {
      return isStorageCongested;
    }

    @Override
    public long getRoundTripNanos() {
      return 0;
    }

    @Override
    public Reply updateTicket(Request.UpdateTicket request) {
      throw new UnsupportedOperationException("the host is no arbiter");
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
    public void confirmNodeDisk(boolean isDataLossAccepted) {
      throw new UnsupportedOperationException();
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
