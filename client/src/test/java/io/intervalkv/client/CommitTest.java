package io.intervalkv.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.ParticipantState.Aborted;
import io.intervalkv.protocol.ParticipantState.Committed;
import io.intervalkv.protocol.ParticipantState.Forgotten;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.KeyAccess;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.protocol.message.Request.Decide;
import io.intervalkv.protocol.message.Request.GetOutcome;
import io.intervalkv.protocol.message.Request.Prepare;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CommitTest extends ScriptedSessionFixture {
  private final Transaction transaction = database.beginTransaction();

  @Test
  void commitsAndSendsTheDecisionBeforeACallbackCanCloseTheSession() {
    var value = transaction.getAsync(KEY_2);
    answerRead(2, createRead(10, 20));
    getResult(value);
    transaction.put(KEY_1, VALUE);
    var result = transaction.commitAsync().whenComplete((ignored, error) -> database.close());
    answerState(Prepare.class, 1, new ParticipantState.Vote(30, 99, 50));
    Prepare prepare = answerState(Prepare.class, 2, new ParticipantState.Vote(11, 99, 60));
    assertThat(getResult(result)).isEqualTo(new CommitResult.Committed(50));
    assertThat(prepare.participants()).containsExactly(1, 2);
    assertThat(prepare.sessionVersion()).isEqualTo(10);
    assertThat(prepare.accesses()).containsExactly(new KeyAccess(KEY_2, 10, false, null));
    assertThat(prepare.id().homePosition()).isEqualTo(KEY_2.getHashPosition());
    assertThat(cluster.getCalls(Decide.class)).hasSize(2);
    assertThat(database.getSessionToken().version()).isEqualTo(50);
  }

  @Test
  void reportsTheCommitAlthoughTheResultListenerThrows() {
    transaction.setResultListener(
        ignored -> {
          throw new IllegalStateException("injected listener failure");
        });
    transaction.put(KEY_1, VALUE);
    var result = transaction.commitAsync();
    answerState(Prepare.class, 1, createVote(5));
    assertThat(getResult(result)).isEqualTo(new CommitResult.Committed(5));
  }

  @Test
  void preparesAHomeShardThatHasNoAccesses() {
    int homeShardId =
        cluster.map.findShard(transaction.getId().attemptId().homePosition()).shardId();
    transaction.put(homeShardId == 1 ? KEY_2 : KEY_1, VALUE);
    var result = transaction.commitAsync();
    answerRead(homeShardId, createRead(1, 1));
    answerState(Prepare.class, 3 - homeShardId, createVote(5));
    assertThat(answerState(Prepare.class, homeShardId, createVote(6)).accesses()).isEmpty();
    assertThat(getResult(result)).isEqualTo(new CommitResult.Committed(6));
  }

  @Test
  void abortsOnOneRejectionAndRepeatsTheDecisionForALateVote() {
    var result = commitOnBothShards(transaction);
    answerState(Prepare.class, 1, new Aborted(AbortReason.WRITE_CONFLICT, KEY_1));
    assertThat(getResult(result))
        .isEqualTo(new CommitResult.Aborted(AbortReason.WRITE_CONFLICT, KEY_1, ""));
    loop.advanceMillis(100);
    answerState(Prepare.class, 2, createVote(5));
    loop.advanceMillis(2);
    assertThat(cluster.getCalls(Decide.class))
        .extracting(call -> call.getShardId())
        .containsExactly(2, 2);
  }

  @Test
  void neverAbortsOnATimeoutAndLearnsTheOutcomeLater() {
    var result = commitOnBothShards(transaction);
    answerState(Prepare.class, 1, createVote(5));
    loop.advanceMillis(10_010);
    TransactionId id = ((CommitResult.Unknown) getResult(result)).id();
    assertThat(cluster.getCalls(Decide.class)).isEmpty();
    var outcome = database.getOutcomeAsync(TransactionId.parse(id.toString()));
    assertThat(answerState(GetOutcome.class, 1, new Committed(9)).id()).isEqualTo(id.attemptId());
    assertThat(getResult(outcome)).isEqualTo(new CommitResult.Committed(9));
    assertThat(database.getSessionToken().version()).isEqualTo(9);
  }

  @Test
  void forcesTheVoteAfterAFailureReply() {
    var result = commitOnBothShards(transaction);
    answerState(Prepare.class, 1, createVote(5));
    takeCall(Prepare.class, 2).sendReply(new Reply.Failure(ErrorCode.FUTURE_VERSION, "ahead"));
    answerState(Request.Resolve.class, 2, createVote(7));
    assertThat(getResult(result)).isEqualTo(new CommitResult.Committed(7));
  }

  @Test
  void asksTheHomeShardAfterForgotten() {
    var result = commitOnBothShards(transaction);
    answerState(Prepare.class, 2, new Forgotten());
    answerState(GetOutcome.class, 1, new Committed(8));
    assertThat(getResult(result)).isEqualTo(new CommitResult.Committed(8));
    var outcome = database.getOutcomeAsync(transaction.getId());
    answerState(GetOutcome.class, 1, new Forgotten());
    assertThatThrownBy(() -> getResult(outcome)).hasCauseInstanceOf(OutcomeExpiredException.class);
  }

  @Test
  void preparesNowhereIfAShardIsUnavailable() {
    var value = transaction.getAsync(KEY_2);
    loop.advanceMillis(1500);
    assertThat(value).isNotDone();
    var result = (CommitResult.Aborted) getResult(commitOnBothShards(database.beginTransaction()));
    assertThat(result.reason()).isEqualTo(AbortReason.SHARD_UNAVAILABLE);
    assertThat(cluster.getCalls(Prepare.class)).isEmpty();
  }

  @Test
  void abortsAnAttemptPastTheDurationLimit() {
    loop.advanceMillis(30_001);
    var result = (CommitResult.Aborted) getResult(commitOnBothShards(transaction));
    assertThat(result.reason()).isEqualTo(AbortReason.TRANSACTION_TOO_OLD);
    assertThatThrownBy(() -> transaction.put(KEY_1, VALUE))
        .hasMessageContaining("already committed");
  }

  @Test
  void reportsUnknownIfTheSessionClosesDuringTheCommit() {
    var result = commitOnBothShards(transaction);
    loop.advanceMillis(2);
    database.close();
    assertThat(getResult(result).getStatus()).isEqualTo(CommitResult.Status.UNKNOWN);
  }

  private static CompletableFuture<CommitResult> commitOnBothShards(Transaction writer) {
    writer.put(KEY_1, VALUE);
    writer.put(KEY_2, VALUE);
    return writer.commitAsync();
  }
}
