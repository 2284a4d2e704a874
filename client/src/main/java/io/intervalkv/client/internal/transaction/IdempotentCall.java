package io.intervalkv.client.internal.transaction;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.DatabaseOverloadedException;
import io.intervalkv.client.IdempotencyKey;
import io.intervalkv.client.OutcomeUnknownException;
import io.intervalkv.client.ResultCodec;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.TransactionAbortedException;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.client.TransactionResult;
import io.intervalkv.client.UnsettledRequestException;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.client.internal.future.CommitGate;
import io.intervalkv.client.internal.future.Futures;
import io.intervalkv.client.internal.session.Session;
import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs a transaction body so that it commits once per idempotency key. The key's row is each
 * attempt's first read, so it has no result in any state that the body sees.
 *
 * <p>An attempt of an earlier call may still be in the network. So a failure is reported only after
 * a <i>fence</i>: a transaction that overwrites the row, which makes that attempt's read stale. A
 * call that finds a fence that may be from after its own start makes no further attempt, and
 * neither does one that is older than such a fence must last.
 */
public final class IdempotentCall<T extends @Nullable Object> {
  /** Returns or throws the call's result, once the attempt that created this has committed. */
  private interface ResultBuilder<T extends @Nullable Object> {
    TransactionResult<T> buildResult(OptionalLong commitVersion);
  }

  /** The shortest retention of a row, less the time for which a shard accepts an id. */
  private static final long MAX_AGE_MICROS =
      TimeUnit.SECONDS.toMicros(Limits.MIN_IDEMPOTENCY_RETENTION_SECONDS - 60);

  private final TransactionServices services;
  private final Session session;
  private final TransactionOptions options;
  private final IdempotencyRows rows;
  private final Key rowKey;
  private final ResultCodec<T> codec;
  private final TransactionRunner<ResultBuilder<T>> runner;

  private final CommitGate gate;

  /** A fence at or below this version was committed before this call began. */
  private final long precedingFenceVersion;

  /** The write version of the fence that the first read found; 0 without one, and -1 before. */
  private volatile long firstFenceVersion = -1;

  private final long startNanos;

  /** The cluster time of the start, if the session had an estimate of it. */
  private final OptionalLong startMicros;

  /** The version at which the first read found no result. */
  private volatile long firstReadVersion = Long.MAX_VALUE;

  private volatile boolean isFenced;

  public IdempotentCall(
      TransactionServices services,
      TransactionOptions options,
      IdempotencyKey key,
      ResultCodec<T> codec,
      Object body) {
    this.services = services;
    this.session = services.session;
    this.options = options;
    this.rows = new IdempotencyRows(key, session.getClusterId());
    this.codec = Objects.requireNonNull(codec, "codec");
    this.runner = new TransactionRunner<>(services, options);
    this.gate = new CommitGate(session.getClusterId(), runner.getCommitGate());
    this.rowKey = key.getRowKey();
    this.startNanos = session.getNowNanos();
    this.startMicros = session.getRouter().estimateServerMicrosAt(startNanos);
    this.precedingFenceVersion = services.knownFences.getPrecedingVersion(rowKey);
    runner.setApplicationBody(body);
  }

  /** A call that could not start has written no fence. {@code refusal} must name no value. */
  public static UnsettledRequestException convertRefusal(
      Session session, RuntimeException refusal) {
    return new UnsettledRequestException(session.getClusterId(), refusal, refusal.toString());
  }

  public CommitGate getCommitGate() {
    return gate;
  }

  public TransactionResult<T> runBlocking(Function<Transaction, T> body) {
    CompletableFuture<TransactionResult<ResultBuilder<T>>> result =
        gate.runCall(
            () -> {
              var settledResult =
                  runner
                      .runBlocking(attempt -> runAttempt(attempt, body))
                      .exceptionallyCompose(this::fenceEarlierAttempts);
              Futures.awaitCompletion(settledResult);
              return settledResult;
            });
    return convertResult(Futures.awaitResult(result));
  }

  public CompletableFuture<TransactionResult<T>> runAsync(
      Function<Transaction, CompletionStage<T>> body) {
    return runner
        .runAsync(attempt -> runAttemptAsync(attempt, body))
        .exceptionallyCompose(this::fenceEarlierAttempts)
        .thenApply(this::convertResult);
  }

  private ResultBuilder<T> runAttempt(Attempt attempt, Function<Transaction, T> body) {
    VersionedValue row = inspectRows(attempt, attempt.getAllVersioned(rows.getKeys()));
    return row != null ? replayRow(attempt, row) : writeResult(attempt, body.apply(attempt));
  }

  private CompletionStage<ResultBuilder<T>> runAttemptAsync(
      Attempt attempt, Function<Transaction, CompletionStage<T>> body) {
    return attempt
        .getAllVersionedAsync(rows.getKeys())
        .thenCompose(
            values -> {
              VersionedValue row = inspectRows(attempt, values);
              return row != null
                  ? CompletableFuture.completedFuture(replayRow(attempt, row))
                  : body.apply(attempt).thenApply(value -> writeResult(attempt, value));
            });
  }

  /**
   * Returns the row that records a commit, or null if the body may run.
   *
   * @throws TransactionAbortedException if another call may have failed since this one began
   */
  private @Nullable VersionedValue inspectRows(Attempt attempt, List<VersionedValue> values) {
    VersionedValue resultRow = rows.findResultRow(values);
    if (resultRow != null) {
      return resultRow;
    }
    long fenceVersion = IdempotencyRows.isFence(values.get(0)) ? values.get(0).writeVersion() : 0;
    if (firstFenceVersion < 0) {
      firstFenceVersion = fenceVersion <= precedingFenceVersion ? fenceVersion : 0;
    }
    if (fenceVersion > firstFenceVersion) {
      services.knownFences.addFence(rowKey, fenceVersion);
      services.renewMinPreferredVersion(rowKey);
      throw markFenced(
          attempt,
          "a call with the same idempotency key has failed, possibly after this call began");
    }
    limitAge(attempt, values);
    return null;
  }

  /**
   * Ends a call whose key may have had a fence or a result that has expired. A suspension of this
   * machine stops its monotonic clock, so the age is also that by the cluster time: the shard
   * reports that with the read, and refuses an id that is over a minute older.
   */
  private void limitAge(Attempt attempt, List<VersionedValue> values) {
    long readVersion = values.get(0).validThrough();
    firstReadVersion = Math.min(firstReadVersion, readVersion);
    long beginMicros = startMicros.orElse(firstReadVersion);
    long ageMicros =
        Math.max(
            (session.getNowNanos() - startNanos) / 1000,
            readVersion - Math.min(beginMicros, firstReadVersion));
    if (ageMicros >= MAX_AGE_MICROS) {
      throw markFenced(
          attempt,
          "the call began over %d s ago, so a later use of its idempotency key may have expired"
              .formatted(TimeUnit.MICROSECONDS.toSeconds(MAX_AGE_MICROS)));
    }
    attempt.idDeadlineMicros = beginMicros + MAX_AGE_MICROS;
  }

  /** Returns the exception that ends this call as unsettled. */
  private TransactionAbortedException markFenced(Attempt attempt, String reason) {
    isFenced = true;
    return new TransactionAbortedException(
        new CommitResult.Aborted(AbortReason.STALE_READ, rowKey, reason), attempt.attemptNumber);
  }

  private CompletableFuture<Optional<VersionedValue>> readResultRow(Attempt attempt) {
    return attempt
        .getAllVersionedAsync(rows.getKeys())
        .thenApply(
            values -> {
              VersionedValue row = rows.findResultRow(values);
              if (row == null) {
                limitAge(attempt, values);
              }
              return Optional.ofNullable(row);
            });
  }

  private ResultBuilder<T> writeResult(Attempt attempt, T value) {
    rows.writeResult(attempt, codec.encoder().apply(value));
    return commitVersion ->
        new TransactionResult<>(
            value, commitVersion, runner.getAttemptCount(), /* isReplayed= */ false);
  }

  private ResultBuilder<T> replayRow(Attempt attempt, VersionedValue row) {
    return commitVersion ->
        new TransactionResult<>(
            decodeResult(rows.extractResult(attempt, row)),
            OptionalLong.of(row.writeVersion()),
            runner.getAttemptCount(),
            /* isReplayed= */ true);
  }

  /** The decoder's own exception would mean that the request has not committed. */
  private T decodeResult(byte[] encodedResult) {
    try {
      return codec.decoder().apply(encodedResult);
    } catch (Throwable error) {
      throw new UnsettledRequestException(session.getClusterId(), error);
    }
  }

  private TransactionResult<T> convertResult(TransactionResult<ResultBuilder<T>> result) {
    return result.value().buildResult(result.commitVersion());
  }

  private CompletableFuture<TransactionResult<ResultBuilder<T>>> fenceEarlierAttempts(
      Throwable error) {
    Throwable failure = Futures.removeWrapper(error);
    // The body's own OutcomeUnknownException claims nothing either, and so needs no fence.
    if (runner.isOutcomeUnknown() || failure instanceof OutcomeUnknownException) {
      return CompletableFuture.failedFuture(failure);
    }
    long remainingNanos = runner.getRemainingNanos();
    // A fence for each refused transaction would add to the overload. That of an abandoned or
    // fenced call would stop the repetition that has replaced it.
    if (remainingNanos <= 0
        || failure instanceof DatabaseOverloadedException
        || isFenced
        || gate.isCancelled()) {
      return createUnsettledFuture(failure);
    }
    try {
      return commitFence(failure, remainingNanos)
          .exceptionallyCompose(fenceError -> createUnsettledFuture(failure));
    } catch (Throwable fenceError) {
      return createUnsettledFuture(failure);
    }
  }

  private CompletableFuture<TransactionResult<ResultBuilder<T>>> commitFence(
      Throwable failure, long remainingNanos) {
    TransactionOptions fenceOptions =
        new TransactionOptions(
            Duration.ofNanos(remainingNanos), null, null, null, options.tag(), null);
    TransactionRunner<ResultBuilder<T>> fenceRunner =
        new TransactionRunner<>(services, fenceOptions);
    CompletableFuture<TransactionResult<ResultBuilder<T>>> fence =
        fenceRunner.runAsync(
            attempt ->
                readResultRow(attempt)
                    .thenApply(
                        row ->
                            row.isPresent()
                                ? replayRow(attempt, row.get())
                                : writeFence(attempt, failure)));
    session.watchCall(fence, fenceRunner.getCommitGate());
    return fence;
  }

  private ResultBuilder<T> writeFence(Attempt attempt, Throwable failure) {
    rows.writeFence(attempt);
    return commitVersion -> {
      commitVersion.ifPresent(version -> services.knownFences.addFence(rowKey, version));
      throw Futures.throwUnchanged(failure);
    };
  }

  private <R> CompletableFuture<R> createUnsettledFuture(Throwable failure) {
    return CompletableFuture.failedFuture(
        new UnsettledRequestException(session.getClusterId(), failure));
  }
}
