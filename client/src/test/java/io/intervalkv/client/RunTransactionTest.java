package io.intervalkv.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.Request.Prepare;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.junit.jupiter.api.Test;

class RunTransactionTest extends ScriptedSessionFixture {
  private int bodyRunCount;

  @Test
  void retriesWithAFreshIdAndTheFirstStartTime() {
    var result = database.runTransactionForResultAsync(TransactionOptions.DEFAULT, this::writeKey);
    Prepare first = answerState(Prepare.class, 1, ParticipantState.Aborted.UNSPECIFIED);
    Prepare second = answerState(Prepare.class, 1, createVote(5));
    assertThat(getResult(result))
        .isEqualTo(new TransactionResult<>(2, OptionalLong.of(5), 2, false));
    assertThat(second.id()).isNotEqualTo(first.id());
    assertThat(second.startMicros()).isEqualTo(first.startMicros());
    assertThat(second.attemptNumber()).isEqualTo(2);
  }

  @Test
  void backsOffAndThrowsTheLastAbortAtTheDeadline() {
    cluster.script =
        call -> call.sendReply(new Reply.StateReply(ParticipantState.Aborted.UNSPECIFIED));
    var result = database.runTransactionAsync(this::writeKey);
    loop.advanceMillis(10_010);
    assertThatThrownBy(() -> getResult(result))
        .hasCauseInstanceOf(TransactionAbortedException.class);
    assertThat(bodyRunCount).isBetween(40, 200);
  }

  @Test
  void neverRunsTheBodyAgainWhileTheOutcomeIsUnknown() {
    var result = database.runTransactionAsync(this::writeKey);
    AttemptId id = ((Prepare) takeCall(Prepare.class, 1).getRequest()).id();
    loop.advanceMillis(10_010);
    assertThatThrownBy(() -> getResult(result))
        .cause()
        .isInstanceOfSatisfying(
            OutcomeUnknownException.class,
            exception -> assertThat(exception.getTransactionId().attemptId()).isEqualTo(id));
    assertThat(bodyRunCount).isEqualTo(1);
  }

  @Test
  void doesNotRetryOrCommitAfterTheBodysOwnException() {
    RuntimeException error =
        new TransactionAbortedException(
            new CommitResult.Aborted(AbortReason.STALE_READ, null, "of another transaction"), 1);
    var result =
        database.runTransactionAsync(
            transaction ->
                writeKey(transaction)
                    .thenCompose(ignored -> CompletableFuture.failedFuture(error)));
    assertThatThrownBy(() -> getResult(result)).cause().isSameAs(error);
    assertThat(bodyRunCount).isEqualTo(1);
    assertThat(cluster.calls).isEmpty();
  }

  @Test
  void retriesAnEarlyAbortEvenIfTheBodySwallowsIt() {
    var result =
        database.runTransactionAsync(
            transaction ->
                transaction
                    .getAsync(KEY_1)
                    .handle((value, error) -> transaction)
                    .thenCompose(this::writeKey));
    takeCall(Request.Read.class, 1)
        .sendReply(new Reply.Failure(ErrorCode.SNAPSHOT_TOO_OLD, "collected"));
    answerRead(1, createRead(3, 4));
    assertThat(answerState(Prepare.class, 1, createVote(5)).attemptNumber()).isEqualTo(2);
    assertThat(getResult(result)).isEqualTo(2);
  }

  @Test
  void retriesAnEarlyAbortThatTheBodyWrapsInItsOwnException() {
    var result =
        database.runTransactionAsync(
            transaction ->
                transaction
                    .getAsync(KEY_1)
                    .exceptionally(
                        error -> {
                          throw new IllegalStateException("cannot load the order", error);
                        })
                    .thenCompose(value -> writeKey(transaction)));
    takeCall(Request.Read.class, 1)
        .sendReply(new Reply.Failure(ErrorCode.SNAPSHOT_TOO_OLD, "collected"));
    answerRead(1, createRead(3, 4));
    assertThat(answerState(Prepare.class, 1, createVote(5)).attemptNumber()).isEqualTo(2);
    assertThat(getResult(result)).isEqualTo(1);
  }

  @Test
  void rethrowsAnExceptionThatDoesNotHaveTheEarlyAbortAsItsCause() {
    RuntimeException bodyError = new IllegalStateException("the order was withdrawn");
    var result =
        database.runTransactionAsync(
            transaction ->
                writeKey(transaction)
                    .thenCompose(ignored -> transaction.getAsync(KEY_2))
                    .exceptionally(
                        error -> {
                          throw bodyError;
                        }));
    takeCall(Request.Read.class, 2)
        .sendReply(new Reply.Failure(ErrorCode.SNAPSHOT_TOO_OLD, "collected"));
    assertThatThrownBy(() -> getResult(result)).cause().isSameAs(bodyError);
    assertThat(bodyRunCount).isEqualTo(1);
    assertThat(cluster.calls).isEmpty();
  }

  @Test
  void failsABodyThatNeverCompletes() {
    var timedOut = database.runTransactionAsync(transaction -> new CompletableFuture<String>());
    loop.advanceMillis(10_100);
    assertThatThrownBy(() -> getResult(timedOut))
        .hasCauseInstanceOf(DatabaseUnavailableException.class);
    var closed = database.runTransactionAsync(transaction -> new CompletableFuture<String>());
    database.close();
    assertThatThrownBy(() -> getResult(closed)).hasMessageContaining("closed");
  }

  @Test
  void refusesACommitByTheBody() {
    var result = database.runTransactionAsync(Transaction::commitAsync);
    assertThatThrownBy(() -> getResult(result)).hasMessageContaining("must not call commit");
  }

  private CompletionStage<Integer> writeKey(Transaction transaction) {
    transaction.put(KEY_1, VALUE);
    return CompletableFuture.completedFuture(++bodyRunCount);
  }
}
