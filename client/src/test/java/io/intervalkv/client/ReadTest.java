package io.intervalkv.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.LimitExceededException;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadTest extends ScriptedSessionFixture {
  private final Transaction transaction = database.beginTransaction();

  @Test
  void readsAreRepeatableSeeOwnWritesAndReturnCopies() {
    var first = transaction.getAsync(KEY_1);
    byte[] written = VALUE.clone();
    transaction.put(KEY_2, written);
    written[0]++;
    answerRead(1, createRead(10, 100));
    getResult(first).orElseThrow()[0]++;
    getResult(transaction.getAsync(KEY_2)).orElseThrow()[0]++;
    var values = getResult(transaction.getAllVersionedAsync(List.of(KEY_1, KEY_2)));
    assertThat(values.get(0).value()).contains(new byte[] {10});
    assertThat(values.get(1).value()).contains(VALUE);
    assertThat(values.get(1).isOwnWrite()).isTrue();
    transaction.delete(KEY_1);
    assertThat(getResult(transaction.getAsync(KEY_1))).isEmpty();
    assertThat(cluster.calls).isEmpty();
  }

  @Test
  void completesManyConcurrentReadsWhoseCallbacksReadAKnownKey() {
    var results =
        IntStream.range(0, 5000)
            .mapToObj(
                index ->
                    transaction.getAsync(KEY_1).thenCompose(value -> transaction.getAsync(KEY_1)))
            .toList();
    answerRead(1, createRead(10, 100));

    results.forEach(result -> assertThat(getResult(result)).contains(new byte[] {10}));
  }

  @Test
  void completesAnAnsweredReadWhileTheCallbackOfAnotherOneWaitsForAShard() {
    var dependent =
        transaction.getAsync(KEY_1).thenCompose(value -> transaction.getAsync(OTHER_KEY_1));
    var concurrent = transaction.getAsync(KEY_2);
    answerRead(1, createRead(10, 100));
    answerRead(2, createRead(10, 20));
    assertThat(getResult(concurrent)).contains(new byte[] {10});

    answerRead(1, createRead(30, 100));
    answerRead(2, createRead(25, 30));
    assertThatThrownBy(() -> getResult(dependent))
        .hasCauseInstanceOf(TransactionAbortedException.class);
  }

  @Test
  void concurrentReadsRepeatUntilTheirRangesOverlap() {
    var first = transaction.getAsync(KEY_1);
    var second = transaction.getAsync(KEY_2);
    answerRead(1, createRead(10, 20));
    answerRead(2, createRead(30, 40));
    assertThat(answerRead(1, createRead(25, 30)).atVersion()).isEqualTo(30);
    assertThat(getResult(first)).contains(new byte[] {25});
    assertThat(getResult(second)).contains(new byte[] {30});
    assertThat(getResult(transaction.commitAsync())).isEqualTo(new CommitResult.NoWrites());
    assertThat(cluster.calls).isEmpty();
    assertThat(database.getSessionToken().version()).isEqualTo(30);
  }

  @Test
  void extendsAnUnchangedKeyAndAbortsOnAChangedOne() {
    var first = transaction.getAsync(KEY_1);
    answerRead(1, createRead(10, 20));
    getResult(first);
    var second = transaction.getAsync(KEY_2);
    answerRead(2, createRead(30, 60));
    answerRead(1, createRead(10, 30));
    assertThat(getResult(second)).isPresent();
    var third = transaction.getAsync(OTHER_KEY_1);
    answerRead(1, createRead(50, 60));
    assertThat(answerRead(1, createRead(45, 50)).keys()).containsExactly(KEY_1);
    assertThatThrownBy(() -> getResult(third))
        .hasCauseInstanceOf(TransactionAbortedException.class);
    assertThat(getResult(transaction.commitAsync()))
        .isEqualTo(new CommitResult.Aborted(AbortReason.STALE_READ, KEY_1, ""));
  }

  @Test
  void requestsTheKeysThatFollowAPrefix() {
    var values = transaction.getAllAsync(List.of(KEY_1, OTHER_KEY_1, KEY_1));
    assertThat(answerRead(1, createRead(1, 9)).keys()).containsExactly(KEY_1, OTHER_KEY_1);
    assertThat(answerRead(1, createRead(2, 9)).keys()).containsExactly(OTHER_KEY_1);
    assertThat(getResult(values).stream().map(value -> (int) value.orElseThrow()[0]))
        .containsExactly(1, 2, 1);
  }

  @Test
  void treatsSnapshotTooOldAsAnAbort() {
    var value = transaction.getAsync(KEY_1);
    takeCall(Request.Read.class, 1)
        .sendReply(new Reply.Failure(ErrorCode.SNAPSHOT_TOO_OLD, "collected"));
    assertThatThrownBy(() -> getResult(value))
        .hasCauseInstanceOf(TransactionAbortedException.class);
  }

  @Test
  void exceededLimitsLeaveTheTransactionUsable() {
    assertThatThrownBy(() -> transaction.put(KEY_1, new byte[Limits.MAX_VALUE_BYTES + 1]))
        .isInstanceOf(LimitExceededException.class);
    List<Key> keys =
        IntStream.rangeClosed(0, Limits.MAX_TRANSACTION_KEY_COUNT)
            .mapToObj(index -> Key.of("k" + index))
            .toList();
    assertThatThrownBy(() -> transaction.getAllAsync(keys))
        .isInstanceOf(LimitExceededException.class);
    byte[] largest = new byte[Limits.MAX_VALUE_BYTES];
    List.of(KEY_1, KEY_1, KEY_2, OTHER_KEY_1).forEach(key -> transaction.put(key, largest));
    assertThatThrownBy(() -> transaction.put(keys.get(0), largest))
        .isInstanceOf(LimitExceededException.class);
    transaction.delete(KEY_2);
    transaction.put(keys.get(0), largest);
    assertThat(getResult(transaction.getAsync(keys.get(0)))).isPresent();
  }

  @Test
  void timesOutAndRefusesToBlockTheLoop() {
    assertThatThrownBy(() -> transaction.get(KEY_1)).hasMessageContaining("would deadlock");
    var value = transaction.getAsync(KEY_1);
    loop.advanceMillis(10_010);
    assertThatThrownBy(() -> getResult(value))
        .hasCauseInstanceOf(DatabaseUnavailableException.class)
        .hasMessageContaining("shard 1");
  }
}
