package io.intervalkv.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SessionTokenTest extends ScriptedSessionFixture {
  private static final long FUTURE_VERSION = Long.MAX_VALUE / 2;

  enum TokenPath {
    TRANSACTION,
    SNAPSHOT,
    RUN_TRANSACTION
  }

  @ParameterizedTest
  @EnumSource
  void keepsTokenOfTransactionThatReadsNothing(TokenPath path) {
    switch (path) {
      case TRANSACTION -> passToken(70);
      case SNAPSHOT -> database.beginSnapshotTransaction(createOptions(70));
      case RUN_TRANSACTION ->
          getResult(
              database.runTransactionAsync(
                  createOptions(70), transaction -> CompletableFuture.completedFuture(1)));
    }
    assertThat(database.getSessionToken().version()).isEqualTo(70);
    var value =
        database
            .beginSnapshotTransaction(TransactionOptions.DEFAULT, SnapshotFreshness.FIRST_READ)
            .getAsync(KEY_1);
    assertThat(answerRead(1, createRead(5, 80)).sessionVersion()).isEqualTo(70);
    assertThat(getResult(value)).isPresent();
  }

  @Test
  void ordersBlindWriteAfterEarlierToken() {
    passToken(70);
    Transaction transaction = database.beginTransaction();
    transaction.put(KEY_1, VALUE);
    var result = transaction.commitAsync();
    assertThat(answerState(Request.Prepare.class, 1, createVote(71)).sessionVersion())
        .isEqualTo(70);
    assertThat(getResult(result)).isEqualTo(new CommitResult.Committed(71));
  }

  @Test
  void replacesRefusedTokenByVersionOfAllShardsAndKeepsLaterToken() {
    var refused = database.beginTransaction(createOptions(FUTURE_VERSION)).getAsync(KEY_1);
    takeCall(Request.Read.class, 1).sendReply(new Reply.Failure(ErrorCode.FUTURE_VERSION, "ahead"));
    assertThatThrownBy(() -> getResult(refused)).hasMessageContaining("FUTURE_VERSION");

    var value = database.beginTransaction().getAsync(KEY_1);
    answerVersionQuery(1, 40);
    passToken(70);
    answerVersionQuery(2, 60);
    assertThat(answerRead(1, createRead(5, 80)).sessionVersion()).isEqualTo(60);
    assertThat(getResult(value)).isPresent();
    assertThat(database.getSessionToken().version()).isEqualTo(70);
  }

  @Test
  void repeatsReadThatIsRefusedForTheVersionOfAnotherShard() {
    Transaction transaction = database.beginTransaction();
    var firstValue = transaction.getAsync(KEY_1);
    answerRead(1, createRead(FUTURE_VERSION, FUTURE_VERSION));
    loop.advanceMillis(4900);
    assertThat(getResult(firstValue)).isPresent();

    var secondValue = transaction.getAsync(KEY_2);
    takeCall(Request.Read.class, 2).sendReply(new Reply.Failure(ErrorCode.FUTURE_VERSION, "ahead"));
    assertThat(answerRead(2, createRead(5, FUTURE_VERSION)).sessionVersion())
        .isEqualTo(FUTURE_VERSION);
    assertThat(getResult(secondValue)).isPresent();
  }

  @Test
  void keepsFutureTokenWhileAShardDoesNotAnswer() {
    passToken(FUTURE_VERSION);
    var value =
        database
            .beginTransaction(TransactionOptions.DEFAULT.withTimeout(Duration.ofMillis(20)))
            .getAsync(KEY_1);
    answerVersionQuery(1, 40);
    loop.advanceMillis(8);
    assertThat(answerRead(1, createRead(5, FUTURE_VERSION)).sessionVersion())
        .isEqualTo(FUTURE_VERSION);
    assertThat(value).isNotDone();
    assertThat(database.getSessionToken().version()).isEqualTo(FUTURE_VERSION);
  }

  @Test
  void doesNotPassTokenToOtherCallersOfSharedSession() {
    Database shared =
        getResult(
            Database.connectOnLoop(
                loop, cluster, cluster.getSeeds(), DatabaseOptions.DEFAULT.withSharedSession()));
    shared.beginTransaction(createOptions(FUTURE_VERSION)).rollback();
    assertThat(shared.getSessionToken().version()).isZero();
  }

  @Test
  void refusesTokenOfAnotherCluster() {
    SessionToken token = new SessionToken(cluster.map.getClusterId() + 1, 1);
    assertThatThrownBy(
            () -> database.beginTransaction(TransactionOptions.DEFAULT.withSessionToken(token)))
        .hasMessageContaining("belongs to cluster");
    assertThat(database.getSessionToken().version()).isZero();
  }

  private void passToken(long version) {
    database.beginTransaction(createOptions(version)).rollback();
  }

  private TransactionOptions createOptions(long tokenVersion) {
    return TransactionOptions.DEFAULT.withSessionToken(
        new SessionToken(cluster.map.getClusterId(), tokenVersion));
  }
}
