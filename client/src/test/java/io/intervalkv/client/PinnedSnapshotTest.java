package io.intervalkv.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.ScannedRow;
import io.intervalkv.transport.testing.ScriptedCluster.Call;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PinnedSnapshotTest extends ScriptedSessionFixture {
  private static final Duration DURATION = Duration.ofMinutes(1);
  private static final Reply TOO_OLD = new Reply.Failure(ErrorCode.SNAPSHOT_TOO_OLD, "collected");

  private final int shardCount = database.getClusterMap().getDataShards().size();

  @Test
  void takesTheHighestVersionAndRenewsAtIt() {
    PinnedSnapshot snapshot = pinSnapshot();
    assertThat(snapshot.getToken().version()).isEqualTo(900);
    assertThat(database.getSessionToken().version()).isEqualTo(900);
    assertThat(SnapshotToken.parse(snapshot.getToken().toString())).isEqualTo(snapshot.getToken());

    CompletableFuture<Void> renewal = snapshot.renewAsync(Duration.ofSeconds(5));
    for (int shardId = 1; shardId <= shardCount; shardId++) {
      assertThat(answerPin(shardId, shardId == 2 ? TOO_OLD : new Reply.PinReply(900)))
          .isEqualTo(new Request.Pin(snapshot.getToken().pinId(), 0, 900, 5_000_000));
    }
    assertThatThrownBy(() -> getResult(renewal)).hasCauseInstanceOf(SnapshotTooOldException.class);
  }

  @Test
  void removesItsPinsAfterARefusal() {
    CompletableFuture<PinnedSnapshot> result = database.pinSnapshotAsync(DURATION);
    long pinId =
        answerPin(1, new Reply.Failure(ErrorCode.INVALID_REQUEST, "too many pins")).pinId();
    for (int shardId = 2; shardId <= shardCount; shardId++) {
      answerPin(shardId, new Reply.PinReply(5));
    }
    for (int shardId = 2; shardId <= shardCount; shardId++) {
      assertThat(answerPin(shardId, new Reply.PinReply(5)))
          .isEqualTo(new Request.Pin(pinId, 0, 0, 0));
    }
    assertThatThrownBy(() -> getResult(result)).hasMessageContaining("too many pins");
  }

  @Test
  void failsAtItsDeadlineAlthoughTheRemovalGetsNoReply() {
    CompletableFuture<PinnedSnapshot> result = database.pinSnapshotAsync(DURATION);
    answerPin(1, new Reply.PinReply(5));
    loop.advanceMillis((int) DatabaseOptions.DEFAULT.timeout().toMillis() + 200);
    assertThat(result).isCompletedExceptionally();
  }

  @Test
  void removesThePinOnlyWhenItsCreatorCloses() {
    PinnedSnapshot snapshot = pinSnapshot();
    database.openSnapshot(snapshot.getToken()).close();
    loop.advanceMillis(2);
    assertThat(cluster.getCalls(Request.Pin.class)).isEmpty();
    snapshot.close();
    snapshot.close();
    loop.advanceMillis(2);
    assertThat(cluster.getCalls(Request.Pin.class)).hasSize(shardCount);
  }

  @Test
  void resumesACursorThatSpansSeveralShards() {
    PinnedSnapshot snapshot = pinSnapshot();
    HashRange twoShards = new HashRange(0, database.getClusterMap().getShard(2).range().end());
    EnumerationCursor cursor =
        new EnumerationCursor(snapshot.getToken(), Key.DEFAULT_NAMESPACE, twoShards, null);
    for (Key lastKey : new Key[] {KEY_1, null}) {
      CompletableFuture<EnumerationPage> page = snapshot.readPageAsync(cursor, 7);
      Request.Enumerate request = answerPage(1, lastKey);
      assertThat(request.isFirstPage()).isEqualTo(lastKey != null);
      assertThat(request.atVersion()).isEqualTo(900);
      cursor = EnumerationCursor.parse(getResult(page).nextCursor().orElseThrow().toString());
    }
    CompletableFuture<EnumerationPage> lastPage = snapshot.readPageAsync(cursor, 7);
    assertThat(answerPage(2, null).isFirstPage()).isTrue();
    assertThat(getResult(lastPage).nextCursor()).isEmpty();
  }

  @Test
  void visitsAllShardsWithBoundedParallelism() {
    List<Key> keys = new ArrayList<>();
    CompletableFuture<Void> result =
        pinSnapshot().visitRowsAsync(Key.DEFAULT_NAMESPACE, 1, row -> keys.add(row.key()));
    answerPage(1, KEY_1);
    for (int shardId = 2; shardId <= shardCount; shardId++) {
      loop.advanceMillis(2);
      assertThat(cluster.getCalls(Request.Enumerate.class)).hasSize(1);
      answerPage(shardId, null);
    }
    assertThat(answerPage(1, null).position()).isEqualTo(KEY_1);
    getResult(result);
    assertThat(keys).containsExactly(KEY_1);
  }

  @Test
  void reportsExpiryDuringAVisit() {
    CompletableFuture<Void> result =
        pinSnapshot().visitRowsAsync(Key.DEFAULT_NAMESPACE, 1, row -> {});
    takeCall(Request.Enumerate.class, 1).sendReply(TOO_OLD);
    assertThatThrownBy(() -> getResult(result)).hasCauseInstanceOf(SnapshotTooOldException.class);
  }

  @Test
  void refusesInvalidArguments() {
    PinnedSnapshot snapshot = pinSnapshot();
    SnapshotToken token = snapshot.getToken();
    PinnedSnapshot other = database.openSnapshot(new SnapshotToken(token.clusterId(), 1, 2));
    EnumerationCursor cursor = snapshot.createCursors("depot").get(0);
    for (Runnable call :
        List.<Runnable>of(
            () -> database.pinSnapshotAsync(Duration.ZERO).cancel(false),
            () -> database.pinSnapshotAsync(Duration.ofHours(25)).cancel(false),
            () -> database.openSnapshot(new SnapshotToken(token.clusterId() + 1, 1, 2)),
            () -> snapshot.createCursors(""),
            () -> snapshot.createCursors(Key.IDEMPOTENCY_NAMESPACE),
            () -> snapshot.readPageAsync(cursor, 0).cancel(false),
            () -> other.readPageAsync(cursor, 1).cancel(false),
            () -> EnumerationCursor.parse(cursor.toString().substring(0, 20)),
            () -> SnapshotToken.parse("1-2-3"))) {
      assertThatThrownBy(call::run).isInstanceOf(IllegalArgumentException.class);
    }
  }

  private PinnedSnapshot pinSnapshot() {
    CompletableFuture<PinnedSnapshot> result = database.pinSnapshotAsync(DURATION);
    for (int shardId = 1; shardId <= shardCount; shardId++) {
      answerPin(shardId, new Reply.PinReply(shardId == 1 ? 900 : 100));
    }
    return getResult(result);
  }

  private Request.Pin answerPin(int shardId, Reply reply) {
    Call call = takeCall(Request.Pin.class, shardId);
    call.sendReply(reply);
    return (Request.Pin) call.getRequest();
  }

  /** The page holds the row of {@code lastKey}, or no row if that is null. */
  private Request.Enumerate answerPage(int shardId, Key lastKey) {
    Call call = takeCall(Request.Enumerate.class, shardId);
    List<ScannedRow> rows =
        lastKey == null
            ? List.of()
            : List.of(new ScannedRow(lastKey, 1, TaggedValues.encodeByteString(VALUE)));
    call.sendReply(new Reply.ScanReply(rows, lastKey, 1, 900));
    return (Request.Enumerate) call.getRequest();
  }
}
