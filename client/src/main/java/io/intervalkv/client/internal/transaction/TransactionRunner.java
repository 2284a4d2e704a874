package io.intervalkv.client.internal.transaction;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.CounterException;
import io.intervalkv.client.DatabaseException;
import io.intervalkv.client.DatabaseOverloadedException;
import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.KeyOverloadedException;
import io.intervalkv.client.OutcomeUnknownException;
import io.intervalkv.client.PermissionDeniedException;
import io.intervalkv.client.RestoreInProgressException;
import io.intervalkv.client.TransactionAbortedException;
import io.intervalkv.client.TransactionId;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.client.TransactionResult;
import io.intervalkv.client.internal.attempt.AttemptContext;
import io.intervalkv.client.internal.commit.AttemptCommit;
import io.intervalkv.client.internal.commit.OutcomeQuery;
import io.intervalkv.client.internal.future.CallGroup;
import io.intervalkv.client.internal.future.CommitGate;
import io.intervalkv.client.internal.future.Futures;
import io.intervalkv.client.internal.limiter.TransactionLimiter.BodyMemory;
import io.intervalkv.client.internal.session.Session;
import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.transport.diagnostics.Phase;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Repeats a transaction body until one attempt commits. It never does so after an unknown one. */
@SuppressWarnings("FutureReturnValueIgnored") // Each callback completes a future in all cases.
public final class TransactionRunner<T extends @Nullable Object> {
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MICROSECONDS.toNanos(500);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Lets a pending read time out first, because its error names the shard and the cause. */
  private static final long BODY_GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final TransactionServices services;
  private final Session session;
  private final AttemptContext context;
  private final CommitGate gate = new CommitGate(this::handleCancellation);
  private final CompletableFuture<TransactionResult<T>> result = gate.createResult();
  private int attemptCount;

  /** Set before the first attempt. */
  private @Nullable BodyMemory memory;

  private long backoffNanos = MIN_BACKOFF_NANOS;

  /** The budget that paid for the present attempt; null for the first attempt. */
  private @Nullable RetryBudget chargedBudget;

  /** The last wait for a shard, which a cancellation ends. */
  private @Nullable OutageWait outageWait;

  /** The present attempt, which a cancellation ends. */
  private volatile @Nullable Attempt currentAttempt;

  public TransactionRunner(TransactionServices services, TransactionOptions options) {
    this.services = services;
    this.session = services.session;
    this.context = new AttemptContext(session, services.contention, options, true);
  }

  /** Identifies the application's {@code body}, if the caller runs a wrapper of it. */
  BodyMemory setApplicationBody(Object body) {
    context.setBodyClass(body.getClass());
    if (memory == null) {
      memory = session.getLimiter().getBodyMemory(body.getClass());
    }
    return memory;
  }

  public CommitGate getCommitGate() {
    return gate;
  }

  /** Must be called after the result is complete. */
  int getAttemptCount() {
    return attemptCount;
  }

  /** Returns whether the last attempt may commit. Must be called after the result has failed. */
  boolean isOutcomeUnknown() {
    return gate.getCommittingId() != null;
  }

  /** Runs {@code body} on the calling thread. The returned future is complete. */
  public CompletableFuture<TransactionResult<T>> runBlocking(Function<? super Attempt, T> body) {
    BodyMemory bodyMemory = setApplicationBody(body);
    if (session.isClosed()) {
      result.completeExceptionally(session.createClosedException());
    }
    CallGroup.addCall(context.getOptions(), result, gate);
    DatabaseOverloadedException refusal =
        session
            .getLimiter()
            .acceptBlockingCall(
                result,
                bodyMemory,
                context.getDeadlineNanos(),
                () -> session.watchCall(result, gate));
    if (refusal != null) {
      result.completeExceptionally(refusal);
      return result;
    }
    while (checkRunning()) {
      Attempt attempt = createAttempt();
      CompletableFuture<Boolean> attemptEnd = result.handle((value, error) -> true);
      Runnable retry = () -> attemptEnd.complete(true);
      Runnable completionTask;
      try {
        T value = body.apply(attempt);
        context.trace.startCommit();
        completionTask = () -> commitAttempt(attempt, value, retry);
      } catch (Throwable error) {
        completionTask = () -> handleBlockingBodyError(attempt, error, retry);
        if (error instanceof DatabaseUnavailableException && error.getCause() == null) {
          // No retry follows, and a wait would put a virtual thread behind all runnable ones again.
          session.submitOperation(result, completionTask);
          result.completeExceptionally(error);
          break;
        }
      }
      awaitAttemptEnd(completionTask, attemptEnd);
    }
    return result;
  }

  private void awaitAttemptEnd(Runnable completionTask, CompletableFuture<Boolean> attemptEnd) {
    session.awaitResult(
        () -> {
          session.submitOperation(result, completionTask);
          return attemptEnd;
        });
  }

  public CompletableFuture<TransactionResult<T>> runAsync(
      Function<? super Attempt, CompletionStage<T>> body) {
    BodyMemory bodyMemory = setApplicationBody(body);
    CallGroup.addCall(context.getOptions(), result, gate);
    session.submitRefusableOperation(
        result, bodyMemory, context.getDeadlineNanos(), () -> startAttempt(body));
    return result;
  }

  /** Returns false if the call has ended. It ends a cancelled one, so that no body runs for it. */
  private boolean checkRunning() {
    if (gate.isCancelled()) {
      result.completeExceptionally(new CancellationException("the transaction was cancelled"));
    }
    return !result.isDone();
  }

  private Attempt createAttempt() {
    Attempt attempt = new Attempt(session, context, ++attemptCount, gate);
    currentAttempt = attempt;
    return attempt;
  }

  private void startAttempt(Function<? super Attempt, CompletionStage<T>> body) {
    session.getFutureRuntime().callbackExecutor().execute(() -> runAsyncBody(body));
  }

  private void runAsyncBody(Function<? super Attempt, CompletionStage<T>> body) {
    if (!checkRunning()) {
      return;
    }
    Attempt attempt = createAttempt();
    Runnable retry = () -> startAttempt(body);
    CompletionStage<T> stage;
    try {
      stage = Objects.requireNonNull(body.apply(attempt), "the transaction body returned null");
    } catch (Throwable error) {
      handleBodyError(attempt, error, retry);
      return;
    }
    recordValueBytes(attempt, /* isFinal= */ false);
    EventLoop.Timer bodyTimer =
        session.schedule(
            Math.max(0, getRemainingNanos()) + BODY_GRACE_NANOS, () -> handleBodyTimeout(attempt));
    stage.whenComplete(
        (value, error) ->
            session.submitOperation(
                result,
                () -> {
                  bodyTimer.cancel();
                  if (error != null) {
                    handleBodyError(attempt, error, retry);
                  } else {
                    context.trace.startCommit();
                    commitAttempt(attempt, value, retry);
                  }
                }));
  }

  private void handleCancellation() {
    session.submitOperation(
        result,
        () -> {
          Attempt attempt = currentAttempt;
          if (!checkRunning() && attempt != null) {
            attempt.endAttempt();
            if (outageWait != null) {
              outageWait.cancelWait();
            }
          }
        });
  }

  private void handleBodyTimeout(Attempt attempt) {
    result.completeExceptionally(
        session.isClosed()
            ? session.createClosedException()
            : new DatabaseUnavailableException(
                "the timeout expired before the transaction body completed"));
    attempt.endAttempt();
  }

  /** Only an exception of this library, as from a read that the body has joined, is unwrapped. */
  private void handleBlockingBodyError(Attempt attempt, Throwable error, Runnable retry) {
    Throwable cause = Futures.unwrapError(error);
    endAfterError(
        attempt, cause instanceof DatabaseException ? cause : Futures.protectError(error), retry);
  }

  private void handleBodyError(Attempt attempt, Throwable error, Runnable retry) {
    endAfterError(attempt, Futures.unwrapError(error), retry);
  }

  private void endAfterError(Attempt attempt, Throwable cause, Runnable retry) {
    boolean isReadFailure = cause.equals(attempt.getReadFailure());
    attempt.endAttempt();
    if (attempt.getReadFailure() instanceof TransactionAbortedException abort
        && Futures.isCausedBy(cause, abort)) {
      attempt.reportResult(abort.getResult());
      handleAbort(attempt, abort.getResult(), retry);
    } else {
      if (!isReadFailure) {
        recordAttempt(/* isAnswered= */ true);
      } else if (cause instanceof KeyOverloadedException overload) {
        attempt.reportResult(overload.getResult());
      }
      result.completeExceptionally(cause);
    }
  }

  private void recordValueBytes(Attempt attempt, boolean isFinal) {
    Objects.requireNonNull(memory).recordValueBytes(attempt.accesses.getSizeBytes(), isFinal);
  }

  private void commitAttempt(Attempt attempt, T value, Runnable retry) {
    recordValueBytes(attempt, /* isFinal= */ true);
    if (!checkRunning()) {
      attempt.endAttempt();
      return;
    }
    AttemptCommit.startCommit(
        attempt,
        context.getDeadlineNanos(),
        commitResult -> handleResult(attempt, attempt.reportResult(commitResult), value, retry));
  }

  private void handleResult(Attempt attempt, CommitResult commitResult, T value, Runnable retry) {
    if (commitResult instanceof CommitResult.Aborted aborted) {
      handleAbort(attempt, aborted, retry);
    } else if (commitResult instanceof CommitResult.Unknown unknown) {
      resolveOutcome(attempt, unknown, value, retry);
    } else {
      OptionalLong version =
          commitResult instanceof CommitResult.Committed committed
              ? OptionalLong.of(committed.version())
              : OptionalLong.empty();
      recordAttempt(/* isAnswered= */ true);
      result.complete(
          new TransactionResult<>(value, version, attemptCount, /* isReplayed= */ false));
    }
  }

  private void resolveOutcome(
      Attempt attempt, CommitResult.Unknown unknown, T value, Runnable retry) {
    if (session.isClosed() || getRemainingNanos() <= 0) {
      failWithUnknownOutcome(unknown.id(), unknown.detail());
      return;
    }
    OutcomeQuery.sendQuery(
        session,
        unknown.id(),
        context.getDeadlineNanos(),
        decision -> handleResult(attempt, OutcomeQuery.convertDecision(decision), value, retry),
        error -> failWithUnknownOutcome(unknown.id(), String.valueOf(error.getMessage())));
  }

  private void failWithUnknownOutcome(TransactionId id, String detail) {
    result.completeExceptionally(new OutcomeUnknownException(id, detail));
  }

  private void handleAbort(Attempt attempt, CommitResult.Aborted aborted, Runnable retry) {
    gate.recordAbort();
    if (attempt.getReadFailure() instanceof DatabaseOverloadedException refusal) {
      result.completeExceptionally(refusal); // A retry would repeat the wait for admission.
      return;
    }
    switch (aborted.reason()) {
      case BOUND_VIOLATED, COUNTER_ABSENT, NOT_A_COUNTER -> {
        recordAttempt(/* isAnswered= */ true);
        result.completeExceptionally(new CounterException(aborted));
      }
      case RESTORE_IN_PROGRESS ->
          result.completeExceptionally(new RestoreInProgressException(aborted));
      case PERMISSION_DENIED ->
          result.completeExceptionally(new PermissionDeniedException(aborted.detail()));
      case KEY_OVERLOADED -> result.completeExceptionally(new KeyOverloadedException(aborted));
      case STALE_READ, WRITE_CONFLICT, DISJOINT_INTERVALS, COUNTER_CHECK_FAILED -> {
        context.recordConflict(aborted, attempt.accesses.findExclusiveKeys());
        Key key = aborted.key();
        if (key != null) {
          session.recordStep(
              Phase.RETRY,
              context.getStartNanos(),
              session.findShardId(key),
              null,
              context.getOptions().tag(),
              key);
        }
        scheduleRetry(aborted, services.conflictBudget, retry);
      }
      default -> {
        if (!attempt.hasExpiringWrite
            || session.checkFormat("a row that expires", FormatRange.VERSION_7, result)) {
          awaitShard(attempt, aborted, () -> scheduleRetry(aborted, services.failureBudget, retry));
        }
      }
    }
  }

  /** Each attempt during the outage would only add reads and intents to the healthy shards. */
  private void awaitShard(Attempt attempt, CommitResult.Aborted aborted, Runnable continuation) {
    if (attempt.unavailableShardId.isEmpty() || !checkRunning() || session.isClosed()) {
      continuation.run();
      return;
    }
    outageWait =
        new OutageWait(
            session,
            attempt.unavailableShardId.getAsInt(),
            context.getDeadlineNanos(),
            continuation,
            () -> failWithAbort(aborted));
  }

  private void recordAttempt(boolean isAnswered) {
    if (chargedBudget == null) {
      services.conflictBudget.recordTransaction();
      services.failureBudget.recordTransaction();
    } else if (isAnswered) {
      chargedBudget.refundToken();
    }
  }

  private void scheduleRetry(CommitResult.Aborted aborted, RetryBudget budget, Runnable retry) {
    recordAttempt(/* isAnswered= */ false);
    chargedBudget = budget;
    long delayNanos = session.getLoop().getRandom().nextLong(backoffNanos);
    backoffNanos = Math.min(backoffNanos * 2, MAX_BACKOFF_NANOS);
    if (!checkRunning() || delayNanos >= getRemainingNanos()) {
      failWithAbort(aborted);
      return;
    }
    session.schedule(
        delayNanos,
        () ->
            budget.acquireToken(
                context,
                aborted,
                () -> session.submitOperation(result, retry),
                () -> failWithAbort(aborted)));
  }

  private void failWithAbort(CommitResult.Aborted aborted) {
    if (session.isClosed()) {
      result.completeExceptionally(session.createClosedException());
    } else if (aborted.reason() == AbortReason.SHARD_UNAVAILABLE) {
      result.completeExceptionally(
          new DatabaseUnavailableException("the transaction timed out: " + aborted.detail()));
    } else {
      result.completeExceptionally(new TransactionAbortedException(aborted, attemptCount));
    }
  }

  long getRemainingNanos() {
    return context.getDeadlineNanos() - session.getNowNanos();
  }
}
