package io.intervalkv.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.IntentClaim;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.transport.testing.ScriptedCluster;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A session whose reads of shard 1 have met a standing queue, and whose window is full. */
class AdmissionTest extends ScriptedSessionFixture {
  private static final TransactionOptions SHORT_TIMEOUT =
      TransactionOptions.DEFAULT.withTimeout(Duration.ofMillis(30));

  @BeforeEach
  @SuppressWarnings("FutureReturnValueIgnored") // These reads only occupy the window.
  void fillWindow() {
    moveShard2ToNode2();
    readWithDelay(0, 20);
    cluster.areNodesSaturated = true;
    readWithDelay(30, 20);
    for (int index = 0; index < 20; index++) {
      database.beginTransaction().getAsync(KEY_1);
    }
    loop.advanceMillis(2);
    assertThat(cluster.getCalls(Request.Read.class)).hasSizeBetween(1, 19);
    cluster.calls.clear();
  }

  @Test
  void refusesReadAndBlindWriteWithoutSendingThem() {
    CompletableFuture<?> read =
        database.runTransactionForResultAsync(
            SHORT_TIMEOUT, transaction -> transaction.getAsync(KEY_1));
    CompletableFuture<?> write =
        database.runTransactionForResultAsync(
            SHORT_TIMEOUT,
            transaction -> {
              transaction.put(KEY_1, VALUE);
              return CompletableFuture.completedFuture(true);
            });
    Transaction explicit = database.beginTransaction(SHORT_TIMEOUT);
    explicit.put(KEY_1, VALUE);
    CompletableFuture<CommitResult> commit = explicit.commitAsync();
    loop.advanceMillis(60);

    assertThatThrownBy(() -> getResult(read)).hasCauseInstanceOf(DatabaseOverloadedException.class);
    assertThatThrownBy(() -> getResult(write))
        .hasCauseInstanceOf(DatabaseOverloadedException.class);
    assertThat(((CommitResult.Aborted) getResult(commit)).reason())
        .isEqualTo(AbortReason.OVERLOADED);
    assertThat(cluster.getCalls(Request.Prepare.class)).isEmpty();
  }

  @Test
  void startsTransactionOnOtherEndpointAtOnce() {
    CompletableFuture<?> read = database.beginTransaction().getAsync(KEY_2);

    answerRead(2, createRead(1, 1));

    loop.advanceMillis(2);
    assertThat(read).isCompleted();
  }

  @Test
  @SuppressWarnings("FutureReturnValueIgnored") // These reads stay in the key's queue.
  void excludesTransactionsThatQueueForHotKeyFromWindow() {
    Set<Long> queuedOwnerIds = new HashSet<>();
    cluster.script =
        call -> {
          if (call.getRequest() instanceof Request.Read read && read.claim() != null) {
            if (read.claim().readMode() == IntentClaim.ReadMode.NEVER) {
              queuedOwnerIds.add(read.claim().ownerId());
            } else {
              call.sendReply(new Reply.KeyOverloaded(KEY_1, 90_000));
            }
          }
        };
    for (int index = 0; index < 50; index++) {
      database.beginTransaction().getAllForUpdateAsync(List.of(KEY_1, OTHER_KEY_1));
    }
    assertThat(queuedOwnerIds).isEmpty();

    loop.advanceMillis(550); // The permits that fill the window expire.

    assertThat(queuedOwnerIds).hasSize(50);
  }

  @Test
  void failsWaitingReadsAtRollbackAndAtClose() {
    Transaction transaction = database.beginTransaction();
    CompletableFuture<?> cancelledRead = transaction.getAsync(KEY_1);
    CompletableFuture<?> closedRead = database.beginTransaction().getAsync(KEY_1);

    transaction.rollback();
    assertThatThrownBy(() -> getResult(cancelledRead))
        .hasCauseInstanceOf(IllegalStateException.class);
    assertThat(closedRead).isNotDone();
    database.close();
    assertThatThrownBy(() -> getResult(closedRead)).hasCauseInstanceOf(IllegalStateException.class);
  }

  @Test
  void abortsWaitingCommitAtCloseWithoutATimer() {
    Transaction transaction = database.beginTransaction();
    transaction.put(KEY_1, VALUE);
    CompletableFuture<CommitResult> commit = transaction.commitAsync();

    database.close();
    // The session's own event loop terminates now, and discards its timers.
    loop.advanceMillis(0);

    assertThat(commit).isCompletedWithValueMatching(CommitResult.Aborted.class::isInstance);
  }

  private void moveShard2ToNode2() {
    Transaction transaction = database.beginTransaction();
    CompletableFuture<?> read = transaction.getAsync(KEY_2);
    takeCall(Request.Read.class, 2)
        .sendReply(new Reply.Failure(ErrorCode.NOT_LEADER, ScriptedCluster.getEndpoint(2), ""));
    answerRead(2, createRead(1, 1));
    getResult(read);
    transaction.rollback();
  }

  private void readWithDelay(int delayMillis, int readCount) {
    for (int index = 0; index < readCount; index++) {
      Transaction transaction = database.beginTransaction();
      CompletableFuture<?> read = transaction.getAsync(KEY_1);
      loop.advanceMillis(delayMillis);
      answerRead(1, createRead(1, 1));
      getResult(read);
      cluster.calls.clear(); // The copies that the router sent to followers.
      transaction.rollback();
    }
  }
}
