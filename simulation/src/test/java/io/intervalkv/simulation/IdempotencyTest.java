package io.intervalkv.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.CounterException;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.IdempotencyKey;
import io.intervalkv.client.IdempotencyMismatchException;
import io.intervalkv.client.OutcomeExpiredException;
import io.intervalkv.client.OutcomeUnknownException;
import io.intervalkv.client.ResultCodec;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.client.UnsettledRequestException;
import io.intervalkv.client.Value;
import io.intervalkv.client.internal.attempt.AccessSet;
import io.intervalkv.client.internal.attempt.AttemptState;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.LimitExceededException;
import io.intervalkv.protocol.Limits;
import io.intervalkv.protocol.ParticipantState;
import io.intervalkv.protocol.TaggedValues;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.Request;
import io.intervalkv.simulation.cluster.SimulatedClient;
import io.intervalkv.simulation.network.FrameRule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Scopes of idempotency keys, and repetitions that race with an earlier attempt. */
class IdempotencyTest extends ScriptedClusterFixture {
  private static final String NAME = "order/0.1.0";
  private static final String REQUEST = "two parcels";
  private static final TransactionOptions OPTIONS = createOptions("booking", REQUEST);

  /** In the shard of the idempotency row, so that a booking has one prepare request. */
  private static final Key FREE_SLOTS = Key.of(NAME, "free slots");

  // The row that release 0.1.0 wrote for NAME, REQUEST and the result "bin 17".
  private static final String UNSCOPED_KEY_HEX =
      "16696e74657276616c6b762e6964656d706f74656e63790b6f726465722f302e312e3000";
  private static final String UNSCOPED_VALUE_HEX =
      "0115f1ae1b563073215bbe3353291667769e75be43e13da6bd3751378af4bc621b62696e203137";

  private final RuntimeException refusal = new IllegalStateException("sold out");

  /** After 45 s, a tombstone would be collected, but the delayed request is not too old yet. */
  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "false, 45", "true, 45"})
  void rejectsTheDelayedFirstAttemptAfterAFailedRepetition(boolean isBodyError, int delaySeconds) {
    FrameRule firstAttempt = holdFirstAttempt();
    addSlots(-1);
    assertThat(
            waitForError(runRequest(OPTIONS, isBodyError ? this::refuseBooking : this::bookSlot)))
        .isInstanceOf(isBodyError ? IllegalStateException.class : CounterException.class);
    addSlots(1);
    cluster.getScheduler().advanceTime(Duration.ofSeconds(delaySeconds));

    assertThat(deliverPrepare(firstAttempt)).isInstanceOf(ParticipantState.Aborted.class);
    assertThat(readFreeSlots()).isEqualTo(1);
    assertThat(cluster.waitForResult(runRequest(OPTIONS, this::bookSlot))).isEqualTo("booked");
    assertThat(readFreeSlots()).isZero();
  }

  /** The stored form must stay, or a later release would run a stored request again. */
  @Test
  void storesDigestsOnTheShardOfTheName() {
    IdempotencyKey key = Objects.requireNonNull(OPTIONS.idempotencyKey());
    cluster.waitForResult(runRequest(OPTIONS, _ -> CompletableFuture.completedFuture("bin 17")));

    assertThat(key.getRowKey().getHashPosition()).isEqualTo(Key.of(NAME).getHashPosition());
    assertThat(HexFormat.of().formatHex(key.getRowKey().encodeToBytes()))
        .startsWith("01ff0cd5516820dece2cc3");
    assertThat(cluster.waitForResult(database.beginTransaction().getAsync(key.getRowKey())))
        .contains(HexFormat.of().parseHex("f56033c55c05f43f62696e203137"));
  }

  /** The changed extension stands for that of another request with the same first 64 bits. */
  @Test
  void refusesARequestWithOnlyTheSameShortDigest() {
    assertThat(commitResult(OPTIONS, "bin 17")).isEqualTo("bin 17");
    Key rowKey = Objects.requireNonNull(OPTIONS.idempotencyKey()).getRowKey();
    Transaction transaction = database.beginTransaction();
    var _ = cluster.waitForResult(transaction.getAsync(rowKey));
    AccessSet accesses = ((AttemptState) transaction).accesses;
    byte[] row = accesses.findReadValue(rowKey).clone();
    assertThat(TaggedValues.hasHeader(row)).isTrue();
    row[1] ^= 1;
    accesses.addOverwrite(rowKey, row);
    assertThat(cluster.waitForResult(transaction.commitAsync()))
        .isInstanceOf(CommitResult.Committed.class);

    assertThat(waitForError(runRequest(OPTIONS, this::bookSlot)))
        .isInstanceOf(IdempotencyMismatchException.class);
  }

  @Test
  void replaysNoResultOfAnotherNameWhoseRowKeyCollides() {
    TransactionOptions otherOptions = createOptions("billing", REQUEST);
    cluster.waitForResult(runRequest(OPTIONS, _ -> CompletableFuture.completedFuture("bin 17")));
    Key rowKey = Objects.requireNonNull(OPTIONS.idempotencyKey()).getRowKey();
    byte[] row = cluster.waitForResult(database.beginTransaction().getAsync(rowKey)).orElseThrow();
    commitWrites(
        transaction ->
            transaction.restoreRow(
                Objects.requireNonNull(otherOptions.idempotencyKey()).getRowKey(),
                new Value.Bytes(row)));

    assertThat(waitForError(runRequest(otherOptions, this::bookSlot)))
        .isInstanceOf(IdempotencyMismatchException.class);
  }

  @Test
  void returnsTheResultOfAFirstAttemptThatCommitsWhileTheRepetitionFails() {
    FrameRule firstAttempt = holdFirstAttempt();
    CompletableFuture<String> bodyResult = new CompletableFuture<>();
    var repetition = runRequest(OPTIONS, _ -> bodyResult);
    cluster.waitUntil("the body to run", () -> bodyResult.getNumberOfDependents() > 0);
    assertThat(repetition.cancel(true)).isFalse();
    assertThat(deliverPrepare(firstAttempt)).isInstanceOf(ParticipantState.Vote.class);

    bodyResult.completeExceptionally(refusal);

    assertThat(cluster.waitForResult(repetition)).isEqualTo("booked");
    assertThat(readFreeSlots()).isZero();
  }

  @Test
  void commitsNoRunningCallAfterAFailedRepetition() {
    commitWrites(transaction -> transaction.putCounter(FREE_SLOTS, 1));
    CompletableFuture<Boolean> serviceReply = new CompletableFuture<>();
    var firstCall =
        runRequest(OPTIONS, transaction -> serviceReply.thenCompose(_ -> bookSlot(transaction)));
    cluster.waitUntil("the body to run", () -> serviceReply.getNumberOfDependents() > 0);
    assertThat(waitForError(runRequest(OPTIONS, this::refuseBooking))).isSameAs(refusal);

    serviceReply.complete(true);

    assertThat(waitForError(firstCall)).isInstanceOf(UnsettledRequestException.class);
    assertThat(readFreeSlots()).isEqualTo(1);
    assertThat(cluster.waitForResult(runRequest(OPTIONS, this::bookSlot))).isEqualTo("booked");
  }

  /** The deletion stands for the expiry of the fence, after the shortest retention. */
  @Test
  void commitsNoRunningCallAfterTheFenceOfARepetitionHasExpired() {
    commitWrites(transaction -> transaction.putCounter(FREE_SLOTS, 1));
    CompletableFuture<Boolean> serviceReply = new CompletableFuture<>();
    var firstCall =
        runRequest(
            OPTIONS.withTimeout(Duration.ofHours(1)),
            transaction -> serviceReply.thenCompose(_ -> bookSlot(transaction)));
    cluster.waitUntil("the body to run", () -> serviceReply.getNumberOfDependents() > 0);
    assertThat(waitForError(runRequest(OPTIONS, this::refuseBooking))).isSameAs(refusal);
    cluster
        .getScheduler()
        .advanceTime(Duration.ofSeconds(Limits.MIN_IDEMPOTENCY_RETENTION_SECONDS));
    Key rowKey = Objects.requireNonNull(OPTIONS.idempotencyKey()).getRowKey();
    commitWrites(transaction -> transaction.restoreRow(rowKey, null));

    serviceReply.complete(true);

    assertThat(waitForError(firstCall))
        .isInstanceOf(UnsettledRequestException.class)
        .hasStackTraceContaining("may have expired");
    assertThat(readFreeSlots()).isEqualTo(1);
  }

  /** The machine's clocks omit the suspension, which begins before or after the first read. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsNoSuspendedCallAfterTheFenceOfARepetitionHasExpired(boolean hasRead) {
    commitWrites(transaction -> transaction.putCounter(FREE_SLOTS, 1));
    SimulatedClient firstClient = cluster.startClient();
    Database session = cluster.waitForResult(firstClient.connect(DatabaseOptions.DEFAULT));
    FrameRule rule =
        cluster
            .getNetwork()
            .holdFrames(frame -> !hasRead && frame.source().equals(firstClient.getMachine()));
    CompletableFuture<Boolean> serviceReply = new CompletableFuture<>();
    var firstCall =
        session.runTransactionAsync(
            OPTIONS.withTimeout(Duration.ofHours(1)),
            ResultCodec.STRING,
            transaction -> serviceReply.thenCompose(_ -> bookSlot(transaction)));
    cluster.getScheduler().advanceTime(Duration.ofMillis(100));
    assertThat(serviceReply.getNumberOfDependents() > 0).isEqualTo(hasRead);
    assertThat(waitForError(runRequest(OPTIONS, this::refuseBooking))).isSameAs(refusal);

    Duration suspension = Duration.ofSeconds(Limits.MIN_IDEMPOTENCY_RETENTION_SECONDS + 200);
    Key rowKey = Objects.requireNonNull(OPTIONS.idempotencyKey()).getRowKey();
    commitWrites(transaction -> transaction.restoreRow(rowKey, null));
    firstClient.getLoop().pause(suspension);
    cluster.getScheduler().advanceTime(suspension.minusMillis(1));
    firstClient.getMachine().advanceClocks(-TimeUnit.MICROSECONDS.convert(suspension));
    rule.releaseFrames();
    cluster.getScheduler().advanceTime(Duration.ofMillis(1));
    serviceReply.complete(true);

    assertThat(waitForError(firstCall))
        .isInstanceOf(UnsettledRequestException.class)
        .hasStackTraceContaining("may have expired");
    assertThat(readFreeSlots()).isEqualTo(1);
  }

  @Test
  void commitsNoCallWhoseFirstReadFollowsTheFenceOfALaterCall() {
    commitWrites(transaction -> transaction.putCounter(FREE_SLOTS, 1));
    SimulatedClient firstClient = cluster.startClient();
    Database session = cluster.waitForResult(firstClient.connect(DatabaseOptions.DEFAULT));
    FrameRule rule =
        cluster.getNetwork().holdFrames(frame -> frame.source().equals(firstClient.getMachine()));
    var firstCall = session.runTransactionAsync(OPTIONS, ResultCodec.STRING, this::bookSlot);
    cluster.getScheduler().advanceTime(Duration.ofMillis(100));
    assertThat(waitForError(runRequest(OPTIONS, this::refuseBooking))).isSameAs(refusal);

    rule.releaseFrames();

    assertThat(waitForError(firstCall)).isInstanceOf(UnsettledRequestException.class);
    assertThat(readFreeSlots()).isEqualTo(1);
  }

  @Test
  void reportsAnUnknownOutcomeIfTheFenceDoesNotCommit() {
    cluster.getNetwork().holdFrames(frame -> frame.isRequest(Request.Prepare.class));
    var unsettled =
        (UnsettledRequestException) waitForError(runRequest(OPTIONS, this::refuseBooking));
    assertThat(unsettled).cause().isSameAs(refusal);
    assertThat(waitForError(database.getOutcomeAsync(unsettled.getTransactionId())))
        .isInstanceOf(OutcomeExpiredException.class)
        .hasMessageContaining("repeat the request");

    cluster.getNetwork().holdFrames(frame -> frame.isRequest(Request.Read.class));
    assertThat(waitForError(runRequest(OPTIONS, this::bookSlot)))
        .isInstanceOf(UnsettledRequestException.class)
        .hasCauseInstanceOf(DatabaseUnavailableException.class);
  }

  @Test
  void reportsNoFailureOfACommittedRequestIfItsDecoderThrows() {
    commitResult(OPTIONS, "bin 1");
    ResultCodec<String> codec =
        new ResultCodec<>(
            ResultCodec.STRING.encoder(),
            _ -> {
              throw refusal;
            });

    assertThat(waitForError(database.runTransactionAsync(OPTIONS, codec, this::bookSlot)))
        .isInstanceOf(UnsettledRequestException.class)
        .hasCause(refusal);
  }

  @Test
  void reportsNoFailureOfACommittedRequestOnAClosedSession() {
    commitResult(OPTIONS, "bin 1");
    database.close();

    assertThat(waitForError(runRequest(OPTIONS, this::bookSlot)))
        .isInstanceOf(UnsettledRequestException.class)
        .hasRootCauseMessage("the database session is closed");
  }

  @Test
  void keepsOneResultPerScope() {
    TransactionOptions billing = createOptions("billing", REQUEST);
    assertThat(commitResult(OPTIONS, "bin 1")).isEqualTo("bin 1");
    assertThat(commitResult(billing, "invoice 1")).isEqualTo("invoice 1");
    assertThat(commitResult(createOptions("mail", "other"), "mail 1")).isEqualTo("mail 1");
    assertThat(commitResult(OPTIONS, "bin 2")).isEqualTo("bin 1");
    assertThat(commitResult(billing, "invoice 2")).isEqualTo("invoice 1");
    assertThatThrownBy(() -> commitResult(createOptions("billing", "other"), "invoice 3"))
        .hasCauseInstanceOf(IdempotencyMismatchException.class);
  }

  @Test
  void refusesAnEmptyOrOversizedScope() {
    assertThatThrownBy(() -> createOptions("", REQUEST)).hasMessageContaining("scope");
    assertThat(commitResult(createOptions("é".repeat(32), REQUEST), "bin")).isEqualTo("bin");
    assertThatThrownBy(() -> createOptions("é".repeat(32) + "x", REQUEST))
        .isInstanceOf(LimitExceededException.class)
        .hasMessageContaining("scope");
  }

  private void writeUnscopedRow(String valueHex) {
    commitWrites(
        transaction ->
            transaction.restoreRow(
                Key.decode(new BinaryReader(HexFormat.of().parseHex(UNSCOPED_KEY_HEX))),
                new Value.Bytes(HexFormat.of().parseHex(valueHex))));
  }

  /** An abandoned restore replaces the results that it has written with fences. */
  @Test
  void commitsOnceAfterAFenceHasReplacedAnUnscopedRow() {
    writeUnscopedRow("03");

    assertThat(commitResult(OPTIONS, "bin 18")).isEqualTo("bin 18");
    assertThat(commitResult(OPTIONS, "bin 19")).isEqualTo("bin 18");
  }

  @Test
  void refusesAnotherRequestWithTheNameOfAnUnscopedRow() {
    writeUnscopedRow(UNSCOPED_VALUE_HEX);

    assertThatThrownBy(() -> commitResult(createOptions("billing", "other"), "invoice"))
        .hasCauseInstanceOf(IdempotencyMismatchException.class);
  }

  @Test
  void neitherReplaysNorRepeatsAnUnscopedRequestInAScopeThatDoesNotOwnIt() {
    writeUnscopedRow(UNSCOPED_VALUE_HEX);

    assertThatThrownBy(() -> commitResult(createOptions("billing", REQUEST), "invoice"))
        .cause()
        .isInstanceOf(UnsettledRequestException.class)
        .hasMessageContainingAll("0.1.0", "withUnscopedName");
    // A commit or a result row of the refused call would be replayed instead.
    assertThat(commitResult(createOwnerOptions("billing"), "invoice")).isEqualTo("bin 17");
  }

  private static TransactionOptions createOwnerOptions(String scope) {
    return TransactionOptions.DEFAULT.withIdempotencyKey(
        new IdempotencyKey(scope, NAME, REQUEST.getBytes(UTF_8)).withUnscopedName());
  }

  @Test
  void replaysAnUnscopedRowWithTheSameDigestAfterOneRead() {
    writeUnscopedRow(UNSCOPED_VALUE_HEX);
    List<Request> reads = new ArrayList<>();
    cluster
        .getNetwork()
        .addObserver(
            frame -> {
              if (frame.isRequest(Request.Read.class)) {
                reads.add(frame.request().request());
              }
            });

    assertThat(commitResult(createOwnerOptions("booking"), "bin 18")).isEqualTo("bin 17");
    assertThat(reads).hasSize(1);
  }

  @Test
  void replaysAResultAfterAllClocksJumpByAYearAndAllNodesRestart() {
    assertThat(commitResult(OPTIONS, "bin 1")).isEqualTo("bin 1");
    long offsetMicros = Duration.ofDays(365).toNanos() / 1000;
    cluster.getNodes().forEach(node -> node.getMachine().setClockOffsetMicros(offsetMicros));
    cluster.getScheduler().advanceTime(Duration.ofSeconds(10));
    cluster.getNodes().forEach(node -> node.cutPower());
    cluster.getNodes().forEach(node -> node.start());
    cluster.waitUntilHealthy();
    cluster.getScheduler().advanceTime(Duration.ofSeconds(10));

    assertThat(commitResult(OPTIONS, "bin 2")).isEqualTo("bin 1");
  }

  /** Makes a booking of the only slot time out, and returns the rule that holds its prepare. */
  private FrameRule holdFirstAttempt() {
    commitWrites(transaction -> transaction.putCounter(FREE_SLOTS, 1));
    SimulatedClient firstClient = cluster.startClient();
    Database session = cluster.waitForResult(firstClient.connect(DatabaseOptions.DEFAULT));
    FrameRule rule =
        cluster
            .getNetwork()
            .holdFrames(
                frame ->
                    frame.source().equals(firstClient.getMachine())
                        && frame.isRequest(Request.Prepare.class));
    TransactionOptions options = OPTIONS.withTimeout(Duration.ofMillis(200));
    assertThat(
            waitForError(session.runTransactionAsync(options, ResultCodec.STRING, this::bookSlot)))
        .isExactlyInstanceOf(OutcomeUnknownException.class);
    return rule;
  }

  /** Returns the leader's answer to the held prepare request. */
  private ParticipantState deliverPrepare(FrameRule rule) {
    CompletableFuture<ParticipantState> answer = new CompletableFuture<>();
    cluster
        .getNetwork()
        .addObserver(
            frame -> {
              if (frame.reply() instanceof Reply.StateReply reply) {
                answer.complete(reply.state());
              }
            });
    rule.releaseFrames();
    return cluster.waitForResult(answer);
  }

  private CompletionStage<String> bookSlot(Transaction transaction) {
    transaction.add(FREE_SLOTS, -1, 0, Long.MAX_VALUE);
    return CompletableFuture.completedFuture("booked");
  }

  private CompletionStage<String> refuseBooking(Transaction transaction) {
    return bookSlot(transaction).thenCompose(_ -> CompletableFuture.failedFuture(refusal));
  }

  private void addSlots(long delta) {
    commitWrites(transaction -> transaction.add(FREE_SLOTS, delta, 0, Long.MAX_VALUE));
  }

  private long readFreeSlots() {
    return cluster
        .waitForResult(database.beginTransaction().getCounterAsync(FREE_SLOTS))
        .orElseThrow();
  }

  private void commitWrites(Consumer<Transaction> writes) {
    cluster.waitForResult(
        database.runTransactionAsync(
            transaction -> CompletableFuture.completedFuture(transaction).thenAccept(writes)));
  }

  private String commitResult(TransactionOptions options, String result) {
    return cluster.waitForResult(
        runRequest(options, _ -> CompletableFuture.completedFuture(result)));
  }

  private CompletableFuture<String> runRequest(
      TransactionOptions options, Function<Transaction, CompletionStage<String>> body) {
    return database.runTransactionAsync(options, ResultCodec.STRING, body);
  }

  private Throwable waitForError(CompletableFuture<?> future) {
    Throwable error = catchThrowable(() -> cluster.waitForResult(future));
    assertThat(future).isCompletedExceptionally();
    return error.getCause();
  }

  private static TransactionOptions createOptions(String scope, String request) {
    return TransactionOptions.DEFAULT.withIdempotencyKey(scope, NAME, request.getBytes(UTF_8));
  }
}
