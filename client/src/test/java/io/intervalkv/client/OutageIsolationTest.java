package io.intervalkv.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.protocol.message.ReadResult;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.Request.Prepare;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A held key, or the outage of shard 2, stops only the transactions that need it. */
class OutageIsolationTest extends ScriptedSessionFixture {
  private static final Reply ABSENT = new Reply.ReadReply(List.of(new ReadResult(null, 0, 0, 9)));

  @Test
  void retriesAConflictWhileOlderTransactionsRetryAHeldKey() {
    cluster.script =
        call -> {
          if (call.getRequest() instanceof Prepare prepare) {
            Key key = prepare.accesses().get(0).key();
            boolean isRejected = key.equals(KEY_2) || prepare.attemptNumber() == 1;
            call.sendReply(
                new Reply.StateReply(
                    isRejected
                        ? new ParticipantState.Aborted(AbortReason.WRITE_CONFLICT, key)
                        : createVote(5)));
          }
        };
    List<CompletableFuture<Boolean>> heldWrites =
        Stream.generate(() -> writeKey(KEY_2)).limit(100).toList();
    loop.advanceMillis(2000);

    var write = writeKey(KEY_1);
    loop.advanceMillis(100);

    assertThat(write).isCompletedWithValue(true);
    assertThat(heldWrites).noneMatch(CompletableFuture::isDone);
  }

  @Test
  void sendsNoPrepareForAnOutageThatWasKnownBeforeAnIdlePeriod() {
    answerReadsOf(1);
    var read = database.beginTransaction().getAsync(KEY_2);
    loop.advanceMillis(60_000);
    assertThat(read).isCompletedExceptionally();

    var commit = commitPuts(database.beginTransaction(), KEY_1, KEY_2);
    loop.advanceMillis(2000);

    assertAbortsWithoutPrepare(commit);
    answerReadsOf(1, 2);
    loop.advanceMillis(2000);
    assertThat(commitPuts(database.beginTransaction(), KEY_1, KEY_2)).isNotDone();
    takeCall(Prepare.class, 2);
  }

  @Test
  void detectsAnOutageFromACommitWithAShortTimeout() {
    serveFirstShard();
    TransactionOptions options = TransactionOptions.DEFAULT.withTimeout(Duration.ofMillis(200));
    var firstCommit = commitPuts(database.beginTransaction(options), KEY_1, KEY_2);
    loop.advanceMillis(2000);
    assertThat(getResult(firstCommit)).isInstanceOf(CommitResult.Unknown.class);
    cluster.calls.clear();

    assertAbortsWithoutPrepare(commitPuts(database.beginTransaction(options), KEY_1, KEY_2));
  }

  @Test
  void confirmsTheParticipantsOnlyIfEachHasJustReplied() {
    cluster.replyFormatVersion = FormatRange.VERSION_7;
    answerReadsOf(1, 2);
    getResult(database.beginTransaction().getAllAsync(List.of(KEY_1, KEY_2)));
    assertThat(commitPuts(database.beginTransaction(), KEY_1, KEY_2)).isNotDone();
    assertThat(answerState(Prepare.class, 1, createVote(5)).areParticipantsConfirmed()).isTrue();
    answerState(Prepare.class, 2, createVote(5));

    loop.advanceMillis(300);
    getResult(database.beginTransaction().getAsync(KEY_1));
    assertThat(commitPuts(database.beginTransaction(), KEY_1, KEY_2)).isNotDone();
    assertThat(answerState(Prepare.class, 1, createVote(5)).areParticipantsConfirmed()).isFalse();
  }

  @Test
  void runsARefusedBodyAgainOnlyAfterTheOutage() {
    serveFirstShard();
    assertThat(database.beginTransaction().getAsync(KEY_2)).isNotDone();
    loop.advanceMillis(2000);
    AtomicInteger attemptCount = new AtomicInteger();
    var call =
        database.runTransactionAsync(
            transaction -> {
              transaction.put(KEY_2, VALUE);
              return CompletableFuture.completedFuture(attemptCount.incrementAndGet());
            });
    loop.advanceMillis(5000);
    assertThat(attemptCount).hasValue(1);

    answerReadsOf(1, 2);
    loop.advanceMillis(1500);
    answerState(Prepare.class, 2, createVote(5));
    assertThat(getResult(call)).isEqualTo(2);
  }

  /** The calls wait for the outage in each order, and so do the calls that complete with them. */
  @ParameterizedTest
  @ValueSource(strings = {"together", "claim-first", "read-first", "scan"})
  void releasesTheIntentOfAHealthyShardWhileItsReadsWaitForAnOutage(String order) {
    answerReadsOf(1);
    assertThat(database.beginTransaction().getAsync(KEY_2)).isNotDone();
    loop.advanceMillis(2000);
    cluster.calls.clear();
    Transaction transaction = database.beginTransaction();

    CompletableFuture<?> read =
        switch (order) {
          case "together" -> transaction.getAllForUpdateAsync(List.of(KEY_1, KEY_2));
          case "claim-first" ->
              transaction
                  .getForUpdateAsync(KEY_1)
                  .thenCompose(value -> transaction.getAsync(KEY_2));
          case "read-first" ->
              CompletableFuture.allOf(
                  transaction.getAsync(KEY_2), transaction.getForUpdateAsync(KEY_1));
          default ->
              transaction
                  .getForUpdateAsync(KEY_1)
                  .thenCompose(value -> transaction.scanAsync(ScanQuery.of(KEY_2)));
        };
    loop.advanceMillis(5);

    assertThat(read).isNotDone();
    assertThat(cluster.getCalls(Request.UpdateIntents.class))
        .singleElement()
        .matches(call -> call.getShardId() == 1)
        .matches(call -> ((Request.UpdateIntents) call.getRequest()).isRelease());
  }

  @Test
  void releasesAnIntentBesideAnOutageOnlyAfterItsGrantAndThenCommits() {
    answerReadsOf(1);
    assertThat(database.beginTransaction().getAsync(KEY_2)).isNotDone();
    loop.advanceMillis(2000);
    cluster.calls.clear();
    answerReadsOf();
    Transaction transaction = database.beginTransaction();
    var read = transaction.getAllForUpdateAsync(List.of(KEY_1, KEY_2));
    loop.advanceMillis(10);
    assertThat(cluster.getCalls(Request.UpdateIntents.class)).isEmpty();

    takeCall(Request.Read.class, 1).sendReply(ABSENT);
    takeCall(Request.UpdateIntents.class, 1);

    answerReadsOf(1, 2);
    loop.advanceMillis(1500);
    assertThat(read).isCompleted();
    var commit = commitPuts(transaction, KEY_1, KEY_2);
    answerState(Prepare.class, 1, createVote(5));
    answerState(Prepare.class, 2, createVote(5));
    assertThat(getResult(commit)).isInstanceOf(CommitResult.Committed.class);
  }

  @Test
  void keepsAKnownOutageIfTheTimeQueryGoesToItsShard() {
    answerReadsOf(1);
    var read = database.beginTransaction().getAsync(KEY_2);
    loop.advanceMillis(60_000);
    assertThat(read).isCompletedExceptionally();

    var commit = commitPuts(database.beginTransaction(), KEY_2, KEY_1);
    loop.advanceMillis(2000);

    assertAbortsWithoutPrepare(commit);
  }

  @Test
  void holdsNoKeyForTheHomeShardOfAnEarlyIdAndThenAvoidsThatShard() {
    answerReadsOf(1);
    Transaction transaction =
        Stream.generate(database::beginTransaction)
            .filter(candidate -> findHomeShardId(candidate) == 2)
            .findFirst()
            .orElseThrow();

    var commit = commitPuts(transaction, KEY_1);
    loop.advanceMillis(2000);

    assertAbortsWithoutPrepare(commit);
    assertThat(Stream.generate(database::beginTransaction).limit(20).map(this::findHomeShardId))
        .containsOnly(1);
  }

  @Test
  void commitsEveryTransactionWhoseEarlyIdIsRequestedOffTheLoop() {
    serveFirstShard();
    for (int index = 0; index < 20; index++) {
      Transaction transaction = database.beginTransaction();
      getIdOnOtherThread(transaction);
      var commit = commitPuts(transaction, KEY_1);
      loop.advanceMillis(2000);
      assertThat(getResult(commit)).isInstanceOf(CommitResult.Committed.class);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void createsIdWithTheClusterTimeAfterAStepOfTheWallClock(boolean hasWrite) {
    serveFirstShard();
    long stepMicros = TimeUnit.HOURS.toMicros(2);
    loop.setWallClockMicros(loop.getWallClockMicros() + stepMicros);
    List.of(1, 2, 3).forEach(nodeId -> cluster.clockOffsetMicrosByNodeId.put(nodeId, -stepMicros));
    Transaction transaction = database.beginTransaction();
    if (hasWrite) {
      transaction.put(KEY_1, VALUE);
    }

    assertThat(getIdOnOtherThread(transaction).attemptId().creationMicros())
        .isLessThanOrEqualTo(loop.getWallClockMicros() - stepMicros);
  }

  private TransactionId getIdOnOtherThread(Transaction transaction) {
    FutureTask<TransactionId> call = new FutureTask<>(transaction::getId);
    Thread caller = new Thread(call);
    caller.start();
    // The simulated time must not pass before the call has reached the loop.
    while (caller.isAlive() && caller.getState() != Thread.State.TIMED_WAITING) {
      Thread.onSpinWait();
    }
    loop.advanceMillis(5000);
    return assertDoesNotThrow(() -> call.get(1, TimeUnit.MINUTES));
  }

  private void serveFirstShard() {
    cluster.script =
        call -> {
          if (call.getShardId() == 1) {
            call.sendReply(
                call.getRequest() instanceof Prepare
                    ? new Reply.StateReply(createVote(5))
                    : ABSENT);
          }
        };
  }

  @Test
  void selectsAShardThatHasJustRepliedForAnEarlyId() {
    serveFirstShard();
    getResult(database.beginTransaction().getAsync(KEY_1));

    assertThat(Stream.generate(database::beginTransaction).limit(20).map(this::findHomeShardId))
        .containsOnly(1);
  }

  @Test
  @ExpectedToFail(
      value = "on the event loop, an early id can select a shard in an undetected outage",
      withExceptions = AssertionError.class)
  void commitsEveryTransactionWithAnEarlyIdOnAnAvailableShard() {
    serveFirstShard();
    List<Transaction> transactions = Stream.generate(database::beginTransaction).limit(20).toList();
    transactions.forEach(Transaction::getId);

    var commits = transactions.stream().map(transaction -> commitPuts(transaction, KEY_1)).toList();
    loop.advanceMillis(2000);

    assertThat(commits).map(this::getResult).allMatch(CommitResult.Committed.class::isInstance);
  }

  private int findHomeShardId(Transaction transaction) {
    return cluster.map.findShard(transaction.getId().attemptId().homePosition()).shardId();
  }

  private void answerReadsOf(Integer... shardIds) {
    cluster.script =
        call -> {
          if (call.getRequest() instanceof Request.Read
              && List.of(shardIds).contains(call.getShardId())) {
            call.sendReply(ABSENT);
          }
        };
  }

  private void assertAbortsWithoutPrepare(CompletableFuture<CommitResult> commit) {
    assertThat(cluster.getCalls(Prepare.class)).isEmpty();
    assertThat(((CommitResult.Aborted) getResult(commit)).reason())
        .isEqualTo(AbortReason.SHARD_UNAVAILABLE);
  }

  private static CompletableFuture<CommitResult> commitPuts(Transaction transaction, Key... keys) {
    List.of(keys).forEach(key -> transaction.put(key, VALUE));
    return transaction.commitAsync();
  }

  private CompletableFuture<Boolean> writeKey(Key key) {
    return database.runTransactionAsync(
        transaction -> {
          transaction.put(key, VALUE);
          return CompletableFuture.completedFuture(true);
        });
  }
}
