package io.intervalkv.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.message.ReadResult;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.transport.testing.ScriptedCluster.Call;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** An application's error fails only its call, and an internal one stops the session at once. */
class FailureIsolationTest extends ScriptedSessionFixture {
  private static final ReadResult ABSENT = new ReadResult(null, 0, 0, 9);

  @Test
  void abortsALargeTransactionWhoseAddFails() {
    Transaction transaction = database.beginTransaction();
    var read = transaction.getCounterAsync(KEY_1);
    answerRead(1, ABSENT);
    assertThat(getResult(read)).isEmpty();
    transaction.add(KEY_1, 1, 0, 10);
    transaction.put(KEY_2, new byte[128 * 1024]);

    assertThat(getResult(transaction.commitAsync()))
        .isInstanceOfSatisfying(
            CommitResult.Aborted.class,
            aborted -> assertThat(aborted.reason()).isEqualTo(AbortReason.COUNTER_ABSENT));
    assertSessionReads();
  }

  @Test
  void failsOnlyTheReadWhoseSizeListenerThrowsAnError() {
    AssertionError error = new AssertionError("quota");
    TransactionOptions options =
        TransactionOptions.DEFAULT.withReadSizeListener(
            sizeBytes -> {
              throw error;
            });
    for (ReadView view :
        List.of(
            database.beginTransaction(options),
            database.beginSnapshotTransaction(options, SnapshotFreshness.FIRST_READ))) {
      var read = view.getAsync(KEY_1);
      answerRead(1, ABSENT);
      assertThatThrownBy(() -> getResult(read)).cause().isSameAs(error);
    }
    assertSessionReads();
  }

  @Test
  void survivesAStackOverflowAtEachDepthOfACall() {
    assertSessionReads(); // Initializes the classes, which an overflow would make unusable.
    List<CompletableFuture<?>> reads = new ArrayList<>();

    StackOverflows.runAtEachDepth(() -> reads.add(database.beginTransaction().getAsync(KEY_2)));

    answerRead(2, ABSENT);
    assertSessionReads();
    assertThat(reads).singleElement().matches(read -> !read.isCompletedExceptionally());
  }

  @Test
  void reportsTheIdOfACommitAndSendsNothingMoreAfterAnInternalError() {
    var commit =
        database.runTransactionAsync(
            transaction -> {
              transaction.put(KEY_2, VALUE);
              return CompletableFuture.completedFuture(true);
            });
    Call prepare = takeCall(Request.Prepare.class, 2);
    var read = database.beginTransaction().getAsync(KEY_1);
    answerRead(1, new ReadResult(new byte[0], 1, 1, 1)); // A value must have a type tag.
    prepare.sendReply(new Reply.StateReply(createVote(5)));

    assertThatThrownBy(() -> loop.advanceMillis(2)).isInstanceOf(RuntimeException.class);

    assertThatThrownBy(() -> getResult(read)).hasCauseInstanceOf(InternalError.class);
    assertThatThrownBy(() -> getResult(commit))
        .cause()
        .isInstanceOfSatisfying(
            OutcomeUnknownException.class,
            unknown ->
                assertThat(unknown.getTransactionId().attemptId())
                    .isEqualTo(((Request.Prepare) prepare.getRequest()).id()));
    loop.advanceMillis(1000);
    assertThat(cluster.calls).isEmpty();
  }

  @Test
  void readsAKeyAgainThatAFailedCallDidNotReturn() {
    Transaction transaction = database.beginTransaction();
    transaction.add(KEY_1, 1, 0, 10);
    var failedRead = transaction.getAllVersionedAsync(List.of(KEY_1, KEY_2));
    answerRead(1, ABSENT);
    answerRead(2, createRead(1, 9));
    assertThatThrownBy(() -> getResult(failedRead)).hasCauseInstanceOf(CounterException.class);

    var read = transaction.getAsync(KEY_2);
    answerRead(2, createRead(7, 9));

    assertThat(getResult(read)).contains(new byte[] {7});
  }

  @Test
  void selectsNoSnapshotVersionInAFailedFirstRead() {
    SnapshotTransaction snapshot =
        database.beginSnapshotTransaction(TransactionOptions.DEFAULT, SnapshotFreshness.FIRST_READ);
    var failedRead = snapshot.getAllAsync(List.of(KEY_1, KEY_2));
    answerRead(1, createRead(1, 3));
    answerRead(2, createRead(7, 9));
    loop.advanceMillis(11_000);
    assertThat(failedRead).isCompletedExceptionally();
    cluster.calls.clear();

    var read = snapshot.getAsync(KEY_2);
    answerRead(2, createRead(20, 29));

    assertThat(getResult(read)).contains(new byte[] {20});
  }

  @Test
  void endsAReadByItsOwnTimeoutAlthoughALaterOneJoinsIt() {
    Transaction transaction =
        database.beginTransaction(TransactionOptions.DEFAULT.withTimeout(Duration.ofSeconds(1)));
    var firstRead = transaction.getAsync(KEY_1);
    loop.advanceMillis(900);
    var secondRead = transaction.getAsync(KEY_2);
    answerRead(1, ABSENT);

    loop.advanceMillis(200);

    assertThat(List.of(firstRead, secondRead)).allMatch(CompletableFuture::isDone);
  }

  private void assertSessionReads() {
    var read = database.beginTransaction().getAsync(KEY_1);
    answerRead(1, ABSENT);
    assertThat(getResult(read)).isEmpty();
  }
}
