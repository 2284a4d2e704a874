package io.intervalkv.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.message.ErrorCode;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.transport.testing.ScriptedCluster.Call;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Each call outside a read-write attempt, against each refusal that can end by itself. */
class TransientRefusalTest extends ScriptedSessionFixture {
  private static final long VERSION = 900;
  private static final Duration PIN_DURATION = Duration.ofMinutes(1);
  private static final long TIMEOUT_MILLIS = DatabaseOptions.DEFAULT.timeout().toMillis();
  private static final int STEP_MILLIS = 5;

  enum CallKind {
    SNAPSHOT_READ,
    SNAPSHOT_SCAN,
    PINNED_READ,
    ENUMERATION,
    PIN_CREATION,
    PIN_RENEWAL,
    OUTCOME_QUERY
  }

  static Stream<Arguments> listCases() {
    return Stream.of(
            ErrorCode.FUTURE_VERSION,
            ErrorCode.NOT_READY,
            ErrorCode.QUEUE_FULL,
            ErrorCode.LOG_BACKLOG,
            ErrorCode.WAIT_EXPIRED,
            ErrorCode.NOT_LEADER)
        .flatMap(code -> Arrays.stream(CallKind.values()).map(kind -> Arguments.of(kind, code)));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void succeedsWhenTheRefusalsEnd(CallKind kind, ErrorCode code) {
    CompletableFuture<?> result = startCall(kind);
    answerCalls(300, request -> new Reply.Failure(code, "scripted refusal"));
    assertThat(result).isNotDone();
    answerCalls(500, TransientRefusalTest::createResult);
    assertThat(result).isCompleted();
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void reportsUnavailabilityAtTheDeadline(CallKind kind, ErrorCode code) {
    CompletableFuture<?> result = startCall(kind);
    Function<Request, Reply> responder = request -> new Reply.Failure(code, "scripted refusal");
    answerCalls(TIMEOUT_MILLIS - 2 * STEP_MILLIS, responder);
    assertThat(result).isNotDone();
    answerCalls(6 * STEP_MILLIS, responder);
    assertThatThrownBy(() -> getResult(result))
        .cause()
        .isExactlyInstanceOf(DatabaseUnavailableException.class)
        .hasMessageContaining("scripted refusal");
  }

  @ParameterizedTest
  @EnumSource
  void failsWhenTheSessionClosesDuringTheBackoff(CallKind kind) {
    CompletableFuture<?> result = startCall(kind);
    answerCalls(100, request -> new Reply.Failure(ErrorCode.FUTURE_VERSION, "scripted refusal"));
    database.close();
    assertThatThrownBy(() -> getResult(result)).hasCauseInstanceOf(IllegalStateException.class);
  }

  private CompletableFuture<?> startCall(CallKind kind) {
    long clusterId = cluster.map.getClusterId();
    PinnedSnapshot snapshot = database.openSnapshot(new SnapshotToken(clusterId, 1, VERSION));
    return switch (kind) {
      case SNAPSHOT_READ -> database.beginSnapshotTransaction().getAsync(KEY_1);
      case SNAPSHOT_SCAN -> database.beginSnapshotTransaction().scanAsync(ScanQuery.of(KEY_1));
      case PINNED_READ -> snapshot.getAsync(KEY_1);
      case ENUMERATION ->
          snapshot.readPageAsync(snapshot.createCursors(Key.DEFAULT_NAMESPACE).get(0), 1);
      case PIN_CREATION -> database.pinSnapshotAsync(PIN_DURATION);
      case PIN_RENEWAL -> snapshot.renewAsync(PIN_DURATION);
      case OUTCOME_QUERY ->
          database.getOutcomeAsync(new TransactionId(clusterId, new AttemptId(1, 2, 3)));
    };
  }

  private void answerCalls(long durationMillis, Function<Request, Reply> responder) {
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += STEP_MILLIS) {
      loop.advanceMillis(STEP_MILLIS);
      List<Call> calls = List.copyOf(cluster.calls);
      cluster.calls.clear();
      calls.forEach(call -> call.sendReply(responder.apply(call.getRequest())));
    }
  }

  private static Reply createResult(Request request) {
    if (request instanceof Request.Pin) {
      return new Reply.PinReply(VERSION);
    }
    if (request instanceof Request.GetFreshVersion) {
      return new Reply.VersionReply(VERSION);
    }
    if (request instanceof Request.GetOutcome) {
      return new Reply.StateReply(new ParticipantState.Committed(VERSION));
    }
    return request instanceof Request.Read
        ? new Reply.ReadReply(List.of(createRead(1, VERSION)))
        : new Reply.ScanReply(List.of(), null, 1, VERSION);
  }
}
