package io.intervalkv.client.internal;

import io.intervalkv.client.DatabaseOverloadedException;
import io.intervalkv.client.IdempotencyKey;
import io.intervalkv.client.ResultCodec;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.client.TransactionResult;
import io.intervalkv.client.UnsettledRequestException;
import io.intervalkv.client.VersionedValue;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs a transaction body so that it commits once per idempotency key. The key's row is each
 * attempt's first read, so it has no result in any state that the body sees.
 *
 * <p>An attempt of an earlier call may still be in the network. So a failure is reported only after
 * a <i>fence</i>: a transaction that overwrites the row, which makes that attempt's read stale.
 */
final class IdempotentCall<T extends @Nullable Object> {
  /** Returns or throws the call's result, once the attempt that created this has committed. */
  private interface ResultBuilder<T extends @Nullable Object> {
    TransactionResult<T> buildResult(OptionalLong commitVersion);
  }

  private final Session session;
  private final TransactionOptions options;
  private final IdempotencyRows rows;
  private final ResultCodec<T> codec;
  private final TransactionRunner<ResultBuilder<T>> runner;

  IdempotentCall(
      Session session, TransactionOptions options, IdempotencyKey key, ResultCodec<T> codec) {
    this.session = session;
    this.options = options;
    this.rows = new IdempotencyRows(key);
    this.codec = codec;
    this.runner = new TransactionRunner<>(session, options);
  }

  TransactionResult<T> runBlocking(Function<Transaction, T> body) {
    runner.setApplicationBody(body);
    return convertResult(
        Futures.awaitResult(
            runner
                .runBlocking(attempt -> runAttempt(attempt, body))
                .exceptionallyCompose(this::fenceEarlierAttempts)));
  }

  CompletableFuture<TransactionResult<T>> runAsync(Function<Transaction, CompletionStage<T>> body) {
    runner.setApplicationBody(body);
    return runner
        .runAsync(attempt -> runAttemptAsync(attempt, body))
        .exceptionallyCompose(this::fenceEarlierAttempts)
        .thenApply(this::convertResult);
  }

  private ResultBuilder<T> runAttempt(Attempt attempt, Function<Transaction, T> body) {
    VersionedValue row = rows.findResultRow(attempt.getAllVersioned(rows.getKeys()));
    return row != null ? replayRow(row) : writeResult(attempt, body.apply(attempt));
  }

  private CompletionStage<ResultBuilder<T>> runAttemptAsync(
      Attempt attempt, Function<Transaction, CompletionStage<T>> body) {
    return readResultRow(attempt)
        .thenCompose(
            row ->
                row.isPresent()
                    ? CompletableFuture.completedFuture(replayRow(row.get()))
                    : body.apply(attempt).thenApply(value -> writeResult(attempt, value)));
  }

  private CompletableFuture<Optional<VersionedValue>> readResultRow(Attempt attempt) {
    return attempt
        .getAllVersionedAsync(rows.getKeys())
        .thenApply(values -> Optional.ofNullable(rows.findResultRow(values)));
  }

  private ResultBuilder<T> writeResult(Attempt attempt, T value) {
    rows.writeResult(attempt, codec.encoder().apply(value));
    return commitVersion ->
        new TransactionResult<>(
            value, commitVersion, runner.getAttemptCount(), /* isReplayed= */ false);
  }

  private ResultBuilder<T> replayRow(VersionedValue row) {
    return commitVersion ->
        new TransactionResult<>(
            decodeResult(rows.extractResult(row)),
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
    Throwable failure = Futures.unwrapError(error);
    if (runner.isOutcomeUnknown()) {
      return CompletableFuture.failedFuture(failure);
    }
    long remainingNanos = runner.getRemainingNanos();
    // A fence for each refused transaction would add to the overload.
    if (remainingNanos <= 0 || failure instanceof DatabaseOverloadedException) {
      return createUnsettledFuture(failure);
    }
    TransactionOptions fenceOptions =
        new TransactionOptions(Duration.ofNanos(remainingNanos), null, null, null, options.tag());
    TransactionRunner<ResultBuilder<T>> fenceRunner =
        new TransactionRunner<>(session, fenceOptions);
    CompletableFuture<TransactionResult<ResultBuilder<T>>> fence =
        fenceRunner.runAsync(
            attempt ->
                readResultRow(attempt)
                    .thenApply(
                        row ->
                            row.isPresent() ? replayRow(row.get()) : writeFence(attempt, failure)));
    session.watchCall(fence, fenceRunner.getCommitGate());
    return fence.exceptionallyCompose(fenceError -> createUnsettledFuture(failure));
  }

  private ResultBuilder<T> writeFence(Attempt attempt, Throwable failure) {
    rows.writeFence(attempt);
    return commitVersion -> {
      throw Futures.throwUnchanged(failure);
    };
  }

  private <R> CompletableFuture<R> createUnsettledFuture(Throwable failure) {
    return CompletableFuture.failedFuture(
        new UnsettledRequestException(session.getClusterId(), failure));
  }
}
