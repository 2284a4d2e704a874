package io.intervalkv.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.protocol.message.ReadResult;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.transport.testing.ManualEventLoop;
import io.intervalkv.transport.testing.ScriptedCluster;
import io.intervalkv.transport.testing.ScriptedCluster.Call;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** A session on a scripted cluster, whose tests answer each request themselves. */
abstract class ScriptedSessionFixture {
  static final Key KEY_1 = findKey(1, 0);
  static final Key OTHER_KEY_1 = findKey(1, 1);
  static final Key KEY_2 = findKey(2, 0);
  static final byte[] VALUE = {42};

  final ScriptedCluster cluster = new ScriptedCluster();
  final ManualEventLoop loop = cluster.loop;
  final Database database =
      getResult(Database.connectOnLoop(loop, cluster, cluster.getSeeds(), DatabaseOptions.DEFAULT));

  /** Delivers the frames in flight, and removes the oldest call of this kind. */
  Call takeCall(Class<? extends Request> type, int shardId) {
    loop.advanceMillis(2);
    Call call =
        cluster.getCalls(type).stream()
            .filter(candidate -> candidate.getShardId() == shardId)
            .findFirst()
            .orElseThrow();
    cluster.calls.remove(call);
    return call;
  }

  Request.Read answerRead(int shardId, ReadResult... results) {
    Call call = takeCall(Request.Read.class, shardId);
    call.sendReply(new Reply.ReadReply(List.of(results)));
    return (Request.Read) call.getRequest();
  }

  <T extends Request> T answerState(Class<T> type, int shardId, ParticipantState state) {
    Call call = takeCall(type, shardId);
    call.sendReply(new Reply.StateReply(state));
    return type.cast(call.getRequest());
  }

  void answerVersionQuery(int shardId, long version) {
    takeCall(Request.GetFreshVersion.class, shardId).sendReply(new Reply.VersionReply(version));
  }

  <T> T getResult(CompletableFuture<T> future) {
    loop.advanceMillis(2);
    assertThat(future).isDone();
    return future.join();
  }

  /**
   * Lets a timeout of {@code future} expire while the loop stands still, and returns its failure.
   */
  static Throwable awaitTimeout(CompletableFuture<?> future) {
    // This thread is the session's loop, so it cannot wait for the future directly.
    CompletableFuture<?> end = CompletableFuture.allOf(future.orTimeout(1, TimeUnit.MILLISECONDS));
    Throwable failure = catchThrowable(end::join).getCause();
    // The JDK's one timer thread cancels the transactions after it has completed the future.
    new CompletableFuture<Boolean>().completeOnTimeout(true, 1, TimeUnit.MICROSECONDS).join();
    return failure;
  }

  static ReadResult createRead(long writeVersion, long validThrough) {
    return new ReadResult(
        TaggedValues.encodeByteString(new byte[] {(byte) writeVersion}),
        writeVersion,
        writeVersion,
        validThrough);
  }

  static ParticipantState.Vote createVote(long lower) {
    return new ParticipantState.Vote(lower, ParticipantState.Vote.UNBOUNDED, lower);
  }

  private static Key findKey(int shardId, int matchIndex) {
    ClusterMap map = ScriptedCluster.createMap(1, List.of(1));
    return IntStream.range(0, 100)
        .mapToObj(index -> Key.of("key" + index))
        .filter(key -> map.findShard(key.getHashPosition()).shardId() == shardId)
        .toList()
        .get(matchIndex);
  }
}
