package io.intervalkv.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.DeferredReads;
import io.intervalkv.protocol.ParticipantState.Aborted;
import io.intervalkv.protocol.ParticipantState.Vote;
import io.intervalkv.protocol.message.KeyAccess;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.Request.Decide;
import io.intervalkv.protocol.message.Request.Prepare;
import io.intervalkv.transport.testing.ScriptedCluster.Call;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DeferredReadsTest extends ScriptedSessionFixture {
  private static final long VALID_THROUGH = 1000;

  /** Lets the session measure a round of votes. */
  private void commitFirstTransaction(int delayMillis) {
    Transaction transaction = database.beginTransaction();
    transaction.put(KEY_1, VALUE);
    var result = transaction.commitAsync();
    loop.advanceMillis(delayMillis);
    answerState(Prepare.class, 1, createVote(5));
    assertThat(getResult(result)).isEqualTo(new CommitResult.Committed(5));
    cluster.calls.clear();
  }

  /** Updates a key of shard 1, and only reads one of shard 2. */
  private CompletableFuture<CommitResult> startCommit(boolean isReadForUpdate, long validThrough) {
    Transaction transaction = database.beginTransaction();
    var values =
        isReadForUpdate
            ? transaction.getAllForUpdateAsync(List.of(KEY_1), List.of(KEY_2))
            : transaction.getAllAsync(List.of(KEY_1, KEY_2));
    answerRead(1, createRead(10, validThrough + 1));
    answerRead(2, createRead(20, validThrough));
    getResult(values);
    transaction.put(KEY_1, VALUE);
    return transaction.commitAsync();
  }

  private boolean hasPrepareForReader() {
    loop.advanceMillis(2);
    return cluster.getCalls(Prepare.class).stream().anyMatch(call -> call.getShardId() == 2);
  }

  @Test
  void commitsWithinTheValidityOfAReadWithoutItsShard() {
    commitFirstTransaction(0);
    var result = startCommit(true, VALID_THROUGH);
    Prepare prepare = answerState(Prepare.class, 1, new Vote(21, Vote.UNBOUNDED, 2000));

    assertThat(getResult(result)).isEqualTo(new CommitResult.Committed(VALID_THROUGH));
    assertThat(prepare.participants()).containsExactly(1, 2);
    assertThat(prepare.deferredReads()).isEqualTo(new DeferredReads(VALID_THROUGH, 0b10));
    assertThat(hasPrepareForReader()).isFalse();
    assertThat(cluster.getCalls(Decide.class)).map(Call::getShardId).containsExactly(1);
  }

  @Test
  void validatesTheReadIfAVoteStartsAboveItsValidity() {
    commitFirstTransaction(0);
    var result = startCommit(true, VALID_THROUGH);
    assertThat(hasPrepareForReader()).isFalse();
    answerState(Prepare.class, 1, createVote(VALID_THROUGH + 1));
    Prepare prepare = answerState(Prepare.class, 2, new Vote(21, Vote.UNBOUNDED, 2000));

    assertThat(getResult(result)).isEqualTo(new CommitResult.Committed(VALID_THROUGH + 1));
    assertThat(prepare.deferredReads()).isNull();
    assertThat(prepare.accesses()).containsExactly(new KeyAccess(KEY_2, 20, false, null));
    assertThat(cluster.getCalls(Decide.class)).map(Call::getShardId).containsExactly(1, 2);
  }

  @Test
  void abortsIfTheSecondRoundRejectsTheRead() {
    commitFirstTransaction(0);
    var result = startCommit(true, VALID_THROUGH);
    answerState(Prepare.class, 1, createVote(VALID_THROUGH + 1));
    answerState(Prepare.class, 2, new Aborted(AbortReason.STALE_READ, KEY_2));

    assertThat(getResult(result))
        .isEqualTo(new CommitResult.Aborted(AbortReason.STALE_READ, KEY_2, ""));
    assertThat(cluster.getCalls(Decide.class)).map(Call::getShardId).containsExactly(1);
  }

  @Test
  void defersNoReadBesideAWriteOfAnUnclaimedKey() {
    commitFirstTransaction(0);
    assertThat(startCommit(false, VALID_THROUGH)).isNotDone();
    assertThat(hasPrepareForReader()).isTrue();
  }

  @Test
  void defersNoReadOnASlowNetwork() {
    commitFirstTransaction(20);
    assertThat(startCommit(true, VALID_THROUGH)).isNotDone();
    assertThat(hasPrepareForReader()).isTrue();
  }

  @Test
  void defersReadsOnASlowNetworkOnlyAfterALongSeriesWithoutASecondRound() {
    commitFirstTransaction(20);
    assertThat(countDeferrals(/* startIndex= */ 1, /* lowerOffset= */ 0, /* delayMillis= */ 20))
        .isZero();
    assertThat(countDeferrals(/* startIndex= */ 201, /* lowerOffset= */ 0, /* delayMillis= */ 20))
        .isBetween(100, 150);
    assertThat(countDeferrals(/* startIndex= */ 401, /* lowerOffset= */ 1, /* delayMillis= */ 20))
        .isOne();
  }

  @Test
  void defersNoReadIfAnotherReaderOfAWrittenKeyIsAboveItsValidity() {
    commitFirstTransaction(0);
    Transaction transaction = database.beginTransaction();
    var values = transaction.getAllForUpdateAsync(List.of(KEY_1), List.of(KEY_2));
    answerRead(2, createRead(20, VALID_THROUGH));
    cluster
        .getCalls(Request.Read.class)
        .get(0)
        .sendReply(
            new Reply.ReadReply(List.of(createRead(10, VALID_THROUGH + 1)), false, VALID_THROUGH));
    getResult(values);
    transaction.put(KEY_1, VALUE);

    assertThat(transaction.commitAsync()).isNotDone();
    assertThat(hasPrepareForReader()).isTrue();
  }

  @Test
  void defersNoReadsWhileMostWouldNeedASecondRound() {
    commitFirstTransaction(0);
    assertThat(countDeferrals(/* startIndex= */ 1, /* lowerOffset= */ 1, /* delayMillis= */ 0))
        .isBetween(1, 15);
    assertThat(countDeferrals(/* startIndex= */ 201, /* lowerOffset= */ 0, /* delayMillis= */ 0))
        .isBetween(50, 150);
  }

  /** Commits 200 times, with a vote that starts {@code lowerOffset} above the read's validity. */
  private int countDeferrals(int startIndex, int lowerOffset, int delayMillis) {
    int deferralCount = 0;
    for (int index = startIndex; index < startIndex + 200; index++) {
      long validThrough = VALID_THROUGH + 10L * index;
      var result = startCommit(true, validThrough);
      loop.advanceMillis(delayMillis);
      Prepare prepare = answerState(Prepare.class, 1, createVote(validThrough + lowerOffset));
      deferralCount += prepare.deferredReads() == null ? 0 : 1;
      if (hasPrepareForReader()) {
        answerState(Prepare.class, 2, createVote(validThrough));
      }
      assertThat(getResult(result)).isInstanceOf(CommitResult.Committed.class);
      cluster.calls.clear();
    }
    return deferralCount;
  }
}
