package io.intervalkv.simulation.workload;

import static io.intervalkv.simulation.runtime.Draws.drawChance;
import static io.intervalkv.simulation.runtime.Draws.drawDuration;
import static io.intervalkv.simulation.workload.CallTracker.forbidAborts;
import static io.intervalkv.simulation.workload.CallTracker.unwrapError;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.CounterException;
import io.intervalkv.client.Database;
import io.intervalkv.client.DatabaseOptions;
import io.intervalkv.client.DatabaseOverloadedException;
import io.intervalkv.client.IdempotencyMismatchException;
import io.intervalkv.client.OutcomeUnknownException;
import io.intervalkv.client.ReadView;
import io.intervalkv.client.ResultCodec;
import io.intervalkv.client.SessionToken;
import io.intervalkv.client.SnapshotFreshness;
import io.intervalkv.client.SnapshotTransaction;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.TransactionId;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.client.TransactionResult;
import io.intervalkv.client.UnsettledRequestException;
import io.intervalkv.history.TransactionRecord;
import io.intervalkv.history.TransactionRecord.Outcome;
import io.intervalkv.protocol.AbortReason;
import io.intervalkv.simulation.cluster.SimulatedClient;
import io.intervalkv.simulation.runtime.Draws;
import io.intervalkv.simulation.runtime.Scheduler;
import io.intervalkv.simulation.runtime.SimulatedEventLoop;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The application in one client process: runs transactions and outcome queries, and records them.
 */
final class WorkloadSession {
  private static final Set<AbortReason> ADD_FAILURES =
      EnumSet.of(AbortReason.BOUND_VIOLATED, AbortReason.COUNTER_ABSENT, AbortReason.NOT_A_COUNTER);
  private static final double ORDER_SCENARIO_PROBABILITY = 0.03;
  private static final double TIME_ERROR_SCENARIO_PROBABILITY = 0.5;
  private static final ResultCodec<Long> NUMBER_CODEC =
      new ResultCodec<>(
          number -> ByteBuffer.allocate(Long.BYTES).putLong(number).array(),
          bytes -> ByteBuffer.wrap(bytes).getLong());

  private final Workload workload;
  private final SimulatedClient client;
  private final HistoryRecorder recorder;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final CallTracker calls;
  private final Duration sessionTimeout;
  private @Nullable Database database;
  private long lastCommitStartNanos = -1;

  /** The options of one transaction, and where its session token came from. */
  private record Origin(TransactionOptions options, int tokenSessionId, long tokenTime) {}

  WorkloadSession(Workload workload, SimulatedClient client, Duration sessionTimeout) {
    this.workload = workload;
    this.client = client;
    this.sessionTimeout = sessionTimeout;
    this.recorder = workload.getRecorder();
    this.scheduler = client.getMachine().getScheduler();
    this.random = scheduler.createRandom();
    this.calls = new CallTracker(client);
  }

  boolean isRunning() {
    return client.isRunning();
  }

  boolean isConnected() {
    return database != null && isRunning();
  }

  boolean isIdle() {
    return !calls.hasPendingCall() || !isRunning();
  }

  boolean hasCommitSince(long timeNanos) {
    return lastCommitStartNanos >= timeNanos;
  }

  /** Connects, with retries, and then runs {@code workerCount} concurrent transaction loops. */
  void start(int workerCount) {
    calls.trackCall(
        "connect",
        client
            .connect(
                DatabaseOptions.DEFAULT
                    .withConnectTimeout(sessionTimeout)
                    .withTimeout(sessionTimeout))
            .thenAccept(connected -> database = connected),
        () -> {
          if (database == null) {
            start(workerCount);
            return;
          }
          for (int index = 0; index < workerCount; index++) {
            scheduleTransaction();
          }
        });
  }

  /** Asks for the outcome of any session's attempt after {@code delay}. */
  void queryOutcome(RecordedAttempt attempt, TransactionId id, Duration delay) {
    calls.scheduleCall(
        "getOutcome",
        delay,
        () ->
            getDatabase()
                .getOutcomeAsync(TransactionId.parse(id.toString()))
                .thenAccept(
                    result -> {
                      scheduler
                          .getTrace()
                          .recordEvent("client.getOutcome." + result.getStatus(), id);
                      recorder.recordQueryResult(attempt, result);
                    }),
        () -> {});
  }

  /** Reads all keys in one transaction. The result is whether that succeeded. */
  CompletableFuture<Boolean> readAllKeys() {
    RecordedAttempt attempt = beginAttempt();
    CompletableFuture<Void> reads = attempt.readKeys(List.of(), recorder.getDataSet().getKeys());
    calls.trackCall("finalRead", reads, () -> attempt.finish(Outcome.NOT_COMMITTED, 0));
    return reads.handle((_, error) -> error == null);
  }

  /** Deletes all keys in one attempt. The result is whether that committed. */
  CompletableFuture<Boolean> writeAllKeys() {
    RecordedAttempt attempt = beginAttempt();
    recorder
        .getDataSet()
        .getKeys()
        .forEach(key -> attempt.writeKey(key, TransactionRecord.ABSENT, /* isCounter= */ false));
    return commitAttempt(attempt);
  }

  /** The result is whether {@code attempt} committed. */
  CompletableFuture<Boolean> commitAttempt(RecordedAttempt attempt) {
    attempt.beginCommit();
    return attempt
        .getTransaction()
        .commitAsync()
        .thenApply(
            result -> {
              finishAttempt(attempt, result, /* startNanos= */ 0);
              return result instanceof CommitResult.Committed;
            });
  }

  int getSessionId() {
    return client.getClientId();
  }

  CallTracker getCalls() {
    return calls;
  }

  SimulatedEventLoop getLoop() {
    return client.getLoop();
  }

  Database getDatabase() {
    return Objects.requireNonNull(database);
  }

  private void scheduleTransaction() {
    client
        .getLoop()
        .schedule(
            workload.drawThinkTimeNanos(random),
            () -> {
              if (workload.isStopped()) {
                return;
              }
              if (workload.drawPinChance(random)) {
                new PinScenario(workload, scheduler).start(this);
              }
              if (drawChance(random, ORDER_SCENARIO_PROBABILITY)) {
                new OrderScenario(workload, random).startManifest(this);
              } else if (drawChance(
                  random,
                  workload.hasClusterTimeErrors()
                      ? TIME_ERROR_SCENARIO_PROBABILITY
                      : ORDER_SCENARIO_PROBABILITY)) {
                new OrderScenario(workload, random).startSnapshotAfterWrite(this);
              }
              runTransaction(this::scheduleTransaction);
            });
  }

  /** Runs one random transaction, and then {@code continuation}. */
  void runTransaction(Runnable continuation) {
    TransactionPlan plan = workload.drawPlan(random);
    if (plan.isSnapshot()) {
      runSnapshotTransaction(plan, drawOrigin(), continuation);
    } else if (drawChance(random, 0.35)) {
      runWithRetries(
          plan,
          drawOrigin(),
          random.nextBoolean() ? workload.drawRequest(random) : null,
          continuation);
    } else {
      runOneAttempt(plan, drawOrigin(), continuation);
    }
  }

  private Origin drawOrigin() {
    TransactionOptions options =
        drawChance(random, 0.05)
            ? TransactionOptions.DEFAULT.withTimeout(drawDuration(random, 1, 100))
            : TransactionOptions.DEFAULT;
    if (!drawChance(random, 0.15)) {
      return new Origin(options, 0, 0);
    }
    return addToken(options, workload.drawSession(random).orElse(this));
  }

  /** Passes the token of {@code source} to a transaction that reads nothing. */
  void passToken(WorkloadSession source) {
    Origin origin = addToken(TransactionOptions.DEFAULT, source);
    Transaction transaction = getDatabase().beginTransaction(origin.options);
    transaction.rollback();
    recordAttempt(transaction, origin, recorder.advanceTime()).finish(Outcome.NOT_COMMITTED, 0);
  }

  private Origin addToken(TransactionOptions options, WorkloadSession source) {
    SessionToken token = SessionToken.parse(source.getDatabase().getSessionToken().toString());
    return new Origin(
        options.withSessionToken(token), source.client.getClientId(), recorder.advanceTime());
  }

  private void runOneAttempt(TransactionPlan plan, Origin origin, Runnable continuation) {
    long startNanos = scheduler.getNowNanos();
    Transaction transaction = getDatabase().beginTransaction(origin.options);
    RecordedAttempt attempt = beginAttempt(transaction, origin, recorder.advanceTime());
    boolean isRollback = drawChance(random, 0.02);
    CompletableFuture<Void> result =
        plan.runSteps(attempt, client.getLoop())
            .thenCompose(
                _ -> {
                  if (isRollback) {
                    return CompletableFuture.completedFuture(null);
                  }
                  beginCommit(attempt);
                  return transaction
                      .commitAsync()
                      .thenAccept(commitResult -> finishAttempt(attempt, commitResult, startNanos));
                });
    calls.trackCall(
        "transaction",
        result.exceptionallyCompose(
            error -> {
              countShedTransaction(origin, startNanos, error);
              return recordError(attempt, error);
            }),
        () -> {
          transaction.rollback();
          attempt.finish(Outcome.NOT_COMMITTED, 0);
          continuation.run();
        });
  }

  /** Without shedding, a refusal takes at least a quarter of the timeout. */
  private void countShedTransaction(Origin origin, long startNanos, Throwable error) {
    Duration timeout = Objects.requireNonNullElse(origin.options.timeout(), sessionTimeout);
    if (unwrapError(error) instanceof DatabaseOverloadedException
        && scheduler.getNowNanos() - startNanos < timeout.toNanos() / 4) {
      scheduler.getTrace().addCount("client.shed_transactions", 1);
    }
  }

  private void runSnapshotTransaction(TransactionPlan plan, Origin origin, Runnable continuation) {
    runSnapshot(
        origin,
        Draws.drawElement(random, List.of(SnapshotFreshness.values())),
        attempt -> plan.runSteps(attempt, client.getLoop()),
        continuation);
  }

  void runSnapshot(
      SnapshotFreshness freshness, Function<RecordedAttempt, CompletableFuture<?>> reads) {
    runSnapshot(new Origin(TransactionOptions.DEFAULT, 0, 0), freshness, reads, () -> {});
  }

  private void runSnapshot(
      Origin origin,
      SnapshotFreshness freshness,
      Function<RecordedAttempt, CompletableFuture<?>> reads,
      Runnable continuation) {
    long startTime = recorder.advanceTime();
    SnapshotTransaction snapshot =
        getDatabase().beginSnapshotTransaction(origin.options, freshness);
    RecordedAttempt attempt = recordAttempt(snapshot, origin, startTime);
    recorder.getHistory().markSnapshotTransaction(attempt.getNumber());
    if (freshness != SnapshotFreshness.FIRST_READ) {
      recorder.getHistory().markFreshSnapshot(attempt.getNumber(), startTime);
    }
    calls.trackCall(
        "snapshot",
        forbidAborts(reads.apply(attempt)),
        () -> {
          snapshot
              .getVersion()
              .ifPresent(
                  version ->
                      recorder.getHistory().markPinnedTransaction(attempt.getNumber(), version));
          attempt.finish(Outcome.NOT_COMMITTED, 0);
          continuation.run();
        });
  }

  /** The result of the body is the number of its attempt, so that a replay names its origin. */
  private void runWithRetries(
      TransactionPlan plan,
      Origin origin,
      @Nullable IdempotentRequest request,
      Runnable continuation) {
    long startNanos = scheduler.getNowNanos();
    long callTime = recorder.advanceTime();
    long earlierAttemptCount = recorder.getAttempts().size();
    long startVersion = getDatabase().getSessionToken().version();
    List<RecordedAttempt> attempts = new ArrayList<>();
    CompletableFuture<TransactionResult<Long>> result =
        getDatabase()
            .runTransactionForResultAsync(
                request == null ? origin.options : request.addToOptions(origin.options),
                NUMBER_CODEC,
                transaction -> {
                  // Running the body again claims that the previous attempt did not commit.
                  attempts.forEach(previous -> previous.finish(Outcome.NOT_COMMITTED, 0));
                  // An attempt with an idempotency key has begun, and has read, before its body.
                  RecordedAttempt attempt =
                      beginAttempt(
                          transaction, origin, request == null ? recorder.advanceTime() : callTime);
                  attempts.add(attempt);
                  if (request != null) {
                    recorder.recordRequest(attempt, request);
                  }
                  return plan.runSteps(attempt, client.getLoop())
                      .thenApply(
                          _ -> {
                            beginCommit(attempt);
                            return attempt.getNumber();
                          });
                });
    calls.trackCall(
        "runTransaction",
        result
            .thenAccept(success -> finishRun(success, attempts, request, startNanos))
            .exceptionallyCompose(
                error -> {
                  if (request != null) {
                    recordRequestError(
                        request, unwrapError(error), earlierAttemptCount, startVersion);
                  }
                  return attempts.isEmpty()
                      ? CompletableFuture.failedFuture(error)
                      : recordError(attempts.getLast(), error);
                }),
        continuation);
  }

  private void recordRequestError(
      IdempotentRequest request, Throwable error, long earlierAttemptCount, long startVersion) {
    if (error instanceof IdempotencyMismatchException) {
      recorder.verifyMismatch(request);
    } else if (!(error instanceof OutcomeUnknownException)) {
      long endVersion = getDatabase().getSessionToken().version();
      recorder.recordFencedCall(
          new FencedCall(request, earlierAttemptCount, startVersion, endVersion));
    }
  }

  private void finishRun(
      TransactionResult<Long> result,
      List<RecordedAttempt> attempts,
      @Nullable IdempotentRequest request,
      long startNanos) {
    OptionalLong version = result.commitVersion();
    scheduler.getTrace().addCount("client.runTransaction.retries", result.attemptCount() - 1);
    if (result.isReplayed()) {
      scheduler.getTrace().addCount("client.runTransaction.replays", 1);
      attempts.forEach(attempt -> attempt.finish(Outcome.NOT_COMMITTED, 0));
      recorder.recordReplay(Objects.requireNonNull(request), result.value(), version.orElseThrow());
    } else {
      finishAttempt(
          attempts.getLast(),
          version.isPresent()
              ? new CommitResult.Committed(version.getAsLong())
              : new CommitResult.NoWrites(),
          startNanos);
    }
  }

  /** Finishes {@code attempt} with {@code error}, and returns a future that has failed with it. */
  private static CompletableFuture<Void> recordError(RecordedAttempt attempt, Throwable error) {
    Throwable cause = unwrapError(error);
    if (cause instanceof CounterException failure) {
      attempt.recordFailedAdd(failure.getKey());
    }
    boolean mayCommit =
        cause instanceof OutcomeUnknownException && !(cause instanceof UnsettledRequestException);
    attempt.finish(mayCommit ? Outcome.UNKNOWN : Outcome.NOT_COMMITTED, 0);
    return CompletableFuture.failedFuture(error);
  }

  private RecordedAttempt recordAttempt(ReadView view, Origin origin, long startTime) {
    RecordedAttempt attempt = recorder.recordAttempt(view, client.getClientId(), startTime);
    if (origin.tokenSessionId != 0) {
      recorder.recordToken(attempt, origin.tokenSessionId, origin.tokenTime);
    }
    return attempt;
  }

  RecordedAttempt beginAttempt() {
    return recorder.recordAttempt(
        getDatabase().beginTransaction(), client.getClientId(), recorder.advanceTime());
  }

  private RecordedAttempt beginAttempt(Transaction transaction, Origin origin, long startTime) {
    RecordedAttempt attempt = recordAttempt(transaction, origin, startTime);
    if (drawChance(random, 0.15)) {
      // An early id has an arbitrary home shard, ages during the reads, and can be queried early.
      attempt.getId();
      workload.drawOutcomeQueries(attempt, 0.2);
    }
    return attempt;
  }

  private void beginCommit(RecordedAttempt attempt) {
    attempt.beginCommit();
    workload.drawOutcomeQueries(attempt, 0.08);
  }

  private void finishAttempt(RecordedAttempt attempt, CommitResult result, long startNanos) {
    scheduler
        .getTrace()
        .addCount(
            "client.commit."
                + result.getStatus()
                + (result instanceof CommitResult.Aborted aborted ? "." + aborted.reason() : ""),
            1);
    switch (result) {
      case CommitResult.Committed committed -> {
        attempt.finish(Outcome.COMMITTED, committed.version());
        lastCommitStartNanos = Math.max(lastCommitStartNanos, startNanos);
      }
      case CommitResult.NoWrites _ -> attempt.finishWithoutWrites();
      case CommitResult.Aborted aborted -> {
        if (ADD_FAILURES.contains(aborted.reason())) {
          attempt.recordFailedAdd(Objects.requireNonNull(aborted.key()));
        }
        attempt.finish(Outcome.NOT_COMMITTED, 0);
      }
      case CommitResult.Unknown _ -> {
        attempt.finish(Outcome.UNKNOWN, 0);
        workload.drawOutcomeQueries(attempt, 0.5);
      }
    }
  }

  @Override
  public String toString() {
    return client.getMachine().toString();
  }
}
