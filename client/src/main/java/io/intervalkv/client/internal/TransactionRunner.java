package io.intervalkv.client.internal;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.OutcomeUnknownException;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.TransactionAbortedException;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.client.TransactionResult;
import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.runtime.EventLoop;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Repeats a transaction body until one attempt commits. It never does so after an unknown one. */
@SuppressWarnings("FutureReturnValueIgnored") // Each callback completes a future in all cases.
final class TransactionRunner<T extends @Nullable Object> {
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MICROSECONDS.toNanos(500);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Lets a pending read time out first, because its error names the shard and the cause. */
  private static final long BODY_GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final Session session;
  private final AttemptContext context;
  private final CompletableFuture<TransactionResult<T>> result = new CompletableFuture<>();
  private int attemptCount;
  private long backoffNanos = MIN_BACKOFF_NANOS;

  TransactionRunner(Session session, TransactionOptions options) {
    this.session = session;
    this.context = new AttemptContext(session, options, true);
  }

  TransactionResult<T> runBlocking(Function<Transaction, T> body) {
    if (session.isClosed()) {
      throw Session.createClosedException();
    }
    while (!result.isDone()) {
      Attempt attempt = new Attempt(session, context, ++attemptCount);
      CompletableFuture<Boolean> retrySignal = new CompletableFuture<>();
      Runnable retry = () -> retrySignal.complete(true);
      Runnable ending;
      try {
        T value = body.apply(attempt);
        ending = () -> commitAttempt(attempt, value, retry);
      } catch (RuntimeException error) {
        ending = () -> handleBodyError(attempt, error, retry);
      }
      session.submit(result, ending);
      Futures.awaitResult(CompletableFuture.anyOf(result, retrySignal));
    }
    return Futures.awaitResult(result);
  }

  CompletableFuture<TransactionResult<T>> runAsync(Function<Transaction, CompletionStage<T>> body) {
    session.submit(result, () -> startAttempt(body));
    return result;
  }

  private void startAttempt(Function<Transaction, CompletionStage<T>> body) {
    Attempt attempt = new Attempt(session, context, ++attemptCount);
    Runnable retry = () -> startAttempt(body);
    CompletionStage<T> stage;
    try {
      stage = Objects.requireNonNull(body.apply(attempt), "the transaction body returned null");
    } catch (Throwable error) {
      handleBodyError(attempt, error, retry);
      return;
    }
    EventLoop.Timer bodyTimer =
        session.schedule(
            Math.max(0, getRemainingNanos()) + BODY_GRACE_NANOS, () -> handleBodyTimeout(attempt));
    stage.whenComplete(
        (value, error) ->
            session.submit(
                result,
                () -> {
                  bodyTimer.cancel();
                  if (error != null) {
                    handleBodyError(attempt, error, retry);
                  } else if (!result.isDone()) {
                    commitAttempt(attempt, value, retry);
                  }
                }));
  }

  private void handleBodyTimeout(Attempt attempt) {
    result.completeExceptionally(
        session.isClosed()
            ? Session.createClosedException()
            : new DatabaseUnavailableException(
                "the timeout expired before the transaction body completed"));
    attempt.endAccesses();
  }

  private void handleBodyError(Attempt attempt, Throwable error, Runnable retry) {
    Throwable cause = Futures.unwrapError(error);
    boolean isReadFailure = cause.equals(attempt.getReadFailure());
    attempt.endAccesses();
    if (isReadFailure && cause instanceof TransactionAbortedException abort) {
      attempt.reportResult(abort.getResult());
      handleAbort(abort.getResult(), retry);
    } else {
      result.completeExceptionally(cause);
    }
  }

  private void commitAttempt(Attempt attempt, T value, Runnable retry) {
    attempt.startCommit(
        commitResult -> handleResult(attempt.reportResult(commitResult), value, retry));
  }

  private void handleResult(CommitResult commitResult, T value, Runnable retry) {
    if (commitResult instanceof CommitResult.Aborted aborted) {
      handleAbort(aborted, retry);
    } else if (commitResult instanceof CommitResult.Unknown unknown) {
      resolveOutcome(unknown, value, retry);
    } else {
      OptionalLong version =
          commitResult instanceof CommitResult.Committed committed
              ? OptionalLong.of(committed.version())
              : OptionalLong.empty();
      result.complete(new TransactionResult<>(value, version, attemptCount));
    }
  }

  private void resolveOutcome(CommitResult.Unknown unknown, T value, Runnable retry) {
    if (session.isClosed() || getRemainingNanos() <= 0) {
      result.completeExceptionally(new OutcomeUnknownException(unknown.id(), unknown.detail()));
      return;
    }
    OutcomeQuery.sendQuery(
        session,
        unknown.id(),
        context.getDeadlineNanos(),
        decision -> handleResult(OutcomeQuery.convertDecision(decision), value, retry),
        error ->
            result.completeExceptionally(
                new OutcomeUnknownException(unknown.id(), String.valueOf(error.getMessage()))));
  }

  private void handleAbort(CommitResult.Aborted aborted, Runnable retry) {
    long delayNanos = session.getLoop().getRandom().nextLong(backoffNanos);
    backoffNanos = Math.min(backoffNanos * 2, MAX_BACKOFF_NANOS);
    if (delayNanos < getRemainingNanos() && !result.isDone()) {
      session.schedule(delayNanos, () -> session.submit(result, retry));
      return;
    }
    result.completeExceptionally(
        aborted.reason() == AbortReason.SHARD_UNAVAILABLE
            ? new DatabaseUnavailableException("the transaction timed out: " + aborted.detail())
            : new TransactionAbortedException(aborted, attemptCount));
  }

  private long getRemainingNanos() {
    return context.getDeadlineNanos() - session.getLoop().getMonotonicNanos();
  }
}
