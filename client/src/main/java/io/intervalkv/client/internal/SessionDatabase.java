package io.intervalkv.client.internal;

import io.intervalkv.client.Administration;
import io.intervalkv.client.ChangeFeeds;
import io.intervalkv.client.CommitResult;
import io.intervalkv.client.Database;
import io.intervalkv.client.IdempotencyKey;
import io.intervalkv.client.OutcomeExpiredException;
import io.intervalkv.client.PinnedSnapshot;
import io.intervalkv.client.ResultCodec;
import io.intervalkv.client.SessionToken;
import io.intervalkv.client.SnapshotFreshness;
import io.intervalkv.client.SnapshotToken;
import io.intervalkv.client.SnapshotTransaction;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.TransactionId;
import io.intervalkv.client.TransactionOptions;
import io.intervalkv.client.TransactionResult;
import io.intervalkv.client.internal.admin.SessionAdministration;
import io.intervalkv.client.internal.attempt.AttemptContext;
import io.intervalkv.client.internal.commit.OutcomeQuery;
import io.intervalkv.client.internal.feed.SessionFeeds;
import io.intervalkv.client.internal.future.CommitGate;
import io.intervalkv.client.internal.future.Futures;
import io.intervalkv.client.internal.session.Session;
import io.intervalkv.client.internal.snapshot.PinCall;
import io.intervalkv.client.internal.snapshot.PinnedSnapshotHandle;
import io.intervalkv.client.internal.snapshot.SnapshotReader;
import io.intervalkv.client.internal.transaction.Attempt;
import io.intervalkv.client.internal.transaction.IdempotentCall;
import io.intervalkv.client.internal.transaction.TransactionRunner;
import io.intervalkv.client.internal.transaction.TransactionServices;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Implements the public methods of a session. */
final class SessionDatabase implements Database {
  private final Session session;
  private final TransactionServices services;
  private final Administration administration;

  SessionDatabase(Session session) {
    this.session = session;
    this.services = new TransactionServices(session);
    this.administration = new SessionAdministration(session, services::getPrecedingFenceVersion);
  }

  @Override
  public Transaction beginTransaction(TransactionOptions options) {
    checkCanBegin(options);
    return new Attempt(
        session, new AttemptContext(session, services.contention, options, false), 1, null);
  }

  @Override
  public SnapshotTransaction beginSnapshotTransaction(
      TransactionOptions options, SnapshotFreshness freshness) {
    checkCanBegin(options);
    return SnapshotReader.createFresh(
        session, options, Objects.requireNonNull(freshness, "freshness"));
  }

  @Override
  public <T extends @Nullable Object> TransactionResult<T> runTransactionForResult(
      TransactionOptions options, Function<Transaction, T> body) {
    if (options.idempotencyKey() != null) {
      throw IdempotentCall.convertRefusal(session, createMissingCodecException());
    }
    session.checkBlockingAllowed();
    TransactionRunner<T> runner = new TransactionRunner<>(services, options);
    return runner.getCommitGate().runCall(() -> Futures.awaitResult(runner.runBlocking(body)));
  }

  @Override
  public <T extends @Nullable Object> TransactionResult<T> runTransactionForResult(
      TransactionOptions options, ResultCodec<T> codec, Function<Transaction, T> body) {
    IdempotencyKey key = options.idempotencyKey();
    if (key == null) {
      return runTransactionForResult(options, body);
    }
    IdempotentCall<T> call;
    try {
      session.checkBlockingAllowed();
      call = new IdempotentCall<>(services, options, key, codec, body);
    } catch (RuntimeException refusal) {
      throw IdempotentCall.convertRefusal(session, refusal);
    }
    return call.runBlocking(body);
  }

  @Override
  public <T extends @Nullable Object> CompletableFuture<T> runTransactionAsync(
      TransactionOptions options, Function<Transaction, CompletionStage<T>> body) {
    return startTransaction(options, null, body, TransactionResult::value);
  }

  @Override
  public <T extends @Nullable Object> CompletableFuture<T> runTransactionAsync(
      TransactionOptions options,
      ResultCodec<T> codec,
      Function<Transaction, CompletionStage<T>> body) {
    return startTransaction(options, codec, body, TransactionResult::value);
  }

  @Override
  public <T extends @Nullable Object>
      CompletableFuture<TransactionResult<T>> runTransactionForResultAsync(
          TransactionOptions options, Function<Transaction, CompletionStage<T>> body) {
    return startTransaction(options, null, body, result -> result);
  }

  @Override
  public <T extends @Nullable Object>
      CompletableFuture<TransactionResult<T>> runTransactionForResultAsync(
          TransactionOptions options,
          ResultCodec<T> codec,
          Function<Transaction, CompletionStage<T>> body) {
    return startTransaction(options, codec, body, result -> result);
  }

  private <T extends @Nullable Object, R extends @Nullable Object>
      CompletableFuture<R> startTransaction(
          TransactionOptions options,
          @Nullable ResultCodec<T> codec,
          Function<Transaction, CompletionStage<T>> body,
          Function<TransactionResult<T>, R> getter) {
    IdempotencyKey key = options.idempotencyKey();
    if (key == null) {
      TransactionRunner<T> runner = new TransactionRunner<>(services, options);
      return startCall(runner.getCommitGate(), () -> runner.runAsync(body), getter);
    }
    IdempotentCall<T> call;
    try {
      if (codec == null) {
        throw createMissingCodecException();
      }
      call = new IdempotentCall<>(services, options, key, codec, body);
    } catch (RuntimeException refusal) {
      return session.wrapCall(
          CompletableFuture.failedFuture(IdempotentCall.convertRefusal(session, refusal)));
    }
    return startCall(call.getCommitGate(), () -> call.runAsync(body), getter);
  }

  private <T extends @Nullable Object, R extends @Nullable Object> CompletableFuture<R> startCall(
      CommitGate gate,
      Supplier<CompletableFuture<TransactionResult<T>>> call,
      Function<TransactionResult<T>, R> getter) {
    return gate.runCall(() -> session.wrapCancellable(call.get(), gate, getter));
  }

  private void checkCanBegin(TransactionOptions options) {
    session.checkOpen();
    if (options.idempotencyKey() != null) {
      throw createMissingCodecException();
    }
    if (options.cancellationHandle() != null && options.cancellationHandle().isCancelled()) {
      throw new CancellationException("options.cancellationHandle is cancelled");
    }
  }

  private static IllegalArgumentException createMissingCodecException() {
    return new IllegalArgumentException(
        "options.idempotencyKey requires a form of runTransaction that takes a ResultCodec");
  }

  @Override
  public CommitResult getOutcome(TransactionId id) {
    return session.awaitCall(() -> submitOutcomeQuery(id));
  }

  @Override
  public CompletableFuture<CommitResult> getOutcomeAsync(TransactionId id) {
    return session.wrapCall(submitOutcomeQuery(id));
  }

  private CompletableFuture<CommitResult> submitOutcomeQuery(TransactionId id) {
    session.checkClusterId(id.clusterId(), "transaction id");
    if (id.isPlaceholder()) {
      return CompletableFuture.failedFuture(new OutcomeExpiredException(id));
    }
    long deadlineNanos = session.computeDeadlineNanos();
    return session.submitCall(
        result ->
            OutcomeQuery.sendQuery(
                session,
                id,
                deadlineNanos,
                decision -> result.complete(OutcomeQuery.convertDecision(decision)),
                result::completeExceptionally));
  }

  @Override
  public SessionToken getSessionToken() {
    return new SessionToken(session.getClusterId(), session.versions.getTokenVersion());
  }

  @Override
  public PinnedSnapshot pinSnapshot(Duration duration) {
    session.checkBlockingAllowed();
    return Futures.awaitResult(pinSnapshotAsync(duration));
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // A pin that cannot be released expires.
  public CompletableFuture<PinnedSnapshot> pinSnapshotAsync(Duration duration) {
    return session.wrapResource(
        PinCall.createPin(session, duration)
            .thenApply(token -> new PinnedSnapshotHandle(session, token, /* isCreator= */ true)),
        PinnedSnapshot::releaseAsync);
  }

  @Override
  public PinnedSnapshot openSnapshot(SnapshotToken token) {
    return new PinnedSnapshotHandle(session, token, /* isCreator= */ false);
  }

  @Override
  public ChangeFeeds getFeeds() {
    return new SessionFeeds(session);
  }

  @Override
  public Administration getAdministration() {
    return administration;
  }

  void closeAfterMismatch(String message) {
    session.closeAfterMismatch(message);
  }

  void closeAfterError(Throwable error) {
    session.closeAfterError(error);
  }

  @Override
  public void close() {
    session.close();
  }
}
