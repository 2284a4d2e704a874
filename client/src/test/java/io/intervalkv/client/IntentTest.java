package io.intervalkv.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.IntentClaim;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.Request.Prepare;
import io.intervalkv.protocol.message.Request.Read;
import io.intervalkv.protocol.message.Request.UpdateIntents;
import io.intervalkv.protocol.message.ScannedRow;
import io.intervalkv.transport.testing.ScriptedCluster;
import io.intervalkv.transport.testing.ScriptedCluster.Call;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class IntentTest extends ScriptedSessionFixture {
  private static final ParticipantState CONFLICT =
      new ParticipantState.Aborted(AbortReason.STALE_READ, KEY_1);

  private final Transaction transaction = database.beginTransaction();

  @Test
  void claimsInOneRoundAndLeavesTheReleaseToTheVotes() {
    var values = transaction.getAllForUpdateAsync(List.of(OTHER_KEY_1), List.of(KEY_1, KEY_2));
    Read claimed = answerRead(1, createRead(1, 9), createRead(2, 9));
    assertThat(claimed.keys()).containsExactly(OTHER_KEY_1, KEY_1);
    assertThat(claimed.claimedKeyCount()).isEqualTo(1);
    assertThat(answerRead(2, createRead(20, 29)).claim()).isNull();
    assertThat(answerRead(1, createRead(1, 20), createRead(2, 20)).claim()).isNull();
    assertThat(getResult(values))
        .map(value -> (int) value.orElseThrow()[0])
        .containsExactly(1, 2, 20);
    transaction.put(OTHER_KEY_1, VALUE);
    var result = transaction.commitAsync();
    assertThat(answerState(Prepare.class, 1, createVote(30)).intentOwnerId())
        .isEqualTo(getClaim(claimed).ownerId());
    answerState(Prepare.class, 2, createVote(30));
    assertThat(getResult(result)).isEqualTo(new CommitResult.Committed(30));
    assertThat(cluster.getCalls(UpdateIntents.class)).isEmpty();
  }

  @Test
  void releasesOnEveryEndingWithoutAVote() {
    List<Consumer<Transaction>> endings =
        List.of(Transaction::rollback, attempt -> getResult(attempt.commitAsync()));
    for (Consumer<Transaction> ending : endings) {
      Transaction attempt = database.beginTransaction();
      var value = attempt.getForUpdateAsync(KEY_1);
      Read read = answerRead(1, createRead(1, 9));
      getResult(value);
      ending.accept(attempt);
      assertReleased(1, read);
    }
    var failed =
        database.runTransactionAsync(
            attempt ->
                attempt
                    .getForUpdateAsync(KEY_1)
                    .thenCompose(value -> CompletableFuture.failedFuture(new IOException("body"))));
    assertReleased(1, answerRead(1, createRead(1, 9)));
    assertThat(failed).isCompletedExceptionally();

    transaction.put(KEY_1, VALUE);
    var abandoned = transaction.getForUpdateAsync(KEY_2);
    Read pending = (Read) takeCall(Read.class, 2).getRequest();
    var result = transaction.commitAsync();
    assertThat(answerState(Prepare.class, 1, createVote(30)).participants()).containsExactly(1);
    assertReleased(2, pending);
    assertThat(abandoned).isCompletedExceptionally();
    assertThat(getResult(result)).isEqualTo(new CommitResult.Committed(30));
  }

  @Test
  void queuesAloneForARefusedKeyAndRemembersIt() {
    var values = transaction.getAllForUpdateAsync(List.of(KEY_1, KEY_2));
    Read first = answerRead(1, createRead(1, 9));
    assertThat(getClaim(first).maxWaitMicros()).isEqualTo(20_000);
    takeCall(Read.class, 2).sendReply(new Reply.KeyOverloaded(KEY_2, 90_000));
    assertReleased(1, first);
    Call queued = takeCall(Read.class, 2);
    IntentClaim claim = getClaim((Read) queued.getRequest());
    assertThat(claim.maxWaitMicros()).isBetween(8_600_000, 8_750_000);
    assertThat(claim.isLongWait()).isTrue();
    assertThat(claim.ownerId()).isNotEqualTo(getClaim(first).ownerId());
    assertThat(cluster.getCalls(Read.class)).isEmpty();
    assertThat(claim.readMode()).isEqualTo(IntentClaim.ReadMode.NEVER);
    queued.sendReply(new Reply.ReadReply(List.of()));
    assertThat(getClaim(answerRead(1, createRead(6, 19))).maxWaitMicros()).isEqualTo(20_000);
    assertThat(getClaim(answerRead(2, createRead(5, 19))).ownerId()).isEqualTo(claim.ownerId());
    assertThat(getResult(values)).map(value -> (int) value.orElseThrow()[0]).containsExactly(6, 5);

    var later =
        database.runTransactionAsync(
            attempt -> attempt.getAllForUpdateAsync(List.of(KEY_1, KEY_2)));
    takeCall(Read.class, 2).sendReply(new Reply.KeyOverloaded(KEY_2, 9_000_000));
    assertThatThrownBy(() -> getResult(later))
        .cause()
        .isInstanceOfSatisfying(
            KeyOverloadedException.class, error -> assertThat(error.getKey()).isEqualTo(KEY_2));
    loop.advanceMillis(100);
    assertThat(cluster.getCalls(Read.class)).isEmpty();
  }

  @Test
  void queuesARetryForTheKeyOfItsConflictWithoutOtherIntents() {
    var result =
        database.runTransactionAsync(
            attempt ->
                attempt
                    .getAllAsync(List.of(KEY_1, KEY_2))
                    .thenRun(() -> List.of(KEY_1, KEY_2).forEach(key -> attempt.put(key, VALUE))));
    answerRead(1, createRead(1, 9));
    answerRead(2, createRead(1, 9));
    answerState(Prepare.class, 1, CONFLICT);
    loop.advanceMillis(2);

    Call queued = takeCall(Read.class, 1);
    assertThat(getClaim((Read) queued.getRequest()).readMode())
        .isEqualTo(IntentClaim.ReadMode.NEVER);
    assertThat(cluster.getCalls(Read.class)).isEmpty();
    queued.sendReply(new Reply.ReadReply(List.of()));
    assertThat(answerRead(2, createRead(1, 19)).claimedKeyCount()).isEqualTo(1);
    assertThat(result).isNotDone();
  }

  @Test
  void readsAllKeysAgainAfterGrantWithoutValues() {
    var values = transaction.getAllForUpdateAsync(List.of(KEY_1), List.of(KEY_2));
    answerRead(2, createRead(1, 9));
    IntentClaim claim = getClaim(answerRead(1));
    assertThat(claim.readMode()).isEqualTo(IntentClaim.ReadMode.UNLESS_QUEUED);
    assertThat(getClaim(answerRead(1, createRead(12, 19))).ownerId()).isEqualTo(claim.ownerId());
    assertThat(answerRead(2, createRead(11, 19)).atVersion()).isEqualTo(Read.LATEST);
    assertThat(getResult(values))
        .map(value -> (int) value.orElseThrow()[0])
        .containsExactly(12, 11);
    assertThat(cluster.getCalls(UpdateIntents.class)).isEmpty();
  }

  @Test
  void reportsClaimedKeyAsValidOnlyBelowAnyOwnCommit() {
    var values = transaction.getAllVersionedForUpdateAsync(List.of(KEY_1), List.of(KEY_2));
    answerRead(1, createRead(1, 9));
    answerRead(2, createRead(4, 8));
    assertThat(getResult(values)).map(VersionedValue::validThrough).containsExactly(4L, 8L);
    transaction.put(KEY_1, VALUE);
    var result = transaction.commitAsync();
    assertThat(answerState(Prepare.class, 1, createVote(5)).sessionVersion()).isEqualTo(4);
    assertThat(result).isNotDone();
  }

  @Test
  void remembersTheLongerQueueOfTwoRefusedKeys() {
    var values = transaction.getAllForUpdateAsync(List.of(KEY_1, KEY_2));
    answerRead(1, createRead(1, 9));
    takeCall(Read.class, 2).sendReply(new Reply.KeyOverloaded(KEY_2, 90_000));
    takeCall(Read.class, 2).sendReply(new Reply.ReadReply(List.of()));
    answerRead(2, createRead(2, 9));
    takeCall(Read.class, 1).sendReply(new Reply.KeyOverloaded(KEY_1, 30_000));
    takeCall(Read.class, 1).sendReply(new Reply.ReadReply(List.of()));
    answerRead(1, createRead(1, 9));
    assertThat(getClaim(answerRead(2, createRead(2, 9))).maxWaitMicros()).isEqualTo(20_000);
    assertThat(getResult(values)).hasSize(2);

    var later = database.beginTransaction().getAllForUpdateAsync(List.of(KEY_1, KEY_2));
    assertThat(((Read) takeCall(Read.class, 2).getRequest()).keys()).containsExactly(KEY_2);
    assertThat(cluster.getCalls(Read.class)).isEmpty();
    assertThat(later).isNotDone();
  }

  @Test
  void delaysClaimsOfTransactionThatReadsHotKeyUntilItHoldsAnIntent() {
    var refused = transaction.getForUpdateAsync(KEY_2);
    takeCall(Read.class, 2).sendReply(new Reply.KeyOverloaded(KEY_2, 90_000));
    assertThatThrownBy(() -> getResult(refused)).hasCauseInstanceOf(KeyOverloadedException.class);

    Transaction reader = database.beginTransaction();
    var values = reader.getAllForUpdateAsync(List.of(KEY_1), List.of(KEY_2));
    assertThat(getClaim(answerRead(1, createRead(1, 9))).queueDelayMicros()).isEqualTo(2_700_000);
    answerRead(2, createRead(1, 9));
    getResult(values);
    var value = reader.getForUpdateAsync(OTHER_KEY_1);
    assertThat(getClaim(answerRead(1, createRead(1, 9))).queueDelayMicros()).isZero();
    getResult(value);
  }

  @Test
  void doesNotRepeatAQueuedReadAtTheLeader() {
    cluster.script =
        call -> {
          if (call.nodeId() != 1) {
            call.sendReply(
                new Reply.Failure(ErrorCode.NOT_LEADER, ScriptedCluster.getEndpoint(1), ""));
          } else if (call.getRequest() instanceof Read read && read.claim() == null) {
            call.sendReply(new Reply.ReadReply(List.of(createRead(1, 9))));
          }
        };
    var value = transaction.getForUpdateAsync(KEY_1);
    loop.advanceMillis(4000);
    assertThat(value).isNotDone();
    assertThat(cluster.calls)
        .filteredOn(call -> call.nodeId() == 1 && ((Read) call.getRequest()).claim() != null)
        .hasSize(1);
    assertThat(cluster.countCalls(2)).isLessThan(60);
  }

  @Test
  void retriesClaimTheWrittenKeysAndThenAllKeysWithRenewals() {
    var result =
        database.runTransactionAsync(
            attempt ->
                attempt
                    .getAllAsync(List.of(KEY_1, OTHER_KEY_1))
                    .thenRun(() -> attempt.put(KEY_1, VALUE)));
    for (int claimedKeyCount = 0; claimedKeyCount < 2; claimedKeyCount++) {
      Read read = answerRead(1, createRead(1, 9), createRead(1, 9));
      assertThat(read.claimedKeyCount()).isEqualTo(claimedKeyCount);
      answerState(Prepare.class, 1, CONFLICT);
      loop.advanceMillis(2);
    }
    Call third = takeCall(Read.class, 1);
    Read read = (Read) third.getRequest();
    assertThat(read.claimedKeyCount()).isEqualTo(2);
    assertThat(getClaim(read).isRenewed()).isTrue();
    loop.advanceMillis(60);
    assertThat(takeCall(UpdateIntents.class, 1).getRequest())
        .isEqualTo(new UpdateIntents(getClaim(read).ownerId(), false));
    third.sendReply(new Reply.ReadReply(List.of(createRead(1, 9), createRead(1, 9))));
    answerState(Prepare.class, 1, createVote(10));
    getResult(result);
    loop.advanceMillis(200);
    assertThat(cluster.getCalls(UpdateIntents.class)).isEmpty();
  }

  @Test
  void claimsBlindWritesWithoutReadingThemAfterTwoConflicts() {
    var result =
        database.runTransactionAsync(
            transaction -> {
              transaction.put(KEY_1, VALUE);
              transaction.delete(OTHER_KEY_1);
              return CompletableFuture.completedFuture(true);
            });
    for (int index = 0; index < 2; index++) {
      answerState(
          Request.Prepare.class,
          1,
          new ParticipantState.Aborted(AbortReason.WRITE_CONFLICT, KEY_1));
      loop.advanceMillis(2);
    }

    Read read = answerRead(1);

    assertThat(read.keys()).containsExactlyInAnyOrder(KEY_1, OTHER_KEY_1);
    IntentClaim claim = Objects.requireNonNull(read.claim());
    assertThat(claim.readMode()).isEqualTo(IntentClaim.ReadMode.NEVER);
    assertThat(claim.getType(1, 2)).isEqualTo(IntentClaim.Type.EXCLUSIVE);
    answerState(Request.Prepare.class, 1, createVote(5));
    assertThat(getResult(result)).isTrue();
  }

  @Test
  void claimsBlindWritesAfterManyConflictsOnASlowLinkWithALongTimeout() {
    var result =
        database.runTransactionAsync(
            TransactionOptions.DEFAULT.withTimeout(Duration.ofHours(2)),
            transaction -> {
              transaction.put(KEY_1, VALUE);
              transaction.delete(OTHER_KEY_1);
              return CompletableFuture.completedFuture(true);
            });
    for (int conflictCount = 0; conflictCount < 2; conflictCount++) {
      answerState(Prepare.class, 1, CONFLICT);
      loop.advanceMillis(2);
    }
    Read claimingRead = answerRead(1);
    for (int conflictCount = 2; conflictCount < 40; conflictCount++) {
      Call prepare = takeCall(Prepare.class, 1);
      loop.advanceClocks(Duration.ofMillis(900));
      prepare.sendReply(new Reply.StateReply(CONFLICT));
      do {
        assertThat(result).isNotDone();
        loop.advanceMillis(1);
        // Removes the router's repetitions and probes.
        cluster.calls.removeIf(
            call -> !(call.getRequest() instanceof Read read) || read.claim() == null);
      } while (cluster.getCalls(Read.class).isEmpty());
      claimingRead = answerRead(1);
    }

    assertThat(getClaim(claimingRead).maxWaitMicros()).isEqualTo(Integer.MAX_VALUE);
  }

  @Test
  void renewsOnceMoreAfterALateTimer() {
    List<Transaction> attempts = new ArrayList<>();
    var result =
        database.runTransactionAsync(
            attempt -> {
              attempts.add(attempt);
              var update = attempt.getAsync(KEY_1).thenRun(() -> attempt.put(KEY_1, VALUE));
              return attempts.size() < 3 ? update : new CompletableFuture<Void>();
            });
    for (int conflictCount = 0; conflictCount < 2; conflictCount++) {
      answerRead(1, createRead(1, 9));
      answerState(Prepare.class, 1, CONFLICT);
      loop.advanceMillis(2);
    }
    answerRead(1, createRead(1, 9));

    loop.advanceClocks(Duration.ofMillis(100));

    assertRenewalCount(2);
    assertThat(result).isNotDone();
  }

  @Test
  void renewsIntentsOnlyAfterProgress() {
    List<Transaction> attempts = new ArrayList<>();
    var result =
        database.runTransactionAsync(
            attempt -> {
              attempts.add(attempt);
              var update = attempt.getAsync(KEY_1).thenRun(() -> attempt.put(KEY_1, VALUE));
              return attempts.size() < 3 ? update : new CompletableFuture<Void>();
            });
    for (int conflictCount = 0; conflictCount < 2; conflictCount++) {
      answerRead(1, createRead(1, 9));
      answerState(Prepare.class, 1, CONFLICT);
      loop.advanceMillis(2);
    }
    answerRead(1, createRead(1, 9));
    assertRenewalCount(1);

    Transaction third = attempts.get(2);
    third.put(KEY_1, VALUE);
    getResult(third.getAsync(KEY_1));
    assertRenewalCount(0);
    third.put(OTHER_KEY_1, VALUE);
    assertRenewalCount(1);

    var value = third.getAsync(KEY_2);
    Call slowRead = takeCall(Read.class, 2);
    assertRenewalCount(1);
    slowRead.sendReply(new Reply.ReadReply(List.of(createRead(1, 9))));
    getResult(value);
    assertRenewalCount(1);

    assertThat(scanFirstRow(third).claim()).isNotNull();
    assertRenewalCount(1);
    assertThat(scanFirstRow(third).claim()).isNull();
    assertRenewalCount(0);
    assertThat(result).isNotDone();
  }

  @Test
  void renewsIntentsForAsLongAsClaimMayBeQueued() {
    var result =
        database.runTransactionAsync(
            attempt ->
                attempt
                    .getAsync(KEY_1)
                    .thenRun(() -> attempt.put(OTHER_KEY_1, VALUE))
                    .thenCompose(unused -> attempt.getAsync(KEY_2)));
    for (int conflictCount = 0; conflictCount < 3; conflictCount++) {
      answerRead(1, createRead(1, 9));
      answerRead(2, createRead(1, 9));
      answerState(Prepare.class, 1, CONFLICT);
      answerState(Prepare.class, 2, CONFLICT);
      loop.advanceMillis(3);
    }
    answerRead(1, createRead(1, 9));
    IntentClaim claim = getClaim((Read) takeCall(Read.class, 2).getRequest());
    assertThat(claim.maxWaitMicros()).isEqualTo(160_000);

    loop.advanceMillis(1000);

    assertThat(cluster.getCalls(UpdateIntents.class))
        .filteredOn(
            call ->
                call.getShardId() == 1
                    && call.getRequest().equals(new UpdateIntents(claim.ownerId(), false)))
        .hasSize(3);
    assertThat(result).isNotDone();
  }

  private Request.Scan scanFirstRow(Transaction attempt) {
    var page = attempt.scanAsync(ScanQuery.of(KEY_2).withLimit(1));
    Call scan = takeCall(Request.Scan.class, 2);
    ScannedRow row = new ScannedRow(KEY_2, 1, createRead(1, 9).value());
    scan.sendReply(new Reply.ScanReply(List.of(row), KEY_2, 1, 9));
    getResult(page);
    return (Request.Scan) scan.getRequest();
  }

  /** Expects this many renewals on shard 1 within one renewal interval, and then no more. */
  private void assertRenewalCount(int expectedCount) {
    loop.advanceMillis(50);
    for (int index = 0; index < expectedCount; index++) {
      assertThat(((UpdateIntents) takeCall(UpdateIntents.class, 1).getRequest()).isRelease())
          .isFalse();
    }
    loop.advanceMillis(300);
    assertThat(cluster.getCalls(UpdateIntents.class)).noneMatch(call -> call.getShardId() == 1);
  }

  @Test
  void boundsTheRetriesOfASession() {
    cluster.script = call -> call.sendReply(new Reply.StateReply(CONFLICT));
    List<CompletableFuture<String>> results = new ArrayList<>();
    for (int index = 0; index < 1000; index++) {
      results.add(
          database.runTransactionAsync(
              attempt -> {
                attempt.put(KEY_1, VALUE);
                return CompletableFuture.completedFuture("");
              }));
    }
    loop.advanceMillis(10_100);
    assertThat(results).allMatch(CompletableFuture::isCompletedExceptionally);
    // Backoff alone would allow about 90 attempts per transaction.
    assertThat(cluster.getCalls(Prepare.class).size()).isBetween(2000, 2300);
  }

  private void assertReleased(int shardId, Read read) {
    assertThat(takeCall(UpdateIntents.class, shardId).getRequest())
        .isEqualTo(new UpdateIntents(getClaim(read).ownerId(), true));
  }

  private static IntentClaim getClaim(Read read) {
    return Objects.requireNonNull(read.claim());
  }
}
