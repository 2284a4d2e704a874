package io.intervalkv.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.message.Reply;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each call that reports a version, against the time in the reply. */
class AcknowledgementDelayTest extends ScriptedSessionFixture {
  private static final long HOUR_MICROS = 3_600_000_000L;
  private static final long MAX_LEAD_MILLIS =
      (Limits.MAX_TIME_UNCERTAINTY_MICROS
              + Limits.MAX_VERSION_LEAD_MICROS
              + Limits.MAX_CLOCK_JUMP_MICROS)
          / 1000;

  enum CallKind {
    COMMIT,
    READ,
    SCAN,
    SNAPSHOT_READ,
    OUTCOME_QUERY,
    PIN_CREATION
  }

  @BeforeEach
  void setClock() {
    loop.setWallClockMicros(1_800_000_000_000_000L);
  }

  @ParameterizedTest
  @EnumSource
  void doesNotWaitForVersionInThePast(CallKind kind) {
    assertThat(answerCall(kind, -1)).isCompleted();
  }

  @ParameterizedTest
  @EnumSource
  void waitsForTheVersionWhateverTheClientClockShows(CallKind kind) {
    cluster.clockOffsetMicrosByNodeId.put(1, -HOUR_MICROS);
    CompletableFuture<?> result = answerCall(kind, 60_000);
    // The monotonic clock of the client may run 1/7 faster than the cluster time.
    loop.advanceMillis(68);
    assertThat(result).isNotDone();
    loop.advanceMillis(2);
    assertThat(result).isCompleted();
  }

  @ParameterizedTest
  @EnumSource
  void waitsOnlyOnceAndAtMostTheMaxLeadForVersionsFarInTheFuture(CallKind kind) {
    CompletableFuture<?> result = answerCall(kind, HOUR_MICROS);
    long maxDelayMillis = MAX_LEAD_MILLIS * 8 / 7 + 2;
    loop.advanceMillis(maxDelayMillis);
    assertThat(result).isCompleted();
    assertThat(answerCall(kind, HOUR_MICROS - maxDelayMillis * 1000)).isCompleted();
  }

  /** The version then exceeds the maximum lead over the reply's time, although it is valid. */
  @ParameterizedTest
  @EnumSource
  void waitsForTheVersionOfAJumpedClockIfTheReplyingNodeLags(CallKind kind) {
    long lagMicros = 500_000;
    cluster.clockOffsetMicrosByNodeId.put(1, -lagMicros);
    CompletableFuture<?> result = answerCall(kind, lagMicros + Limits.MAX_CLOCK_JUMP_MICROS);
    loop.advanceMillis(Limits.MAX_CLOCK_JUMP_MICROS / 1000);
    assertThat(result).isNotDone();
    loop.advanceMillis(900);
    assertThat(result).isCompleted();
  }

  @ParameterizedTest
  @EnumSource
  void acknowledgesNothingIfTheSessionClosesDuringTheDelay(CallKind kind) {
    CompletableFuture<?> result = answerCall(kind, 50_000);
    database.close();
    loop.advanceMillis(1);
    if (kind == CallKind.COMMIT) {
      assertThat(result).isCompletedWithValueMatching(CommitResult.Unknown.class::isInstance);
    } else {
      assertThat(result).isCompletedExceptionally();
    }
  }

  @ParameterizedTest
  @EnumSource
  void acknowledgesNothingIfTheTimeoutExpiresDuringTheDelay(CallKind kind) {
    Database session =
        getResult(
            Database.connectOnLoop(
                loop,
                cluster,
                cluster.getSeeds(),
                DatabaseOptions.DEFAULT.withTimeout(Duration.ofSeconds(1))));
    CompletableFuture<?> result = answerCall(session, kind, 3_000_000);
    loop.advanceMillis(990);
    assertThat(result).isNotDone();
    loop.advanceMillis(20);
    String message = "before the cluster time passed the version";
    if (kind == CallKind.COMMIT) {
      assertThat(getResult(result))
          .isInstanceOfSatisfying(
              CommitResult.Unknown.class,
              unknown -> assertThat(unknown.detail()).contains(message));
    } else {
      assertThat(result)
          .failsWithin(Duration.ZERO)
          .withThrowableThat()
          .withMessageContaining(message);
    }
  }

  @Test
  void waitsAgainAfterWrongClockIsCorrected() {
    cluster.clockOffsetMicrosByNodeId.put(1, HOUR_MICROS);
    assertThat(answerCall(CallKind.OUTCOME_QUERY, -HOUR_MICROS)).isCompleted();
    cluster.clockOffsetMicrosByNodeId.clear();
    loop.advanceMillis(1000);
    assertThat(answerCall(CallKind.COMMIT, 10_000)).isNotDone();
  }

  /** Returns on arrival of the reply, whose version is {@code leadMicros} above its time. */
  private CompletableFuture<?> answerCall(CallKind kind, long leadMicros) {
    return answerCall(database, kind, leadMicros);
  }

  private CompletableFuture<?> answerCall(Database session, CallKind kind, long leadMicros) {
    cluster.script =
        call -> {
          if (call.getRequest().hasReply()) {
            long nodeMicros =
                loop.getWallClockMicros()
                    + cluster.clockOffsetMicrosByNodeId.getOrDefault(call.nodeId(), 0L);
            call.sendReply(createReply(kind, nodeMicros + leadMicros));
          }
        };
    CompletableFuture<?> result = startCall(session, kind);
    loop.advanceMillis(1);
    return result;
  }

  private CompletableFuture<?> startCall(Database session, CallKind kind) {
    Transaction transaction = session.beginTransaction();
    return switch (kind) {
      case COMMIT -> {
        transaction.put(KEY_1, VALUE);
        yield transaction.commitAsync();
      }
      case READ -> transaction.getAsync(KEY_1);
      case SCAN -> transaction.scanAsync(ScanQuery.of(KEY_1));
      case SNAPSHOT_READ ->
          session
              .beginSnapshotTransaction(TransactionOptions.DEFAULT, SnapshotFreshness.FIRST_READ)
              .getAsync(KEY_1);
      case OUTCOME_QUERY ->
          session.getOutcomeAsync(
              new TransactionId(cluster.map.getClusterId(), new AttemptId(1, 2, 3)));
      case PIN_CREATION -> session.pinSnapshotAsync(Duration.ofMinutes(1));
    };
  }

  private static Reply createReply(CallKind kind, long version) {
    return switch (kind) {
      case COMMIT -> new Reply.StateReply(createVote(version));
      case READ, SNAPSHOT_READ -> new Reply.ReadReply(List.of(createRead(version, version)));
      case SCAN -> new Reply.ScanReply(List.of(), null, version, version);
      case OUTCOME_QUERY -> new Reply.StateReply(new ParticipantState.Committed(version));
      case PIN_CREATION -> new Reply.PinReply(version);
    };
  }
}
