package io.intervalkv.server.runtime;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.DecisionFunction;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState.Committed;
import io.intervalkv.protocol.ParticipantState.Decision;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.cluster.ConnectString;
import io.intervalkv.protocol.cluster.NodeAddress;
import io.intervalkv.protocol.message.IntentClaim;
import io.intervalkv.protocol.message.KeyAccess;
import io.intervalkv.protocol.message.NodeStatus;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.transport.netty.NettyEventLoop;
import io.intervalkv.transport.routing.ShardRequester;
import io.intervalkv.transport.routing.ShardRouter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A blocking client that speaks the request protocol through a {@link ShardRouter}. */
final class TestClient implements AutoCloseable {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);

  private final CompletableFuture<Object> fatalError = new CompletableFuture<>();
  private final NettyEventLoop loop =
      new NettyEventLoop("test-client", true, fatalError::completeExceptionally);
  private final SplittableRandom random = new SplittableRandom();
  private final ShardRouter router;

  TestClient(List<NodeAddress> seeds) {
    router =
        callOnLoop(
            result ->
                ShardRouter.connect(
                    loop,
                    loop,
                    new ConnectString(seeds),
                    REQUEST_TIMEOUT.toNanos(),
                    result::complete,
                    (_, error) -> result.completeExceptionally(new IllegalStateException(error))));
  }

  ClusterMap getClusterMap() {
    return callOnLoop(result -> result.complete(router.getClusterMap()));
  }

  /** Writes all {@code values} in one transaction, which is repeated if recovery aborts it. */
  void commitValues(Map<Key, byte[]> values) {
    ClusterMap map = getClusterMap();
    Map<Integer, List<KeyAccess>> accessesByShardId = new TreeMap<>();
    values.forEach(
        (key, value) ->
            accessesByShardId
                .computeIfAbsent(
                    map.findShard(key.getHashPosition()).shardId(), _ -> new ArrayList<>())
                .add(
                    new KeyAccess(
                        key, KeyAccess.NOT_READ, true, TaggedValues.encodeByteString(value))));
    int homePosition = values.keySet().iterator().next().getHashPosition();
    Decision decision = null;
    for (int attemptNumber = 1; attemptNumber <= 10; attemptNumber++) {
      AttemptId id = new AttemptId(loop.getWallClockMicros(), random.nextLong(), homePosition);
      decision = runAttempt(id, attemptNumber, accessesByShardId);
      if (decision instanceof Committed) {
        return;
      }
    }
    throw new AssertionError("the last attempt ended with " + decision);
  }

  private Decision runAttempt(
      AttemptId id, int attemptNumber, Map<Integer, List<KeyAccess>> accessesByShardId) {
    int[] participants = accessesByShardId.keySet().stream().mapToInt(Integer::intValue).toArray();
    DecisionFunction function = new DecisionFunction(participants.length);
    Decision decision = null;
    for (int index = 0; decision == null; index++) {
      Request prepare =
          new Request.Prepare(
              id,
              DecisionFunction.VERSION,
              participants,
              0,
              id.creationMicros(),
              attemptNumber,
              0,
              accessesByShardId.get(participants[index]),
              List.of(),
              IntentClaim.NO_OWNER);
      Reply reply = sendRequest(participants[index], prepare, REQUEST_TIMEOUT);
      decision = function.addState(index, ((Reply.StateReply) reply).state());
    }
    Request decide = new Request.Decide(id, decision, false);
    loop.execute(
        () -> Arrays.stream(participants).forEach(shardId -> router.sendOneWay(shardId, decide)));
    return decision;
  }

  byte[] readValue(Key key) {
    return readValue(key, REQUEST_TIMEOUT);
  }

  byte[] readValue(Key key, Duration timeout) {
    Reply reply =
        sendRequest(
            getClusterMap().findShard(key.getHashPosition()).shardId(),
            new Request.Read(0, Request.Read.LATEST, List.of(key)),
            timeout);
    byte[] value = ((Reply.ReadReply) reply).results().getFirst().value();
    return value == null ? null : TaggedValues.decodeByteString(value);
  }

  NodeStatus getStatus(int nodeId) {
    return requestStatus(nodeId, new Request.GetStatus());
  }

  NodeStatus requestStatus(int nodeId, Request request) {
    Reply reply =
        callOnLoop(
            result ->
                router.sendToNode(
                    nodeId,
                    request,
                    loop.getMonotonicNanos() + REQUEST_TIMEOUT.toNanos(),
                    createHandler(result)));
    return ((Reply.StatusReply) reply).status();
  }

  private Reply sendRequest(int shardId, Request request, Duration timeout) {
    return callOnLoop(
        result ->
            router.sendRequest(
                shardId,
                request,
                loop.getMonotonicNanos() + timeout.toNanos(),
                createHandler(result)));
  }

  private static ShardRequester.ReplyHandler createHandler(CompletableFuture<Reply> result) {
    return new ShardRequester.ReplyHandler() {
      @Override
      public void handleReply(Reply reply) {
        result.complete(reply);
      }

      @Override
      public void handleTimeout(String lastError) {
        result.completeExceptionally(new IllegalStateException("timeout: " + lastError));
      }
    };
  }

  private <T> T callOnLoop(Consumer<CompletableFuture<T>> action) {
    CompletableFuture<T> result = new CompletableFuture<>();
    loop.execute(() -> action.accept(result));
    CompletableFuture.anyOf(result, fatalError).join();
    return result.join();
  }

  @Override
  public void close() {
    loop.close();
  }
}
