package io.intervalkv.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.CounterAdd;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.protocol.message.KeyAccess;
import io.intervalkv.protocol.message.ReadResult;
import io.intervalkv.protocol.message.Request.Prepare;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CounterTest extends ScriptedSessionFixture {
  private static final ParticipantState REJECTION =
      new ParticipantState.Aborted(AbortReason.COUNTER_CHECK_FAILED, KEY_1);

  private final Transaction transaction = database.beginTransaction();

  @Test
  void combinesAddsAndRefusesAnOverflow() {
    transaction.add(KEY_1, 5, 0, 100);
    transaction.add(KEY_1, -7, 3, 200);
    assertThatThrownBy(() -> transaction.add(KEY_1, Long.MIN_VALUE, 0, 9))
        .isInstanceOf(ArithmeticException.class);
    var result = transaction.commitAsync();
    assertThat(answerState(Prepare.class, 1, createVote(5)).accesses())
        .containsExactly(new KeyAccess(KEY_1, new CounterAdd(-2, 3, 100)));
    assertThat(getResult(result)).isEqualTo(new CommitResult.Committed(5));
  }

  @Test
  void turnsAnAddToAReadKeyIntoAWrite() {
    transaction.add(KEY_1, -2, 0, 100);
    var counter = transaction.getCounterAsync(KEY_1);
    answerRead(1, createCounterRead(10, 4, 9));
    assertThat(getResult(counter)).hasValue(8);
    assertThatThrownBy(() -> getResult(transaction.getAsync(KEY_1)))
        .hasCauseInstanceOf(ValueTypeException.class);
    var result = transaction.commitAsync();
    KeyAccess access = answerState(Prepare.class, 1, createVote(10)).accesses().get(0);
    assertThat(access.observedVersion()).isEqualTo(4);
    assertThat(access.value()).isEqualTo(TaggedValues.encodeCounter(8));
    assertThat(getResult(result)).isEqualTo(new CommitResult.Committed(10));
  }

  @Test
  void checksAnAddThatAPutOverwrites() {
    transaction.add(KEY_1, -2, 0, 100);
    transaction.putCounter(KEY_1, 50);
    var result = transaction.commitAsync();
    answerRead(1, createCounterRead(1, 4, 9));
    assertThat(((CommitResult.Aborted) getResult(result)).reason())
        .isEqualTo(AbortReason.BOUND_VIOLATED);
    assertThat(cluster.calls).isEmpty();
  }

  @Test
  void retriesARejectionUntilAReadConfirmsIt() {
    var result = database.runTransactionAsync(CounterTest::takeUnit);
    answerState(Prepare.class, 1, REJECTION);
    answerRead(1, createCounterRead(1, 4, 9));
    answerState(Prepare.class, 1, REJECTION);
    answerRead(1, createCounterRead(0, 14, 19));
    assertThatThrownBy(() -> getResult(result))
        .cause()
        .isInstanceOfSatisfying(
            CounterException.class,
            error -> assertThat(error.getReason()).isEqualTo(AbortReason.BOUND_VIOLATED));
  }

  @Test
  void returnsTheStoredResultIfADuplicateRequestTookTheLastUnit() {
    var options = TransactionOptions.DEFAULT.withIdempotencyKey("booking", "order", VALUE);
    int rowShardId = cluster.map.findShard(Key.of("order").getHashPosition()).shardId();
    var first =
        database.runTransactionForResultAsync(options, ResultCodec.STRING, CounterTest::takeUnit);
    var second =
        database.runTransactionForResultAsync(options, ResultCodec.STRING, CounterTest::takeUnit);
    ReadResult absent = new ReadResult(null, 0, 0, 9);
    answerRead(rowShardId, absent, absent, absent);
    answerRead(rowShardId, absent, absent, absent);
    List<KeyAccess> accesses = answerState(Prepare.class, rowShardId, createVote(15)).accesses();
    if (rowShardId != 1) {
      answerState(Prepare.class, 1, createVote(15));
    }
    ReadResult row = new ReadResult(accesses.get(0).value(), 15, 15, 19);
    answerState(Prepare.class, 1, REJECTION);
    answerRead(1, createCounterRead(0, 15, 19));
    ReadResult namedRow = new ReadResult(null, 0, 0, 19);
    assertThat(answerRead(rowShardId, row, namedRow, namedRow).atVersion()).isEqualTo(15);
    loop.advanceMillis(2);
    answerRead(rowShardId, row, namedRow, namedRow);
    assertThat(getResult(first))
        .isEqualTo(new TransactionResult<>("taken", OptionalLong.of(15), 1, false));
    assertThat(getResult(second))
        .isEqualTo(new TransactionResult<>("taken", OptionalLong.of(15), 2, true));
  }

  private static CompletableFuture<String> takeUnit(Transaction attempt) {
    attempt.add(KEY_1, -1, 0, Long.MAX_VALUE);
    return CompletableFuture.completedFuture("taken");
  }

  private static ReadResult createCounterRead(long value, long writeVersion, long validThrough) {
    return new ReadResult(
        TaggedValues.encodeCounter(value), writeVersion, writeVersion, validThrough);
  }
}
