package io.intervalkv.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.message.ReadResult;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.Request.Prepare;
import io.intervalkv.protocol.message.Request.UpdateIntents;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A handle rolls back all of its transactions, and returns true only if none of them commits. */
class CancellationHandleTest extends ScriptedSessionFixture {
  private final CancellationHandle handle = new CancellationHandle();
  private final TransactionOptions options =
      TransactionOptions.DEFAULT.withCancellationHandle(handle).withTag("booking");
  private final CompletableFuture<Boolean> serviceReply = new CompletableFuture<>();
  private int bodyRunCount;

  @Test
  void rollsBackRunningAndLaterTransactionsAndReleasesTheirIntents() {
    var claim =
        database.runTransactionAsync(
            options,
            transaction -> transaction.getForUpdateAsync(KEY_1).thenCompose(value -> serviceReply));
    var booking = startBooking(options);
    var laterBooking =
        CompletableFuture.allOf(serviceReply).thenCompose(reply -> startBooking(options));
    answerRead(1, createRead(1, 9));
    loop.advanceMillis(2);

    assertThat(handle.cancel()).isTrue();

    assertThat(((UpdateIntents) takeCall(UpdateIntents.class, 1).getRequest()).isRelease())
        .isTrue();
    assertThat(List.of(claim, booking)).allMatch(CompletableFuture::isCancelled);
    assertNoPrepareFollows();
    assertThatThrownBy(laterBooking::join).hasCauseInstanceOf(CancellationException.class);
    assertThat(bodyRunCount).isEqualTo(1);
    assertThat(handle.cancel()).isTrue();
  }

  @Test
  void leavesATransactionWithoutTheHandle() {
    var booking = startBooking(TransactionOptions.DEFAULT);

    assertThat(handle.cancel()).isTrue();

    serviceReply.complete(true);
    answerState(Prepare.class, 2, createVote(5));
    assertThat(getResult(booking)).isTrue();
  }

  @Test
  void returnsFalseDuringAndAfterACommit() {
    serviceReply.complete(true);
    var booking = startBooking(options);
    var prepare = takeCall(Prepare.class, 2);
    var otherBooking = startBooking(options);

    assertThat(handle.cancel()).isFalse();

    prepare.sendReply(new Reply.StateReply(createVote(5)));
    assertThat(getResult(booking)).isTrue();
    assertThat(otherBooking).isCancelled();
    assertThat(handle.cancel()).isFalse();
  }

  @Test
  void doesNotRetryACommitThatAbortsAfterTheCancellation() {
    serviceReply.complete(true);
    var booking = startBooking(options);
    var prepare = takeCall(Prepare.class, 2);
    assertThat(handle.cancel()).isFalse();

    prepare.sendReply(new Reply.StateReply(ParticipantState.Aborted.UNSPECIFIED));

    assertNoPrepareFollows();
    assertThat(booking).isCancelled();
    assertThat(bodyRunCount).isEqualTo(1);
    assertThat(handle.cancel()).isTrue();
  }

  @Test
  void abortsOpenTransactionsWithAndWithoutAPendingRead() {
    Transaction readingTransaction = database.beginTransaction(options);
    Transaction idleTransaction = database.beginTransaction(options);
    readingTransaction.put(KEY_2, VALUE);
    idleTransaction.put(KEY_2, VALUE);
    var read = readingTransaction.getAsync(KEY_1);
    loop.advanceMillis(2);

    assertThat(handle.cancel()).isTrue();

    assertThatThrownBy(() -> getResult(read)).hasCauseInstanceOf(TransactionAbortedException.class);
    assertThat(getResult(readingTransaction.commitAsync()))
        .isInstanceOf(CommitResult.Aborted.class);
    assertThat(getResult(idleTransaction.commitAsync())).isInstanceOf(CommitResult.Aborted.class);
    assertThatThrownBy(() -> database.beginTransaction(options))
        .isInstanceOf(CancellationException.class);
    assertNoPrepareFollows();
  }

  @Test
  void returnsFalseAfterTheCommitOfAnOpenTransaction() {
    Transaction transaction = database.beginTransaction(options);
    transaction.put(KEY_2, VALUE);
    var commit = transaction.commitAsync();
    answerState(Prepare.class, 2, createVote(5));
    assertThat(getResult(commit)).isEqualTo(new CommitResult.Committed(5));

    assertThat(handle.cancel()).isFalse();
  }

  @Test
  void endsTheReadsOfASnapshot() {
    var snapshot = database.beginSnapshotTransaction(options, SnapshotFreshness.FIRST_READ);
    var read = snapshot.getAsync(KEY_1);
    loop.advanceMillis(2);

    assertThat(handle.cancel()).isTrue();

    assertThat(List.of(read, snapshot.getAsync(KEY_2))).allMatch(CompletableFuture::isCancelled);
  }

  /** An earlier call of the request may commit until the fence does. */
  @Test
  void fencesAnIdempotentCallBeforeItReportsTheCancellation() {
    cluster.script =
        call -> {
          if (call.getRequest() instanceof Request.Read read) {
            call.sendReply(
                new Reply.ReadReply(
                    Collections.nCopies(read.keys().size(), new ReadResult(null, 0, 0, 9))));
          }
        };
    var result =
        database.runTransactionAsync(
            options.withIdempotencyKey("scope", "name", VALUE),
            ResultCodec.STRING,
            transaction -> new CompletableFuture<String>());
    loop.advanceMillis(10);

    assertThat(handle.cancel()).isFalse();

    loop.advanceMillis(10);
    assertThat(result).isNotDone();
    assertThat(cluster.getCalls(Prepare.class))
        .isNotEmpty()
        .allSatisfy(call -> call.sendReply(new Reply.StateReply(createVote(15))));
    assertThatThrownBy(() -> getResult(result)).hasCauseInstanceOf(CancellationException.class);
  }

  private CompletableFuture<Boolean> startBooking(TransactionOptions bookingOptions) {
    return database.runTransactionAsync(
        bookingOptions,
        transaction -> {
          bodyRunCount++;
          transaction.put(KEY_2, VALUE);
          return serviceReply;
        });
  }

  private void assertNoPrepareFollows() {
    serviceReply.complete(true);
    loop.advanceMillis(1000);
    assertThat(cluster.getCalls(Prepare.class)).isEmpty();
  }
}
