package io.intervalkv.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.message.ReadResult;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.Request.Pin;
import io.intervalkv.protocol.message.Request.Prepare;
import io.intervalkv.protocol.message.Request.UpdateIntents;
import io.intervalkv.transport.testing.ScriptedCluster.Call;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An application's completion of a future never succeeds if the transaction can still commit. */
class CancellationTest extends ScriptedSessionFixture {
  enum Completion {
    CANCEL,
    COMPLETE,
    COMPLETE_EXCEPTIONALLY;

    boolean tryComplete(CompletableFuture<?> future) {
      return switch (this) {
        case CANCEL -> future.cancel(true);
        case COMPLETE -> future.complete(null);
        case COMPLETE_EXCEPTIONALLY -> future.completeExceptionally(new TimeoutException());
      };
    }
  }

  private int bodyRunCount;

  @ParameterizedTest
  @EnumSource
  void rollsBackARunningBodyAndReleasesItsIntents(Completion completion) {
    CompletableFuture<Integer> bodyResult = new CompletableFuture<>();
    var result =
        database.runTransactionAsync(
            transaction -> {
              transaction.put(KEY_2, VALUE);
              return transaction.getForUpdateAsync(KEY_1).thenCompose(value -> bodyResult);
            });
    answerRead(1, createRead(1, 9));
    loop.advanceMillis(2);

    assertThat(completion.tryComplete(result)).isTrue();

    assertThat(((UpdateIntents) takeCall(UpdateIntents.class, 1).getRequest()).isRelease())
        .isTrue();
    bodyResult.complete(1);
    assertNoPrepareFollows();
  }

  @ParameterizedTest
  @EnumSource
  void isRefusedOnceTheCommitHasBegun(Completion completion) {
    var result = database.runTransactionAsync(this::writeKey);
    loop.advanceMillis(2);
    assertThat(completion.tryComplete(result)).isFalse();
    answerState(Prepare.class, 1, createVote(5));
    assertThat(getResult(result)).isEqualTo(1);

    Transaction transaction = database.beginTransaction();
    transaction.put(KEY_1, VALUE);
    var commit = transaction.commitAsync();
    loop.advanceMillis(2);
    assertThat(completion.tryComplete(commit)).isFalse();
    answerState(Prepare.class, 1, createVote(6));
    assertThat(getResult(commit)).isEqualTo(new CommitResult.Committed(6));
  }

  @Test
  void doesNotRunTheBodyAfterACancellationDuringTheBackoff() {
    cluster.script =
        call -> call.sendReply(new Reply.StateReply(ParticipantState.Aborted.UNSPECIFIED));
    var result = database.runTransactionAsync(this::writeKey);
    loop.advanceMillis(1000);
    while (!result.cancel(true)) {
      assertThat(result).isNotDone();
      loop.advanceMillis(1);
    }
    int expectedRunCount = bodyRunCount;
    cluster.calls.clear();
    assertNoPrepareFollows();
    assertThat(bodyRunCount).isEqualTo(expectedRunCount);
  }

  @Test
  void abortsACommitThatIsChainedToAnAbandonedRead() {
    Transaction transaction = database.beginTransaction();
    transaction.put(KEY_2, VALUE);
    var read = transaction.getAsync(KEY_1);
    var commit = read.handle((value, error) -> transaction).thenCompose(Transaction::commitAsync);
    loop.advanceMillis(2);
    assertThat(read.cancel(true)).isFalse();
    assertThat(awaitTimeout(read)).isExactlyInstanceOf(TimeoutException.class);
    answerRead(1, createRead(1, 9));
    assertThat(getResult(commit).getStatus()).isEqualTo(CommitResult.Status.ABORTED);
    assertNoPrepareFollows();
  }

  @Test
  void refusesToCancelAStageThatWaitsForAnotherTransaction() {
    var result =
        database
            .runTransactionAsync(transaction -> CompletableFuture.completedFuture(0))
            .thenCompose(value -> database.runTransactionAsync(this::writeKey));
    loop.advanceMillis(2);
    assertThat(result.cancel(true)).isFalse();
    assertThat(result.complete(0)).isFalse();
    assertThat(result.minimalCompletionStage().toCompletableFuture().cancel(true)).isFalse();
    assertThat(result.completeAsync(() -> 0, Runnable::run)).isNotDone();
    assertThatThrownBy(() -> result.obtrudeValue(0))
        .isInstanceOf(UnsupportedOperationException.class);
    answerState(Prepare.class, 1, createVote(5));
    assertThat(getResult(result)).isEqualTo(1);
  }

  @Test
  void reportsATimeoutDuringTheCommitAsAnUnknownOutcome() {
    for (boolean hasDefault : List.of(false, true)) {
      var result = database.runTransactionAsync(this::writeKey);
      AttemptId id = ((Prepare) takeCall(Prepare.class, 1).getRequest()).id();
      var future =
          hasDefault
              ? result.completeOnTimeout(0, 1, TimeUnit.MILLISECONDS)
              : result.orTimeout(1, TimeUnit.MILLISECONDS);
      // This thread is the session's loop, so it cannot wait for the future directly.
      assertThatThrownBy(() -> CompletableFuture.allOf(future).get(30, TimeUnit.SECONDS))
          .cause()
          .isInstanceOfSatisfying(
              OutcomeUnknownException.class,
              unknown -> assertThat(unknown.getTransactionId().attemptId()).isEqualTo(id));
    }
  }

  /** The caller would take the abort of the exception's id for the outcome of the call. */
  @Test
  void commitsNoLaterAttemptAfterATimeoutDuringTheCommit() {
    var result = database.runTransactionAsync(this::writeKey);
    loop.advanceMillis(2);
    assertThat(awaitTimeout(result)).isInstanceOf(OutcomeUnknownException.class);
    answerState(Prepare.class, 1, ParticipantState.Aborted.UNSPECIFIED);
    assertNoPrepareFollows();
    assertThat(bodyRunCount).isEqualTo(1);
  }

  @Test
  void commitsNoAttemptOfAnIdempotentCallAfterItsTimeout() {
    CompletableFuture<String> bodyResult = new CompletableFuture<>();
    cluster.script =
        call -> {
          if (call.getRequest() instanceof Request.Read) {
            ReadResult absent = new ReadResult(null, 0, 0, 9);
            call.sendReply(new Reply.ReadReply(List.of(absent, absent)));
          }
        };
    var result =
        database.runTransactionAsync(
            TransactionOptions.DEFAULT.withIdempotencyKey("scope", "name", VALUE),
            ResultCodec.STRING,
            transaction -> bodyResult);
    loop.advanceMillis(2);
    assertThat(awaitTimeout(result)).isInstanceOf(OutcomeUnknownException.class);

    bodyResult.complete("booked");

    assertNoPrepareFollows();
  }

  @Test
  void reportsACloseDuringTheCommitAsAnUnknownOutcome() {
    var result = database.runTransactionAsync(this::writeKey);
    takeCall(Prepare.class, 1);
    database.close();
    assertThatThrownBy(() -> getResult(result)).hasCauseInstanceOf(OutcomeUnknownException.class);
  }

  @Test
  void releasesAPinWhoseCallerHasStoppedWaiting() {
    var snapshot = database.pinSnapshotAsync(Duration.ofHours(1));
    assertThat(snapshot.cancel(true)).isFalse();
    assertThat(snapshot.completeExceptionally(new TimeoutException())).isTrue();
    for (Call call : List.of(takeCall(Pin.class, 1), takeCall(Pin.class, 2))) {
      call.sendReply(new Reply.PinReply(7));
    }
    loop.advanceMillis(2);
    assertThat(((Pin) takeCall(Pin.class, 1).getRequest()).durationMicros()).isZero();
  }

  @Test
  void commitsABodyThatContinuesAfterTheTimeoutOfItsRead() {
    List<CompletableFuture<?>> reads = new ArrayList<>();
    var result =
        database.runTransactionAsync(
            transaction -> {
              reads.add(transaction.getAsync(OTHER_KEY_1));
              return reads.get(0).handle((value, error) -> transaction).thenCompose(this::writeKey);
            });
    loop.advanceMillis(2);

    assertThat(awaitTimeout(reads.get(0))).isExactlyInstanceOf(TimeoutException.class);

    loop.advanceMillis(2);
    // The commit first probes the shard for admission.
    cluster
        .getCalls(Request.Read.class)
        .forEach(call -> call.sendReply(new Reply.ReadReply(List.of(createRead(1, 9)))));
    answerState(Prepare.class, 1, createVote(5));
    assertThat(getResult(result)).isEqualTo(1);
  }

  /** The cancelling thread would change the frame buffers concurrently with the loop. */
  @Test
  void sendsNoFrameOnAnotherThread() {
    var result =
        database.runTransactionAsync(
            transaction ->
                transaction
                    .getForUpdateAsync(KEY_1)
                    .thenCompose(value -> new CompletableFuture<>()));
    answerRead(1, createRead(1, 9));
    loop.advanceMillis(2);

    assertThat(CompletableFuture.supplyAsync(() -> result.cancel(true)).join()).isTrue();

    assertThat(((UpdateIntents) takeCall(UpdateIntents.class, 1).getRequest()).isRelease())
        .isTrue();
    assertThat(cluster.sendingThreads).containsExactly(Thread.currentThread());
  }

  private void assertNoPrepareFollows() {
    loop.advanceMillis(11_000);
    assertThat(cluster.getCalls(Prepare.class)).isEmpty();
  }

  private CompletionStage<Integer> writeKey(Transaction transaction) {
    transaction.put(KEY_1, VALUE);
    return CompletableFuture.completedFuture(++bodyRunCount);
  }
}
