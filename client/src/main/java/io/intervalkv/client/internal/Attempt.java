package io.intervalkv.client.internal;

import io.intervalkv.client.CommitResult;
import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.Transaction;
import io.intervalkv.client.TransactionAbortedException;
import io.intervalkv.client.TransactionId;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.protocol.AbortReason;
import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.Limits;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One attempt of a transaction. Public methods may be called on any thread. */
final class Attempt implements Transaction {
  static final String EXPIRY_DETAIL =
      "the attempt is older than the limit of "
          + TimeUnit.NANOSECONDS.toSeconds(Limits.MAX_TRANSACTION_NANOS)
          + " s";

  private final Session session;
  private final AttemptContext context;
  private final int attemptNumber;
  private final long expiryNanos;
  private final AccessSet accesses = new AccessSet();
  private final ConsistentReader reader;
  private volatile @Nullable TransactionId id;
  private volatile Consumer<CommitResult> resultListener = result -> {};

  Attempt(Session session, AttemptContext context, int attemptNumber) {
    this.session = session;
    this.context = context;
    this.attemptNumber = attemptNumber;
    this.expiryNanos = session.getLoop().getMonotonicNanos() + Limits.MAX_TRANSACTION_NANOS;
    // The token reaches the session only after a shard has accepted it, so that a token from the
    // future cannot make the whole session fail.
    long startVersion = Math.max(session.getVersion(), context.getTokenVersion());
    this.reader = new ConsistentReader(session, startVersion, attemptNumber, expiryNanos);
  }

  @Override
  public List<VersionedValue> getAllVersioned(List<Key> keys) {
    session.checkBlockingAllowed();
    return Futures.awaitResult(getAllVersionedAsync(keys));
  }

  @Override
  public CompletableFuture<List<VersionedValue>> getAllVersionedAsync(List<Key> keys) {
    ReadCall call = accesses.addReads(keys);
    long deadlineNanos = context.getDeadlineNanos();
    session.submit(call.result, () -> reader.startCall(call, deadlineNanos));
    return call.result;
  }

  @Override
  public void put(Key key, byte[] value) {
    accesses.addWrite(Objects.requireNonNull(key, "key"), Objects.requireNonNull(value, "value"));
  }

  @Override
  public void delete(Key key) {
    accesses.addWrite(Objects.requireNonNull(key, "key"), null);
  }

  @Override
  public TransactionId getId() {
    TransactionId knownId = id;
    if (knownId != null) {
      return knownId;
    }
    CompletableFuture<TransactionId> result = new CompletableFuture<>();
    session.submit(result, () -> result.complete(getOrCreateId()));
    return Futures.awaitResult(result);
  }

  @Override
  public void setResultListener(Consumer<CommitResult> listener) {
    resultListener = Objects.requireNonNull(listener, "listener");
  }

  /** Passes {@code result} to the listener, and returns it. */
  CommitResult reportResult(CommitResult result) {
    resultListener.accept(result);
    return result;
  }

  @Override
  public CommitResult commit() {
    session.checkBlockingAllowed();
    return Futures.awaitResult(commitAsync());
  }

  @Override
  public CompletableFuture<CommitResult> commitAsync() {
    checkNoRunner("commit");
    if (!accesses.trySeal()) {
      throw AccessSet.createSealedException();
    }
    CompletableFuture<CommitResult> result = new CompletableFuture<>();
    session.submit(result, () -> startCommit(outcome -> result.complete(reportResult(outcome))));
    return result;
  }

  @Override
  public void rollback() {
    checkNoRunner("rollback");
    if (accesses.trySeal()) {
      session.submit(new CompletableFuture<>(), reader::cancelCalls);
    }
  }

  /** Returns the exception of the read that ended the attempt. Must be called on the loop. */
  @Nullable RuntimeException getReadFailure() {
    return reader.getFailure();
  }

  /** Forbids further accesses, and fails pending reads. Must be called on the loop. */
  void endAccesses() {
    accesses.trySeal();
    reader.cancelCalls();
  }

  /** Must be called on the loop. May call {@code resultHandler} before it returns. */
  void startCommit(Consumer<CommitResult> resultHandler) {
    RuntimeException readFailure = reader.getFailure();
    endAccesses();
    long nowNanos = session.getLoop().getMonotonicNanos();
    if (readFailure instanceof TransactionAbortedException abort) {
      resultHandler.accept(abort.getResult());
    } else if (readFailure != null) {
      resultHandler.accept(
          new CommitResult.Aborted(
              readFailure instanceof DatabaseUnavailableException
                  ? AbortReason.SHARD_UNAVAILABLE
                  : AbortReason.UNSPECIFIED,
              null,
              String.valueOf(readFailure.getMessage())));
    } else if (!accesses.hasWrites()) {
      resultHandler.accept(new CommitResult.NoWrites());
    } else if (nowNanos >= expiryNanos) {
      resultHandler.accept(
          new CommitResult.Aborted(AbortReason.TRANSACTION_TOO_OLD, null, EXPIRY_DETAIL));
    } else if (nowNanos >= context.getDeadlineNanos()) {
      resultHandler.accept(
          new CommitResult.Aborted(
              AbortReason.TRANSACTION_TOO_OLD, null, "the timeout expired before the commit"));
    } else {
      // Versions that concurrent transactions of the session observed are left out on purpose:
      // session order does not need them, and they would narrow the interval.
      new CommitCoordinator(session, getOrCreateId(), context.getDeadlineNanos(), resultHandler)
          .sendPrepares(accesses, reader.getReadVersion(), context.getStartMicros(), attemptNumber);
    }
  }

  private TransactionId getOrCreateId() {
    TransactionId result = id;
    if (result == null) {
      RandomGenerator random = session.getLoop().getRandom();
      Key firstKey = accesses.getFirstKey();
      int homePosition = firstKey == null ? random.nextInt() : firstKey.getHashPosition();
      result =
          new TransactionId(
              session.getClusterId(),
              new AttemptId(
                  session.getRouter().getServerMicros(), random.nextLong(), homePosition));
      id = result;
    }
    return result;
  }

  private void checkNoRunner(String methodName) {
    if (context.hasRunner()) {
      throw new IllegalStateException(
          "the body of runTransaction must not call "
              + methodName
              + "; return to commit, or throw to roll back");
    }
  }
}
